"""A gateway's reports on disk, from before they are sent until well after they are acknowledged."""

import errno
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from vicinal.core.reports.report import REPORT_BYTES_MAX, Outcome, decode_report
from vicinal.gateway.clock import TimeBase
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool import forgotten
from vicinal.gateway.spool.departed import Departed
from vicinal.gateway.spool.disk import Unsynced, numbered
from vicinal.gateway.spool.forgotten import Forgotten
from vicinal.gateway.spool.old_segments import OldSegments
from vicinal.gateway.spool.recent import RecentReadings
from vicinal.gateway.spool.records import (
    SEGMENT_WINDOWS,
    MisdatedRecord,
    OutcomeRecord,
    RefiledRecord,
    ReportRecord,
    VerifiedRecord,
)
from vicinal.gateway.spool.segment import Item, Segment
from vicinal.gateway.spool.uncounted import Uncounted
from vicinal.gateway.spool.unsaved import Unsaved, size_of
from vicinal.site.files import safe_name

SEGMENTS_LOADED_MAX = 3
BYTES_MAX = 1 << 30
KEEP_S = 6 * 3600
LIVE_REPORTS_MAX = 4
RESCUED_BYTES_MAX = 1 << 20
T = TypeVar("T")


@dataclass(frozen=True, slots=True)
class Entry:
    window: int
    report: bytes
    outcome: Outcome = Outcome.RETRY
    """`RETRY` until the central tier has stored or refused it."""
    settled_s: float = 0.0
    origin: int = 0
    offset: int = 0
    """In its file. Negative for a report that the disk would not take."""

    @property
    def key(self) -> tuple[int, int]:
        return self.window, self.offset


def read_spool(data_dir: Path) -> list[Entry]:
    """Every intact report, oldest file first. Safe while the gateway runs."""
    segments = (Segment(path, path) for path in numbered(data_dir / "spool", ".spool").values())
    return [entry for segment in segments for entry in _entries(segment, segment.items.values())]


def _entries(segment: Segment, items: Iterable[Item]) -> Iterator[Entry]:
    for item in items:
        if record := segment.read(item):
            yield Entry(item.window, record.report, item.outcome, item.settled_s, item.origin, item.offset)


class Spool:
    """A gateway's reports on disk. Each is offered for sending once the clock that filed it is verified.

    A file that cannot be read is never taken for an empty one. A question that only it can answer raises
    `OSError`, and a change to it is made when it can be read again, before anything of it is sent.
    """

    def __init__(self, data_dir: Path, notices: Notices, bytes_max: int = BYTES_MAX, site: str = "") -> None:
        self.data_dir, self._folder = data_dir, data_dir / "spool"
        self._folder.mkdir(parents=True, exist_ok=True)
        self._notices = notices
        self._bytes_max = bytes_max
        self._segments: dict[int, Segment] = {}
        self._loaded: list[Segment] = []
        self._rescued: dict[int, ReportRecord] = {}
        """By window: the latest record, from a file that was deleted to make room."""
        self.is_full = False
        """Whether what is undelivered has passed the limit, so that no more may be confirmed."""
        self.losses = 0
        """Rises whenever a failing disk may have cost a report."""
        self._lost = 0
        self._unsynced = Unsynced(self._doubt)
        self._unsynced.add({data_dir, data_dir.parent})
        self._trusted: set[int] = set()
        self._unnamed: set[int] = set()
        self.recent = RecentReadings(self._folder / "recent", self._unsynced.add, self._is_unheard)
        self.forgotten = Forgotten(self._folder, self._unsynced.add)
        self.unsaved = Unsaved(self.forgotten)
        self._departed = Departed(self._folder, self._unsynced.add)
        self.uncounted = Uncounted(data_dir, partial(self._unsynced.add, only_copy=True))
        self._site, self._old_segments = site, OldSegments(self._folder / "old", self._departed)
        for number, path in numbered(self._folder, ".spool").items():
            self._admit(number, path)
        self.acknowledged = self._newest_stored()
        """The newest window that a node is known to have stored, and that node's time."""

    def _is_unheard(self) -> bool:
        return self.backlog() > LIVE_REPORTS_MAX

    def _newest_stored(self) -> tuple[int, float] | None:
        for number in sorted(self._segments, reverse=True):
            with suppress(OSError):
                items = self._segment(number).items.values()
                if stored := [(i.window, i.settled_s) for i in items if i.outcome is Outcome.STORED]:
                    return max(stored)
        return None

    def _admit(self, number: int, found_at: Path) -> None:
        segment = self._segments[number] = Segment(self._folder / f"{number}.spool", found_at)
        segment.once_readable(self._open)
        segment.unload()
        self._tell_damage(segment)

    def _open(self, segment: Segment) -> None:
        if self._site and (others := segment.sites - {self._site, ""}):
            folder = self._folder.with_name(f"spool-of-{safe_name(min(others))}")
            folder.mkdir(exist_ok=True)
            segment.move_away(folder / f"{segment.path.stem}-{time.time_ns()}.spool")
            text = f"the spool held reports of another site; they are set aside in {folder}"
            self._notices.tell("foreign", text)
        self._unsynced.add({self._folder, segment.path})  # A crash may have come before its sync.
        _offer_refused(segment)  # Whatever the operator fixed, a restart is the moment to ask again.
        self._trusted |= segment.trusted
        self._unnamed |= segment.unnamed

    def add(
        self,
        window: int,
        origin: int,
        report: bytes,
        sheet: bytes,
        basis: TimeBase | None = None,
        endings: tuple[int, ...] = (),
    ) -> Entry:
        """Appends a report. To make it durable, call `sync`."""
        record = ReportRecord(window, origin, self.trusts(origin), report, sheet, basis, endings)
        try:
            self.save_unsaved()
            return Entry(window, report, origin=origin, offset=self._write(record))
        except OSError as error:
            self._notices.tell(
                "disk", f"cannot write the spool ({error.strerror}): reports are held in memory"
            )
        offset = self.unsaved.add(record)
        if lost := self.unsaved.trim():
            self.losses += lost
            text = "reports were dropped from memory; confirmed readings are filed again from the log"
            self._notices.tell("dropped", f"the disk is full: {text}")
        return Entry(window, report, origin=origin, offset=offset)

    def unsaved_bytes(self) -> int:
        """The size of the undelivered reports that are only in memory."""
        return size_of(self.unsaved.undelivered())

    @property
    def is_saved(self) -> bool:
        """Whether the disk has taken every report, even those that the nodes have."""
        return not self.unsaved.records

    @property
    def awaits_sync(self) -> bool:
        """Whether a power cut would lose readings that are withheld, or kept by name."""
        return self._unsynced.has_only_copy

    def keep_uncounted(self, name: str, time_s: float, value: float) -> bool:
        """Returns whether the file had room. Raises `OSError` if the disk does not take the reading."""
        if kept := self.making_room(partial(self.uncounted.keep, name, time_s, value)):
            self._notices.withdraw("uncounted")
        else:
            text = f"it does not keep further readings, such as those of {name!r}"
            self._notices.tell("uncounted", f"uncounted.csv is full; until you move it away, {text}")
        return kept

    def making_room(self, write: Callable[[], T]) -> T:
        """Calls `write`, and while the disk is full deletes the oldest acknowledged file and tries again."""
        while True:
            try:
                return write()
            except OSError as error:
                spare = [
                    number for number, segment in self._segments.items() if segment.size and _is_done(segment)
                ]
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                if not (self._old_segments.drop_oldest() or self.recent.drop_oldest()):
                    if not spare:
                        raise
                    self._rescue(self._segment(min(spare)))
                    self._delete(min(spare))

    def _rescue(self, segment: Segment) -> None:
        """Keeps in memory the readings of its newest incomplete windows, whose rest may be on its way."""
        for window, item in {item.window: item for item in segment.items.values()}.items():
            if (record := segment.read(item)) and record.sheet:
                self._rescued[window] = record
        while size_of(self._rescued.values()) > RESCUED_BYTES_MAX:
            del self._rescued[min(self._rescued)]

    async def sync(self) -> bool:
        """Makes all that has been written durable, and says whether that worked."""
        try:
            await self._unsynced.sync()
        except OSError as error:
            self._notices.tell("disk", f"cannot sync the spool: {error.strerror}")
            return False
        if self.is_saved:
            with suppress(OSError):  # It is tried again with each sync.
                self.forgotten.tidy()
        return True

    def sync_too(self, paths: set[Path]) -> None:
        """Has the next `sync` cover these as well."""
        self._unsynced.add(paths)

    def take_unsynced(self) -> set[Path]:
        """For a caller that syncs them itself."""
        return self._unsynced.take()

    def _doubt(self, paths: set[Path]) -> None:
        self.losses += 1
        self.recent.forget_places()
        for segment in self._loaded:
            if segment.path in paths:
                segment.unload()

    def newest(
        self,
        window: int,
        origin: int,
        own: bool = True,
        others: bool = True,
        barred: Collection[int] = (),
        fresh: bool = False,
    ) -> ReportRecord | None:
        """The window's latest record among this clock's `own`, and trusted `others` that are not `barred`.

        Raises `OSError` if one with readings may be unreadable. Only this process has filed a `fresh` window.
        """

        def suits(filed_origin: int) -> bool:
            if abs(filed_origin - origin) <= 1:
                return own
            return others and self._was_right(filed_origin) and all(abs(filed_origin - o) > 1 for o in barred)

        for record in reversed(self.unsaved.records.values()):
            if record.window == window and suits(record.origin):
                return record
        if (number := window // SEGMENT_WINDOWS) in self._segments or number in self._old_segments.sizes:
            segment = self._segment(number)
            try:
                for item in reversed(segment.items.values()):
                    if item.window == window and suits(item.origin):
                        if not (found := segment.read(item)) and item.outcome is Outcome.STORED:
                            segment.lost_windows.add(window)
                        return found
            except OSError:
                self._tell_damage(segment)
                if segment.has_filed(window) or not (segment.is_known or fresh):
                    raise
        rescued = self._rescued.get(window)
        return rescued if rescued and suits(rescued.origin) else None

    def has_lost(self, window: int) -> bool:
        """Whether damage has taken its last report, which the nodes may have. Call `newest` first."""
        segment = self._segments.get(window // SEGMENT_WINDOWS)
        return segment is not None and window in segment.lost_windows

    def heard_in_deleted(self, window: int, fresh: bool) -> dict[int, bytes] | None:
        """See `Departed.heard`."""
        return self._departed.heard(window // SEGMENT_WINDOWS, window, fresh)

    def unsent(self, window: int) -> Entry | None:
        """The window's latest report that waits to be delivered. Raises `OSError`."""
        if window // SEGMENT_WINDOWS in self._segments:
            segment = self._segment(window // SEGMENT_WINDOWS)
            for item in reversed(segment.items.values()):
                if item.window == window and self._is_due(item) and (record := segment.read(item)):
                    return Entry(window, record.report, origin=item.origin, offset=item.offset)
        return None

    def _is_due(self, item: Item) -> bool:
        return item.outcome is Outcome.RETRY and self.trusts(item.origin)

    def due(self, count: int, before: int, busy: Collection[tuple[int, int]]) -> list[Entry]:
        """Up to `count` reports to deliver, oldest first, that fit one batch."""
        entries: list[Entry] = []
        room = REPORT_BYTES_MAX
        for entry in self._pending(busy):
            if entry.window < before:
                room -= len(entry.report)
                if len(entries) == count or (entries and room < 0):
                    break
                entries.append(entry)
        return entries

    def due_in(self, windows: range, busy: Collection[tuple[int, int]]) -> list[Entry]:
        """The reports of these windows that wait to be delivered, newest first."""
        entries = [entry for entry in self._pending(busy, windows.start) if entry.window in windows]
        return sorted(entries, key=lambda entry: -entry.window)

    def settle(self, outcomes: list[tuple[Entry, Outcome]], now_s: float) -> None:
        by_file = defaultdict(list)
        for entry, outcome in outcomes:
            number = entry.window // SEGMENT_WINDOWS
            if outcome is Outcome.STORED and entry.window >= (self.acknowledged or (0,))[0]:
                self.acknowledged = entry.window, now_s
            if entry.offset < 0:
                self.unsaved.settle(entry.offset, outcome, now_s)
            elif number in self._segments:
                by_file[number].append((entry, outcome))
        for number, group in by_file.items():
            self._segment(number).once_readable(partial(_settle, group, now_s))

    def resend(self, after_s: float, before_s: float) -> None:
        """Takes back the acknowledgements that were given between these times, by the central clock."""
        self.unsaved.take_back(self.unsaved.records)
        self._take_back(list(self._segments), lambda item: after_s <= item.settled_s < before_s)

    def resend_windows(self, windows: range, of_clock: Callable[[int], bool]) -> None:
        """Takes back those of these windows and origins."""
        held = self.unsaved.records.items()
        self.unsaved.take_back(at for at, each in held if each.window in windows and of_clock(each.origin))
        numbers = _numbers_of(windows, {*self._segments, *self._old_segments.sizes})
        self._take_back(numbers, lambda item: item.window in windows and of_clock(item.origin))
        self.acknowledged = self._newest_stored()

    def _take_back(self, numbers: list[int], chosen: Callable[[Item], bool]) -> None:
        def take_back(segment: Segment) -> None:
            if items := [i for i in segment.items.values() if i.outcome is Outcome.STORED and chosen(i)]:
                segment.mark([OutcomeRecord(item.offset, Outcome.RETRY, item.settled_s) for item in items])

        for segment in map(self._segment, numbers):
            segment.once_readable(take_back)

    def supersede(self, report: bytes, entry: Entry) -> None:
        """Drops an undelivered `report` whose readings are all in `entry`, unless that would wait longer."""
        if entry.offset < 0:
            return
        segment = self._segment(entry.window // SEGMENT_WINDOWS)
        with suppress(OSError):  # Both are then sent, and the nodes keep the fuller.
            if marks := [
                RefiledRecord(item.offset)
                for item in segment.items.values()
                if (item.window, item.outcome, item.settled_s) == (entry.window, Outcome.RETRY, 0.0)
                and item.offset < entry.offset
                and (item.origin == entry.origin or self.trusts(entry.origin))
                and (record := segment.read(item))
                and record.report == report
            ]:
                segment.mark(marks)

    def offer_refused(self) -> None:
        """Makes the refused reports due again."""
        self.unsaved.offer_refused()
        for number in [number for number, segment in self._segments.items() if segment.refused]:
            self._segment(number).once_readable(_offer_refused)

    def records(self, first: int = 0, refused: bool = False) -> Iterator[tuple[Entry, ReportRecord]]:
        """All from this window on, or only the `refused`. Others may write meanwhile. Raises `OSError`."""
        numbers = (number for number, segment in self._segments.items() if segment.refused or not refused)
        for number in sorted(each for each in numbers if each >= first // SEGMENT_WINDOWS):
            for offset in list(self._segment(number).items):
                item = (segment := self._segment(number)).items.get(offset)
                wanted = item and item.window >= first and (item.outcome is Outcome.REFUSED or not refused)
                if item and wanted and (record := segment.read(item)):
                    yield Entry(item.window, record.report, origin=item.origin, offset=offset), record

    def withheld(self) -> Iterator[tuple[list[Entry], ReportRecord]]:
        """For each window, unverified clock and roster: its undelivered reports, and the record of the last.

        That one has the readings of them all. Others may write meanwhile. If any cannot be read, it raises
        `OSError` after the rest.
        """
        failure, unsaved = None, {(record.window, record.origin) for _, record in self.unsaved.unanswered()}
        for number in sorted({*self._segments, *(window // SEGMENT_WINDOWS for window, _ in unsaved)}):
            keys = {key for key in unsaved if key[0] // SEGMENT_WINDOWS == number}
            try:
                segment = self._segments.get(number)
                if segment and not (segment.is_known and all(map(self.trusts, +segment.pending))):
                    keys |= {(item.window, item.origin) for item in self._segment(number).items.values()}
                for window, origin in sorted(keys):
                    yield from () if self.trusts(origin) else self._withheld_of(window, origin)
            except OSError as error:
                failure = error
        if failure:
            raise failure

    def _withheld_of(self, window: int, origin: int) -> list[tuple[list[Entry], ReportRecord]]:
        segment, key = self._segment(window // SEGMENT_WINDOWS), (window, origin)
        saved = [
            (item.offset, record)
            for item in (segment.items.values() if segment.pending[origin] else ())
            if (item.window, item.origin) == key and item.outcome is Outcome.RETRY
            if (record := segment.read(item))
        ]
        by_roster: dict[int, tuple[list[Entry], ReportRecord]] = {}
        for offset, record in [*saved, *self.unsaved.unanswered()]:
            if (record.window, record.origin) == key:
                roster = decode_report(record.report).roster
                entry = Entry(window, record.report, origin=origin, offset=offset)
                by_roster[roster] = [*by_roster.get(roster, ([],))[0], entry], record
        return list(by_roster.values())

    def undelivered(self, first: int) -> Iterator[tuple[int, list[Entry]]]:
        """From this window on, those that no node has answered for, each with its due reports in order."""
        numbers = {
            number for number, segment in self._segments.items() if +segment.pending and not segment.error
        }
        numbers |= {record.window // SEGMENT_WINDOWS for _, record in self.unsaved.unanswered()}
        for number in sorted(each for each in numbers if each >= first // SEGMENT_WINDOWS):
            segment, by_window = self._segment(number), defaultdict[int, list[Entry]](list)
            entries = list(
                _entries(segment, [item for item in segment.items.values() if item.window >= first])
            )
            for offset, record in self.unsaved.records.items():
                if record.window // SEGMENT_WINDOWS == number and record.window >= first:
                    answer = self.unsaved.answer_to(offset)
                    entries.append(Entry(record.window, record.report, *answer, record.origin, offset))
            for entry in entries:
                if self.trusts(entry.origin):
                    by_window[entry.window].append(entry)
            for window, own in sorted(by_window.items()):
                if own and not any(entry.settled_s for entry in own):
                    yield window, own

    def waiting_windows(self, origin: int) -> list[int]:
        """The windows of this clock's undelivered reports, in order. An unreadable file gives its ends."""
        windows: list[int] = []
        for number, segment in list(self._segments.items()):
            if ours := [each for each in +segment.pending if abs(each - origin) <= 1]:
                try:
                    items = self._segment(number).items.values()
                    windows += [i.window for i in items if i.outcome is Outcome.RETRY and i.origin in ours]
                except OSError:
                    windows += [window for each in ours for window in segment.extents[each]]
        windows += [
            record.window for _, record in self.unsaved.unanswered() if abs(record.origin - origin) <= 1
        ]
        return sorted(windows)

    def trusted_in(self, windows: range) -> dict[int, tuple[int, int]]:
        """By trusted origin, the first and the last of these windows that it filed, or may have."""
        filed = {(record.origin, record.window) for record in self.unsaved.records.values()}
        for segment in map(self._segment, _numbers_of(windows, {*self._segments, *self._old_segments.sizes})):
            try:
                filed |= {(item.origin, item.window) for item in segment.items.values()}
            except OSError:
                filed |= {
                    (o, w) for o, (first, last) in segment.extents.items() for w in range(first, last + 1)
                }
        found: dict[int, tuple[int, int]] = {}
        for origin, window in sorted(filed, key=lambda pair: pair[::-1]):
            if window in windows and self.trusts(origin):
                found[origin] = found.get(origin, (window,))[0], window
        return found

    def withhold(
        self, origin: int, windows: range, aside: TimeBase, periods: int, delivered: bool = False
    ) -> None:
        """Moves a clock's undelivered reports of these windows, or with `delivered` all, to another."""

        def moved(record: ReportRecord) -> ReportRecord:
            return replace(record, origin=aside.name, trusted=False, basis=aside)

        def with_sheet(record: ReportRecord) -> ReportRecord:
            return replace(
                record, sheet=record.sheet or self.recent.find(record.window, periods, record.report)
            )

        def move(segment: Segment) -> None:
            for item in list(segment.items.values()):
                chosen = item.window in windows and abs(item.origin - origin) <= 1
                if (
                    chosen
                    and (delivered or item.outcome is not Outcome.STORED)
                    and (record := segment.read(item))
                ):
                    record = moved(with_sheet(record))
                    try:
                        self._write(record)
                        segment.mark([RefiledRecord(item.offset)])
                    except OSError:  # It takes less room, and holds in memory even if the disk has none.
                        segment.mark([MisdatedRecord(item.offset)])

        for segment in map(self._segment, _numbers_of(windows, list(self._segments))):
            segment.once_readable(move)
        for offset, record in list(self.unsaved.records.items()) if delivered else self.unsaved.unanswered():
            if record.window in windows and abs(record.origin - origin) <= 1:
                self.unsaved.records[offset] = moved(record)
                self.unsaved.take_back([offset])
                with suppress(OSError):  # It is withheld even so, but can then only be sent as it stands.
                    self.unsaved.records[offset] = moved(with_sheet(record))
        if delivered:
            self.acknowledged = self._newest_stored()

    def drop_refiled(self, entries: list[Entry]) -> None:
        """Marks reports as replaced. For those on the disk, those that replace them must be synced."""
        for entry in entries:
            if entry.offset < 0:
                self.unsaved.drop(entry.offset)
            else:
                self._segment(entry.window // SEGMENT_WINDOWS).mark([RefiledRecord(entry.offset)])
                self._unsynced.add({self._segments[entry.window // SEGMENT_WINDOWS].path})

    def shared(self, origin: int) -> dict[int, list[Entry]]:
        """This clock's reports, without their bodies, of the windows that a trusted other may have filed."""
        ours = defaultdict(list)
        for offset, record in self.unsaved.unanswered():
            if abs(record.origin - origin) <= 1:
                ours[record.window].append(Entry(record.window, b"", origin=origin, offset=offset))
        filed = {(record.window, record.origin) for record in self.unsaved.records.values()}
        waiting, unreadable = self.waiting_windows(origin), set()
        for number in sorted({window // SEGMENT_WINDOWS for window in waiting}):
            try:
                for item in self._segment(number).items.values():
                    if abs(item.origin - origin) <= 1:
                        ours[item.window].append(Entry(item.window, b"", origin=origin, offset=item.offset))
                    else:
                        filed.add((item.window, item.origin))
            except OSError:
                unreadable.add(number)
        others = {window for window, each in filed if abs(each - origin) > 1 and self._was_right(each)}
        return {w: ours[w] for w in waiting if w in others or w // SEGMENT_WINDOWS in unreadable}

    def trusts(self, origin: int) -> bool:
        """Origins are rounded, so those of one clock can differ by one."""
        return not self._trusted.isdisjoint((origin - 1, origin, origin + 1))

    def _was_right(self, origin: int) -> bool:
        """Whether more readings may join its windows. One that this site has readings for is no trial's."""
        return self.trusts(origin) or not self._unnamed.isdisjoint((origin - 1, origin, origin + 1))

    def trust(self, origin: int) -> None:
        self._trusted.add(origin)
        for number, segment in self._segments.items():
            waiting = [o for o in +segment.pending if self.trusts(o) and o not in segment.trusted]
            if waiting:
                self._segment(number).mark([VerifiedRecord(o) for o in waiting])
                self._unsynced.add({segment.path})

    def unreadable(self) -> list[str]:
        """The names of the files that could not be read at the last try."""
        names = [segment.path.name for segment in self._segments.values() if segment.error]
        return names if self.forgotten.is_read else [*names, forgotten.NAME]

    def waiting(self) -> dict[int, int]:
        """How many reports are undelivered, for each clock origin."""
        totals: dict[int, int] = defaultdict(int)
        for segment in self._segments.values():
            for origin, count in segment.pending.items():
                totals[origin] += count
        for _, record in self.unsaved.unanswered():
            totals[record.origin] += 1
        return {origin: count for origin, count in totals.items() if count}

    def backlog(self) -> int:
        return sum(count for origin, count in self.waiting().items() if self.trusts(origin))

    def releasable(self) -> dict[int, int]:
        """How many reports wait for their clock to be trusted, for each origin."""
        return {o: count for o, count in self.waiting().items() if not self.trusts(o)}

    def extent(self, origin: int) -> tuple[int, int]:
        """The first and last window, about, of the reports that wait under this origin."""
        windows = [
            w for each in self._segments.values() if each.pending[origin] for w in each.extents[origin]
        ]
        windows += [record.window for _, record in self.unsaved.unanswered() if record.origin == origin]
        return min(windows), max(windows)

    def refused(self) -> int:
        return sum(segment.refused for segment in self._segments.values())

    def size(self) -> int:
        return sum(segment.size for segment in self._segments.values())

    def tidy(self) -> None:
        """Sets aside files that were wholly acknowledged long ago, and deletes any such past the limit.

        No wall clock has a say in their age. A file with an undelivered report is never deleted.
        """
        for number, segment in sorted(self._segments.items()):
            segment.check_length()
            self._tell_loss(segment)
            expired = time.monotonic() - segment.touched_s > KEEP_S
            if _is_done(segment) and (self.size() > self._bytes_max or (expired and not segment.size)):
                self._delete(number)
            elif _is_done(segment) and expired:
                self._old_segments.put(number, segment.path, segment.size)
                del self._segments[number]
        self.is_full = self.size() > self._bytes_max
        if self.is_full:
            remedy = "restore the link, or see `vicinal release` if they are withheld"
            self._notices.tell(
                "full", f"the spool is full of undelivered reports, and takes no readings: {remedy}"
            )
        else:
            self._notices.withdraw("full")

    def recover(self) -> None:
        """Does again whatever the disk has refused. Raises `OSError` if it still takes no report."""
        for number, segment in list(self._segments.items()):
            if segment.is_behind:
                with suppress(OSError):
                    self._segment(number).recover()
                self._tell_damage(segment)
        self._departed.save()
        self.save_unsaved()

    def save_unsaved(self) -> None:
        """Writes the reports that a failing disk had left in memory. Raises `OSError` if it still fails."""
        for offset, record in list(self.unsaved.records.items()):
            saved = self._write(record)
            if answer := self.unsaved.drop(offset):
                self._segment(record.window // SEGMENT_WINDOWS).mark([OutcomeRecord(saved, *answer)])

    def _pending(self, busy: Collection[tuple[int, int]], first: int | None = None) -> Iterator[Entry]:
        """Reports from before the `first` window are not read from the disk."""
        for number in sorted(self._segments):
            if first is not None and number < first // SEGMENT_WINDOWS:
                continue
            if not any(map(self.trusts, +self._segments[number].pending)):
                continue
            segment = self._segment(number)
            segment.check_length()
            self._tell_loss(segment)
            with suppress(OSError):
                items = [
                    i for i in segment.items.values() if self._is_due(i) and (i.window, i.offset) not in busy
                ]
                for item in sorted(items, key=lambda item: item.window):
                    if (first is None or item.window >= first) and (record := self._read_due(segment, item)):
                        yield Entry(item.window, record.report, origin=item.origin, offset=item.offset)
            if segment.error:
                self._tell_damage(segment)
        for offset, record in self.unsaved.unanswered():
            if self.trusts(record.origin) and (record.window, offset) not in busy:
                yield Entry(record.window, record.report, origin=record.origin, offset=offset)

    def _read_due(self, segment: Segment, item: Item) -> ReportRecord | None:
        """A report that is damaged is given up. One that cannot be read stays due."""
        with suppress(OSError):
            if record := segment.read(item):
                return record
            segment.discard(item)
        self._tell_damage(segment)
        return None

    def _write(self, record: ReportRecord) -> int:
        return self.making_room(lambda: self._append(record))

    def _append(self, record: ReportRecord) -> int:
        segment = self._segment(record.window // SEGMENT_WINDOWS)
        if not segment.size:
            self._folder.mkdir(parents=True, exist_ok=True)
            self._unsynced.add({self._folder})
        offset = segment.append([record])
        self._unsynced.add({segment.path}, only_copy=not self.trusts(record.origin))
        self._rescued.pop(record.window, None)
        self._tell_loss(segment)
        return offset

    def _segment(self, number: int) -> Segment:
        if number not in self._segments and number in self._old_segments.sizes:
            self._admit(number, self._old_segments.take(number))
        elif number not in self._segments:
            self._segments[number] = Segment(self._folder / f"{number}.spool")
        segment = self._segments[number]
        self._loaded = [each for each in self._loaded if each is not segment and each.is_loaded] + [segment]
        if len(self._loaded) > SEGMENTS_LOADED_MAX:
            self._loaded.pop(0).unload()
        return segment

    def _delete(self, number: int) -> None:
        self._departed.replace(number, self._segments[number].path)
        del self._segments[number]

    def _tell_loss(self, segment: Segment) -> None:
        if segment.lost:
            self._lost, segment.lost = self._lost + segment.lost, 0
            text = f"spool file {segment.path.name} was cut short or deleted"
            self._notices.tell("lost", f"{text}: {self._lost:,} undelivered reports are lost")

    def _tell_damage(self, segment: Segment) -> None:
        name = segment.path.name
        if segment.error:
            self._notices.tell("unreadable", f"cannot read spool file {name}: {segment.error}")
        elif size := segment.damaged_bytes:
            self._notices.tell("damage", f"spool file {name} has {size} damaged bytes; the rest is delivered")


def _numbers_of(windows: range, numbers: Iterable[int]) -> list[int]:
    return [n for n in numbers if windows.start // SEGMENT_WINDOWS <= n <= windows.stop // SEGMENT_WINDOWS]


def _is_done(segment: Segment) -> bool:
    return not (segment.error or segment.refused or segment.pending.total())


def _offer_refused(segment: Segment) -> None:
    if refused := [item for item in segment.items.values() if item.outcome is Outcome.REFUSED]:
        segment.mark([OutcomeRecord(item.offset, Outcome.RETRY, 0.0) for item in refused])


def _settle(outcomes: list[tuple[Entry, Outcome]], now_s: float, segment: Segment) -> None:
    if marks := [
        OutcomeRecord(entry.offset, outcome, now_s)
        for entry, outcome in outcomes
        if (item := segment.items.get(entry.offset))
        if item.window == entry.window and item.outcome is not Outcome.STORED
    ]:
        segment.mark(marks)
