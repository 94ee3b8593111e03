"""All that receivers should know at one moment, from the blocks committed on this node.

Delivery keeps no queue. Each node works out from the states what ought to have been said, so any node can
take over, even one with an empty disk. A committed block is already chosen, so it needs no confirming; but
this node may have been cut off since, so what it may say depends on the block's age.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from vicinal.alerts.notify.progress import Progress
from vicinal.alerts.settling import HOLD_S_MAX, version_of
from vicinal.alerts.state import Alert, Event, Key, Known, Link, Mark, Step, Track
from vicinal.alerts.status import STALE_AFTER_S, AlertStatus, Head
from vicinal.alerts.views import AlertView, Verdicts, Views

RECENT_S = 86_400
RECENT_MAX = 5_000
"""Past so many records, those that every receiver has had for an hour are no longer read."""
POST_S = 1
FRESH_S = 10
"""A block is fresh until the next one is this long overdue."""


@dataclass(frozen=True)
class Snapshot:
    now_s: float
    status: AlertStatus
    recent: list[Link]
    """Ended alerts and corrections of the last `RECENT_S`, newest first."""
    views: Views
    publishing_until_s: float
    """When some cell of the site will be overdue. Zero on a node that does not send the watchdog."""
    dropped: Mapping[str, list[Step]] = field(default_factory=dict)
    """By an alert's id, the steps of the last `RECENT_S` that it no longer carries."""
    rebuilt: Mapping[str, int] = field(default_factory=dict)
    """For each cell that was rebuilt, the window before which its lost nodes may have told anything."""
    _verdicts: dict[Head, Verdicts] = field(default_factory=dict)

    def is_current(self, district: str) -> bool:
        """Whether anything may be said of the district. Otherwise other nodes may know better."""
        return self._overdue_s(district) < STALE_AFTER_S

    def is_fresh(self, district: str) -> bool:
        return self._overdue_s(district) < FRESH_S and district not in self.status.retracted

    def is_newest(self, district: str) -> bool:
        """Whether no other node can have a later block, even by the time that a post has arrived."""
        return self._overdue_s(district) < -POST_S or (
            district not in self.status.heads and self.is_fresh(district)
        )

    def has_every_ending(self, district: str) -> bool:
        """Whether it is too soon for a later block to have ended an alert, and another to settle that."""
        window_s = self.views.timing.window_s
        return self._overdue_s(district) < (window_s if window_s <= HOLD_S_MAX else 0)

    def is_quiet(self, key: Key) -> bool:
        return self.is_fresh(key[1]) and self.track(key).alert is None

    def is_true(self, ended: Alert) -> bool:
        """Whether what its ending says is so now. Without a verdict that speaks for it, nobody can tell."""
        key, event = (ended.rule, ended.district), ended.steps[-1].event
        if event in (Event.WITHDRAWN, Event.REPLACED):
            return self.is_fresh(ended.district)
        if ended.is_notice or not self.is_quiet(key):
            return self.is_quiet(key)
        if ended.terms is None:
            return ended.district in self.status.heads
        verdicts, simulated = self.verdicts(ended.district), self.views.is_simulated(ended)
        if verdicts is None or (series := verdicts.about(ended, simulated)) is None:
            return False
        if event == Event.CLEARED:
            return verdicts.is_clear(series, simulated)
        return verdicts.has(series, Mark.UNLIKELY) or not verdicts.has(series, Mark.OFF)

    def has_lapsed(self, ended: Alert) -> bool:
        """Whether no verdict can speak for it any more, so that its ending is told as a withdrawal."""
        if ended.steps[-1].event not in (Event.CLEARED, Event.WARNING_ENDED):
            return False
        if not self.is_quiet((ended.rule, ended.district)):
            return False
        if (verdicts := self.verdicts(ended.district)) is None or ended.terms is None:
            return ended.district not in self.status.heads
        return verdicts.about(ended, simulated=True) is None

    def is_over(self, key: Key, simulated: bool) -> bool:
        """Whether an alert with no record on this node can be let go: it would be cleared or withdrawn."""
        verdicts = self.verdicts(key[1])
        if verdicts is None or (series := verdicts.series(key)) is None or verdicts.has(series, Mark.OFF):
            return self.is_quiet(key)
        clear = verdicts.is_clear(series, simulated or self.views.simulated)
        return self.is_quiet(key) and (clear or verdicts.has(series, Mark.CALM))

    def rebuilt_before(self, district: str) -> int:
        """Its cell's `rebuilt`, once that has published a later window. Otherwise zero."""
        head = self.status.heads.get(district)
        return at if head and (at := self.rebuilt.get(head.cell, 0)) <= head.summary.window else 0

    def has_receded(self, alert: Alert) -> bool:
        """Whether the hazard of this open alert is unlikely now."""
        verdicts = self.verdicts(alert.district)
        series = verdicts.about(alert, simulated=True) if verdicts and not alert.is_notice else None
        return verdicts is not None and series is not None and verdicts.has(series, Mark.UNLIKELY)

    def track(self, key: Key) -> Track:
        return self.status.tracks.get(key) or Track(*key)

    def verdicts(self, district: str) -> Verdicts | None:
        if (head := self.status.heads.get(district)) is None or head.state is None:
            return None
        if head not in self._verdicts:
            self._verdicts[head] = Verdicts(head.state, head.state.index, None)
        return self._verdicts[head]

    def view(self, alert: Alert) -> AlertView:
        """An ending or an earlier step keeps its version, so it gets no newer verdict."""
        track = self.track((alert.rule, alert.district))
        present = (each for each in (track.alert, *self.status.successors) if each and each.id == alert.id)
        is_newest = any(each.steps[-1] == alert.steps[-1] for each in present)
        verdicts = self.verdicts(alert.district) if is_newest else None
        view = self.views.present(alert, track, verdicts, stale=False)
        head = self.status.heads.get(alert.district)
        view.provisional = head is not None and head.is_provisional(alert)
        if alert.is_open and alert.district in self.status.unversioned:
            view.unconfirmed = True
        if (
            head
            and alert.is_open
            and alert != track.alert
            and (at := alert.steps[-1].window) > head.checkpoint
        ):
            # No checkpoint has that step. It must not outrank a later one, which no checkpoint has either.
            version = version_of([state for state in head.chain if state.window <= at], head.floor) or at
            view.version = self.views.lift(alert) + version
        return view

    @property
    def checkpoints(self) -> dict[str, int]:
        """The window of each cell's newest on this node."""
        return {head.cell: head.checkpoint for head in self.status.heads.values()}

    def _overdue_s(self, district: str) -> float:
        """Nothing more can happen in a retired district."""
        if (head := self.status.heads.get(district)) is None:
            retired = any(track.district == district for track in self.status.ended)
            return 0.0 if retired else float("inf")
        return self.now_s - self.views.timing.close_s(head.summary.window + 1)


def as_withdrawn(ended: Alert) -> Alert:
    """It ends a window later, so that no CAP identifier names two messages."""
    last = ended.steps[-1]
    step = replace(last, event=Event.WITHDRAWN, known=Known(last.window + 1))
    return replace(ended, steps=(*ended.steps[:-1], step))


def is_behind(head: Head, answers: Iterable[Progress]) -> bool:
    """Whether a peer has a later checkpoint than this node."""
    return any(each.checkpoints.get(head.cell, -1) > head.checkpoint for each in answers)
