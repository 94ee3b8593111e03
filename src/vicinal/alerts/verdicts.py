"""Whether each district is over, under or undecided for each rule, and how likely it is to be over."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtr

from vicinal.alerts.average import Average, row_keys
from vicinal.alerts.rules import Rule
from vicinal.alerts.state import JUDGED, Terms, Verdict
from vicinal.core.arrays import Floats, Ints
from vicinal.core.channels import leq_channel
from vicinal.core.kinds import DEFAULT_KINDS
from vicinal.core.layout import Layout
from vicinal.core.spread import KNOT_Z, KNOTS, offsets_at
from vicinal.results.block import DistrictRows

_Z_STEPS = np.diff(KNOT_Z, prepend=0.0)


def terms_of(rule: Rule) -> Terms:
    spec = DEFAULT_KINDS.named(rule.kind)
    return Terms(
        rule.name,
        leq_channel(spec.code) if spec.has_leq else spec.code,
        float(rule.threshold),
        rule.average_s,
        rule.duration_s,
        rule.severity,
        rule.confidence,
    )


def lines_of(layout: Layout, rules: Sequence[Terms]) -> list[tuple[Terms, str, int]]:
    """The rule, district id and district row of each of a state's verdicts."""
    keys = row_keys(layout)
    return [(rule, name, row) for rule in rules for row, (name, of) in enumerate(keys) if of == rule.channel]


def windows_in(layout: Layout, span_s: int) -> int:
    return max(1, -(-span_s // layout.timing.window_s))


class Judge:
    """Rules that average over the same span share one `Average`."""

    def __init__(self, layout: Layout, rules: Sequence[Terms]) -> None:
        self.lines = lines_of(layout, rules)
        self.rows = np.array([row for _, _, row in self.lines], dtype=np.int64)
        self._threshold = np.array([rule.threshold for rule, _, _ in self.lines])
        self._knot_weights = np.array(
            [offsets_at(np.eye(KNOTS), rule.confidence) for rule, _, _ in self.lines]
        ).reshape(-1, 1, KNOTS)
        spans = np.array([windows_in(layout, rule.average_s) for rule, _, _ in self.lines])
        self.averages: list[Average] = []
        self._places: list[tuple[Ints, Ints]] = []
        for span in np.unique(spans).tolist():
            lines = np.flatnonzero(spans == span)
            rows, places = np.unique(self.rows[lines], return_inverse=True)
            self.averages.append(Average(layout, rows, span))
            self._places.append((lines, places))

    def judge(self, window: int, districts: DistrictRows) -> NDArray[np.void]:
        """`JUDGED`, for each of `lines`."""
        judged = np.empty(len(self.lines), JUDGED)
        mean, offsets = np.empty(len(judged)), np.empty((len(judged), 2, KNOTS))
        for average, (lines, places) in zip(self.averages, self._places, strict=True):
            rolled = average.ending_with(window, districts)
            mean[lines], offsets[lines] = rolled.mean[places], rolled.offsets[places]
            judged["observed"][lines] = rolled.observed[places]
        down, up = (offsets * self._knot_weights).sum(-1).T
        # Means are stored as float32, so one that equals the threshold may come back a hair under it.
        excess = mean - self._threshold + 2e-7 * np.abs(self._threshold)
        judged["verdict"] = Verdict.UNDECIDED.value + (excess >= down).astype(int) - (-excess > up)
        judged["mean"], judged["lo"], judged["hi"] = mean, mean - down, mean + up
        judged["probability"] = probability_over(excess, offsets)
        return judged


def probability_over(excess: Floats, offsets: Floats) -> Floats:
    """Reads the bounds backwards: the confidence at which one would just reach the threshold.

    Bounds end at 99.9%, so only a value without error is surer than 0.9995.
    """
    reach = np.where(excess[:, None] >= 0, offsets[:, 0], offsets[:, 1])
    widths = np.maximum(np.diff(reach, prepend=0.0), 1e-12)
    z = np.clip((np.abs(excess)[:, None] - reach) / widths + 1, 0, 1) @ _Z_STEPS
    return np.asarray(ndtr(np.copysign(np.where(reach[:, -1] == 0, np.inf, z), excess)))
