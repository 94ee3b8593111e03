"""The suspect sensors behind a verdict, and what they would do to it."""

from collections import defaultdict
from functools import cached_property

import numpy as np

from vicinal.alerts.judging.samples import level, linear
from vicinal.alerts.judging.watches import Watch, place_rows, place_suspects
from vicinal.alerts.state import SUSPECTS_MAX
from vicinal.core.arrays import Ints
from vicinal.core.quantities.channels import is_leq
from vicinal.core.quantities.kinds import DERIVED_FROM
from vicinal.core.settings.layout import Layout
from vicinal.results.block import Cause, Summary, View
from vicinal.results.derived import derived_value


class SuspectSensors:
    """One window's suspects, by what a rule watches."""

    def __init__(self, summary: Summary, layout: Layout) -> None:
        self._summary, self._suspects, self._layout = summary, summary.suspects, layout

    def __bool__(self) -> bool:
        return len(self._suspects.row) > 0

    @cached_property
    def _total(self) -> Ints:
        return self._layout.row_total[self._suspects.row]

    @cached_property
    def _at_places(self) -> dict[tuple[str, int], list[tuple[float, str]]]:
        """By place and channel: how far each suspect would move it, and its id."""
        keys, found = list(place_rows(self._summary, self._layout)), defaultdict(list)
        for row, name, shift in place_suspects(self._summary, self._layout):
            found[keys[row]].append((shift, name))
        return found

    def _at(self, watch: Watch) -> list[tuple[float, str]]:
        channels = DERIVED_FROM if self._layout.kinds[watch.channel].derived else [watch.channel]
        return [each for channel in channels for each in self._at_places.get((watch.place, channel), ())]

    def names(self, watch: Watch) -> tuple[str, ...]:
        """Its suspect sensors, the furthest from their estimates first, and the muted last."""
        if watch.place:
            ranked = sorted(self._at(watch), key=lambda each: -abs(each[0]))
            return tuple(name for _, name in ranked[:SUSPECTS_MAX])
        suspects, layout = self._suspects, self._layout
        row = layout.published.row_of[watch[1:]]
        if not len(found := np.flatnonzero(np.isin(self._total, layout.published.sources_of(row)))):
            return ()
        distance = np.nan_to_num(np.abs(suspects.read[found] - suspects.estimate[found]))
        found = found[np.lexsort((-distance, suspects.cause[found] == Cause.MUTED.value))][:SUSPECTS_MAX]
        return tuple(layout.city.sensor_ids[i] for i in layout.row_sensor[suspects.row[found]].tolist())

    def believing(self, watch: Watch, value: float, after: int = -1) -> float | None:
        """Its value if it believed those that turned suspect after that window, and are not muted.

        One that is silent, or has failed to a dead sensor's value, counts at its last reading. None if there
        is no such sensor. A place's average already has room for them all, so there none is new.
        """
        if not watch.place:
            return self._believing(self._layout.published.row_of[watch[1:]], value, after)
        found = self._at(watch) if after < 0 else []
        return value + sum(shift for shift, _ in found) if found else None

    def _believing(self, row: int, value: float, after: int) -> float | None:
        if row >= len(self._layout.total_size):
            return self._believing_sources(row, value, after)
        suspects = self._suspects
        chosen = (self._total == row) & (suspects.cause != Cause.MUTED.value) & (suspects.since > after)
        read = suspects.read
        if suspects.last_read is not None:
            read = np.where(np.isnan(suspects.last_read), read, suspects.last_read)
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
        believed = [self._believing(*each, after) for each in zip(sources.tolist(), means, strict=True)]
        if believed == [None, None]:
            return None
        pairs = np.array(
            [[mean, mean if its is None else its] for mean, its in zip(means, believed, strict=True)]
        )
        screened, with_suspects = derived_value(layout.kinds, layout.published.channel[[row, row]], *pairs)
        return float(value + with_suspects - screened)
