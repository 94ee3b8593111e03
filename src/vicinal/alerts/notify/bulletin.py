"""All that receivers should know at one moment, from the blocks committed on this node.

Delivery keeps no queue. Each node works out from the states what ought to have been said, so any node can
take over, even one with an empty disk. A committed block is already chosen, so it needs no confirming; but
this node may have been cut off since, so what it may say depends on the block's age.
"""

from dataclasses import dataclass, field

from vicinal.alerts.standing import STALE_AFTER_S, Standing, Tip
from vicinal.alerts.state import Alert, Correction, Key, Level, Link, Track, Verdict
from vicinal.alerts.views import AlertView, Verdicts, Views

RECENT_S = 86_400
RECENT_MAX = 5_000
FRESH_S = 10
"""A block is fresh until the next one is this long overdue."""


@dataclass(frozen=True)
class Bulletin:
    now_s: float
    standing: Standing
    recent: list[Link]
    """Ended alerts and corrections of the last `RECENT_S`, newest first."""
    views: Views
    publishing_until_s: float
    """When some cell of the site will be overdue. Zero on a node that does not send the watchdog."""
    _verdicts: dict[Tip, Verdicts] = field(default_factory=dict)

    def is_current(self, district: str) -> bool:
        """Whether anything may be said of the district. Otherwise other nodes may know better."""
        return self._overdue_s(district) < STALE_AFTER_S

    def is_fresh(self, district: str) -> bool:
        return self._overdue_s(district) < FRESH_S

    def is_quiet(self, key: Key) -> bool:
        return self.is_fresh(key[1]) and self.track(key).alert is None

    def is_clear(self, key: Key) -> bool:
        """Whether an all-clear is true now."""
        verdicts = self.verdicts(key[1])
        if verdicts is None or (line := verdicts.line(key)) is None:
            return self.is_quiet(key)
        return self.is_quiet(key) and verdicts.is_under(line)

    def track(self, key: Key) -> Track:
        return self.standing.tracks.get(key) or Track(*key)

    def verdicts(self, district: str) -> Verdicts | None:
        if (tip := self.standing.tips.get(district)) is None or tip.state is None:
            return None
        if tip not in self._verdicts:
            self._verdicts[tip] = Verdicts(tip.state, tip.state.lines, None)
        return self._verdicts[tip]

    def view(self, alert: Alert) -> AlertView:
        track = self.track((alert.rule, alert.district))
        view = self.views.present(alert, track, self.verdicts(alert.district), stale=False)
        tip = self.standing.tips.get(alert.district)
        view.provisional = alert.is_open and tip is not None and tip.is_provisional(alert)
        return view

    def _overdue_s(self, district: str) -> float:
        """Nothing more can happen in a retired district."""
        if (tip := self.standing.tips.get(district)) is None:
            retired = any(track.district == district for track in self.standing.ended)
            return 0.0 if retired else float("inf")
        return self.now_s - self.views.timing.close_s(tip.summary.window + 1)


def is_news(correction: Correction) -> bool:
    """That a district was under, when nobody had been told otherwise, is only listed."""
    return (correction.was, correction.now, correction.told) != (Verdict.UNDECIDED, Verdict.UNDER, Level.NONE)
