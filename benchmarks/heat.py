"""Measures the districts' bounds of heat index and humidex in outages.

No generator has humidity, so each city's microphones become hygrometers, and its air is warmed to 32 °C. In
`dry heat` the humidity falls where it is warmer, as it does under one dew point. In `apart` it goes its own
way, and in `wet heat` it rises, so that the two errors add up.

    python -m benchmarks.heat --seed 21000
"""

import argparse
import os
from collections.abc import Iterator
from dataclasses import replace
from itertools import product

import numpy as np
from scipy.spatial import KDTree

from benchmarks.accuracy.cases import TIMING, Case, in_parallel
from benchmarks.accuracy.tables import show
from vicinal.core.quantities.kinds import DEFAULT_KINDS, DERIVED, DERIVED_FROM, Kind
from vicinal.core.timing import Timing
from vicinal.recording.source import Frame, Source
from vicinal.replay.scoreboard import Score
from vicinal.replay.trial import score_replay

SLOPES = {"dry heat": -3.0, "apart": 0.0, "wet heat": 3.0}
"""Points of humidity for each degree."""
SCENARIOS = [
    ("synth", "substation"),
    ("heldout", "substation"),
    ("varied", "substation"),
    ("synth", "front"),
    ("synth", "inside"),
    ("heldout", "scattered"),
]
CONFIDENCES = (0.5, 0.8, 0.95, 0.99)


class Muggy:
    """A source with hygrometers in place of its microphones."""

    kinds = DEFAULT_KINDS.deriving(DERIVED)

    def __init__(self, source: Source, slope: float) -> None:
        self._source, self._slope, city = source, slope, source.city
        self.outages, self.phases = source.outages, source.phases
        self.start_s, self.end_s = source.start_s, source.end_s
        self._warm, self._humid = (
            np.flatnonzero(city.kind == each) for each in (Kind.TEMPERATURE, Kind.NOISE)
        )
        self._nearest = self._warm[KDTree(city.xy_m[self._warm]).query(city.xy_m[self._humid])[1]]
        kind = city.kind.copy()
        kind[self._humid] = DERIVED_FROM[1]
        self.city = replace(city, kind=kind)

    def windows(self, timing: Timing) -> Iterator[Frame]:
        usual = None
        for frame in self._source.windows(timing):
            truth = frame.truth.copy()
            usual = usual or [np.nanmedian(truth[each]) for each in (self._warm, self._humid)]
            truth[self._warm] += 32 - usual[0]
            warmer = np.nan_to_num(truth[self._nearest] - 32)
            truth[self._humid] = (55 + self._slope * warmer + (truth[self._humid] - usual[1]) / 2).clip(
                1, 100
            )
            yield Frame(frame.window, truth, frame.dropped)


def run(case: Case, slope: float) -> list[Score]:
    scores = score_replay(Muggy(case.source(), slope), TIMING, CONFIDENCES).scores
    return [each for each in scores if (each.scope, each.stat, each.phase) == ("district", "avg", None)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=21000, help="of the first run")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    plan = list(enumerate(product(SLOPES, SCENARIOS, (100, 200)), arguments.seed))
    jobs = [(Case(*scenario, size, 25, seed), SLOPES[air]) for seed, (air, scenario, size) in plan]
    runs, rows = in_parallel(run, jobs, arguments.jobs), []
    for air, subset, kind in product(SLOPES, ("all", "mostly_dark"), ("temperature", "humidity", *DERIVED)):
        own = [
            score for scores, job in zip(runs, jobs, strict=True) if job[1] == SLOPES[air] for score in scores
        ]
        own = [score for score in own if (score.subset, score.kind) == (subset, kind) and score.estimates]
        at = [[score for score in own if score.confidence == confidence] for confidence in CONFIDENCES]
        held = [np.average([s.coverage for s in each], weights=[s.estimates for s in each]) for each in at]
        shares = (f"{share:.1%}" for share in (*held, min(score.coverage for score in at[2])))
        rows.append([air, subset, kind, *shares, f"{np.mean([score.width for score in at[2]]):.2f}"])
    head = ["Air", "Districts", "Kind", *(f"At {each:.0%}" for each in CONFIDENCES), "Worst at 95%", "Width"]
    show("The share of bounds that held", head, rows)


if __name__ == "__main__":
    main()
