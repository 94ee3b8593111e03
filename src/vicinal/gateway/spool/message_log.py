"""The write-ahead log: messages on disk, from their arrival until spooled reports hold their readings."""

import os
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import compress
from pathlib import Path
from typing import NamedTuple, Self

import msgspec
import numpy as np

from vicinal.core.timing import Timing
from vicinal.gateway import datagram
from vicinal.gateway.clock import TimeBase
from vicinal.gateway.datagram import Datagram
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.disk import numbered
from vicinal.gateway.spool.records import Framing
from vicinal.gateway.stamper import Stamper
from vicinal.site.files import safe_name, write_atomic

FOLDER = "messages"
SPARES, SPARE_BYTES = 4, 256 << 10
"""Files of zeros that are written over when the disk is full."""
NAME_BYTES = 60
"""What a sensor's name takes in memory, beside its letters."""
_FLOAT32_MAX = float(np.finfo(np.float32).max)


class Heading(msgspec.Struct, array_like=True, frozen=True, tag=0):
    """Begins every write, and names the clock that timed the messages in it."""

    site: str
    basis: TimeBase
    proved: bool
    ended: tuple[int, ...] | None = None
    """The earlier clocks that may have stamped readings. Only a clock's first heading has them."""


class RawDatagram(msgspec.Struct, array_like=True, frozen=True, tag=1):
    came_s: float
    data: bytes
    stamper: Stamper = Stamper.EITHER
    delay_s: float = 0.0

    def size(self) -> int:
        return len(self.data)

    def sender(self) -> str:
        return datagram.decode(self.data).sensors[0]

    def pieces(self, timing: Timing) -> Iterator[Datagram]:
        readings = datagram.decode(self.data)
        readings.stamper, readings.delay_s = self.stamper, self.delay_s
        yield from readings.pieces(timing)


class Readings(msgspec.Struct, array_like=True, frozen=True, tag=2):
    """A parsed message, so that no later change of `inputs.toml` changes what it means."""

    came_s: float
    names: list[str]
    """Each is `ID/KIND`."""
    table: bytes
    """For each reading, oldest first: its name's place, its time and its value."""
    simulated: bool = False
    stampers: bytes = b""
    """A `Stamper` for each reading. Version 1 does not say."""
    delay_s: float = 0.0
    waited: bool = False
    """Whether it came together with others that were sent at other times. Version 2 does not say."""

    @classmethod
    def of(
        cls,
        came_s: float,
        readings: Sequence[tuple[str, str, float, float]],
        simulated: bool = False,
        stampers: Sequence[Stamper] = (),
        delay_s: float = 0.0,
    ) -> Self:
        order = sorted(range(len(readings)), key=lambda place: readings[place][2])
        places: dict[str, int] = {}
        rows = [
            (
                places.setdefault(f"{sensor}/{kind}", len(places)),
                time_s,
                min(max(value, -_FLOAT32_MAX), _FLOAT32_MAX),
            )
            for sensor, kind, time_s, value in (readings[place] for place in order)
        ]
        by_time = bytes(stampers[place] for place in order) if stampers else b""
        return cls(came_s, list(places), np.array(rows, _ROW).tobytes(), simulated, by_time, delay_s)

    def only(self, wanted: Callable[[str, str, float, float], bool]) -> Self | None:
        """A copy with the readings that are wanted by their sensor, kind, time and value, if any is."""
        table, keys = np.frombuffer(self.table, _ROW), [name.rpartition("/")[::2] for name in self.names]
        chosen = [
            wanted(keys[place][0], keys[place][1], time_s, value) for place, time_s, value in table.tolist()
        ]
        stampers = bytes(compress(self.stampers, chosen))
        return (
            msgspec.structs.replace(self, table=table[chosen].tobytes(), stampers=stampers)
            if any(chosen)
            else None
        )

    def size(self) -> int:
        return len(self.table) + sum(NAME_BYTES + len(name) for name in self.names)

    def sender(self) -> str:
        return self.names[0].rpartition("/")[0]

    def pieces(self, _timing: Timing) -> Iterator[Datagram]:
        table, spans_s = np.frombuffer(self.table, _ROW), dict[str, tuple[float, float]]()
        devices = [name.rpartition("/")[0] for name in self.names]
        for place, time_s, _ in table.tolist():
            spans_s[devices[place]] = spans_s.get(devices[place], (time_s,))[0], time_s
        values = table["value"].reshape(-1, 1, 1)
        for number in range(len(table)):
            place, time_s, _ = table.item(number)
            stamper = Stamper(self.stampers[number]) if self.stampers else Stamper.EITHER
            yield Datagram(
                (self.names[place],),
                time_s,
                0.0,
                values[number],
                self.simulated,
                spans_s[devices[place]],
                True,
                stamper,
                self.delay_s,
                self.waited and stamper in (Stamper.ARRIVAL, Stamper.UNDATED),
            )


Logged = RawDatagram | Readings
_ROW = np.dtype([("place", "<u2"), ("time_s", "<f8"), ("value", "<f4")])
_VERSION_2, _VERSION_3 = b"\xc1VM2", b"\xc1VM3"
_FRAMING: Framing[Heading | Logged] = Framing((b"\xc1VM1", _VERSION_2, _VERSION_3), Heading | Logged)


def _pack(record: Heading | Logged) -> bytes:
    """In the oldest version that says it all, since an earlier release takes a later one for damage."""
    return _FRAMING.pack(record, _VERSION_3 if isinstance(record, Readings) and record.waited else _VERSION_2)


class Prefix(NamedTuple):
    """The start of a file of the log. It goes by content, since files' numbers are used again."""

    size: int
    crc: int


@dataclass(eq=False)
class LogFile:
    path: Path
    size: int = 0
    basis: TimeBase | None = None
    """The time base of its last message."""
    spare: bool = False
    crc: int = 0
    before_last: Prefix = Prefix(0, 0)  # noqa: RUF009
    """What it held before its last write."""

    @property
    def whole(self) -> Prefix:
        return Prefix(self.size, self.crc)


class Place(NamedTuple):
    """Where a record is in the log."""

    file: LogFile
    offset: int
    size: int


def _fits(file: LogFile, messages: Sequence[Logged]) -> bool:
    return (
        not (file.spare and file.size)
        or file.size + sum(each.size() + 256 for each in messages) <= SPARE_BYTES
    )


class MessageLog:
    """A series of files that are only appended to. No file gets more messages after `seal`, or a restart."""

    def __init__(self, data_dir: Path, site: str, notices: Notices) -> None:
        self._folder, self._site, self._notices = data_dir / FOLDER, site, notices
        paths = list(numbered(self._folder, ".log").values())
        self.found = [LogFile(path) for path in paths]
        """What earlier runs left, oldest first."""
        self._number = int(paths[-1].stem) if paths else 0
        self._open: LogFile | None = None
        self._unsynced = {data_dir, data_dir.parent}
        self.last: Place | None = None
        """That of the last record that was written."""

    def append(
        self, basis: TimeBase, proved: bool, ended: tuple[int, ...] | None, messages: Sequence[Logged]
    ) -> LogFile:
        """Writes them, or raises `OSError`. To make them durable, sync `take_unsynced()`."""
        if self._open is None or not self._open.path.exists() or not _fits(self._open, messages):
            self._open = self._new_file()
        heading = Heading(self._site, basis, proved, None if basis == self._open.basis else ended)
        self._write(self._open, [heading, *messages])
        self._open.basis = basis
        return self._open

    def _new_file(self) -> LogFile:
        if not self._folder.is_dir():
            self._folder.mkdir(parents=True)
            self._unsynced.add(self._folder.parent)
        self._number += 1
        self._unsynced.add(self._folder)
        return LogFile(self._folder / f"{self._number}.log")

    def open_spare(self) -> bool:
        """Makes the next `append` write over a spare file, if one is left."""
        if spare := next(self._folder.glob("*.spare"), None):
            self._open = self._new_file()
            spare.rename(self._open.path)
            self._open.spare = True
        return spare is not None

    def keep_spares(self) -> None:
        """Raises `OSError` if there is no room for them."""
        self._folder.mkdir(exist_ok=True)
        for _ in range(SPARES - len(list(self._folder.glob("*.spare")))):
            write_atomic(self._folder / f"{time.time_ns()}-{os.urandom(2).hex()}.spare", bytes(SPARE_BYTES))

    def delete(self, file: LogFile) -> None:
        """A spare file keeps its room, which another program might otherwise take."""
        if file.spare and file.path.exists() and len(list(self._folder.glob("*.spare"))) < SPARES:
            with file.path.open("r+b") as out:
                out.write(bytes(file.size))
            file.path.rename(file.path.with_name(f"{time.time_ns()}-{file.path.stem}.spare"))
        else:
            file.path.unlink(missing_ok=True)

    def note_proof(self, file: LogFile, basis: TimeBase) -> None:
        """Records that a clock of this file has since been proved right."""
        self._write(file, [Heading(self._site, basis, True)])

    def _write(self, file: LogFile, records: Sequence[Heading | Logged]) -> None:
        data = b"".join(packed := list(map(_pack, records)))
        with file.path.open("r+b" if file.spare else "ab", buffering=0) as out:
            try:
                out.seek(file.size)
                written = 0
                while written < len(data):
                    written += out.write(data[written:])
            except OSError:
                if file.size and not file.spare:
                    out.truncate(file.size)
                elif not file.spare:
                    file.path.unlink()
                raise
        file.before_last, file.size, file.crc = file.whole, file.size + len(data), zlib.crc32(data, file.crc)
        self._unsynced.add(file.path)
        self.last = Place(file, file.size - len(packed[-1]), len(packed[-1]))

    def erase(self, place: Place) -> None:
        """Writes zeros over a record, which needs no room and reads as nothing. Raises `OSError`."""
        with suppress(FileNotFoundError), place.file.path.open("r+b") as out:
            out.seek(place.offset)
            out.write(bytes(place.size))
            self._unsynced.add(place.file.path)

    def take_unsynced(self) -> set[Path]:
        paths, self._unsynced = self._unsynced, set()
        return paths

    def seal(self) -> None:
        self._open = None

    def abandon(self) -> None:
        """Begins anew after a failed sync. A second would report success for pages that the first lost."""
        self.seal()
        self._unsynced |= {self._folder.parent, self._folder.parent.parent}

    def roll(self) -> LogFile | None:
        """Seals the open file, unless it is a spare one with much room left. Then it returns that."""
        if not (self._open and self._open.spare and self._open.size < SPARE_BYTES // 4):
            self.seal()
        return self._open

    def read(
        self, file: LogFile, prefixes: Iterable[Prefix] = ()
    ) -> tuple[list[tuple[Heading, Logged, bool]], set[TimeBase]]:
        """Its intact messages, and the clocks known to be proved.

        Each message comes with its clock's first heading, and whether it is in one of the `prefixes`.
        Another site's file is set aside. Raises `OSError`.
        """
        data = file.path.read_bytes()
        records = [
            each for each in _FRAMING.unpack(data) if each[2] or any(data[each[0] : each[0] + each[1]])
        ]
        file.size = max((at + size for at, size, _ in records), default=0) if file.spare else len(data)
        file.crc = zlib.crc32(data[: file.size])
        end = max((size for size, crc in prefixes if zlib.crc32(memoryview(data)[:size]) == crc), default=0)
        headings = [record for _, _, record in records if isinstance(record, Heading)]
        if headings and headings[0].site != self._site:
            folder = self._folder.with_name(f"spool-of-{safe_name(headings[0].site)}")
            folder.mkdir(exist_ok=True)
            file.path.rename(folder / f"{file.path.stem}-{time.time_ns()}.log")
            self._notices.tell("foreign", f"messages of another site are set aside in {folder}")
            return [], set()
        if damaged := sum(size for _, size, record in records if record is None):
            text = f"{FOLDER}/{file.path.name} has {damaged} damaged bytes, as after a power cut"
            self._notices.tell("damage", f"{text}; the rest is filed")
        firsts = {each.basis: each for each in reversed(headings)}
        heading, found = headings[0] if headings else Heading(self._site, TimeBase("", 0.0), False), []
        for offset, _, record in records:
            if isinstance(record, Heading):
                heading = firsts[record.basis]
            elif record is not None:
                found.append((heading, record, offset < end))
        return found, {each.basis for each in headings if each.proved}
