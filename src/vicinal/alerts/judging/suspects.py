"""The suspect sensors behind a verdict, and what they would do to it."""

from functools import cached_property

import numpy as np

from vicinal.alerts.judging.samples import level, linear
from vicinal.alerts.state import SUSPECTS_MAX
from vicinal.core.arrays import Ints
from vicinal.core.channels import is_leq
from vicinal.core.layout import Layout
from vicinal.results.block import Cause, Summary


class SuspectSensors:
    """One window's suspects, by district row."""

    def __init__(self, summary: Summary, layout: Layout) -> None:
        self._suspects, self._layout = summary.suspects, layout

    def __bool__(self) -> bool:
        return len(self._suspects.row) > 0

    @cached_property
    def _total(self) -> Ints:
        return self._layout.row_total[self._suspects.row]

    def in_district(self, district: str, channel: int) -> tuple[str, ...]:
        layout = self._layout
        ours = layout.total_district == layout.city.district_index[district]
        return self.names(int(np.argmax(ours & (layout.total_channel == channel))))

    def names(self, row: int) -> tuple[str, ...]:
        """Those that are furthest from their estimates come first, and the muted last."""
        suspects, layout = self._suspects, self._layout
        if not len(found := np.flatnonzero(self._total == row)):
            return ()
        distance = np.nan_to_num(np.abs(suspects.read[found] - suspects.estimate[found]))
        found = found[np.lexsort((-distance, suspects.cause[found] == Cause.MUTED.value))][:SUSPECTS_MAX]
        return tuple(layout.city.sensor_ids[i] for i in layout.row_sensor[suspects.row[found]].tolist())

    def believing(self, row: int, value: float, after: int = -1) -> float | None:
        """The district's value if it believed those that turned suspect after that window, and are not muted.

        One that is silent counts at its last reading. None if there is no such sensor.
        """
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
