"""Fits the widths to collected errors, and reports how they do.

python -m benchmarks.estimator.tuning.fit ROWS src/vicinal/estimator/widths.json [--check]

The loss of a run is the log of its interval score, plus a price for coming near to missing its coverage.
With --check, every third seed is kept out of the fit, and the report is of those.
"""

import argparse
import itertools
import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from scipy.optimize import minimize
from scipy.special import expit
from threadpoolctl import threadpool_limits

from benchmarks.accuracy.cases import in_parallel
from benchmarks.accuracy.tables import show
from benchmarks.estimator.trial import CHANNELS, KNOTS
from benchmarks.estimator.tuning.sample import LEVELS, Sample, weights
from vicinal.core.spread import KNOT_Z
from vicinal.estimator.doubts import ROOM_SIGNS, SIGNS
from vicinal.estimator.unseen import IS_ALARM, TERMS
from vicinal.estimator.widths import USUAL, Rule

PRICE = 1500.0
"""Of a run that misses, against the log of its score."""
DEARER = {"1/0": 4 / 3}
"""Sensors' PM2.5 misses often in a fire, and its score counts for less than a district's."""
SOFTNESS = 0.05, 0.07
"""For sensors, then districts. A run that holds by less than this pays part of the price."""
SATURATION = 0.7
"""The price levels off for a run that misses by a factor of e to this."""
SCORED = np.array([0.07, 0.1, 0.1, 0.62, 0.08, 0.03])
PRICED = np.array([0.04, 0.18, 0.22, 0.4, 0.22, 0.03])
"""For each knot."""
RESTRAINT = 0.02
STEPS = 200
CHUNK, THREADS = 100, 5
SHAPES = (2, len(LEVELS)), (len(SIGNS), 2), (TERMS, len(LEVELS)), (len(SIGNS), 2)
LATER = np.tri(len(LEVELS))
RISE_MIN = 0.04


def unpacked(numbers: np.ndarray) -> Rule:
    """The base and the room are given as steps from knot to knot, so that they can be kept rising."""
    parts = np.split(numbers.astype(np.float32), np.cumsum([np.prod(shape) for shape in SHAPES])[:-1])
    base, weights, room, gates = (part.reshape(shape) for part, shape in zip(parts, SHAPES, strict=True))
    return Rule(base.cumsum(axis=1), weights, room.cumsum(axis=1), gates)


def loss(rule: Rule, sample: Sample, weights: np.ndarray, softness: float) -> np.ndarray:
    """And then its gradient, which treats a run's need as the mean strain of the rows nearest to it."""
    doubt, (of_score, of_miss) = sample.doubt, weights.T[:, :, None]
    usual, gated = rule.usual(doubt), rule.gated(doubt)
    offsets, room = np.maximum(usual, doubt.quantiles), gated @ rule.room
    offsets[:, 1] = np.hypot(offsets[:, 1], room)
    strain, scores = sample.strain(offsets), sample.scores(offsets)
    need = sample.need(strain)
    excess = softness * np.logaddexp(0, need / softness)
    total = (of_score * SCORED * np.log(scores) + of_miss * PRICED * excess / (1 + excess / SATURATION)).sum()

    slope = of_miss * PRICED * expit(need / softness) / (1 + excess / SATURATION) ** 2
    near = np.exp(-0.5 * ((strain - need[:, None].astype(np.float32)) / 0.05).clip(-9, 9) ** 2)
    near *= (np.where(slope > 1e-12, slope, 0) / near.sum(axis=1))[:, None]
    side = (sample.error[..., None] > 0) == (False, True)
    pull = 1 - (sample.beyond(offsets) > 0) * (2 / (1 - LEVELS)).astype(np.float32)
    pull *= (of_score * SCORED / scores / strain.shape[1])[:, None, None]
    pull -= near[:, :, None] * side[..., None] / sample.by_run(offsets)
    pull = pull.reshape(offsets.shape) / offsets
    on_usual, on_room = pull * usual**2 * (usual > doubt.quantiles), pull[:, 1] * room
    gradient = (
        on_usual.sum(axis=0, dtype=float) @ LATER,
        doubt.signs.T @ on_usual.sum(axis=2),
        gated.T @ on_room @ LATER,
        doubt.signs.T @ (gated * (on_room @ rule.room.T)) @ np.eye(2)[IS_ALARM],
    )
    return np.concatenate([[total], *(each.ravel() for each in gradient)])


def limits(has_room: bool) -> list[tuple[float | None, float | None]]:
    """For each number that `unpacked` takes."""
    ways = {name: (0 if way > 0 else None, 0 if way < 0 else None) for name, way in SIGNS.items()}
    gates = [way if has_room and name in ROOM_SIGNS else (0, 0) for name, way in ways.items()]
    return [
        *2 * [(None, None), *[(RISE_MIN, None)] * (len(LEVELS) - 1)],
        *(way for way in ways.values() for _ in range(2)),
        *[(0.002, 2) if has_room else (0, 0)] * (TERMS * len(LEVELS)),
        *(way for way in gates for _ in range(2)),
    ]


def fit(paths: list[Path], checks: list[Path], key: str, price: float) -> tuple[Rule, dict]:
    """The rule, and for each checked run its score and whether it misses."""
    threadpool_limits(1)
    sample, softness = Sample.load(paths, key), SOFTNESS[int(key[-1])]
    weight = weights(sample.names) * (1, price)
    parts = [(sample.take(at, CHUNK), weight[at : at + CHUNK]) for at in range(0, len(weight), CHUNK)]
    base, signs = np.diff(np.log(2.2 * KNOT_Z), prepend=0), np.zeros(2 * len(SIGNS))
    start = np.r_[base, base, signs, np.full(TERMS * len(LEVELS), 0.08), signs]
    restraint = RESTRAINT * (start == 0)

    def whole(numbers: np.ndarray) -> tuple[float, np.ndarray]:
        rule = unpacked(numbers)
        found = sum(threads.map(lambda part: loss(rule, *part, softness), parts))
        return found[0] + restraint @ numbers**2, found[1:] + 2 * restraint * numbers

    with ThreadPoolExecutor(THREADS) as threads:
        bounds = limits(sample.doubt.room.any())
        found = minimize(whole, start, (), "L-BFGS-B", True, bounds=bounds, options={"maxfun": STEPS})
    rule, checked = unpacked(found.x), Sample.load(checks, key)
    offsets = rule.offsets(checked.doubt)
    missed = (checked.need(checked.strain(offsets))[:, KNOTS] > 0).any(axis=1)
    return rule, dict(
        zip(checked.names, zip(checked.scores(offsets)[:, USUAL], missed, strict=True), strict=True)
    )


def report(results: dict[str, dict]) -> None:
    names, rows = sorted({name for runs in results.values() for name in runs}), []
    for scenario in [*sorted({name.split(":")[0] for name in names}), ""]:
        some = [name for name in names if scenario in ("", name.split(":")[0])]
        cells = []
        for runs in results.values():
            scores, missed = np.reshape([runs[name] for name in some if name in runs], (-1, 2)).T
            cells.append(f"{np.exp(np.log(scores).mean()):.3g} ({missed.sum():.0f})" if len(scores) else "")
        missed = sum(any(runs.get(name, (0, False))[1] for runs in results.values()) for name in some)
        rows.append([scenario or "all", len(some), missed, *cells])
    head = [f"{('sensor', 'district')[int(key[-1])]} {CHANNELS[int(key[0])]}" for key in results]
    show("Interval score (runs that miss)", ["Scenario", "Runs", "That miss", *head], rows)


def write(rules: dict[str, Rule], path: Path) -> None:
    numbers = {
        key: {name: x.astype(float).round(3).tolist() for name, x in vars(rule).items()}
        for key, rule in rules.items()
    }
    path.write_text(
        re.sub(r"\s+(?=[-\d\]])", " ", json.dumps(numbers, indent=1)).replace("[ ", "[").replace(" ]", "]")
        + "\n"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--check", action="store_true")
    parser.add_argument("--price", type=float, default=PRICE)
    options = parser.parse_args()
    paths = checks = sorted(options.folder.glob("*.npz"))
    if options.check:
        checks = [path for path in paths if int(path.stem.split(":")[1]) % 3 == 0]
        paths = sorted(set(paths) - set(checks))
    keys = [f"{channel}/{scope}" for scope, channel in itertools.product((0, 1), range(len(CHANNELS)))]
    tasks = [(paths, checks, key, options.price * DEARER.get(key, 1)) for key in keys]
    rules, results = zip(*in_parallel(fit, tasks, len(keys)), strict=True)
    write(dict(zip(keys, rules, strict=True)), options.out)
    report(dict(zip(keys, results, strict=True)))


if __name__ == "__main__":
    main()
