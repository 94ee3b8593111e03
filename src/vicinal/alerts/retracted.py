"""Carries what retracted blocks had told over to a new block.

A retraction takes back results, but receivers have heard of the alerts in them. So each node keeps those as
it removes the blocks, and the next builder puts back whichever of them its tracks lack.
"""

from collections.abc import Mapping
from functools import cache

from msgspec.structs import replace

from vicinal.alerts import lifecycle
from vicinal.alerts.history import History, Records, StoredRecords, linked
from vicinal.alerts.state import Alert, Correction, Key, Link, Phase, Retracted, Step, Track
from vicinal.core.errors import Unavailable


class Carrier:
    def __init__(self, history: History) -> None:
        self._history, self._owed = history, list(history.retracted())

    def was_told(self, window: int) -> bool:
        return any(each.has_told(window) for each in self._owed)

    def carry(
        self, window: int, tracks: Mapping[Key, Track], are_whole: bool
    ) -> tuple[Mapping[Key, Track], list[Link]]:
        """The tracks from which that window's block goes on, and the records that it issues again."""
        self._owed = [each for each in self._owed if window < each.until]
        for retracted in [each for each in self._owed if each.present <= window]:
            try:
                carried, links = self._carried(retracted, window, tracks)
            except Unavailable:
                continue
            if carried != tracks:
                return carried, links
            if are_whole:
                self._owed.remove(retracted)
        return tracks, []

    def _carried(
        self, retracted: Retracted, window: int, tracks: Mapping[Key, Track]
    ) -> tuple[dict[Key, Track], list[Link]]:
        before, since = StoredRecords(self._history, patient=False), StoredRecords(self._history)

        def records(district: str, at: int) -> list[Link]:
            return (since if at >= retracted.end else before)(district, at)

        @cache
        def listed(key: Key) -> set[str]:
            return _listed(tracks.get(key) or Track(*key), retracted.first, records)

        carried, links = dict(tracks), list[Link]()
        for link in retracted.links:
            key = link.record.rule, link.record.district
            if self._history.since.get(
                key[1], link.window + 1
            ) <= link.window and link.record.id not in listed(key):
                carried[key], again = _put_back(carried.get(key) or Track(*key), link, window)
                links += filter(None, [again])
        return carried, links


def _listed(track: Track, first: int, records: Records) -> set[str]:
    ended = linked(track.key, track.ending_heads, Alert, first, records)
    corrections = linked(track.key, track.correction_heads, Correction, first, records)
    return {each.id for each in ended} | {each.id for each in corrections}


def _put_back(track: Track, link: Link, window: int) -> tuple[Track, Link | None]:
    if isinstance(link.record, Correction):
        forks = tuple(sorted({*track.correction_forks, window}))
        return replace(track, correction_forks=forks), replace(link, window=window)
    alert, ours = _dated_by(link.record, window), track.alert
    if not alert.is_open:
        ended = replace(alert, steps=(*alert.steps[:-1], replace(alert.steps[-1], issued=window)))
        if ours and ours.id == alert.id:
            return lifecycle.quiet_since(track, window), Link(window, track.closed_at, ended)
        return replace(track, forks=tuple(sorted({*track.forks, window}))), Link(window, link.previous, ended)
    if ours and ours.id != alert.id:
        return lifecycle.set_aside(track, _dated_by(alert, window - 1), ours, window)
    if ours and _progress(ours) >= _progress(alert):
        return track, None
    return replace(track, alert=alert, phase=Phase.OPEN if alert.opening else track.phase), None


def _progress(alert: Alert) -> tuple[bool, int]:
    return bool(alert.opening), alert.steps[-1].number


def _dated_by(alert: Alert, window: int) -> Alert:
    """After a step back of the time, its steps may lie in the future."""

    def dated(step: Step) -> Step:
        return replace(step, known=replace(step.known, window=min(step.known.window, window)))

    dropped = tuple(at for at in alert.dropped if at < window)
    return replace(alert, steps=tuple(map(dated, alert.steps)), dropped=dropped)
