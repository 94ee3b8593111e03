"""Which windows a node takes reports of."""

from vicinal.core.errors import InputError, Unavailable
from vicinal.core.reports.report import TOLERANCE_S
from vicinal.core.timing import DAY_S
from vicinal.node.cluster.member import Member
from vicinal.node.ingest.routing_table import RuledOut
from vicinal.replication.permissions import STORE
from vicinal.replication.scheduling.watermark import LIVE_S
from vicinal.site.site import Site

LIVE_WINDOWS = 2


class Admission:
    def __init__(self, site: Site, member: Member) -> None:
        self._site, self._member = site, member

    def admit(self, window: int, now_s: float) -> None:
        """Raises `InputError` if its reports can never be stored, and `Unavailable` if not now."""
        if self._site.settings.timing.close_s(window) > now_s + TOLERANCE_S:
            raise Unavailable("the report's window has not closed yet")
        if window < self.first_accepted(now_s):
            raise RuledOut(
                f"late data is accepted for {self._site.lateness_days(now_s)} days, and this is older"
            )
        if window < self._member.retention.closed_before() or self._member.retention.has_expired(window):
            raise InputError("retention has deleted the report's window")
        self._member.admit(STORE, window)

    def first_live(self, now_s: float) -> int:
        """No report counts as backlog while its window may still be waiting for it."""
        timing = self._site.settings.timing
        return min(timing.window_at(now_s) - LIVE_WINDOWS, timing.window_at(now_s - LIVE_S))

    def first_accepted(self, now_s: float) -> int:
        return self._site.settings.timing.window_at(now_s - self._site.lateness_days(now_s) * DAY_S)
