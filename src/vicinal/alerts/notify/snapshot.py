"""All that receivers should know at one moment.

Delivery keeps no queue. Each node works out from the committed states what ought to have been said, so
any node can take over, even one with an empty disk.
"""

from dataclasses import dataclass

from vicinal.alerts.query import Book, Standing
from vicinal.alerts.state import Link
from vicinal.alerts.views import AlertView, Views

RECENT_S = 86_400
RECENT_MAX = 5_000


@dataclass(frozen=True)
class Bulletin:
    now_s: float
    standing: Standing
    open: list[AlertView]
    recent: list[Link]
    """Closed alerts and corrections of the last `RECENT_S`, newest first."""

    @property
    def publishing(self) -> bool:
        """Whether every district has fresh verdicts."""
        return self.now_s < self.standing.fresh_until_s and not self.standing.unavailable


def open_views(book: Book, standing: Standing) -> list[AlertView]:
    views, alerts = Views(book.site.settings.timing), standing.open
    unseen = {*standing.stale, *standing.unavailable}
    busy = {alert.district for alert in alerts}
    latest = {
        (verdict.rule, verdict.district): verdict
        for cell, state in standing.states.items()
        if busy.intersection(book.site.cell(cell).districts)
        for verdict in views.verdicts(book.site.layout(cell), state)
        if verdict.district not in standing.unavailable
    }
    return [views.alert(a, latest.get((a.rule, a.district)), a.district in unseen) for a in alerts]


async def read_bulletin(book: Book, now_s: float) -> Bulletin:
    standing = await book.standing(now_s)
    first = book.site.settings.timing.window_at(now_s - RECENT_S)
    unavailable = set(standing.unavailable)
    recent, _ = await book.past(standing, lambda rule, district: True, first, None, RECENT_MAX)
    alerts = [alert for alert in open_views(book, standing) if alert.district not in unavailable]
    return Bulletin(now_s, standing, alerts, recent)
