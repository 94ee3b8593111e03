"""Keeps confirmed messages whose unit or time is in doubt, until settings say what they mean.

A message is on the disk before it is acknowledged. It leaves only once the log has the readings that were
made of it. A crash in between files them again under the same stamps, so that they count once.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple, Protocol

import msgspec

from vicinal.core.timing import DAY_S
from vicinal.gateway.clock import TimeBase
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.spool.disk import sync
from vicinal.gateway.spool.message_log import Readings
from vicinal.gateway.spool.records import Framing
from vicinal.site.files import write_atomic

FOLDER = "unsettled"
BYTES_MAX = 256 << 20
FILE_BYTES = 256 << 10
UNSAVED_BYTES_MAX = 32 << 20
"""In memory, while the disk fails. It has room for all that a broker sends unacknowledged."""
READ_AT_ONCE = 20
REMINDER_S = 600.0
WAITING = "messages wait for a setting"
NO_ROOM = f"messages that needed a setting were dropped, as {BYTES_MAX >> 20} MiB of them already wait"
EXPIRED = "messages were dropped, as they waited for a setting for longer than the site takes late data"


class Record(msgspec.Struct, array_like=True, frozen=True):
    site: str
    input: str
    topic: str
    payload: bytes
    received_s: float
    replayed: bool
    retained: bool
    waited: bool
    basis: TimeBase
    proved: bool
    """Both are of the clock that timed its arrival."""
    problems: dict[str, str]
    """By each `ID/KIND` that is still to be read."""
    taken: frozenset[str]
    """Each `ID/KIND` whose readings with no time have been taken, and would count again."""


class Settled(NamedTuple):
    readings: Readings | None
    rest: Record | None
    """What must still wait."""


class Reader(Protocol):
    def has_topic(self, topic: str) -> bool: ...

    def settle(self, record: Record) -> Settled: ...


class _Waiting(NamedTuple):
    """What one file holds."""

    messages: int = 0
    size: int = 0
    problem: str = ""
    """That of its last message."""
    oldest_s: float = float("inf")


_FRAMING: Framing[Record] = Framing((b"\xc1VW1",), Record)


class Unsettled:
    """`file` takes readings, each with its record, and returns once the log has them, or raises `OSError`."""

    def __init__(
        self, core: GatewayCore, file: Callable[[list[tuple[Readings, Record]]], Awaitable[None]]
    ) -> None:
        self._core, self._file, self._folder = core, file, core.spool.data_dir / FOLDER
        self._readers: dict[str, Reader] = {}
        self._unsaved: list[Record] = []
        self._unsaved_bytes = 0
        self._files: dict[Path, _Waiting] = {}
        self._reviewed: set[Path] = set()
        """The files of which the present settings can make no more."""
        self._open: Path | None = None
        self._is_listed = self._is_reviewing = self._has_stale = False
        self._saving = asyncio.Lock()
        self._told: tuple[int, str] | None = None
        self._told_s = 0.0
        with contextlib.suppress(OSError):  # It is tried again before the folder is used.
            self._list()

    def _list(self) -> None:
        if not self._is_listed:
            paths = self._folder.iterdir() if self._folder.exists() else ()
            self._files = {p: _Waiting(size=p.stat().st_size) for p in sorted(paths) if p.suffix == ".log"}
            self._is_listed = True

    def add_reader(self, name: str, reader: Reader) -> None:
        self._readers[name] = reader
        self._reviewed.clear()

    def hold(self, record: Record, is_stale: bool) -> None:
        """It `is_stale` if it was read by other settings than the present ones."""
        size, self._told = self._unsaved_bytes + len(record.payload), None
        if size > UNSAVED_BYTES_MAX or size + sum(each.size for each in self._files.values()) > BYTES_MAX:
            self._core.tally.losses.add(NO_ROOM, _problem_of(record))
            return
        self._unsaved.append(record)
        self._unsaved_bytes, self._has_stale = size, self._has_stale or is_stale

    async def save(self) -> bool:
        """Puts the new ones on the disk. False if the disk fails."""
        async with self._saving:
            if not (records := self._unsaved[:]):
                return True
            try:
                await self._append(records)
            except OSError as error:
                self._open = None
                self._core.notices.tell("disk", f"cannot keep messages in {self._folder}: {error.strerror}")
                return False
            del self._unsaved[: len(records)]
            self._unsaved_bytes -= sum(len(each.payload) for each in records)
        return True

    async def _append(self, records: list[Record]) -> None:
        def append() -> None:
            self._folder.mkdir(exist_ok=True)
            with path.open("ab") as file:
                file.write(data)

        self._list()
        data = b"".join(map(_FRAMING.pack, records))
        if is_new := not self._open or self._files[self._open].size >= FILE_BYTES or not self._open.exists():
            number = max((int(each.stem) for each in self._files if each.stem.isdecimal()), default=0)
            self._open = self._folder / f"{number + 1:010}.log"
            self._files[self._open] = _Waiting()
            self._reviewed.add(self._open)
        path = self._open
        assert path
        self._core.spool.making_room(append)
        self._files[path] = _summed(records, len(data), self._files[path])
        if self._has_stale:
            self._reviewed.discard(path)
            self._has_stale = False
        await asyncio.to_thread(sync, [path, self._folder, self._folder.parent] if is_new else [path])

    async def review(self) -> None:
        """Reads, by the present settings, all that they have not yet been tried on. Call it often."""
        if self._is_reviewing or not self._core.clock_check.verified:
            return
        self._is_reviewing = True
        try:
            self._list()
            oldest_s = self._oldest_s() - DAY_S / 24
            for path, waiting in list(self._files.items()):
                if path not in self._reviewed or waiting.oldest_s < oldest_s or not path.exists():
                    await self._review(path)
        except OSError as error:
            self._core.notices.tell("disk", f"cannot read the messages in {self._folder}: {error.strerror}")
        finally:
            self._is_reviewing = False
        self._report()

    def _oldest_s(self) -> float:
        return time.time() - DAY_S * (max(term.lateness_days for term in self._core.file.terms) + 1)

    async def _review(self, path: Path) -> None:
        async with self._saving:
            self._open = None if path == self._open else self._open
        old = await asyncio.to_thread(path.read_bytes) if path.exists() else b""
        rest, losses = list[Record](), self._core.tally.losses
        found = list[tuple[Readings, Record]]()
        for number, (_, _, record) in enumerate(_FRAMING.unpack(old), 1):
            if record is None:
                self._core.notices.tell("unsettled", f"{path} is damaged or was cut short: check the disk")
                continue
            readings, left = self._settle(record)
            if readings:
                found.append((readings, record))
            if left and left.proved and left.received_s < self._oldest_s():
                losses.add(EXPIRED, _problem_of(left))
            elif left:
                rest.append(left)
            if number % READ_AT_ONCE == 0:
                await asyncio.sleep(0)
        if found:
            await self._file(found)
        if (data := b"".join(map(_FRAMING.pack, rest))) and data != old:
            await asyncio.to_thread(write_atomic, path, data)
        if rest:
            self._files[path] = _summed(rest, len(data), _Waiting())
            self._reviewed.add(path)
        else:
            path.unlink(missing_ok=True)
            del self._files[path]
            if old:  # Under yet other settings, a file that came back would be read differently.
                await asyncio.to_thread(sync, [self._folder])

    def _settle(self, record: Record) -> Settled:
        """By the input that takes its topic now, as sources may have been renamed or split."""
        own = self._readers.get(record.input)
        readers = [each for each in (own, *self._readers.values()) if each and each.has_topic(record.topic)]
        reader = readers[0] if readers else own
        return reader.settle(record) if reader and record.site == self._core.site else Settled(None, record)

    def _report(self) -> None:
        """Keeps the site unhealthy for as long as any wait, and no longer."""
        losses, waiting = self._core.tally.losses, [each for each in self._files.values() if each.messages]
        if self._unsaved or not self._is_listed or not self._reviewed >= self._files.keys():
            return
        state = sum(each.messages for each in waiting), waiting[-1].problem if waiting else ""
        if state != self._told or time.monotonic() - self._told_s > REMINDER_S:
            self._told, self._told_s = state, time.monotonic()
            losses.retract(WAITING)
            if waiting:
                losses.add(WAITING, state[1], state[0])


def _problem_of(record: Record) -> str:
    return next(iter(record.problems.values()))


def _summed(records: list[Record], size: int, before: _Waiting) -> _Waiting:
    oldest_s = min((each.received_s for each in records if each.proved), default=before.oldest_s)
    problem = _problem_of(records[-1])
    return _Waiting(
        before.messages + len(records), before.size + size, problem, min(oldest_s, before.oldest_s)
    )
