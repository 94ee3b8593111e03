"""Rewrites reports, which are stored as they were sent, for the sensor list that a block is built under."""

import logging
import math
import time

import numpy as np

from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import (
    DROPPED_S,
    PARTS_LEVEL,
    Report,
    decode_report,
)
from vicinal.core.reports.report_list import ReportList
from vicinal.core.reports.reportcheck import out_of_range
from vicinal.core.reports.translation import translated
from vicinal.core.sensors.roster import Roster
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import time_text
from vicinal.node.workers.false_means import false_means
from vicinal.site.rosters import Rosters
from vicinal.site.site import Site

log = logging.getLogger(__name__)
WARN_S = 600


class Remapper:
    """Readings are matched by sensor id and kind, whichever gateway heard them."""

    def __init__(self, site: Site, rosters: Rosters, cell: str) -> None:
        self._site, self._rosters, self._cell = site, rosters, cell
        self.without_row = 0
        """Readings of sensors that were not in their block's list."""
        self._strays: dict[str, int] = {}
        """The newest window in which each gateway sent any."""
        self._loss: tuple[float, str] = -math.inf, ""
        """Until when to tell of the last readings that were left out, and how."""
        self._out_of_range: dict[str, int] = {}
        """The last window in which each sensor was."""

    def warnings(self, window: int) -> list[str]:
        since = window - WARN_S // self._site.settings.timing.window_s
        self._strays = {gateway: last for gateway, last in self._strays.items() if last >= since}
        self._out_of_range = {sensor: last for sensor, last in self._out_of_range.items() if last >= since}
        found = []
        if self._strays:
            found.append(
                f"{self.without_row:,} readings were of sensors that their window's list lacks; gateways "
                f"that still sent such readings lately: {len(self._strays):,}, such as {min(self._strays)!r}"
            )
        if self._out_of_range:
            found.append(
                "sensors count as silent because their gateways report values outside the site's range: "
                f"{len(self._out_of_range):,} lately, such as {min(self._out_of_range)!r}"
            )
        return found

    def problem(self) -> str:
        return self._loss[1] if time.monotonic() < self._loss[0] else ""

    def note_unjoined(self, sensors: list[str], window: int) -> None:
        if sensors:
            text = (
                f"some readings of {sensors[0]!r} at {time_text(self._site.settings.timing.start_s(window))} "
                "may not count: two gateways, or two disks of one, reported parts of it that overlap, "
                "or that an earlier release could not add up"
            )
            log.warning("%s (sensors: %d)", text, len(sensors))
            self._loss = time.monotonic() + DROPPED_S, text

    def reports(
        self, bodies: list[bytes], configuration: CellConfiguration
    ) -> tuple[list[bytes], list[bytes]]:
        """Rewrites reports for this configuration's rosters: gateways' own, and what others relayed for them.

        It raises `Unavailable` for an unknown roster, so that the report stays stored and unused.
        """
        own, relayed = ReportList(configuration.layout), ReportList(configuration.layout)
        apart = self._site.level >= PARTS_LEVEL  # Every node can then read that in a block of any age.
        for report in map(decode_report, own.add(bodies)):
            for gateway, body in self._rewritten(report, self._roster_of(report), configuration).items():
                (relayed if apart and gateway != report.gateway else own).add([body])
        return self._checked(own, configuration), self._checked(relayed, configuration) if relayed else []

    def _checked(self, listed: ReportList, configuration: CellConfiguration) -> list[bytes]:
        if configuration.layout.city.traits.any():
            self._drop_false_means(listed)
        checked, dropped = in_range(listed, configuration.layout)
        self._out_of_range |= dropped
        return checked

    def _drop_false_means(self, listed: ReportList) -> None:
        layout = listed.layout
        for at, keys, why in false_means(self._site, listed):
            report, roster = listed.reports[at], layout.city.roster(listed.gateways[at])
            listed.rewrite(at, translated(report, roster, roster, layout.timing.readings, layout.kinds, keys))
            self._loss = time.monotonic() + DROPPED_S, f"some readings of {keys[0][0]!r} do not count: {why}"

    def _roster_of(self, report: Report) -> Roster:
        self._site.extend(self._site.unread())
        if roster := self._rosters.search(report.gateway, report.roster, report.window):
            return roster
        raise Unavailable(f"this node lacks the sensor list that gateway {report.gateway!r} reported under")

    def _rewritten(
        self, report: Report, made_for: Roster, configuration: CellConfiguration
    ) -> dict[str, bytes]:
        """A report for each of the layout's gateways that has any of its sensors."""
        layout, city = configuration.layout, configuration.layout.city
        keys = list(zip(made_for.sensors, made_for.kinds, strict=True))
        counts = dict(zip(keys, np.frombuffer(report.counts, "<u2").tolist(), strict=True))
        if strays := [key for key in keys if counts[key] and key not in city.key_index]:
            listed = self._site.named(self._cell, configuration.name).sensors
            if unlisted := sum(counts[key] for key in strays if not listed.has(*key)):
                self.without_row += unlisted
                due = self._site.due(report.window).sensors
                if missed := [key for key in strays if due.has(*key) and not listed.has(*key)]:
                    self._loss = (
                        time.monotonic() + WARN_S,
                        (
                            f"readings of added sensors, such as {missed[0][0]!r}, are not published for the "
                            "windows that came out before their edit reached this cell"
                        ),
                    )
                self._strays[report.gateway] = max(report.window, self._strays.get(report.gateway, 0))
        gateways = {
            city.gateway.item(city.key_index[key]) for key in keys if counts[key] and key in city.key_index
        }
        if report.gateway in city.gateway_index:
            gateways.add(city.gateway_index[report.gateway])
        kinds, readings = self._site.shared.kinds, layout.timing.readings
        rosters = map(city.roster, sorted(gateways))
        return {each.gateway: translated(report, made_for, each, readings, kinds) for each in rosters}


def in_range(bodies: list[bytes], layout: Layout) -> tuple[list[bytes], dict[str, int]]:
    """The reports that were made for the layout's rosters, in which sensors that are out of range are silent.

    Also returns those sensors, each with its window. Their gateways went by a wider range.
    """
    (listed, _), dropped = ReportList.of(layout, bodies), dict[str, int]()
    kinds = list(map(layout.roster_kinds.__getitem__, listed.gateways))
    for at, places in out_of_range(listed.columns, kinds, layout.timing, layout.kinds).items():
        report, roster = listed.reports[at], layout.city.roster(listed.gateways[at])
        keys = [(roster.sensors[place], roster.kinds[place]) for place in places.tolist()]
        listed.rewrite(at, translated(report, roster, roster, layout.timing.readings, layout.kinds, keys))
        dropped |= {sensor: report.window for sensor, _ in keys}
    return listed, dropped
