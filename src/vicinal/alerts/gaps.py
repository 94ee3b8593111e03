"""What the alerts do about windows that their builders went on without.

Two nodes that go on without the third cannot tell whether such a gap was an outage, or was served by the
third and a disk that has since been lost. So after one that could hide a whole alert, ids are of a new
*epoch*. Each block names the gap until its windows are here, and what they told is then added to the record.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from vicinal.alerts import lifecycle
from vicinal.alerts.history import History, StoredRecords, linked
from vicinal.alerts.merge import LOOK_BACK_WINDOWS, merged, since_checkpoint
from vicinal.alerts.state import Alert, Gap, Key, Link, State, Track, decode
from vicinal.core.errors import Unavailable

GAPS_MAX = 64
STEP_WINDOWS = 180
"""How many of a gap's windows are read between two live ones."""


@dataclass
class _Search:
    """For the last checkpoint in a gap, from its end back."""

    end: int
    states: dict[str, list[State]] = field(default_factory=dict)
    """By district, since before a recut they may be of several cells."""

    def add(self, state: State) -> None:
        for name in {
            *(state.index.districts if state.index else ()),
            *(each.district for each in state.tracks),
        }:
            self.states[name] = since_checkpoint([*self.states.get(name, ()), state.of_districts([name])])

    @property
    def has_checkpoints(self) -> bool:
        return bool(self.states) and all(chain[0].is_checkpoint for chain in self.states.values())

    @property
    def tracks(self) -> dict[Key, Track]:
        return {
            key: track for _, chain in sorted(self.states.items()) for key, track in merged(chain).items()
        }


class Gaps:
    def __init__(self, history: History) -> None:
        self._history = history
        self._searches: dict[Gap, _Search] = {}

    def search(self, gaps: tuple[Gap, ...], newest: int) -> Iterator[State]:
        """Reads on, as far as their windows have come. Yields the live states that it finds."""
        history = self._history
        self._searches = {gap: self._searches.get(gap) or _Search(gap[1]) for gap in gaps}
        for (first, _), search in self._searches.items():
            start = max(first, search.end - STEP_WINDOWS, newest - history.lateness_windows)
            if start >= search.end:
                search.end = first
                continue
            start = max(history.missing(start, search.end), default=start - 1) + 1
            states = (decode(summary.alerts) for summary, _ in history.summaries(start, search.end))
            found = [self._ours(state) for state in states if state and state.live]
            for state in found:
                search.add(state)
            search.end = first if search.has_checkpoints else start
            yield from found

    @property
    def awaited(self) -> list[int]:
        """The windows of earlier cells that the searches need next. Other nodes may hold them."""
        ends = (search.end for (first, _), search in self._searches.items() if first < search.end)
        return [end - 1 for end in ends if end <= self._history.first_window]

    def _ours(self, state: State) -> State:
        """A district that has left the site and returned starts afresh. Its old alerts ended as it left."""
        return state.of_districts({name for name, at in self._history.since.items() if at <= state.window})

    def join(self, gap: Gap, window: int, tracks: dict[Key, Track], records: list[Link]) -> bool:
        """Adds what was told in the gap to a checkpoint's tracks and records, if all that is known yet."""
        if (search := self._searches.get(gap)) is None or search.end > gap[0]:
            return False

        stored = StoredRecords(self._history)

        def records_at(district: str, at: int) -> list[Link]:
            return records if at == window else stored(district, at)

        for key, theirs in search.tracks.items():
            ours, head = tracks.get(key) or Track(*key), theirs.closed_at
            since = min(gap[0], theirs.alert.steps[0].window if theirs.alert else window) - LOOK_BACK_WINDOWS
            try:
                ended = {alert.id for alert in linked(key, filter(None, [head]), Alert, gap[0], records_at)}
                heads = ours.ending_heads if ended or theirs.alert else ()
                past = list(linked(key, heads, Alert, since, records_at))
            except Unavailable:
                return False
            listed = {alert.id for alert in (*past, ours.alert) if alert}
            if head is not None and ended - listed:
                tracks[key] = ours = replace(ours, forks=(*ours.forks, head))
            if (at := theirs.corrected_at or -1) >= gap[0] and at not in ours.correction_heads:
                tracks[key] = ours = replace(ours, correction_forks=(*ours.correction_forks, at))
            if theirs.alert and theirs.alert.id not in listed:
                alike = (
                    each for each in past if each.raised_at == theirs.alert.raised_at and not each.replaced
                )
                twin = next(alike, ours.alert) or _just_ended(key, records)
                tracks[key], record = lifecycle.set_aside(ours, theirs.alert, twin, window)
                records.append(record)
        return True


def _just_ended(key: Key, records: list[Link]) -> Alert | None:
    """The track's own alert, if the block with these records ends it."""
    ended = (link.record for link in records if isinstance(link.record, Alert))
    return next((each for each in ended if (each.rule, each.district) == key and not each.replaced), None)
