"""The scoring maths: coverage, interval score, error and share unknown, over any number of windows."""

import itertools
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from scipy.spatial import cKDTree

from vicinal.core.arrays import Bools, Floats, Ints, group_means
from vicinal.core.quantities.channels import is_leq
from vicinal.core.quantities.kinds import CHANNELS
from vicinal.recording.periods import Phase
from vicinal.replay.scoring.truth import ResultNumbering, Truth
from vicinal.results.table import SCOPES, STATS

SUBSETS = ("all", "silent", "mostly_dark", "far", "revised")
SILENT, MOSTLY_DARK, FAR, REVISED = 1, 2, 4, 8
FAR_SPACINGS = 2.0
"""A sensor is far if no live one of its kind is within this many times the usual gap between gateways."""

_SHAPE = (2 * REVISED, len(SCOPES), CHANNELS, 2)
"""A result's marks, scope and channel, and whether it is a sum."""
_SUMS = 8


class Score(msgspec.Struct, frozen=True):
    """The scores of one group of results that are not exact.

    All subsets but `revised` hold each result's earliest version.
    """

    confidence: float
    phase: str | None
    """None for the whole run."""
    subset: str
    scope: str
    kind: str
    stat: str
    estimates: int
    """Partial results that have a truth to compare with."""
    unknown: int
    no_truth: int
    """Partial or unknown results left out, because the recording lacks some of their readings."""
    coverage: float | None
    interval_score: float | None
    """Winkler's, over estimates and unknowns. An unknown is charged the city-wide range."""
    width: float | None
    mae: float | None
    rmse: float | None
    unknown_share: float | None


@dataclass(frozen=True)
class ScoreSheet:
    """What one window's results are scored against."""

    truth: Truth
    marks: Ints
    """For each row, the subsets that it is in, as bits."""
    phases: tuple[str, ...]


def interval_score(lo: Floats, hi: Floats, truth: Floats, confidence: float) -> Floats:
    """The width, plus 2 / (1 - confidence) times the distance by which the truth lies outside."""
    miss = np.maximum(lo - truth, 0) + np.maximum(truth - hi, 0)
    return np.asarray(hi - lo + miss * 2 / (1 - confidence))


class Scoreboard:
    """Adds up scores. Make a `sheet` for each window, `add` its results, and then ask for the `scores`."""

    def __init__(self, numbering: ResultNumbering, phases: Sequence[Phase] = ()) -> None:
        self.numbering, self._phases = numbering, phases
        self._sums: dict[tuple[float, tuple[str, ...]], Floats] = defaultdict(
            lambda: np.zeros((_SUMS, *_SHAPE))
        )
        city = numbering.city
        centres = group_means(city.xy_m, city.gateway)
        self._far_m = FAR_SPACINGS * float(np.median(cKDTree(centres).query(centres, k=[2])[0]))
        self._last_far = (np.zeros(len(city), bool), np.zeros(len(city), bool))

    def sheet(self, truth: Truth, observed: Floats) -> ScoreSheet:
        """Sorts a window's rows into subsets.

        `observed` is each one's share of readings when first published.
        """
        numbering = self.numbering
        far = 2 * numbering.totals(self._far(observed[: len(numbering.city)] == 0)) > numbering.size
        dark = (observed < 0.5) & (numbering.scope == 1)
        start_s = numbering.timing.start_s(truth.window)
        phases = {phase.name: None for phase in self._phases if phase.start_s <= start_s < phase.end_s}
        return ScoreSheet(truth, (observed == 0) * SILENT + dark * MOSTLY_DARK + far * FAR, tuple(phases))

    def add(
        self,
        sheet: ScoreSheet,
        confidence: float,
        rows: Ints,
        mean: Floats,
        lo: Floats,
        hi: Floats,
        is_sum: Bools | bool = False,
        revised: Bools | bool = False,
    ) -> None:
        """Scores results that are not exact. `rows` go by the numbering, and `mean` is NaN where unknown."""
        if not len(rows):
            return
        numbering = self.numbering
        scale, channel = np.where(is_sum, numbering.readings[rows], 1), numbering.channel[rows]
        truth = sheet.truth.value[rows] * scale
        no_truth = np.isnan(truth)
        unknown = np.isnan(mean) & ~no_truth
        scored = ~(no_truth | unknown)
        charge = np.where(unknown, sheet.truth.city_range[channel] * scale, 0)
        error = np.where(scored, mean - truth, 0)
        figures = (
            scored,
            unknown,
            no_truth,
            scored & (lo <= truth) & (truth <= hi),
            np.where(scored, interval_score(lo, hi, truth, confidence), charge),
            np.where(scored, hi - lo, 0),
            np.abs(error),
            error**2,
        )
        marks = np.where(revised, REVISED, sheet.marks[rows])
        group = np.ravel_multi_index((marks, numbering.scope[rows], channel, is_sum), _SHAPE)
        sums = self._sums[confidence, sheet.phases].reshape(_SUMS, -1)
        for total, figure in zip(sums, figures, strict=True):
            total += np.bincount(group, figure, len(total))

    def scores(self) -> list[Score]:
        marks = np.arange(_SHAPE[0])
        members = [marks & REVISED == 0, *(marks & bit > 0 for bit in (SILENT, MOSTLY_DARK, FAR, REVISED))]
        phases = [None, *dict.fromkeys(phase.name for phase in self._phases)]
        scores = []
        for confidence, phase in itertools.product(sorted({key[0] for key in self._sums}), phases):
            sums = np.zeros((_SUMS, *_SHAPE))
            for (at, during), part in self._sums.items():
                if at == confidence and (phase is None or phase in during):
                    sums += part
            for subset, member in zip(SUBSETS, members, strict=True):
                chosen = sums[:, member].sum(axis=1)
                for scope, channel, is_sum in np.argwhere(chosen[:3].sum(axis=0)).tolist():
                    kind, stat = (
                        self.numbering.layout.kinds[channel].name,
                        STATS[2 if is_leq(channel) else is_sum],
                    )
                    figures = _figures(*chosen[:, scope, channel, is_sum].tolist())
                    scores.append(Score(confidence, phase, subset, SCOPES[scope], kind, stat, *figures))
        return scores

    def _far(self, silent: Bools) -> Bools:
        """Which sensors are far from any live one. The answer is cached, as an outage lasts many windows."""
        if not np.array_equal(silent, self._last_far[0]):
            city, far = self.numbering.city, silent.copy()
            for kind in np.unique(city.kind[silent]):
                asking, live = silent & (city.kind == kind), ~silent & (city.kind == kind)
                if live.any():
                    tree = cKDTree(city.xy_m[live], balanced_tree=False, compact_nodes=False)
                    far[asking] = tree.query(city.xy_m[asking])[0] > self._far_m
            self._last_far = silent, far
        return self._last_far[1]


_Mean = float | None


def _figures(
    estimates: float,
    unknown: float,
    no_truth: float,
    covered: float,
    score: float,
    width: float,
    error: float,
    square: float,
) -> tuple[int, int, int, _Mean, _Mean, _Mean, _Mean, _Mean, _Mean]:
    def per(total: float, count: float) -> _Mean:
        return total / count if count else None

    return (
        round(estimates),
        round(unknown),
        round(no_truth),
        per(covered, estimates),
        per(score, estimates + unknown),
        per(width, estimates),
        per(error, estimates),
        per((square * estimates) ** 0.5, estimates),
        per(unknown, estimates + unknown),
    )
