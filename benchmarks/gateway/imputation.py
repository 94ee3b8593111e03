"""Coverage and interval score of part-filled results, through the real gateway and publisher.

Every sensor keeps at least one reading a window, so that nothing here depends on the central estimator.
A world is a scenario's name or the path of a recording, of which only complete windows can be scored.
Each run starts cold, and loses readings from its first window on.

    python benchmarks/gateway/imputation.py --seeds 100 105
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np

from vicinal.core.bounds.spread import normal_half_width, offsets_at
from vicinal.core.quantities.kinds import LEQ, Kinds
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.publisher.publisher import Publisher
from vicinal.recording.folder import Recording
from vicinal.synth.scenarios import build

CONFIDENCES = (0.8, 0.9, 0.95, 0.99)
CHANNELS = ("temperature", "pm25", "noise", "leq")
LOSSES = ("radio", "together", "heavy", "light")


def bursts(rng, rows, count, share, length):
    """A two-state Markov chain for each row."""
    lost, draws = np.zeros((rows, count), bool), rng.random((rows, count))
    for k in range(1, count):
        lost[:, k] = draws[:, k] < np.where(lost[:, k - 1], 1 - 1 / length, share / (1 - share) / length)
    return lost


def lose(name, source, rng, count):
    city = source.city
    if name == "radio":
        return replace(source, lossy_from_s=0).dropped(np.arange(len(city)), source.start_s, count)
    if name == "together":
        return bursts(rng, len(city.gateway_ids), count, 0.2, 4)[city.gateway]
    return bursts(rng, len(city), count, *{"heavy": (0.4, 4), "light": (0.01, 1.5)}[name])


def linear(values, channel):
    return np.where(channel == LEQ, 10 ** (np.where(channel == LEQ, values, 0) / 10), values)


def plain(values, channel):
    return np.where(channel == LEQ, 10 * np.log10(np.maximum(values, 1e-9)), values)


def independent(layout, truth, heard):
    """The mean of what was heard, and its variance if seconds and sensors were independent."""
    size, counts = truth.shape[1], heard.sum(axis=1)
    mean = (truth * heard).sum(axis=1) / counts
    squares = ((truth - mean[:, None]) ** 2 * heard).sum(axis=1)
    known = squares == squares
    pooled = np.bincount(layout.row_channel, np.nan_to_num(squares))
    pooled /= np.maximum(np.bincount(layout.row_channel, (counts - 1) * known), 1)
    scatter = np.where(counts > 2, squares / np.maximum(counts - 1, 1), pooled[layout.row_channel])
    return mean, scatter * (1 / counts - 1 / size)


def run(job):
    """Returns (method, scope, channel, confidence, [results, covered, interval score])."""
    world, loss, seed, gateways, minutes, timing = job
    source = Recording.open(Path(world)) if "/" in world else build(world, gateways, minutes, seed)
    city, size, rng = source.city, timing.readings, np.random.default_rng(seed)
    frames, layout = list(source.windows(timing)), Layout(city, len(city), timing)
    lost = lose(loss, source, rng, len(frames) * size)
    closers = [Aggregator(city.roster(g), timing, Kinds()) for g in range(len(city.gateway_ids))]
    publisher, tally = Publisher(layout, []), np.zeros((2, 2, len(CHANNELS), len(CONFIDENCES), 3))
    for number, frame in enumerate(frames):
        heard = ~lost[:, number * size : (number + 1) * size]
        heard[np.arange(len(city)), rng.integers(size, size=len(city))] |= ~heard.any(axis=1)
        given = np.where(heard, frame.truth, np.nan)
        reports = [closers[g].close(frame.window, given[rows]) for g, rows in enumerate(city.members)]
        block = publisher.first(frame.window, [report for report in reports if report], [])
        truth = linear(frame.truth[layout.row_sensor].astype(float), layout.row_channel[:, None])
        score(layout, block, truth, heard[layout.row_sensor], tally)
    return tally


def score(layout, block, truth, heard, tally):
    sensors, districts = block.sensors, block.summary.districts
    naive, variance = independent(layout, truth, heard)

    def total(values, power=1):
        return np.bincount(layout.row_total, values) / layout.total_size**power

    part, exact = ~heard.all(axis=1), truth.mean(axis=1)
    spread = sensors.sd[:, None, None] * sensors.curves[sensors.shape]
    totals = total(naive), total(variance, 2)
    scopes = (
        (layout.row_channel, part, exact, sensors.mean, spread, naive, variance),
        (layout.total_channel, total(part) > 0, total(exact), districts.mean, districts.offsets, *totals),
    )
    for scope, (channel, rows, exact, mean, offsets, naive, variance) in enumerate(scopes):
        value, rows = plain(exact, channel), rows & (exact == exact)
        for level, confidence in enumerate(CONFIDENCES):
            down, up = offsets_at(offsets, confidence).T
            half = normal_half_width(confidence) * np.sqrt(variance)
            simple = plain(np.maximum(naive - half, np.where(channel == LEQ, naive / 10, -1e9)), channel)
            for method, (lo, hi) in enumerate(
                [(mean - down, mean + up), (simple, plain(naive + half, channel))]
            ):
                miss = np.maximum(lo - value, 0) + np.maximum(value - hi, 0)
                for column, figure in enumerate([rows, miss == 0, hi - lo + miss * 2 / (1 - confidence)]):
                    tally[method, scope, :, level, column] += np.bincount(channel[rows], figure[rows], 4)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 1), help="first and last")
    parser.add_argument("--worlds", nargs="+", default=["calm", "front", "smoke", "gaussian"])
    parser.add_argument("--losses", nargs="+", default=LOSSES)
    parser.add_argument("--gateways", type=int, default=40)
    parser.add_argument("--minutes", type=int, default=10)
    parser.add_argument("--window", type=int, default=10)
    parser.add_argument("--period", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    np.seterr(invalid="ignore")
    seeds = range(options.seeds[0], options.seeds[1] + 1)
    runs = list(itertools.product(options.worlds, options.losses, seeds))
    with ProcessPoolExecutor(options.jobs) as pool:
        jobs = [
            (*key, options.gateways, options.minutes, Timing(options.window, options.period)) for key in runs
        ]
        tallies = np.array(list(pool.map(run, jobs)))
    coverage, scores = tallies[..., 1] / tallies[..., 0], tallies[..., 2, 2] / tallies[..., 2, 0]
    print(f"{len(runs)} runs. Coverage at {CONFIDENCES}: mean (worst) | independent | score")
    for (s, scope), (c, channel) in itertools.product(enumerate(["sensor", "district"]), enumerate(CHANNELS)):
        if not tallies[:, 0, s, c, 0, 0].any():
            continue
        ours = "  ".join(f"{run.mean():.3f} ({run.min():.3f})" for run in coverage[:, 0, s, c].T)
        score, naive = np.exp(np.log(scores[:, :, s, c]).mean(axis=0))
        print(
            f"{scope:9}{channel:12}{ours} | {coverage[:, 1, s, c, 2].mean():.3f} | {score:.4g} v {naive:.4g}"
        )
    short = coverage[:, 0] < np.array(CONFIDENCES) - 0.02
    ratio = np.exp(np.nanmean(np.log(scores[:, 0] / scores[:, 1])))
    print(f"score over that of independent seconds: {ratio:.3f}")
    print(f"runs that miss: {short.any(axis=(1, 2, 3)).sum()}")
    for r, s, c in np.argwhere(short.any(axis=3))[:20].tolist():
        count = tallies[r, 0, s, c, 0, 0]
        print(
            " ",
            *runs[r],
            ("sensor", "district")[s],
            CHANNELS[c],
            coverage[r, 0, s, c].round(3),
            f"n={count:.0f}",
        )


if __name__ == "__main__":
    main()
