"""Carries the silences that retracted blocks had recorded over to a new block.

Receivers have heard of those outages. So each node keeps them as it removes the blocks, and its builders add
them to a live page. Pieces of a silence that overlap are one, so it does no harm if several builders do.
"""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from vicinal.alerts.history import History
from vicinal.alerts.state import Retracted
from vicinal.core.timing import FOREVER, Timing
from vicinal.outages.incidents import Page, Silence, joined
from vicinal.outages.record import Record, Spell, decode, hold_windows


def summed_up(records: Iterable[Record], has_ended: bool, present: int, timing: Timing) -> Record | None:
    """One page with all that a cell's records say. It takes them oldest first.

    What began and ended in the future is left out, and the rest is dated no later than the `present`.
    """
    if not (last := list({record.first: record for record in records}.values())):
        return None
    ends = [*(each.first for each in last[1:]), last[-1].window + 1 if has_ended else None]
    spells = tuple(
        _dated_by(each, present, hold_windows(timing))
        for each in joined(list(map(Page, last, ends)), timing)
        if each.first < present or (each.counts and not each.is_over)
    )
    runs = (run for record in last for run in record.undecided if run.first < present)
    undecided = tuple(replace(run, end=min(run.end, present)) for run in runs)
    return Record(min(last[-1].window, present - 1), last[0].first, -1, spells, undecided) if spells else None


def _dated_by(silence: Silence, present: int, hold: int) -> Spell:
    """One that counted still does, under the same name."""
    first, end = min(silence.first, present - (hold if silence.counts else 0)), min(silence.end, present)
    return Spell(
        silence.gateway,
        first,
        None if silence.end == FOREVER else end,
        end + hold if silence.connected else -1,
        end - first if silence.connected else 0,
        None if silence.named == first else silence.named,
        silence.back,
    )


class Carrier:
    def __init__(self, history: History) -> None:
        self._history, self._retractions = history, list(history.retracted())
        kept = ((each, decode(data)) for each in self._retractions for data in each.outages)
        ours = ((each, self._ours(record)) for each, record in kept if record)
        self._owed = [(each, record) for each, record in ours if record.spells]

    def _ours(self, kept: Record) -> Record:
        names = self._history.since.keys()
        spells = tuple(each for each in kept.spells if names & each.gateway.districts)
        return replace(kept, spells=spells, undecided=tuple(r for r in kept.undecided if r.district in names))

    def was_told(self, window: int) -> bool:
        return any(each.has_told(window) for each in self._retractions)

    def note(self, page: Record) -> None:
        """Takes a committed page, which may have carried some."""
        self._owed = [
            (retracted, kept)
            for retracted, kept in self._owed
            if page.window < retracted.present or not _beginnings(kept) <= _beginnings(page)
        ]

    def owed(self, window: int) -> Iterator[Record]:
        """What that window's page must add."""
        for retracted, kept in self._owed:
            if retracted.present <= window < retracted.until:
                end = self._end_of(kept, retracted, window)
                yield replace(kept, spells=tuple(replace(each, end=each.end or end) for each in kept.spells))

    def _end_of(self, kept: Record, retracted: Retracted, window: int) -> int | None:
        """Where other pages take over its open spells. None if that window's block is the first to."""
        if any(retracted.present < other.present <= window for other in self._retractions):
            return kept.window + 1
        since = self._history.summaries(max(retracted.first, min(retracted.end, retracted.present)), window)
        resumed = next((summary.window for summary, _ in since if summary.outages), None)
        return resumed if resumed is None or resumed < retracted.present else kept.window + 1


def _beginnings(page: Record) -> set[tuple[str, int]]:
    return {(each.gateway.id, each.first) for each in page.spells}


def with_carried(page: Record, kept: Record) -> Record:
    """Of two tellings of one silence, the page has only the later."""
    older, newer = sorted((kept, page), key=lambda each: each.window)
    known = _beginnings(newer)
    spells = (*newer.spells, *(each for each in older.spells if (each.gateway.id, each.first) not in known))
    return replace(page, spells=spells, undecided=tuple(dict.fromkeys((*newer.undecided, *older.undecided))))
