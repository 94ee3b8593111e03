"""Replays many runs of every scenario, and stores the scores of their first-published versions.

python -m benchmarks.accuracy.campaign RUNS [--generator heldout] [--shard 1/4]

Put the shards' files in one folder, then run `coverage` and `sharpness` on it.
"""

import time
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.accuracy import cases
from benchmarks.accuracy.cases import Case
from benchmarks.accuracy.tape import ALL_CONFIDENCES, CONFIDENCES, play
from vicinal.replay.scoreboard import Score
from vicinal.replay.scoring.verdict import falls_short


class Run(msgspec.Struct):
    case: Case
    core_s: float
    errors: int
    scores: list[Score]
    misses: list[tuple[Score, str]]
    likely: list[Score] = []


def run(case: Case, path: Path) -> None:
    began_s, source = time.process_time(), case.source()
    kept = cases.compared_windows(case, source) if case.compared else ()
    tape, errors = play(source, case.timing, kept, ALL_CONFIDENCES, cut=case.cut)
    scores = [score for score in tape.scores() if score.phase is None]
    misses = [
        (score, tape.failures(score))
        for score in scores
        if score.subset == "all" and score.confidence in CONFIDENCES and falls_short(score)
    ]
    if case.compared:
        ranges = tape.likely.kept()
        np.savez(path.with_suffix(".npz"), **tape.kept(), likely_lo=ranges["lo"], likely_hi=ranges["hi"])
    likely = [score for score in tape.likely.scores() if (score.phase, score.subset) == (None, "all")]
    core_s = time.process_time() - began_s
    path.write_bytes(msgspec.json.encode(Run(case, core_s, errors, scores, misses, likely)))
    print(f"{case.name}: {core_s:.0f} core-s, {len(misses)} misses, {errors} errors", flush=True)


def load(folder: Path) -> list[Run]:
    return [msgspec.json.decode(path.read_bytes(), type=Run) for path in sorted(folder.glob("*.json"))]


if __name__ == "__main__":
    arguments = cases.parser(__doc__).parse_args()
    cases.in_parallel(run, cases.chosen(arguments, ".json"), arguments.jobs)
