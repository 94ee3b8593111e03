"""Reads the `dark` alerts of stopped cells, which no block holds.

They change only while a cell is overdue, and as it returns. At those times each read asks the other nodes, so
that it shows no less than they have shown.
"""

import math
import sys
from collections.abc import Iterator

from msgspec.structs import replace

from vicinal.aio import monotonic_s
from vicinal.alerts.records import RecordReader
from vicinal.alerts.state import Alert, StoppageAlert
from vicinal.alerts.status import AlertStatus
from vicinal.alerts.stoppages import OVERDUE_S, Stoppage
from vicinal.api.node import ReadNode
from vicinal.core.settings.rules import DARK
from vicinal.core.timing import FOREVER

SETTLE_S = 10.0
"""A survey that began before a cell returned can still raise its alerts for so long."""
CALM_S = 60.0
"""They are asked for this often in any case, since nodes across a partition may have raised some."""


class StoppageReader:
    def __init__(self, node: ReadNode) -> None:
        self._catalog, self._upstream, self._access = node.catalog, node.upstream, node.access
        self._stoppages: list[Stoppage] = []
        self._past = RecordReader(lambda: node.catalog.site, node.reads, node.reads.expired_records)
        self._ended: dict[Stoppage, list[StoppageAlert]] = {}
        """The alerts of those that have ended, once it is sure which had twins."""
        self.edition = 0
        """It changes whenever the alerts do."""
        self._asked_s = self._unsettled_s = -math.inf
        self._resumed = 0

    async def alerts(self, status: AlertStatus) -> list[StoppageAlert]:
        """The stoppages' alerts, both open and ended. The `status` must be the present one."""
        stoppages = await self._known(status)
        alerts = await self._with_twins([e for e in stoppages if e.ended and e not in self._ended], status)
        alerts += (alert for each in stoppages for alert in self._ended.get(each, ()))
        return alerts + [alert for each in stoppages if not each.ended for alert in self._open(each, status)]

    async def open_at(self, status: AlertStatus, window: int) -> list[StoppageAlert]:
        """Those that were open at the close of that window, as they stood. The `status` is of that time."""
        then = (each for each in await self._known(status) if each.raised <= window < (each.ended or FOREVER))
        opened = (replace(each, ended=0, withdrawn=False) for each in then)
        return [alert for each in opened for alert in self._open(each, status)]

    async def _known(self, status: AlertStatus) -> list[Stoppage]:
        resumed = max((head.state.resumed for head in set(status.heads.values()) if head.state), default=0)
        now_s = monotonic_s()
        if resumed > self._resumed or self._is_any_cell_away(status):
            self._resumed, self._unsettled_s = max(resumed, self._resumed), now_s
        if self._asked_s <= max(self._unsettled_s + SETTLE_S, now_s - CALM_S):
            if (stoppages := await self._upstream.stoppages()) != self._stoppages:
                self._stoppages, self.edition = stoppages, self.edition + 1
                self._ended = {each: self._ended[each] for each in stoppages if each in self._ended}
            self._asked_s = now_s
        return self._stoppages

    def _open(self, stoppage: Stoppage, status: AlertStatus) -> Iterator[StoppageAlert]:
        """While the cell's own `dark` is open in a district, the stoppage's is merging into it."""
        twins = {alert.district: alert.id for _, alert in status.open if alert.rule == DARK}
        for alert in stoppage.alerts(self._catalog.site.id, twins):
            head = status.heads.get(alert.district)
            yield replace(alert, seen=head.summary.window if head else 0)

    async def _with_twins(self, ended: list[Stoppage], status: AlertStatus) -> list[StoppageAlert]:
        """Finds how these ended, and returns the alerts of those that must be looked at again.

        Like any past record, one is left out while its district's records cannot be read.
        """
        if not ended:
            return []
        names, first = {name for each in ended for name in each.districts}, min(each.last for each in ended)
        page = await self._past.page(
            status, lambda rule, name: rule in (None, DARK) and name in names, first, None, sys.maxsize
        )
        own = [link.record for link in page.links if isinstance(link.record, Alert)]
        own += (alert for _, alert in status.open)
        unread, unsure = page.unread | status.unavailable, list[StoppageAlert]()
        for each in (each for each in ended if each not in self._ended):  # Another read may have been first.
            alerts = each.alerts(self._catalog.site.id, each.twins(own))
            if unread.union(status.incomplete).isdisjoint(each.districts):
                self._ended[each], self.edition = alerts, self.edition + 1
            else:
                unsure += (alert for alert in alerts if alert.district not in unread)
        return unsure

    def _is_any_cell_away(self, status: AlertStatus) -> bool:
        if status.unavailable or status.as_of is None or not all(each.ended for each in self._stoppages):
            return True
        return self._catalog.site.timing.close_s(status.as_of + 1) + OVERDUE_S < self._access.now_s()
