"""The suspect sensors behind a verdict, and what they would do to it."""

from functools import cached_property

import numpy as np

from vicinal.alerts.judging.samples import level, linear
from vicinal.alerts.state import SUSPECTS_MAX
from vicinal.core.arrays import Ints
from vicinal.core.channels import is_leq
from vicinal.core.layout import Layout
from vicinal.results.block import Cause, Summary, View
from vicinal.results.derived import derived_value


class SuspectSensors:
    """One window's suspects, by district row."""

    def __init__(self, summary: Summary, layout: Layout) -> None:
        self._summary, self._suspects, self._layout = summary, summary.suspects, layout

    def __bool__(self) -> bool:
        return len(self._suspects.row) > 0

    @cached_property
    def _total(self) -> Ints:
        return self._layout.row_total[self._suspects.row]

    def in_district(self, district: str, channel: int) -> tuple[str, ...]:
        return self.names(self._layout.published.row_of[district, channel])

    def names(self, row: int) -> tuple[str, ...]:
        """The row's suspect sensors, the furthest from their estimates first, and the muted last."""
        suspects, layout = self._suspects, self._layout
        if not len(found := np.flatnonzero(np.isin(self._total, layout.published.sources_of(row)))):
            return ()
        distance = np.nan_to_num(np.abs(suspects.read[found] - suspects.estimate[found]))
        found = found[np.lexsort((-distance, suspects.cause[found] == Cause.MUTED.value))][:SUSPECTS_MAX]
        return tuple(layout.city.sensor_ids[i] for i in layout.row_sensor[suspects.row[found]].tolist())

    def believing(self, row: int, value: float, after: int = -1) -> float | None:
        """The district's value if it believed those that turned suspect after that window, and are not muted.

        One that is silent counts at its last reading. None if there is no such sensor.
        """
        if row >= len(self._layout.total_size):
            return self._believing_sources(row, value, after)
        suspects = self._suspects
        chosen = (self._total == row) & (suspects.cause != Cause.MUTED.value) & (suspects.since > after)
        read = suspects.read
        if suspects.last_read is not None:
            read = np.where(np.isnan(read), suspects.last_read, read)
        chosen &= np.isfinite(read)
        if not chosen.any():
            return None
        leq, screened = is_leq(int(self._layout.total_channel[row])), np.array(value)
        estimates = np.where(np.isnan(suspects.estimate[chosen]), screened, suspects.estimate[chosen])
        shift = (linear(read[chosen], leq) - linear(estimates, leq)).sum()
        return float(level(linear(screened, leq) + shift / self._layout.total_size[row], leq))

    def _believing_sources(self, row: int, value: float, after: int) -> float | None:
        """`believing` for a derived row."""
        layout, sources = self._layout, self._layout.published.sources_of(row)
        means = self._summary.view(View.SCREENED).mean[sources].tolist()
        believed = [self.believing(*each, after) for each in zip(sources.tolist(), means, strict=True)]
        if believed == [None, None]:
            return None
        pairs = np.array(
            [[mean, mean if its is None else its] for mean, its in zip(means, believed, strict=True)]
        )
        screened, with_suspects = derived_value(layout.kinds, layout.published.channel[[row, row]], *pairs)
        return float(value + with_suspects - screened)
