"""Coverage in runs where little is known, or where an event is narrower or stronger than the stated one.

python -m benchmarks.accuracy.stories FOLDER [--rounds 20] [--seed 18000] [--story habit]
"""

from collections import defaultdict
from pathlib import Path
from statistics import geometric_mean

import msgspec
import numpy as np

from benchmarks.accuracy import batch
from benchmarks.accuracy.stories.judge import Outcome, record
from benchmarks.accuracy.stories.plots import STORIES
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import ALL_CONFIDENCES


def report(folder: Path) -> None:
    groups, misses, rows = defaultdict(list), [], []
    for path in sorted(folder.glob("*.json")):
        groups[path.stem.split("-")[0]].append(run := msgspec.json.decode(path.read_bytes(), type=Outcome))
        if not run.holds:
            misses.append([path.stem, run.estimates, *(f"{each:.1%}" for each in run.held)])
    for name, runs in groups.items():
        unknown = np.mean([run.unknown / (run.unknown + run.estimates) for run in runs])
        scores = zip(*((run.score, run.likely_score) for run in runs if run.estimates), strict=True)
        held = sum(run.holds for run in runs)
        rows.append([name, len(runs), held, f"{unknown:.1%}", *(f"{geometric_mean(x):.3g}" for x in scores)])
    show("Runs that hold", ["Story", "Runs", "From 0.5 to 0.99", "Unknown", "Score", "Likely range's"], rows)
    show("Runs that miss", ["Run", "Estimates", *ALL_CONFIDENCES], misses)


if __name__ == "__main__":
    parser = batch.parser(__doc__, rounds=20, seed=18_000)
    parser.add_argument("--story", choices=STORIES, action="append", help="only this one; may be repeated")
    arguments = parser.parse_args()
    for story in arguments.story or STORIES:
        batch.run_missing(record, [(story,)], ".json", arguments)
    report(arguments.folder)
