"""A gateway's reports on disk, from before they are sent until well after they are acknowledged."""

import errno
import os
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from vicinal.core.report import REPORT_BYTES_MAX, Outcome, decode_report
from vicinal.gateway.clock import TimeBase
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.departed import Departed
from vicinal.gateway.spool.old_segments import OldSegments
from vicinal.gateway.spool.recent import RecentReadings
from vicinal.gateway.spool.records import (
    MisdatedRecord,
    OutcomeRecord,
    RefiledRecord,
    ReportRecord,
    VerifiedRecord,
)
from vicinal.gateway.spool.segment import Item, Segment
from vicinal.site.files import safe_name

SEGMENT_WINDOWS = 360
SEGMENTS_LOADED_MAX = 3
BYTES_MAX = 1 << 30
KEEP_S = 6 * 3600
UNSAVED_BYTES_MAX = 4 << 20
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
    segments = (segment for _, segment in _segments_in(data_dir / "spool"))
    return [entry for segment in segments for entry in _entries(segment, segment.items.values())]


def _entries(segment: Segment, items: Iterable[Item]) -> Iterator[Entry]:
    for item in items:
        if record := segment.read(item):
            yield Entry(item.window, record.report, item.outcome, item.settled_s, item.origin, item.offset)


def _segments_in(folder: Path) -> Iterator[tuple[int, Segment]]:
    paths = [path for path in folder.glob("*.spool") if path.stem.isdecimal()]
    for path in sorted(paths, key=lambda path: int(path.stem)):
        yield int(path.stem), Segment(path)


class Spool:
    """A gateway's reports on disk. Each is offered for sending once the clock that filed it is verified."""

    def __init__(self, data_dir: Path, notices: Notices, bytes_max: int = BYTES_MAX, site: str = "") -> None:
        self.data_dir, self._folder = data_dir, data_dir / "spool"
        self._folder.mkdir(parents=True, exist_ok=True)
        self._notices = notices
        self._bytes_max = bytes_max
        self._segments: dict[int, Segment] = {}
        self._loaded: list[Segment] = []
        self._unsaved: dict[int, ReportRecord] = {}
        self._answered: dict[int, tuple[Outcome, float]] = {}
        """The unsaved reports that have been settled. They stay, so that late readings can join them."""
        self._rescued: dict[int, ReportRecord] = {}
        """By window: the latest record, from a file that was deleted to make room."""
        self.is_full = False
        """Whether what is undelivered has passed the limit, so that no more may be confirmed."""
        self.losses = 0
        """Undelivered reports that a failing disk has cost."""
        self._unsaved_serial = self._lost = 0
        self._unsynced = {data_dir, data_dir.parent}
        self._trusted: set[int] = set()
        self._unnamed: set[int] = set()
        self.recent = RecentReadings(self._folder / "recent", self.sync_again)
        self._departed = Departed(self._folder, self.sync_again)
        self._site, self._old_segments = site, OldSegments(self._folder / "old", self._departed)
        for number, segment in _segments_in(self._folder):
            self._admit(number, segment)
        self.acknowledged = self._newest_stored()
        """The newest window that a node has stored, and that node's time."""

    def _newest_stored(self) -> tuple[int, float] | None:
        for number in sorted(self._segments, reverse=True):
            items = self._segment(number).items.values()
            if stored := [(i.window, i.settled_s) for i in items if i.outcome is Outcome.STORED]:
                return max(stored)
        return None

    def _admit(self, number: int, segment: Segment) -> None:
        segment.load()
        if self._site and (others := segment.sites - {self._site, ""}):
            self._set_aside(segment, min(others))
        else:
            self._segments[number] = segment
            self._unsynced |= {self._folder, segment.path}  # A crash may have come before its sync.
            self._open(segment)

    def _unshelve(self, number: int) -> None:
        if number in self._old_segments.sizes and number not in self._segments:
            path = self._folder / f"{number}.spool"
            try:
                self._old_segments.take(number, path)
                self._admit(number, Segment(path))
            except OSError as error:
                self._notices.tell("unreadable", f"cannot read spool file old/{path.name}: {error.strerror}")

    def _set_aside(self, segment: Segment, site: str) -> None:
        folder = self._folder.with_name(f"spool-of-{safe_name(site)}")
        folder.mkdir(exist_ok=True)
        segment.path.rename(folder / f"{segment.path.stem}-{time.time_ns()}.spool")
        self._notices.tell(
            "foreign", f"the spool held reports of another site; they are set aside in {folder}"
        )

    def _open(self, segment: Segment) -> None:
        self._tell_damage(segment)
        _offer_refused(segment)  # Whatever the operator fixed, a restart is the moment to ask again.
        self._trusted |= segment.trusted
        self._unnamed |= segment.unnamed
        segment.unload()

    def add(
        self,
        window: int,
        origin: int,
        report: bytes,
        sheet: bytes,
        basis: TimeBase | None = None,
        endings: tuple[int, ...] = (),
    ) -> Entry:
        """Appends a report. To make it durable, call `sync` on `take_unsynced()`."""
        record = ReportRecord(window, origin, self.trusts(origin), report, sheet, basis, endings)
        try:
            self.save_unsaved()
            return Entry(window, report, origin=origin, offset=self._write(record))
        except OSError as error:
            self._notices.tell(
                "disk", f"cannot write the spool ({error.strerror}): reports are held in memory"
            )
        self._unsaved_serial -= 1
        self._unsaved[self._unsaved_serial] = record
        while sum(len(held.report) + len(held.sheet) for held in self._unsaved.values()) > UNSAVED_BYTES_MAX:
            offset = max(self._answered or self._unsaved)
            del self._unsaved[offset]
            if not self._answered.pop(offset, None):
                self.losses += 1
                text = "reports were dropped from memory; confirmed readings are filed again from the log"
                self._notices.tell("dropped", f"the disk is full: {text}")
        return Entry(window, report, origin=origin, offset=self._unsaved_serial)

    def unsaved_bytes(self) -> int:
        """The size of the undelivered reports that are only in memory."""
        return sum(len(record.report) + len(record.sheet) for _, record in self._unanswered())

    def _unanswered(self) -> list[tuple[int, ReportRecord]]:
        return [pair for pair in self._unsaved.items() if pair[0] not in self._answered]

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
                if self._old_segments.sizes:
                    self._old_segments.drop_oldest()
                elif not self.recent.drop_oldest():
                    if not spare:
                        raise
                    self._rescue(self._segment(min(spare)))
                    self._delete(min(spare))

    def _rescue(self, segment: Segment) -> None:
        """Keeps in memory the readings of its newest incomplete windows, whose rest may be on its way."""
        for window, item in {item.window: item for item in segment.items.values()}.items():
            if (record := segment.read(item)) and record.sheet:
                self._rescued[window] = record
        while sum(len(each.report) + len(each.sheet) for each in self._rescued.values()) > RESCUED_BYTES_MAX:
            del self._rescued[min(self._rescued)]

    def take_unsynced(self) -> set[Path]:
        paths, self._unsynced = self._unsynced, set()
        return paths

    def sync_again(self, paths: set[Path]) -> None:
        self._unsynced |= paths

    def newest(
        self, window: int, origin: int, own: bool = True, others: bool = True, barred: Collection[int] = ()
    ) -> ReportRecord | None:
        """The window's latest record among this clock's `own`, and trusted `others` that are not `barred`."""

        def suits(filed_origin: int) -> bool:
            if abs(filed_origin - origin) <= 1:
                return own
            return others and self._was_right(filed_origin) and all(abs(filed_origin - o) > 1 for o in barred)

        for record in reversed(self._unsaved.values()):
            if record.window == window and suits(record.origin):
                return record
        self._unshelve(window // SEGMENT_WINDOWS)
        if window // SEGMENT_WINDOWS in self._segments:
            segment = self._segment(window // SEGMENT_WINDOWS)
            for item in reversed(segment.items.values()):
                if item.window == window and suits(item.origin):
                    return segment.read(item)
        rescued = self._rescued.get(window)
        return rescued if rescued and suits(rescued.origin) else None

    def heard_in_deleted(self, window: int) -> dict[int, bytes] | None:
        """See `Departed.heard`."""
        return self._departed.heard(window // SEGMENT_WINDOWS, window)

    def unsent(self, window: int) -> Entry | None:
        """The window's latest report that waits to be delivered."""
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

    def settle(self, outcomes: list[tuple[Entry, Outcome]], now_s: float) -> None:
        marks = defaultdict(list)
        for entry, outcome in outcomes:
            number = entry.window // SEGMENT_WINDOWS
            if outcome is Outcome.STORED and entry.window >= (self.acknowledged or (0,))[0]:
                self.acknowledged = entry.window, now_s
            if entry.offset < 0:
                if entry.offset in self._unsaved:
                    self._answered[entry.offset] = outcome, now_s
            elif number in self._segments:
                item = self._segment(number).items.get(entry.offset)
                if item and item.window == entry.window and item.outcome is not Outcome.STORED:
                    marks[number].append(OutcomeRecord(entry.offset, outcome, now_s))
        for number, group in marks.items():
            self._segment(number).mark(group)

    def resend(self, after_s: float, before_s: float) -> None:
        """Takes back the acknowledgements that were given between these times, by the central clock."""
        self._answered.clear()
        self._take_back(list(self._segments), lambda item: after_s <= item.settled_s < before_s)

    def resend_windows(self, windows: range, of_clock: Callable[[int], bool]) -> None:
        """Takes back those of these windows and origins."""
        for offset in list(self._answered):
            if (record := self._unsaved[offset]).window in windows and of_clock(record.origin):
                del self._answered[offset]
        numbers = _numbers_of(windows, {*self._segments, *self._old_segments.sizes})
        self._take_back(numbers, lambda item: item.window in windows and of_clock(item.origin))
        self.acknowledged = self._newest_stored()

    def _take_back(self, numbers: list[int], chosen: Callable[[Item], bool]) -> None:
        for segment in map(self._segment, numbers):
            if items := [i for i in segment.items.values() if i.outcome is Outcome.STORED and chosen(i)]:
                segment.mark([OutcomeRecord(item.offset, Outcome.RETRY, item.settled_s) for item in items])

    def supersede(self, report: bytes, entry: Entry) -> None:
        """Drops an undelivered `report` whose readings are all in `entry`, unless that would wait longer."""
        if entry.offset < 0:
            return
        segment = self._segment(entry.window // SEGMENT_WINDOWS)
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
        for number in [number for number, segment in self._segments.items() if segment.refused]:
            _offer_refused(self._segment(number))

    def withheld(self) -> Iterator[tuple[list[Entry], ReportRecord]]:
        """For each window, unverified clock and roster: its undelivered reports, and the record of the last.

        That one has the readings of them all. Others may write meanwhile.
        """
        for number in sorted(self._segments):
            if number not in self._segments or all(map(self.trusts, +self._segments[number].pending)):
                continue
            items = self._segment(number).items.values()
            for key in sorted({(i.window, i.origin) for i in items if not self.trusts(i.origin)}):
                yield from self._withheld_of(self._segment(number), *key)

    def _withheld_of(
        self, segment: Segment, window: int, origin: int
    ) -> list[tuple[list[Entry], ReportRecord]]:
        by_roster: dict[int, tuple[list[Entry], ReportRecord]] = {}
        for item in segment.items.values():
            ours = (item.window, item.origin, item.outcome) == (window, origin, Outcome.RETRY)
            if ours and not self.trusts(origin) and (record := segment.read(item)):
                roster = decode_report(record.report).roster
                entry = Entry(window, record.report, origin=origin, offset=item.offset)
                by_roster[roster] = [*by_roster.get(roster, ([],))[0], entry], record
        return list(by_roster.values())

    def waiting_windows(self, origin: int) -> list[int]:
        """The windows of this clock's undelivered reports, oldest first."""
        return [item.window for _, item in self._waiting_under(origin)]

    def trusted_in(self, windows: range) -> dict[int, tuple[int, int]]:
        """By trusted origin, the first and the last of these windows that it filed."""
        found: dict[int, tuple[int, int]] = {}
        for segment in map(self._segment, _numbers_of(windows, {*self._segments, *self._old_segments.sizes})):
            for item in segment.items.values():
                if item.window in windows and self.trusts(item.origin):
                    first, last = found.get(item.origin, (item.window, item.window))
                    found[item.origin] = min(first, item.window), max(last, item.window)
        return found

    def withhold(
        self, origin: int, windows: range, aside: TimeBase, periods: int, delivered: bool = False
    ) -> None:
        """Moves a clock's undelivered reports of these windows, or with `delivered` all, to another."""

        def moved(record: ReportRecord) -> ReportRecord:
            sheet = record.sheet or self.recent.find(record.window, periods, record.report)
            return replace(record, origin=aside.name, trusted=False, sheet=sheet, basis=aside)

        for segment in map(self._segment, _numbers_of(windows, list(self._segments))):
            for item in list(segment.items.values()):
                chosen = item.window in windows and abs(item.origin - origin) <= 1
                if (
                    chosen
                    and (delivered or item.outcome is not Outcome.STORED)
                    and (record := segment.read(item))
                ):
                    try:
                        self._write(moved(record))
                        segment.mark([RefiledRecord(item.offset)])
                    except OSError:  # It takes less room, and holds in memory even if the disk has none.
                        segment.mark([MisdatedRecord(item.offset)])
        for offset, record in list(self._unsaved.items()):
            chosen = record.window in windows and abs(record.origin - origin) <= 1
            if chosen and (delivered or offset not in self._answered):
                self._unsaved[offset] = moved(record)
                self._answered.pop(offset, None)
        if delivered:
            self.acknowledged = self._newest_stored()

    def _waiting_under(self, origin: int) -> Iterator[tuple[Segment, Item]]:
        for number in sorted(self._segments):
            if number in self._segments and any(
                abs(o - origin) <= 1 for o in +self._segments[number].pending
            ):
                segment = self._segment(number)
                for item in sorted(segment.items.values(), key=lambda item: item.window):
                    if item.outcome is Outcome.RETRY and abs(item.origin - origin) <= 1:
                        yield segment, item

    def drop_refiled(self, entries: list[Entry]) -> None:
        """Marks reports as replaced. Call it once those that replace them are synced."""
        for entry in entries:
            self._segment(entry.window // SEGMENT_WINDOWS).mark([RefiledRecord(entry.offset)])

    def shared(self, origin: int) -> dict[int, list[Entry]]:
        """This clock's reports, without their bodies, of the windows that a trusted other has filed too."""
        found = defaultdict(list)
        for number, segment in list(self._segments.items()):
            if any(abs(each - origin) <= 1 for each in +segment.pending):
                items = self._segment(number).items.values()
                others = {i.window for i in items if abs(i.origin - origin) > 1 and self._was_right(i.origin)}
                for item in items:
                    if item.window in others and abs(item.origin - origin) <= 1:
                        found[item.window].append(Entry(item.window, b"", origin=origin, offset=item.offset))
        return found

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
                self._unsynced.add(segment.path)

    def waiting(self) -> dict[int, int]:
        """How many reports are undelivered, for each clock origin."""
        totals: dict[int, int] = defaultdict(int)
        for segment in self._segments.values():
            for origin, count in segment.pending.items():
                totals[origin] += count
        for _, record in self._unanswered():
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
        windows += [record.window for _, record in self._unanswered() if record.origin == origin]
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
                self._old_segments.put(number, segment.path)
                del self._segments[number]
        self.is_full = self.size() > self._bytes_max
        if self.is_full:
            remedy = "restore the link, or see `vicinal release` if they are withheld"
            self._notices.tell(
                "full", f"the spool is full of undelivered reports, and takes no readings: {remedy}"
            )
        else:
            self._notices.withdraw("full")

    def save_unsaved(self) -> None:
        """Writes the reports that a failing disk had left in memory. Raises `OSError` if it still fails."""
        for offset, record in list(self._unsaved.items()):
            saved = self._write(record)
            del self._unsaved[offset]
            if answer := self._answered.pop(offset, None):
                self._segment(record.window // SEGMENT_WINDOWS).mark([OutcomeRecord(saved, *answer)])

    def _pending(self, busy: Collection[tuple[int, int]]) -> Iterator[Entry]:
        for number in sorted(self._segments):
            if not any(map(self.trusts, +self._segments[number].pending)):
                continue
            segment = self._segment(number)
            segment.check_length()
            self._tell_loss(segment)
            items = [
                i for i in segment.items.values() if self._is_due(i) and (i.window, i.offset) not in busy
            ]
            if segment.error:
                self._tell_damage(segment)
            for item in sorted(items, key=lambda item: item.window):
                if record := segment.read(item):
                    yield Entry(item.window, record.report, origin=item.origin, offset=item.offset)
                else:
                    if not segment.error:
                        segment.discard(item)
                    self._tell_damage(segment)
        for offset, record in self._unanswered():
            if self.trusts(record.origin) and (record.window, offset) not in busy:
                yield Entry(record.window, record.report, origin=record.origin, offset=offset)

    def _write(self, record: ReportRecord) -> int:
        return self.making_room(lambda: self._append(record))

    def _append(self, record: ReportRecord) -> int:
        segment = self._segment(record.window // SEGMENT_WINDOWS)
        if not segment.size:
            self._folder.mkdir(parents=True, exist_ok=True)
            self._unsynced.add(self._folder)
        self._unsynced.add(segment.path)
        offset = segment.append([record])
        self._rescued.pop(record.window, None)
        self._tell_loss(segment)
        return offset

    def _segment(self, number: int) -> Segment:
        self._unshelve(number)
        if number not in self._segments:
            self._segments[number] = Segment(self._folder / f"{number}.spool")
        segment = self._segments[number]
        self._loaded = [other for other in self._loaded if other is not segment] + [segment]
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


def sync(paths: Collection[Path]) -> None:
    """Blocks on the disk, so it runs in a thread."""
    for path in paths:
        try:
            descriptor = os.open(path, os.O_RDONLY)
        except FileNotFoundError:
            continue
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
