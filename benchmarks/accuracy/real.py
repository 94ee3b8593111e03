"""Coverage and sharpness on real recordings under gateway outages, and the error on AQI-36's standard mask.

python -m benchmarks.accuracy.real FOLDER [--seed 12000] [--runs 2] [--part late] [--whole]

FOLDER holds the recordings `aqi36`, `intel-lab` and `dublin-noise`, which are replayed with the defaults.
About every 200 windows, up to a third of the gateways, all adjacent, go dark for 3 to 72 windows.

The score is compared with that of inverse squared distance, on the live sensors' values and on their changes
since the target was last heard. Each gets the one half-width that scores best, with hindsight.
"""

import argparse
import os
from dataclasses import replace
from pathlib import Path

import numpy as np
from scipy.spatial.distance import cdist

from benchmarks.accuracy.cases import in_parallel
from benchmarks.accuracy.excerpt import PARTS, Excerpt
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import CONFIDENCES, KEPT_CONFIDENCE, play
from benchmarks.estimator.runs import Run, reduce
from vicinal.core.timing import Timing
from vicinal.recording.folder import Recording
from vicinal.recording.periods import Outage
from vicinal.recording.source import window_range
from vicinal.replay.scoreboard import interval_score
from vicinal.replay.scoring.verdict import falls_short

TRIALS = [
    ("dublin-noise", Timing(3600, 3600)),
    ("intel-lab", Timing(30, 30)),
    ("intel-lab", Timing(300, 30)),
    ("aqi36", Timing(3600, 3600)),
]
TEST_MONTHS = np.array(["2014-06", "2014-09", "2014-12", "2015-03"], "datetime64[M]")
BEIJING_S = 8 * 3600


def outages(recording: Recording, timing: Timing, seed: int, whole: bool) -> list[Outage]:
    rng, city, windows = np.random.default_rng(seed), recording.city, window_range(recording, timing)
    masts = np.array([city.xy_m[members].mean(axis=0) for members in city.members])
    found, up = [], windows.start
    while (down := up + int(rng.integers(50, 300))) < windows.stop:
        up = down + round(3 * 24 ** rng.random())
        nearest = np.argsort(np.hypot(*(masts - rng.choice(masts)).T))[: rng.integers(len(masts) // 3) + 1]
        nearest = range(len(masts)) if whole else nearest
        span_s = timing.start_s(down), timing.start_s(up)
        found += [
            Outage("gateway", city.gateway_ids[each], *span_s, rng.random() < 1 / 3) for each in nearest
        ]
    return found


def inverse_distance(run: Run, of_changes: bool) -> np.ndarray:
    """(windows, sensors): the error of each silent sensor's estimate, and zero for a live one."""
    heard, xy_m = np.where(run.silent, np.nan, run.mean), run.layout.city.xy_m
    weights, errors = 1 / (cdist(xy_m, xy_m, "sqeuclidean") + 1), np.zeros(heard.shape)
    before = np.zeros(weights.shape)  # For each sensor, what all had last read when it was last heard.
    last = np.zeros(len(xy_m))
    for step, now in enumerate(heard):
        live = ~np.isnan(now)
        last[live] = now[live]
        before[live] = last * of_changes
        moved = (weights * (last - before))[:, live].sum(axis=1) / (weights[:, live].sum(axis=1) + 1e-300)
        errors[step, ~live] = (before.diagonal() + moved - run.mean[step])[~live]
    return errors


def peer_scores(run: Run, kept: dict[str, np.ndarray], scope: int, of_changes: bool) -> float:
    """On the results that we were scored on. A district's half-width follows its silent share."""
    errors, units, district = inverse_distance(run, of_changes), run.silent * 1.0, run.layout.city.district
    if scope:
        errors, units = (
            np.column_stack([each[:, district == one].mean(axis=1) for one in np.unique(district)])
            for each in (errors, units)
        )
    steps = np.unique(kept["window"][(kept["scope"] == scope) & np.isfinite(kept["truth"])]) - run.first
    scored = (units[steps] > 0) & np.isfinite(errors[steps])
    errors, units = errors[steps][scored], units[steps][scored]
    half = units * np.quantile(np.abs(errors) / units, KEPT_CONFIDENCE, weights=units, method="inverted_cdf")
    return float(interval_score(-half, half, errors, KEPT_CONFIDENCE).mean())


def trial(path: Path, timing: Timing, seed: int | None, part: str, whole: bool) -> tuple[list[list], str]:
    """With no seed, only the recording's own drops are hidden."""
    recording = Recording.open(path)
    if seed is not None:
        recording = replace(recording, outages=outages(recording, timing, seed, whole), drops_file=None)
    recording = Excerpt(recording, part=part)
    tape, errors = play(recording, timing, window_range(recording, timing))
    scores = [each for each in tape.scores() if (each.subset, each.stat) == ("all", "avg")]
    run, kept, rows = reduce(recording, timing), tape.kept(), []
    for number, scope in enumerate(("sensor", "district")):
        some = [each for each in scores if each.scope == scope and each.estimates]
        cells = [f"{each.coverage:.1%}" + " missed" * falls_short(each) for each in some]
        if some:
            usual = some[CONFIDENCES.index(KEPT_CONFIDENCE)]
            figures = f"{usual.unknown_share:.1%}", f"{usual.mae:.3g}", f"{usual.interval_score:.3g}"
            likely = next(
                x for x in tape.likely.scores() if (x.subset, x.stat, x.scope) == ("all", "avg", scope)
            )
            peers = [peer_scores(run, kept, number, of_changes) for of_changes in (False, True)]
            ratios = [f"{each.interval_score / peer:.2f}" for each in (usual, likely) for peer in peers]
            ratios.insert(len(peers), f"{likely.coverage:.1%}")
            name = f"{path.name}, {timing.window_s} s"
            rows.append([name, seed or "mask", scope, usual.estimates, *cells, *figures, *ratios, errors])
    return rows, "" if seed is not None else standard_error(recording, timing, kept)


def standard_error(recording: Recording, timing: Timing, kept: dict[str, np.ndarray]) -> str:
    """An unknown has no mean, so it is given the sensor's last value."""
    month = (kept["window"] * timing.window_s + BEIJING_S).astype("datetime64[s]").astype("datetime64[M]")
    tested = np.isin(month, TEST_MONTHS) & (kept["scope"] == 0) & np.isfinite(kept["truth"])
    window, row, truth, mean = (kept[name][tested] for name in ("window", "row", "truth", "mean"))
    last, history = np.full(len(recording.city), np.nan), []
    for frame in recording.windows(timing):
        last = np.where(frame.dropped[:, 0] | np.isnan(frame.truth[:, 0]), last, frame.truth[:, 0])
        history.append(last)
    carried = np.array(history)[window - timing.window_at(recording.start_s), row]
    error = np.abs(np.where(np.isnan(mean), carried, mean) - truth)
    return (
        f"\nAQI-36, {len(truth):,} test readings: MAE {error.mean():.2f} with the last value for the "
        f"{np.isnan(mean).mean():.1%} unknown, and {np.nanmean(np.abs(mean - truth)):.2f} without them. "
        f"The last value alone has {np.abs(carried - truth).mean():.2f}."
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=12_000)
    parser.add_argument("--runs", type=int, default=2)
    parser.add_argument("--part", choices=PARTS, default="all")
    parser.add_argument("--whole", action="store_true", help="each outage takes the whole network")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    plan = [
        (arguments.folder / name, timing, seed, arguments.part, arguments.whole)
        for name, timing in TRIALS
        for seed in seeds
    ]
    found = in_parallel(trial, [*plan, (*plan[-1][:2], None, arguments.part, False)], arguments.jobs)
    head = ["Recording", "Seed", "Scope", "Estimates", *CONFIDENCES, "Unknown", "MAE", "Score"]
    head += ["Over values'", "Over changes'", "Likely: held", "Over values'", "Over changes'", "Errors"]
    show("Real data", head, [row for rows, _ in found for row in rows])
    print(found[-1][1])


if __name__ == "__main__":
    main()
