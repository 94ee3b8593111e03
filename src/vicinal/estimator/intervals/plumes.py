"""What a source among the silent sensors, such as a fire, could add to each result.

A *guess* is a plume with a place, wind, width, age and strength. With p its prior share, x what it would
add to a result, and L the likelihood of the live sensors' rises with it, over that without it:

    hazard² = Σ p · min(L, 1) · x²                                  sources that nothing has ruled out
    rim²    = Σ p · max(L − 1, 0) · x² / (1 + Σ p · max(L − 1, 0))    sources that the rim points to

They are kept apart so that a false alarm on one side cannot explain away the hazard on another. Nothing is
random and nothing is remembered but the history, so every replica finds the same.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.spatial import KDTree

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.kinds import KindSpec
from vicinal.estimator.covariance.transforms import Scale
from vicinal.estimator.history import History, Past

SPACING_MAX_M, SPAN_MIN_M = 1000, 500
"""A source would touch hardly any sensor of a sparser network, and all those of a smaller one."""
PLACES = 256
TURN, PACE, POOL, WIDE = ((np.arange(PLACES)[:, None] + 0.5) * np.sqrt([2, 3, 5, 7]) % 1).T
"""Evenly spread in [0, 1)."""
STRENGTHS, STRENGTH_ODDS = np.array([[0.25, 0.5, 1, 2, 4], [0.2, 0.3, 0.3, 0.15, 0.05]])[:, :, None, None]
AGES_S = np.array([60, 120, 240, 480])
LIFE_S, RISE_S = 720, 90
SPREAD = 0.14
"""Metres of width gained for each metre travelled."""
POOLS, CALM_M_S = 0.2, 0.3
"""This share of sources stays where it began."""
DEPTH_MAX_M, DEPTH_MORE_M = 870, 30
"""Places are drawn by their depth, since a shallow source is soon seen."""
CELL_M, BAND_M, CELLS_MIN, CELLS_MAX = 150, 800, 8, 400
QUANTILES, QUANTILE_Z = np.array([[0.5, 0.8], [0.674, 1.28]])
"""Of the rises' sizes, and of a normal one's. The second counts where most sensors sit at their floor."""
SD_MIN = 0.0005
"""As a share of the source."""
TRUST, LOG_ODDS_MAX = 0.5, 12
"""The plumes are crude, so their likelihoods are tempered."""


@dataclass(frozen=True)
class Threat:
    """In the kind's unit. The columns are the hazard, the rim, and the *lift*.

    The lift is how far an estimate has risen beyond its surroundings. Kriging spreads a plume at the rim over
    the whole hole, so the truth may be that much lower.
    """

    sensors: Floats
    """(targets, 3)"""
    districts: Floats
    """(districts, 3): on the sum of each one's targets."""

    @classmethod
    def none(cls, targets: int, districts: int) -> "Threat":
        return cls(np.zeros((targets, 3)), np.zeros((districts, 3)))


class Plumes(NamedTuple):
    """One entry for each place. Places and winds are east + i·north."""

    origin: Floats
    wind_m_s: Floats
    width_m: Floats

    def at(self, xy_m: Floats) -> tuple[Floats, Floats]:
        """(points, PLACES): the share of its peak that each plume reaches there, and when it arrives."""
        speed = np.abs(self.wind_m_s)
        apart = ((xy_m @ (1, 1j)).astype(np.complex64)[:, None] - self.origin) * (speed / self.wind_m_s)
        ran = np.minimum(apart.real.clip(0), speed * LIFE_S)
        sd = self.width_m + np.float32(SPREAD) * ran
        far = (apart.imag / sd) ** 2 + ((apart.real - ran) / self.width_m) ** 2
        return self.width_m / sd * np.exp(-0.5 * np.minimum(far, 60)), (ran - sd / 2).clip(0) / speed


def _grown(full: Floats, arrives_s: Floats, age_s: float) -> Floats:
    return np.asarray(full * ((np.float32(age_s) - arrives_s) / np.float32(RISE_S)).clip(0, 1))


@dataclass(frozen=True)
class Watch:
    spec: KindSpec
    xy_m: Floats
    history: History
    scale: Scale
    window_s: int

    def threat(
        self,
        window: int,
        values: Floats,
        dark_s: Floats,
        wind_m_s: complex,
        targets: Ints,
        estimate: Floats,
        districts: list[Ints],
    ) -> Threat:
        """`dark_s` is zero for a live sensor. The halo counts too, since smoke crosses a cell's border."""
        dark, live = np.flatnonzero(dark_s), np.flatnonzero(~np.isnan(values))
        away_m = KDTree(self.xy_m[dark]).query(self.xy_m[live], distance_upper_bound=BAND_M)[0]
        band, away_m = live[away_m < BAND_M], away_m[away_m < BAND_M]
        start = self._places(dark, band)
        plumes, longest_s = self._plumes(start, wind_m_s), float(np.median(dark_s[start]))
        ages_s = np.append(AGES_S[longest_s / 1.3 > AGES_S], longest_s)
        edges_s = np.r_[0, np.sqrt(ages_s[1:] * ages_s[:-1]), longest_s]
        spans_s = np.diff(np.minimum(edges_s[:, None], np.minimum(dark_s[start], LIFE_S)), axis=0)
        prior, peaks = STRENGTH_ODDS * spans_s / LIFE_S / PLACES, self.spec.source * STRENGTHS

        fit: Floats = np.zeros((len(ages_s), PLACES))
        size: Floats = np.zeros((len(ages_s), PLACES))
        lift: Floats = np.zeros(len(targets))
        past = self.history.before(window, band)
        if past.count.size:
            lags = ages_s / self.window_s
            first, end = np.searchsorted(past.edges, [lags, 1.5 * lags + 3], "right") - 1
            first = first.clip(0, len(past.fullest) - 1)
            end = np.maximum(end, first + 1)
            last = past.means(np.array([0]), np.array([1]), 0)[0]
            now = self.scale.backward((values[band] + np.where(np.isnan(last), values[band], last)) / 2)
            rises = now - self.scale.backward(past.means(first, end, 0))
            usual = np.array([_median(rise, ~np.isnan(rise)) for rise in rises])
            before = self.history.before(window, targets).means(first[-1:], end[-1:], 0)[0]
            lift = np.nan_to_num(estimate - self.scale.backward(before) - usual[-1])
            rises = np.nan_to_num(rises - usual[:, None])
            fit, size = _match(
                plumes,
                ages_s,
                self.xy_m[band],
                away_m,
                rises,
                _steps(past, first[-1]),
                SD_MIN * self.spec.source,
            )

        log_odds = TRUST * (peaks * fit - peaks**2 * size / 2)
        shown = log_odds.clip(0)
        shown = prior * np.expm1(shown / (1 + shown.max() / LOG_ODDS_MAX))
        chances = prior * np.exp(log_odds.clip(-40, 0)), shown / (1 + shown.sum())
        weights = np.stack([(each * peaks**2).sum(axis=0) for each in chances], axis=2).astype(np.float32)

        members = np.zeros((len(districts), len(targets)), np.float32)
        for row, which in zip(members, districts, strict=True):
            row[which] = 1
        shape, squares = plumes.at(self.xy_m[targets]), Threat.none(len(targets), len(districts))
        for age_s, weight in zip(ages_s, weights, strict=True):
            excess = _grown(*shape, age_s) + np.float32(1e-8)  # Denormal squares are slow.
            squares.sensors[:, :2] += excess**2 @ weight
            squares.districts[:, :2] += (members @ excess) ** 2 @ weight
        squares.sensors[:, 2], squares.districts[:, 2] = lift.clip(0) ** 2, (members @ lift).clip(0) ** 2
        return Threat(np.sqrt(squares.sensors), np.sqrt(squares.districts))

    def _places(self, dark: Ints, band: Ints) -> Ints:
        dark = dark[np.lexsort((self.xy_m[dark, 1], self.xy_m[dark, 0] // 300))]
        depth_m = KDTree(self.xy_m[band]).query(self.xy_m[dark], distance_upper_bound=DEPTH_MAX_M)[0]
        mass = np.cumsum(np.minimum(depth_m, DEPTH_MAX_M) + DEPTH_MORE_M)
        return np.asarray(dark[np.searchsorted(mass, (np.arange(PLACES) + 0.5) / PLACES * mass[-1])])

    def _plumes(self, start: Ints, wind_m_s: complex) -> Plumes:
        """Until the wind is known, it may blow any way."""
        if abs(wind_m_s) > CALM_M_S:
            winds = wind_m_s * np.exp(0.8 * (PACE - 0.5) + 0.8j * (TURN - 0.5))
        else:
            winds = (1 + 4 * PACE) * np.exp(2j * np.pi * TURN)
        return Plumes(
            (self.xy_m[start] @ (1, 1j)).astype(np.complex64),
            np.where(POOL < POOLS, 0.01, winds).astype(np.complex64),
            (self.spec.source_width_m * 3 ** (WIDE - 0.5)).astype(np.float32),
        )


def _median(values: Floats, which: Bools) -> float:
    return float(np.median(values[which])) if which.any() else 0.0


def _steps(past: Past, first: int) -> Floats:
    """(steps, sensors): between the blocks from `first` back."""
    count = past.count[first:]
    return np.nan_to_num(np.diff(past.total[first:] / np.where(count > 0, count, np.nan), axis=0))


def _match(
    plumes: Plumes, ages_s: Floats, xy_m: Floats, away_m: Floats, rises: Floats, steps: Floats, least: float
) -> tuple[Floats, Floats]:
    """Σ f·r/σ² and Σ f²/σ² by age and place, over the rim's cells, with f a plume's trace and r the rise.

    Weather raises whole neighbourhoods, so both are taken less what the cells further out predict.
    """
    fit, size = np.zeros((2, len(ages_s), PLACES))
    _, cell, count = np.unique((xy_m // CELL_M) @ (1e5, 1), return_inverse=True, return_counts=True)
    order = np.argsort(np.bincount(cell, away_m) / count)[:CELLS_MAX]
    if len(order) < CELLS_MIN:
        return fit, size
    mean = csr_array((1 / count[cell], (cell, np.arange(len(cell)))))[order]
    count, centre = count[order], mean @ xy_m
    distance, near = KDTree(centre).query(centre, min(16, len(order)))
    weight = (near > np.arange(len(order))[:, None]) * np.sqrt(count[near]) / (distance + 100) ** 2
    used = weight.any(axis=1)
    weight = (weight / (weight.sum(axis=1, keepdims=True) + 1e-30)).astype(np.float32)
    outer = csr_array(
        (weight.ravel(), near.ravel(), near.shape[1] * np.arange(len(order) + 1)), (len(order),) * 2
    )

    # A cell that was lively before the outage, as beside a chimney, says less.
    unit = np.sqrt(1 + 2 / count)
    steps = np.abs(mean @ steps.T) / unit[:, None]
    steps = (steps / (1.2 * np.median(steps, axis=0) + 1e-6)).clip(0, 30)
    unit *= ((steps.sum(axis=1) + 8) / (steps.shape[1] + 8)).clip(0.7)

    shape = plumes.at(centre)
    for rung, (age_s, rise) in enumerate(zip(ages_s, (mean @ rises.T).T, strict=True)):
        around = outer @ rise
        pull = np.float32(np.clip((around / unit**2) @ rise / ((around / unit**2) @ around + 1e-12), 0, 0.95))
        news = rise - pull * around
        sd = unit * np.hypot((np.quantile(np.abs(news / unit)[used], QUANTILES) / QUANTILE_Z).max(), least)
        trace = _grown(*shape, age_s)
        trace = (trace - pull * (outer @ trace)) * (used / sd).astype(np.float32)[:, None]
        fit[rung], size[rung] = (news / sd).astype(np.float32) @ trace, np.einsum("cp,cp->p", trace, trace)
    return fit, size
