"""Places where sensors were taken off the list, judged by what those sensors read.

python -m benchmarks.accuracy.places [--real FOLDER] [--part late] [--seed 17000] [--rounds 1] [--direct]

A synthetic city of 100 gateways loses a tenth of its sensors, and a real network a sixth. The peer is
ordinary kriging from the live ones of the 24 nearest sensors. It gets, with hindsight for each run and kind,
the best of twelve variograms and the best width: fixed, or in step with the spread of the live sensors.
Scores are compared where most of a place's nearest sensors are live.

`--direct` takes the readings as they are, with no replay and so no outage, and can judge hundreds of hidings.
"""

import argparse
import os
from collections import defaultdict
from functools import lru_cache
from pathlib import Path

import numpy as np

from benchmarks.accuracy import cases
from benchmarks.accuracy.excerpt import PARTS, Excerpt
from benchmarks.accuracy.real import TRIALS
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import ALL_CONFIDENCES, KEPT_CONFIDENCE
from vicinal.core.bounds.estimates import Reason
from vicinal.core.sensors.places import geocentric_m
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.places.interpolator import Interpolator
from vicinal.places.kriging import VARIOGRAMS
from vicinal.recording.folder import Recording
from vicinal.recording.source import Source, window_range
from vicinal.replay.run import Replay
from vicinal.replay.scoreboard import interval_score
from vicinal.replay.scoring.verdict import COVERAGE_SLACK
from vicinal.results.block import SensorRows, View
from vicinal.results.table import place_values

WINDOWS_MAX = {"synthetic": 40, "real": 300}


def replayed(origin: cases.Case | Path, timing: Timing, part: str, seed: int, direct: bool) -> tuple:
    """The layout, the hidden sensors, and for some windows the screened rows and those sensors' truth."""
    source, truths = sampled(origin, timing, part)
    real = isinstance(source, Recording)
    order = np.random.default_rng(seed).permutation(len(source.city))
    hidden, kept = map(np.sort, np.split(order, [round(len(order) / (6 if real else 10))]))
    replay = Replay(Excerpt(source, kept, part), timing, rules=())
    layout = replay.layouts[0]
    if direct:
        views = ((window, as_heard(layout, truth[kept])) for window, truth in truths.items())
    else:
        views = ((x.window, x.block.view(View.SCREENED)) for x in replay if x.frame and x.window in truths)
    return layout, source.city.take(hidden), [(rows, truths[window][hidden]) for window, rows in views]


@lru_cache(maxsize=1)
def sampled(origin: cases.Case | Path, timing: Timing, part: str) -> tuple[Source, dict[int, np.ndarray]]:
    """The source, and what all its sensors read in evenly spaced windows."""
    source = Recording.open(origin) if isinstance(origin, Path) else origin.source()
    excerpt, most = (
        Excerpt(source, part=part),
        WINDOWS_MAX["real" if isinstance(origin, Path) else "synthetic"],
    )
    step = len(window_range(excerpt, timing)) // most | 1
    return source, {x.window: x.truth.mean(axis=1) for x in excerpt.windows(timing) if not x.window % step}


def as_heard(layout: Layout, truth: np.ndarray) -> SensorRows:
    values = truth[layout.row_sensor]
    rows, heard = SensorRows.unknown(len(values), Reason.NEVER_SEEN), np.isfinite(values)
    rows.mean[heard], rows.count[heard], rows.reason[heard] = values[heard], 1, Reason.KNOWN
    return rows


def judged(layout: Layout, hidden, windows: list) -> list[tuple]:
    """For each kind: its name, estimates, those that held at each confidence, share unknown and ratio."""
    interpolator, xyz_m, found = Interpolator(layout), geocentric_m(hidden.lat, hidden.lon), defaultdict(list)
    spots, peers = interpolator.spots(xyz_m), interpolator.spots(xyz_m)
    own = np.searchsorted(layout.channels, hidden.kind) * len(hidden) + np.arange(len(hidden))
    for screened, truth in windows:
        rows = interpolator.rows(interpolator.fields(screened), spots)
        bounds = [place_values(layout, rows, confidence, own) for confidence in ALL_CONFIDENCES]
        held = [(each.lo <= truth) & (truth <= each.hi) for each in bounds]
        usual = bounds[ALL_CONFIDENCES.index(KEPT_CONFIDENCE)]
        score = interval_score(usual.lo, usual.hi, truth, KEPT_CONFIDENCE)
        for code, peer in peers.items():
            sensors = screened.take(np.flatnonzero(layout.row_channel == code))
            peer.use(live := sensors.count > 0)
            solutions = np.array([peer.solution(each) for each in range(len(VARIOGRAMS))])
            error = (solutions[:, :-1] * np.where(live, sensors.mean, 0)[peer.near]).sum(axis=1) - truth
            spread = np.full(len(truth), sensors.mean[live].std() + 1e-6 if live.any() else 1)
            columns = [
                live[peer.near].mean(axis=0) > 0.75,
                score,
                spread,
                *held,
                *error,
                *np.sqrt(solutions[:, -1]),
            ]
            found[code].append(np.array(columns)[:, (hidden.kind == code) & np.isfinite(truth)])
    return [(layout.kinds[code].name, *_figures(np.hstack(parts))) for code, parts in found.items()]


def _figures(columns: np.ndarray) -> tuple:
    (among_live, score, spread), held, errors, sds = np.split(
        columns, np.cumsum([3, len(ALL_CONFIDENCES), len(VARIOGRAMS)])
    )
    known, best = np.isfinite(score), np.inf
    compared = known & (among_live > 0)
    for error, sd in zip(errors[:, compared], sds[:, compared], strict=True) if compared.any() else ():
        for unit in (sd, sd * spread[compared]):
            half = unit * np.quantile(
                np.abs(error) / unit, KEPT_CONFIDENCE, weights=unit, method="inverted_cdf"
            )
            best = min(best, interval_score(-half, half, error, KEPT_CONFIDENCE).mean())
    return known.sum(), held.sum(axis=1), 1 - known[among_live > 0].mean(), score[compared].mean() / best


def run(name: str, origin: cases.Case | Path, timing: Timing, first: int, given: argparse.Namespace) -> list:
    part = given.part if given.real else "all"
    seeds = range(first, first + given.hidings)
    return [(name, judged(*replayed(origin, timing, part, seed, given.direct))) for seed in seeds]


def plan(given: argparse.Namespace) -> list[tuple]:
    if given.real:
        seeds = range(given.seed, given.seed + 6 * given.rounds * given.hidings, given.hidings)
        return [
            (f"{name}, {timing.window_s} s", given.real / name, timing, seed, given)
            for name, timing in TRIALS
            for seed in seeds
        ]
    every = (case for name in cases.SCENARIOS for case in cases.plan(name, given.seed, given.rounds))
    chosen = (case._replace(gateways=given.gateways, minutes=30) for case in every if case.scenario != "long")
    return [(case.generator, case, cases.TIMING, case.seed, given) for case in chosen]


def report(runs: list[tuple[str, list[tuple]]]) -> None:
    by_kind, pooled = defaultdict(list), defaultdict(list)
    for name, kinds in runs:
        if estimates := sum(each[1] for each in kinds):
            pooled[name].append(sum(each[2] for each in kinds) / estimates)
        for kind, count, held, unknown, ratio in kinds:
            by_kind[name, kind].append((held[ALL_CONFIDENCES.index(KEPT_CONFIDENCE)] / count, unknown, ratio))
    least = np.array(ALL_CONFIDENCES) - COVERAGE_SLACK
    rows = [[name, len(held), *(np.array(held) >= least).sum(axis=0)] for name, held in pooled.items()]
    show("Runs that hold", ["Network", "Runs", *ALL_CONFIDENCES], rows)
    rows = []
    for key, figures in by_kind.items():
        held, unknown, ratio = np.array(figures).T
        shares = (
            f"{each:.1%}"
            for each in (np.nanmean(held), np.nanmin(held), np.nanmean(unknown), np.nanmax(unknown))
        )
        rows.append([*key, *shares, f"{np.exp(np.nanmean(np.log(ratio))):.2f}", f"{np.nanmax(ratio):.2f}"])
    show(
        "At 0.95",
        ["Network", "Kind", "Held", "Worst", "Unknown", "Worst", "Over kriging's score", "Worst"],
        rows,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--real", type=Path, help="the folder of the real recordings, to run on those")
    parser.add_argument("--part", choices=PARTS, default="all", help="of the real recordings")
    parser.add_argument("--seed", type=int, default=17_000)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--gateways", type=int, default=100, help="of a synthetic city")
    parser.add_argument("--hidings", type=int, default=1, help="multiplies the runs, on the same cities")
    parser.add_argument("--direct", action="store_true")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    report([one for some in cases.in_parallel(run, plan(arguments), arguments.jobs) for one in some])
