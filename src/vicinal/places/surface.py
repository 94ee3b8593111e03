"""One channel's values in one window, and how well they tell what a sensor would read elsewhere.

Real sensors are hidden, one at a time, and kriged from their neighbours. Their errors choose the variogram
and give the bound's quantiles, as in conformal prediction. So the bound has all that a spot has of its own,
such as a device's bias or a street's traffic. `journal/places.md` has the trials.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree
from scipy.special import stdtrit

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.spread import CONFIDENCES
from vicinal.places import hot_spots
from vicinal.places.kriging import VARIOGRAMS, Neighbourhoods
from vicinal.places.tree import Tree

HIDDEN_MIN, HIDDEN_MAX = 5, 1500
SAME_SPOT = 0.02
"""In spacings. Twins on one pole are hidden together."""
TEMPER, BLEND_BUDGET = 0.4, 1200
"""Variograms are averaged by this power of their likelihood, since a few sensors cannot tell them apart.
Many can, so the number averaged is at most the second over the number hidden."""
REACH_MIN, REACH_QUANTILE, REACH_SLACK = 2.0, 0.98, 1.5
"""A spot may be this many spacings from a sensor, or half as far again as nearly all hidden ones were."""
POOLED = (0.1, 0.5, 2.0, 10.0)
"""How much the usual scatter of neighbours may count, beside that of a spot's own."""
SLACKS, SLACK_COUNT_MIN, FEW = np.array([5, 4.2, 3.5, 3, 3, 3]), 280, 6
"""Each confidence's quantile is times 1 + its slack / √n + (FEW / n)², for n hidden sensors.

A spot's error lasts, so a run holds few independent ones. A quantile of n has a standard error of about
1 / √n of itself, and the promise's two points absorb less of that at a low confidence. The first term
grows no further below `SLACK_COUNT_MIN`, where Student's quantiles and then `unsampled` take over.
"""
TAILS = (1 - np.array(CONFIDENCES)) / 2
TAIL_ERRORS_MIN, TAIL_FREEDOM = 5, 8
"""A quantile with fewer errors beyond it is at least that of Student's distribution."""
WILD_ERRORS, RARE = 2, 0.01
"""With fewer still it is Student's alone: the furthest errors are a wild guide to all but rare misses."""
BEYOND = 1.25
"""Times the furthest error, for a quantile that lies beyond them all."""
RESOLUTION = 1e-4


class Network:
    """Where one kind's sensors stand."""

    def __init__(self, xyz_m: Floats) -> None:
        self.spacing_m = _spacing_m(xyz_m)
        self.tree = Tree(xyz_m / self.spacing_m)
        count = min(len(xyz_m), HIDDEN_MAX)
        self.sample: Ints = KDTree(self.tree.points).indices[np.arange(count) * len(xyz_m) // count]
        """The sensors that are hidden in turn. They are spread evenly."""
        self.hidden = Neighbourhoods(self.tree, self.tree.points[self.sample], SAME_SPOT)

    def around(self, xyz_m: Floats) -> Neighbourhoods:
        return Neighbourhoods(self.tree, xyz_m / self.spacing_m)


class Kriged(NamedTuple):
    weights: Floats
    """(NEIGHBOURS, spots): the sizes of the weights, as shares."""
    mean: Floats
    variance: Floats
    """Up to a factor."""
    scatter: Floats
    """The weighted variance of the neighbours' values."""


class Lenient(NamedTuple):
    """A surface's `quantiles` and `least` without its hottest sensor, if that is at a hot spot."""

    quantiles: Floats
    least: Floats
    vouched: Bools
    """(KNOTS,): where they will do for a verdict."""
    passed_over: int = -1
    """That sensor."""


@dataclass(frozen=True)
class Surface:
    values: Floats
    """Of each sensor, on the model's scale. Zero where not `known`."""
    known: Bools
    blend: dict[int, float]
    """The share of each variogram."""
    pooled: float
    """What is added to each spot's scatter."""
    unit: float
    """The factor that makes `sd` the deviation of the hidden sensors' errors."""
    quantiles: Floats
    """(2, KNOTS), in units of `sd`."""
    least: Floats
    """(2, KNOTS), on the model's scale: the room for `hot_spots`."""
    reach: float
    """In spacings: no bound is vouched for further from a sensor."""
    hidden: int
    """How many sensors' errors it rests on."""
    lenient: Lenient

    @classmethod
    def fit(cls, network: Network, values: Floats, heard: Bools, apart: Floats) -> "Surface | None":
        """`values` are NaN where unknown, and estimates where not `heard`. None if they are too few.

        `apart` has the readings of sensors that are suspect for standing apart, and NaN for the others.
        They are no evidence of the air around, but a spot may be like theirs.
        """
        known, hidden = ~np.isnan(values), network.hidden
        values = np.where(known, values, 0).astype(np.float32)
        hidden.use(known)
        # Of slow sensors few are heard at once. The others' estimates still show what each has of its own.
        judged = heard if 2 * np.count_nonzero(heard) > np.count_nonzero(known) else known
        chosen = np.flatnonzero(judged[network.sample] & np.isfinite(hidden.nearest))
        if len(chosen) < HIDDEN_MIN:
            return None
        truth = values[network.sample[chosen]]
        blend = _blend(hidden, values, chosen, truth)
        kriged = _kriged(hidden, values, blend)[1:]
        mean, variance, scatter = (each[chosen].astype(np.float64) for each in kriged)
        pooled = np.array(POOLED) * max(np.median(scatter), scatter.mean() / 100, RESOLUTION**2)
        sds = np.sqrt(variance * (scatter + pooled[:, None]))
        scores = (truth - mean) / sds
        best = np.argmin(np.log(sds).mean(axis=1) + np.log(np.abs(scores).mean(axis=1) + 1e-9))
        reach = max(REACH_MIN, REACH_SLACK * float(np.quantile(hidden.nearest[chosen], REACH_QUANTILE)))
        unit = max(float(np.sqrt(np.mean(scores[best] ** 2))), RESOLUTION)
        quantiles = _quantiles(scores[best] / unit)
        read = np.where(np.isnan(apart), values, apart)[network.sample]
        shown = np.union1d(chosen, np.flatnonzero(np.isfinite(apart[network.sample] + hidden.nearest)))
        excess = hot_spots.outlying(read[shown], hidden.values(values).T[shown])
        least = hot_spots.reach(excess)
        lenient = _lenient(
            quantiles, least, scores[best] / unit, network.sample[chosen], excess, network.sample[shown]
        )
        fitted = blend, float(pooled[best]), unit, quantiles, least, reach
        return cls(values, known, *fitted, len(chosen), lenient)

    def at(self, spots: Neighbourhoods) -> tuple[Kriged, Floats]:
        """The spots' estimates, and the `sd` of each."""
        spots.use(self.known)
        kriged = _kriged(spots, self.values, self.blend)
        return kriged, self.unit * np.sqrt(kriged.variance * (kriged.scatter + self.pooled))


def _lenient(
    quantiles: Floats, least: Floats, scores: Floats, scored: Ints, excess: Floats, shown: Ints
) -> Lenient:
    """The `scores` are of the sensors that were `scored`, and the `excess` of those that are `shown`."""
    if excess.max() <= 0 or not hot_spots.is_few(len(scores)):
        return Lenient(quantiles, least, hot_spots.vouched(len(scores), 0))
    hottest = excess.argmax()
    others = scores[scored != shown[hottest]]
    unit = max(float(np.sqrt(np.mean(others**2))), RESOLUTION)
    return Lenient(
        np.minimum(unit * _quantiles(others / unit), quantiles),
        np.minimum(hot_spots.reach(np.delete(excess, hottest)), least),
        hot_spots.vouched(len(shown), 1),
        int(shown[hottest]),
    )


def _spacing_m(xyz_m: Floats) -> float:
    spots = np.unique(xyz_m, axis=0)
    if len(spots) < 2:
        return 1.0
    away = KDTree(spots).query(spots[:: len(spots) // HIDDEN_MAX + 1], min(4, len(spots)))[0]
    return float(np.median(away[:, 1:].mean(axis=1)))


def _blend(hidden: Neighbourhoods, values: Floats, chosen: Ints, truth: Floats) -> dict[int, float]:
    """The best variograms, weighted by the Laplace likelihood of their errors."""
    around = values.take(hidden.near)
    means = [np.einsum("ns,ns->s", hidden.solution(each)[:-1], around) for each in range(len(VARIOGRAMS))]
    errors = np.abs(np.array(means)[:, chosen] - truth).mean(axis=1) + RESOLUTION
    best = np.argsort(errors, kind="stable")[: max(BLEND_BUDGET // len(truth), 1)]
    odds = (errors[best[0]] / errors[best]) ** (TEMPER * len(truth))
    best, odds = best[odds > 0.1], odds[odds > 0.1].astype(np.float64)
    return dict(zip(best.tolist(), (odds / odds.sum()).tolist(), strict=True))


def _kriged(spots: Neighbourhoods, values: Floats, blend: dict[int, float]) -> Kriged:
    first, *others = (share * spots.solution(variogram) for variogram, share in blend.items())
    solution, around = sum(others, first), values.take(spots.near)
    mean, weights = summed(solution[:-1] * around), np.abs(solution[:-1])
    weights /= summed(weights).clip(1e-9)
    around -= mean
    around *= around
    around *= weights
    return Kriged(weights, mean, solution[-1].clip(0), summed(around))


def summed(terms: Floats) -> Floats:
    """Along the first axis, in order. NumPy's sum would take another order for a single spot."""
    total = terms[0].copy()
    for term in terms[1:]:
        total += term
    return np.asarray(total)


def _quantiles(scores: Floats) -> Floats:
    """`scores` have a mean square of one."""
    count, ranked = len(scores), np.sort(scores)
    ranks = np.array([TAILS, 1 - TAILS]) * (count + 1)
    found = np.interp(ranks, np.arange(1, count + 1), ranked) * [[-1], [1]]
    freedom = min(count, TAIL_FREEDOM)
    student = stdtrit(freedom, 1 - TAILS) * np.sqrt(1 - 2 / TAIL_FREEDOM + 2 / count)
    found = np.where((TAILS * count < WILD_ERRORS) & (TAILS > RARE), 0, found)
    found *= np.where(TAILS * count < 1, BEYOND, 1)
    least = np.where(TAILS * count < TAIL_ERRORS_MIN, student, found.mean(axis=0) / 2)
    slack = 1 + SLACKS / np.sqrt(max(count, SLACK_COUNT_MIN)) + (FEW / count) ** 2
    return np.asarray(np.maximum.accumulate(slack * np.maximum(found, least), axis=1))
