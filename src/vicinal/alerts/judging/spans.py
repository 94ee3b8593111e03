"""What a span of windows says of each watched row, before any threshold is applied."""

from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.spread import KNOTS
from vicinal.core.quantities.kinds import Kinds
from vicinal.results.derived import derived_offsets, derived_shift, derived_value


class Spans(NamedTuple):
    """Each array has an entry for each row, or each series."""

    mean: Floats
    offsets: Floats
    observed: Floats
    as_read: Floats
    may_be_under: Bools
    may_be_over: Bools
    results: Floats
    results_offsets: Floats
    """With `results`: the average of the district's results, which a poll may have replaced as `mean`."""
    suspects_room: Floats
    """(rows, 2)"""
    newest: Floats
    """The mean of the span's readings, where `mean` mostly rests on older ones. Otherwise NaN."""
    gapped: Bools
    """Whether the span lacks a window."""
    simulated: Bools
    windows: Floats
    version: Floats
    """How many windows it has, and the sum of their versions."""
    outvoted: Bools
    """Whether at least half its readings are suspects'."""

    @classmethod
    def blank(cls, size: int) -> "Spans":
        """Spans of which nothing is known."""
        shapes = {"offsets": (2, KNOTS), "results_offsets": (2, KNOTS), "suspects_room": (2,)}
        flags = "may_be_under", "may_be_over", "gapped", "simulated", "outvoted"
        blank = cls._make(
            np.zeros((size, *shapes.get(name, ())), bool if name in flags else float) for name in cls._fields
        )
        blank.mean[:] = blank.as_read[:] = blank.results[:] = blank.newest[:] = np.nan
        return blank

    def take(self, rows: Ints) -> "Spans":
        return Spans._make(column[rows] for column in self)

    def put(self, rows: Ints | slice, other: "Spans") -> None:
        for column, values in zip(self, other, strict=True):
            column[rows] = values


def derived_spans(kinds: Kinds, channel: Ints, own: Spans, pair: Spans, whole: Bools) -> Spans:
    """The derived rows' spans. `pair` has those of temperature and humidity, on its first axis.

    Every doubt about those two carries over. But a formula is curved, so the average of its results is not
    its value at their averages. A row's `own` results mend that, where it has a `whole` span of them.
    """

    def value(means: Floats) -> Floats:
        return derived_value(kinds, channel, *means)

    curvature = np.nan_to_num(own.results - value(pair.results)) * whole
    least = np.nan_to_num(own.results_offsets) * (whole & (pair.mean == pair.results).all(0))[:, None, None]

    def bounded(means: Floats, offsets: Floats) -> tuple[Floats, Floats]:
        return value(means) + curvature, np.maximum(derived_offsets(kinds, channel, means, offsets), least)

    def other_view(means: Floats) -> Floats:
        same = np.isnan(means)
        return np.where(same.all(0), np.nan, value(np.where(same, pair.mean, means)) + curvature)

    return Spans(
        *bounded(pair.mean, pair.offsets),
        pair.observed.min(0),
        other_view(pair.as_read),
        np.logical_and(*pair.may_be_under),
        np.logical_and(*pair.may_be_over),
        *bounded(pair.results, pair.results_offsets),
        derived_shift(kinds, channel, pair.mean, pair.suspects_room),
        other_view(pair.newest),
        np.logical_or(*pair.gapped),
        np.logical_or(*pair.simulated),
        pair.windows.min(0),
        pair.version.sum(0),
        np.logical_or(*pair.outvoted),
    )
