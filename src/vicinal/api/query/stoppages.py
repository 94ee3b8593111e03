"""Reads the `dark` alerts of stopped cells, which no block holds.

They change only while a cell is overdue, and as it returns. At those times each read asks the other nodes, so
that it shows no less than they have shown.
"""

import math

from vicinal.aio import monotonic_s
from vicinal.alerts.state import StoppageAlert
from vicinal.alerts.status import Status
from vicinal.alerts.stoppages import OVERDUE_S, Stoppage
from vicinal.api.node import ReadNode

SETTLE_S = 10.0
"""A survey that began before a cell returned can still raise its alerts for so long."""
CALM_S = 60.0
"""They are asked for this often in any case, since nodes across a partition may have raised some."""


class StoppageReader:
    def __init__(self, node: ReadNode) -> None:
        self._catalog, self._upstream, self._access = node.catalog, node.upstream, node.access
        self._stoppages: list[Stoppage] = []
        self._alerts: list[StoppageAlert] = []
        self.edition = 0
        """It changes whenever the alerts do."""
        self._asked_s = self._unsettled_s = -math.inf
        self._resumed = 0

    async def alerts(self, status: Status) -> list[StoppageAlert]:
        """The stoppages' alerts, both open and ended."""
        resumed = max((head.state.resumed for head in set(status.heads.values()) if head.state), default=0)
        now_s = monotonic_s()
        if resumed > self._resumed or self._is_any_cell_away(status):
            self._resumed, self._unsettled_s = max(resumed, self._resumed), now_s
        if self._asked_s <= max(self._unsettled_s + SETTLE_S, now_s - CALM_S):
            if (stoppages := await self._upstream.stoppages()) != self._stoppages:
                self._stoppages, self.edition = stoppages, self.edition + 1
                self._alerts = [alert for each in stoppages for alert in each.alerts(self._catalog.site.id)]
            self._asked_s = now_s
        return self._alerts

    def _is_any_cell_away(self, status: Status) -> bool:
        if status.unavailable or status.as_of is None or not all(each.ended for each in self._stoppages):
            return True
        return self._catalog.site.timing.close_s(status.as_of + 1) + OVERDUE_S < self._access.now_s()
