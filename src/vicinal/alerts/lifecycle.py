"""The life of an alert, for one rule in one district.

    quiet --likely--> warning --surely over for `duration_s`--> alert --back for `clear_s`--> quiet
                         +--unlikely for a minute--> quiet

An undecided window keeps the count of an alert that is to open, and restarts that of an all-clear. A missed
window counts toward an opening if its reports bear that out, and restarts that count until they do or its
block comes. It never counts toward an all-clear.
"""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from vicinal.alerts.state import Alert, Event, Known, Link, Phase, Step, Terms, Track, Trigger

LATER_STEPS_MAX = 2
_KEPT = (Event.WARNED, Event.OPENED)


@dataclass(frozen=True)
class Evidence:
    """What the recent windows say of one track, with the rule's hold times already counted."""

    terms: Terms | None
    known: Callable[[], Known]
    simulated: bool
    calls_for: Event | None = None
    """A warning, an opening or a notice."""
    pending: bool = False
    receded: bool = False
    """Unfounded for long enough to end a warning or a notice."""
    clearing: bool = False
    clear: bool = False
    unvouched: bool = False
    """It is `clear` only around its place, so that the ending is no all-clear."""
    lacking: bool = False
    restored: bool = False
    """Data has been back for long enough to say so."""

    def trigger(self, salt: str, epoch: int) -> Trigger:
        assert self.calls_for is not None
        step = Step(0, self.calls_for, self.known(), self.lacking)
        # A change of terms or the end of an exercise can withdraw an alert within a gap of any length.
        salt = identity(salt, repr(self.terms and self.terms.question), self.simulated)
        return Trigger(salt, self.terms, step, self.simulated, epoch)


def identity(prefix: str, *parts: str | int | None) -> str:
    return f"{prefix}-{hashlib.blake2b(msgspec.json.encode(parts), digest_size=8).hexdigest()}"


def is_raised_by(track: Track, event: Event | None) -> bool:
    return event is not None and (track.alert is None or (event == Event.OPENED and not track.alert.opening))


def is_withdrawn(track: Track, now: Evidence | None) -> bool:
    """Whether the evidence can no longer end it: its rule has changed or gone, or its exercise is over."""
    if now is None or (alert := track.alert) is None:
        return now is None
    changed = alert.terms and now.terms and not now.terms.answers_for(alert.terms)
    return bool(changed and not alert.is_notice) or alert.simulated != now.simulated


def raised(track: Track, trigger: Trigger) -> Track:
    """The track with the trigger's warning, alert or notice, unless it has that already."""
    alert = track.alert
    if is_raised_by(track, trigger.step.event):
        if alert is None:
            name = _name(track, trigger)
            alert = Alert(name, *track.key, trigger.terms, (trigger.step,), (), trigger.simulated)
        elif alert.simulated == trigger.simulated:
            alert = opened(alert, trigger.terms, trigger.step)
    return replace(
        track, alert=alert, trigger=trigger, phase=Phase.OPEN if alert and alert.opening else track.phase
    )


def _name(track: Track, trigger: Trigger) -> str:
    """An id counts its epoch's endings, so builders that raise an alert in different windows agree on it."""
    count = track.closings + len(track.forks)
    place = (trigger.epoch, count if track.last_ending >= trigger.epoch else None)
    return identity(
        track.rule.replace(":", "-"), track.district, trigger.salt, *place if trigger.epoch else [count]
    )


def opened(warning: Alert, terms: Terms | None, step: Step) -> Alert:
    return _stepped(replace(warning, terms=terms), Event.OPENED, step.known, step.lacking_data)


def reviewed(track: Track, now: Evidence) -> tuple[Track, Link | None]:
    """The steps that only a checkpoint takes. Also returns the record of the alert, if it has just ended."""
    if (alert := track.alert) is None:
        return track, None
    if alert.opening and now.clear:
        return close(track, Event.WITHDRAWN if now.unvouched else Event.CLEARED, now.known())
    if not alert.opening and now.receded:
        return close(track, Event.NOTICE_ENDED if alert.is_notice else Event.WARNING_ENDED, now.known())
    if now.restored if alert.lacking_data else now.lacking:
        event = Event.DATA_LOST if now.lacking else Event.DATA_BACK
        return replace(track, alert=_stepped(alert, event, now.known(), now.lacking)), None
    return track, None


def phased(track: Track, now: Evidence) -> Track:
    if track.alert and track.alert.opening:
        phase = Phase.CLEARING if now.clearing else Phase.OPEN
    else:
        phase = Phase.PENDING if now.pending else Phase.QUIET
    return track if phase == track.phase else replace(track, phase=phase)


def close(track: Track, event: Event, known: Known) -> tuple[Track, Link | None]:
    if track.alert is None:
        return replace(track, phase=Phase.QUIET), None
    record = Link(known.window, track.closed_at, _stepped(track.alert, event, known, lacking=False))
    return quiet_since(track, known.window), record


def quiet_since(track: Track, window: int) -> Track:
    """The track once that window's block has the record of its alert."""
    return replace(track, phase=Phase.QUIET, alert=None, closings=track.closings + 1, closed_at=window)


def replaced(alert: Alert, twin: Alert | None, window: int | None = None) -> Link:
    """The record of one that others went on without, issued in that window. Its end has one date for all.

    It is merged into their `twin`, and withdrawn only if they have none.
    """
    heir = twin.id if twin and twin.simulated == alert.simulated else None
    event = Event.REPLACED if heir else Event.WITHDRAWN
    ended = _stepped(alert, event, Known(alert.steps[-1].window + 1), lacking=False)
    steps = (*ended.steps[:-1], replace(ended.steps[-1], issued=window))
    return Link(steps[-1].window, None, replace(ended, steps=steps, replaced=True, replaced_by=heir))


def set_aside(track: Track, alert: Alert, twin: Alert | None, window: int) -> tuple[Track, Link]:
    """Links to the track, in that window's block, an alert that it went on without."""
    return replace(track, forks=tuple(sorted({*track.forks, window}))), replaced(alert, twin, window)


def _stepped(alert: Alert, event: Event, known: Known, lacking: bool) -> Alert:
    steps = (*alert.steps, Step(alert.steps[-1].number + 1, event, known, lacking, dated=event not in _KEPT))
    dropped = [step for step in steps if step.event not in _KEPT][:-LATER_STEPS_MAX]
    return replace(
        alert,
        steps=tuple(step for step in steps if step not in dropped),
        dropped=(*alert.dropped, *(step.window for step in dropped)),
    )
