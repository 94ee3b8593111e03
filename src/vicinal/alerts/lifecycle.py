"""The life of an alert, for one rule in one district.

    quiet --likely--> warning --surely over for `duration_s`--> alert --surely under for `clear_s`--> quiet
                         +--unlikely for a minute--> quiet

Doubt never moves toward the all-clear. An undecided or missing window keeps the count of one that is to
open, and restarts the count of one that is to end.
"""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from vicinal.alerts.state import Alert, Event, Known, Link, Phase, Step, Terms, Track

LATER_STEPS_MAX = 2
_KEPT = (Event.WARNED, Event.OPENED)


@dataclass(frozen=True)
class Evidence:
    """What the recent windows say of one track, with the rule's hold times already counted."""

    terms: Terms | None
    known: Callable[[], Known]
    simulated: bool
    likely: bool = False
    pending: bool = False
    sure: bool = False
    """Over for long enough to open."""
    receded: bool = False
    """Unlikely for long enough to end a warning."""
    clearing: bool = False
    clear: bool = False
    lacking: bool = False
    restored: bool = False
    """Data has been back for long enough to say so."""
    blind: bool = False


def identity(prefix: str, *parts: str | int | None) -> str:
    return f"{prefix}-{hashlib.blake2b(msgspec.json.encode(parts), digest_size=8).hexdigest()}"


def advance(track: Track, now: Evidence, series: str) -> tuple[Track, Link | None]:
    """One window on. Also returns the record of the alert, if it has just ended."""
    alert = track.alert
    if alert is None:
        if now.sure or now.likely:
            track = begin(track, Event.OPENED if now.sure else Event.WARNED, now, series)
    elif alert.opening is None and now.sure:
        alert = replace(alert, terms=now.terms)
        track = replace(track, alert=_stepped(alert, Event.OPENED, now.known(), now.lacking, now.blind))
    elif now.clear if alert.opening else now.receded:
        return close(track, _ending(alert, now), now.known())
    elif now.restored if alert.lacking_data else now.lacking:
        event = Event.DATA_LOST if now.lacking else Event.DATA_BACK
        track = replace(track, alert=_stepped(alert, event, now.known(), now.lacking))
    if track.alert and track.alert.opening:
        phase = Phase.CLEARING if now.clearing else Phase.OPEN
    else:
        phase = Phase.PENDING if now.pending else Phase.QUIET
    return (track if phase == track.phase else replace(track, phase=phase)), None


def catch_up(track: Track, event: Event, then: Evidence, series: str, window: int) -> Track:
    """Takes, in this window, the warning or opening that an earlier one called for and did not get."""
    if track.alert is None:
        alert = begin(track, event, then, series).alert
        assert alert is not None
    else:
        alert = _stepped(replace(track.alert, terms=then.terms), event, then.known(), False, then.blind)
    return replace(
        track, alert=replace(alert, steps=(*alert.steps[:-1], replace(alert.steps[-1], issued=window)))
    )


def begin(track: Track, event: Event, now: Evidence, series: str) -> Track:
    """`series` keeps apart the ids of tracks that start afresh."""
    name = identity(track.rule.replace(":", "-"), track.district, series, track.closings)
    steps = (Step(0, event, now.known(), now.lacking, now.blind),)
    return replace(track, alert=Alert(name, *track.key, now.terms, steps, (), now.simulated))


def close(track: Track, event: Event, known: Known) -> tuple[Track, Link | None]:
    quiet = replace(track, phase=Phase.QUIET, alert=None)
    if track.alert is None:
        return quiet, None
    record = Link(known.window, track.closed_at, _stepped(track.alert, event, known, lacking=False))
    return replace(quiet, closings=track.closings + 1, closed_at=known.window), record


def _ending(alert: Alert, now: Evidence) -> Event:
    """If an edit has eased the rule, the value may still be over the threshold that the alert names."""
    old, new = alert.terms, now.terms
    if old and new:
        eased = new.threshold < old.threshold if old.below else new.threshold > old.threshold
        if eased or (old.channel, old.below) != (new.channel, new.below):
            return Event.WITHDRAWN
    return Event.CLEARED if alert.opening else Event.WARNING_ENDED


def _stepped(alert: Alert, event: Event, known: Known, lacking: bool, blind: bool = False) -> Alert:
    steps = (*alert.steps, Step(alert.steps[-1].number + 1, event, known, lacking, blind))
    dropped = [step for step in steps if step.event not in _KEPT][:-LATER_STEPS_MAX]
    return replace(
        alert,
        steps=tuple(step for step in steps if step not in dropped),
        dropped=(*alert.dropped, *(step.window for step in dropped)),
    )
