"""Coverage of hourly and rolling values, as first published, before any late data.

    python benchmarks/alerts/coverage.py [--scenarios substation,front] [--seeds 1000-1001] [--gateways 100]

Spans end every 5 minutes, or twelfth of their length.
"Independent" adds the windows' variances, as if errors did not persist.
"Gaps" also hides a random stretch of up to a quarter of each district span.
The worst run's coverage and the score, which is Winkler's, are at 95%.
"""

import argparse
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product

import numpy as np

from vicinal.core.kinds import LEQ
from vicinal.core.layout import Layout
from vicinal.core.spread import offsets_at
from vicinal.core.timing import Timing
from vicinal.replay.run import Replay
from vicinal.replay.truth import Catalogue
from vicinal.results.rollup import Samples, Tally
from vicinal.synth.scenarios import build

STEP_WINDOWS = 30
SENSOR_SAMPLES_MAX = 1_000_000
CONFIDENCES = (0.5, 0.8, 0.95, 0.99)
CHANNELS = ("temperature", "pm25", "noise", "leq")


def published(scenario, layout, sensor_rows):
    """For districts and for sensors: (windows, rows) of samples, and of the truth."""
    catalogue, totals = Catalogue(scenario.city, layout.timing), np.arange(len(layout.total_size))
    samples, truth = defaultdict(list), defaultdict(list)
    for publication in Replay(scenario, layout.timing, layouts=[layout]):
        if publication.frame is not None:
            value = catalogue.truth(publication.frame).value
            samples["district"].append(Samples.of_districts(publication.block.summary.districts, totals))
            samples["sensor"].append(Samples.of_sensors(publication.block.sensors, sensor_rows))
            truth["district"].append(value[catalogue.sensor_rows :])
            truth["sensor"].append(value[sensor_rows])
    return {scope: (samples[scope], np.array(truth[scope])) for scope in samples}


def spans(samples, truth, channel, sensors, readings, rng, lengths):
    """(span, method, rolled, truth) for each span."""
    for windows in lengths:
        for end in range(windows, len(samples) + 1, max(STEP_WINDOWS, windows // 12)):
            span, true = Samples.stack(samples[end - windows : end]), truth[end - windows : end]
            leq = 10 * np.log10(np.mean(10 ** (np.where(channel == LEQ, true, 0) / 10), axis=0))
            true = np.where(channel == LEQ, leq, true.mean(0))
            rolled = Tally.of(span, channel, sensors, readings).roll(windows, channel, readings)
            yield windows, "vicinal", rolled, true
            independent = np.sqrt((span.offsets.astype(float) ** 2).sum(0)) / windows
            yield windows, "independent", replace(rolled, offsets=independent), true
            if sensors.max() > 1:
                length = rng.integers(1, windows // 4 + 1)
                start = rng.choice([rng.integers(windows - length + 1), windows - length])
                span.mean[start : start + length] = np.nan
                gappy = Tally.of(span, channel, sensors, readings).roll(windows, channel, readings)
                yield windows, "gaps", gappy, true


def run(name, seed, gateways, minutes, lengths):
    """For each group: estimates, unknowns, the summed score at 95%, and the hits at each confidence."""
    scenario, rng = build(name, gateways, minutes, seed), np.random.default_rng(seed)
    layout = Layout(scenario.city, len(scenario.city), Timing())
    rows = np.sort(rng.permutation(len(layout.row_sensor))[: int(SENSOR_SAMPLES_MAX / minutes / 6)])
    shapes = {
        "district": (layout.total_channel, layout.total_size),
        "sensor": (layout.row_channel[rows], np.ones_like(rows)),
    }
    sums = defaultdict(lambda: np.zeros(3 + len(CONFIDENCES)))
    for scope, (samples, truth) in published(scenario, layout, rows).items():
        channel, sensors = shapes[scope]
        for windows, method, rolled, true in spans(samples, truth, channel, sensors, 10, rng, lengths):
            error = true - rolled.mean
            outside = {
                level: np.maximum(np.stack([-error, error], 1) - offsets_at(rolled.offsets, level), 0).sum(1)
                for level in CONFIDENCES
            }
            score = offsets_at(rolled.offsets, 0.95).sum(1) + 40 * outside[0.95]
            for number, label in enumerate(CHANNELS):
                chosen = (channel == number) & ~rolled.exact & np.isfinite(true)
                known = chosen & np.isfinite(error)
                hits = [(outside[level][known] == 0).sum() for level in CONFIDENCES]
                sums[scope, windows, method, label] += [
                    known.sum(),
                    (chosen & ~known).sum(),
                    score[known].sum(),
                    *hits,
                ]
    return dict(sums)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", default="substation,front,radio,smoke")
    parser.add_argument("--seeds", default="1000-1001", help="FIRST-LAST")
    parser.add_argument("--gateways", type=int, default=100)
    parser.add_argument("--minutes", type=float, default=90)
    parser.add_argument("--spans", default="5,60", help="in minutes")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--by-scenario", action="store_true")
    options = parser.parse_args()
    first, last = map(int, options.seeds.split("-"))
    cases = list(product(options.scenarios.split(","), range(first, last + 1)))
    groups, lengths = defaultdict(list), [6 * int(minutes) for minutes in options.spans.split(",")]
    with ProcessPoolExecutor(options.jobs) as pool:
        futures = [pool.submit(run, *case, options.gateways, options.minutes, lengths) for case in cases]
        for (name, _), future in zip(cases, futures, strict=True):
            for group, sums in future.result().items():
                groups[name if options.by_scenario else "all", *group].append(sums)
    levels = " | ".join(f"{level:.0%}" for level in CONFIDENCES)
    print(f"| Runs | Scope | Minutes | Method | Kind | Estimates | Unknown | {levels} | Worst run | Score |")
    print("|---" * (9 + len(CONFIDENCES)) + "|")
    for (name, scope, windows, method, label), runs in sorted(groups.items()):
        count, unknown, score, *hits = np.sum(runs, 0)
        if count:
            worst = min(each[3 + CONFIDENCES.index(0.95)] / each[0] for each in runs if each[0])
            cells = [name, scope, windows // 6, method, label, int(count), int(unknown)]
            cells += [f"{share:.1%}" for share in (*(hit / count for hit in hits), worst)]
            print("| " + " | ".join(map(str, [*cells, f"{score / count:.3g}"])) + " |")


if __name__ == "__main__":
    main()
