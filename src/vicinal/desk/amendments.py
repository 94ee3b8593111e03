"""Checks an amendment against the sensor lists and the results of its own hours. Every call blocks."""

import pyarrow as pa

from vicinal.client import Client
from vicinal.client.export import confirmed_cells
from vicinal.client.past_lists import PastLists
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.timing import HOUR_S, Timing, time_text
from vicinal.logbook.entries import Amendment
from vicinal.results.periods import windows_of


class Scope:
    """What an amendment acts on."""

    def __init__(self, client: Client, amendment: Amendment) -> None:
        self._client, self._amendment, self._site = client, amendment, confirmed_cells(client)
        timing = Timing(self._site.window_s, self._site.period_s)
        periods = [(at_s, at_s + HOUR_S) for at_s, _ in amendment.values]
        windows = [windows_of(timing, each) for each in periods or [(amendment.start_s, amendment.end_s)]]
        self.districts: set[str] = set()
        """All that the sensor was in during any of those hours."""
        self._listed: set[int] = set()
        """The places in `values` of the hours in which it was listed."""
        lists = PastLists(client, self._site)
        for listing in lists.during(amendment.start_s, amendment.end_s, [amendment.sensor]):
            rows = [row for row in listing.sensors.to_pylist() if amendment.kind in (None, row["kind"])]
            for at, (first, end) in enumerate(windows if rows else ()):
                if first < listing.end_window and listing.first_window < end:
                    self.districts.update(row["district"] for row in rows)
                    self._listed.add(at)

    def check_effect(self) -> None:
        """Raises `InputError` unless the amendment would take effect, and `NotFound` for an unknown id."""
        sensor, kind = self._amendment.sensor, self._amendment.kind
        if not self.districts:
            if not self._client.sensors([sensor]):
                self._client.sensor(sensor)
            lack = f"had no kind {kind!r}" if kind else "was not listed"
            raise InputError(f"sensor {sensor!r} {lack} in those hours")
        spec = next((each for each in self._site.kinds if each.name == kind), None)
        if spec and spec.has_leq and self._amendment.gain != 1:
            raise InputError(f"{kind} is in decibels, so rescale it by an `offset` alone")
        if spec and self._amendment.values:
            self._check_values(spec)

    def _check_values(self, kind: KindSpec) -> None:
        amendment = self._amendment
        for _, value in amendment.values:
            if not kind.low <= value <= kind.high:
                raise InputError(f"{kind.name} goes from {kind.low:g} to {kind.high:g}, unlike {value:g}")
        rows = self._client.history(
            "sensor", [amendment.sensor], amendment.start_s, amendment.end_s, "hour", "UTC", kind=kind.name
        )
        published = set(rows["window_start"].cast(pa.timestamp("s")).cast(pa.int64()).to_pylist())
        hours_s = [at_s for at_s, _ in amendment.values]
        if lacking := [s for at, s in enumerate(hours_s) if s not in published or at not in self._listed]:
            raise InputError(
                f"the site has no result of sensor {amendment.sensor!r} to replace in {len(lacking):,} of "
                f"these hours, from {time_text(lacking[0])} to {time_text(lacking[-1] + HOUR_S)}; "
                "leave those out, or first add them with `vicinal load`"
            )
