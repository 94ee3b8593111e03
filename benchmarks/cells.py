"""What cutting the 800-gateway city into cells costs in interval score.

`python benchmarks/cells.py SCENARIO SEED [MINUTES]` prints each cut's scores over the uncut city's.
"""

import statistics
import sys

from vicinal.core.timing import Timing
from vicinal.replay.run import Replay
from vicinal.replay.trial import BlockScorer
from vicinal.results.table import SCOPES
from vicinal.synth.scenarios import build


def main(name: str, seed: str, minutes: str = "15") -> None:
    scenario, uncut = build(name, 800, float(minutes), int(seed)), {}
    for cell_sensors in (40_000, 20_000, 10_000):
        replay = Replay(scenario, Timing(), cell_sensors=cell_sensors)
        scorer = BlockScorer(scenario, replay.layouts)
        scorer.add_all(replay)
        report, figures = scorer.report(), []
        for scope in SCOPES:
            scores = [report.score(scope, kind) for kind in ("temperature", "pm25", "noise")]
            mean = statistics.geometric_mean(score.interval_score for score in scores)
            figures.append(
                f"{scope} score x{mean / uncut.setdefault(scope, mean):.3f}, "
                f"lowest coverage {min(score.coverage or 0 for score in scores):.1%}, "
                f"unknown {max(score.unknown_share for score in scores):.1%}"
            )
        print(f"{name} {seed}, {len(replay.layouts)} cells:", "; ".join(figures), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
