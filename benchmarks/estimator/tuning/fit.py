"""Fits the widths to collected errors, and reports how they do.

python -m benchmarks.estimator.tuning.fit ROWS src/vicinal/estimator/widths.json [--check]

The loss of a run is the log of its interval score, plus a price for coming near to missing its coverage.
With --check, every third run is kept out of the fit, and the report is of those.
"""

import argparse
import itertools
import json
import re
from pathlib import Path

import numpy as np
from scipy.optimize import minimize
from scipy.special import expit
from threadpoolctl import threadpool_limits

from benchmarks.accuracy.cases import in_parallel
from benchmarks.accuracy.tables import show
from benchmarks.estimator.trial import CHANNELS, KNOTS
from benchmarks.estimator.tuning.sample import LEVELS, Sample
from vicinal.core.spread import KNOT_Z
from vicinal.estimator.doubts import SIGNS
from vicinal.estimator.unseen import TERMS
from vicinal.estimator.widths import USUAL, Rule

PRICE = 1000.0
"""Of a run that misses, against the log of its score."""
DEARER = {"1/0": 2.0}
"""Sensors' PM2.5 misses most often, and its score counts for less than a district's."""
SOFTNESS = 0.05, 0.07
"""For sensors, then districts. A run that holds by less than this pays part of the price."""
SATURATION = 0.7
"""The price levels off for a run that misses by a factor of e to this."""
SCORED = np.array([0.07, 0.1, 0.1, 0.62, 0.08, 0.03])
PRICED = np.array([0.04, 0.18, 0.22, 0.4, 0.22, 0.03])
"""For each knot."""
RESTRAINT = 0.02
STEPS = 120
SHAPES = (2, len(LEVELS)), (len(SIGNS), 2), (TERMS, len(LEVELS))
LATER = np.tri(len(LEVELS))
RISE_MIN = 0.04


def unpacked(numbers: np.ndarray) -> Rule:
    """The base and the room are given as steps from knot to knot, so that they can be kept rising."""
    parts = np.split(numbers.astype(np.float32), np.cumsum([np.prod(shape) for shape in SHAPES])[:-1])
    base, weights, room = (part.reshape(shape) for part, shape in zip(parts, SHAPES, strict=True))
    return Rule(base.cumsum(axis=1), weights, room.cumsum(axis=1))


def loss(numbers: np.ndarray, sample: Sample, weights: np.ndarray, price: float, softness: float):
    """And its gradient, which treats a run's need as the mean strain of the rows nearest to it."""
    rule, doubt = unpacked(numbers), sample.doubt
    usual, room = rule.usual(doubt), doubt.room @ rule.room
    offsets = np.maximum(usual, doubt.quantiles)
    offsets[:, 1] = np.hypot(offsets[:, 1], room)
    strain, scores = sample.strain(offsets), sample.scores(offsets)
    need = sample.need(strain)
    excess = softness * np.logaddexp(0, need / softness)
    total = weights @ (np.log(scores) @ SCORED + price * (excess / (1 + excess / SATURATION)) @ PRICED)

    slope = price * PRICED * expit(need / softness) / (1 + excess / SATURATION) ** 2
    near = np.exp(-0.5 * ((strain - need[:, None].astype(np.float32)) / 0.05).clip(-9, 9) ** 2)
    near *= (weights[:, None] * slope / near.sum(axis=1))[:, None]
    side = (sample.error[..., None] > 0) == (False, True)
    pull = 1 - (sample.beyond(offsets) > 0) * (2 / (1 - LEVELS)).astype(np.float32)
    pull *= (weights[:, None] * SCORED / scores / strain.shape[1])[:, None, None]
    pull = (pull - near[:, :, None] * side[..., None] / sample.by_run(offsets)).reshape(
        offsets.shape
    ) / offsets
    on_usual = pull * usual**2 * (usual > doubt.quantiles)
    gradient = (
        on_usual.sum(axis=0, dtype=float) @ LATER,
        doubt.signs.T @ on_usual.sum(axis=2) + 2 * RESTRAINT * rule.weights,
        doubt.room.T @ (pull[:, 1] * room) @ LATER,
    )
    return total + RESTRAINT * (rule.weights**2).sum(), np.concatenate([each.ravel() for each in gradient])


def fit(paths: list[Path], checks: list[Path], key: str, price: float) -> tuple[Rule, dict]:
    """The rule, and for each checked run its score and whether it misses."""
    threadpool_limits(1)
    sample = Sample.load(paths, key)
    base = np.diff(np.log(2.2 * KNOT_Z), prepend=0)
    start = np.r_[base, base], np.zeros(2 * len(SIGNS)), np.full(TERMS * len(LEVELS), 0.1)
    limits = 2 * [(None, None), *[(RISE_MIN, None)] * (len(LEVELS) - 1)]
    limits += [(0 if way > 0 else None, 0 if way < 0 else None) for way in SIGNS.values() for _ in range(2)]
    limits += [(0.002, 2) if sample.doubt.room.any() else (0, 0)] * len(start[2])
    settings = sample, sample.weights, price, SOFTNESS[int(key[-1])]
    found = minimize(
        loss, np.concatenate(start), settings, "L-BFGS-B", True, bounds=limits, options={"maxfun": STEPS}
    )
    rule, checked = unpacked(found.x), Sample.load(checks, key)
    offsets = rule.offsets(checked.doubt)
    missed = (checked.need(checked.strain(offsets))[:, KNOTS] > 0).any(axis=1)
    return rule, dict(
        zip(checked.names, zip(checked.scores(offsets)[:, USUAL], missed, strict=True), strict=True)
    )


def report(results: dict[str, dict]) -> None:
    names, rows = sorted({name for runs in results.values() for name in runs}), []
    for scenario in [*sorted({name.split(":")[0] for name in names}), ""]:
        some = [name for name in names if name.startswith(scenario)]
        cells = []
        for runs in results.values():
            scores, missed = np.array([runs[name] for name in some if name in runs]).T
            cells.append(f"{np.exp(np.log(scores).mean()):.3g} ({missed.sum():.0f})")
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
        checks = paths[::3]
        paths = sorted(set(paths) - set(checks))
    keys = [f"{channel}/{scope}" for scope, channel in itertools.product((0, 1), range(len(CHANNELS)))]
    tasks = [(paths, checks, key, options.price * DEARER.get(key, 1)) for key in keys]
    rules, results = zip(*in_parallel(fit, tasks, len(keys)), strict=True)
    write(dict(zip(keys, rules, strict=True)), options.out)
    report(dict(zip(keys, results, strict=True)))


if __name__ == "__main__":
    main()
