"""Remembers LoRaWAN frames, since one can return minutes later under a new time."""

import contextlib
import hashlib
import math
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple

from vicinal.gateway.spool.records import Framing
from vicinal.site.files import write_atomic

NAME = "frames"
MEMORY_S = 3600.0
FRAMES_MAX = 150_000
FIRST_COUNTER_MAX = 1
"""A counter restarts at 0 or at 1, depending on the firmware."""
WATCHED_COUNTERS = 16
_SWEEP_MIN = 1000
_FRAMING: Framing[dict[int, float]] = Framing((b"\xc1VF1",), dict[int, float])


class Frame(NamedTuple):
    session: tuple[object, ...]
    """The device's id, and then whatever tells its sessions apart."""
    counter: object
    data: object


class Doubt(Enum):
    """Whether a frame that was taken for a repeat may be a new one."""

    NONE = auto()
    FIRST = auto()
    AGAIN = auto()


def _key(fact: tuple[object, ...]) -> int:
    return int.from_bytes(hashlib.blake2b(ascii(fact).encode(), digest_size=8).digest())


class FrameMemory:
    """A frame that returns gets its first time back, which makes its readings copies that count once.

    Nothing is dropped here. So it does no harm if a frame is remembered although its readings were not kept.
    """

    def __init__(self) -> None:
        self._first_s: dict[int, float] = {}
        self.unsaved: dict[int, float] = {}
        self._sweep_at = _SWEEP_MIN

    def adopt(self, saved: dict[int, float], now_s: float) -> None:
        """Takes what another has noted. Of two times of one frame, the earlier stands."""
        for key, time_s in saved.items():
            if not 0 <= time_s - self._first_s.get(key, -math.inf) <= MEMORY_S:
                self._first_s[key] = time_s
        if len(self._first_s) >= self._sweep_at:
            self._sweep(now_s - MEMORY_S)

    def date(self, frame: Frame, time_s: float, now_s: float, gap_s: float) -> tuple[float, Doubt]:
        """The time of its readings. Two frames of a device are taken to be at least `gap_s` apart.

        A device whose counter restarts sends equal frames whenever its values are equal. It shows itself by
        using a counter again for other bytes. Until then, such a frame cannot be told from one that returns.
        """
        restarts, doubted = (*frame.session, "restarts"), (*frame.session, "doubted")
        whole = frame.session[0], frame.data, frame.counter, *frame.session[1:]
        counter = frame.counter if isinstance(frame.counter, int) else 0
        if (first_s := self._recall(whole, time_s)) is None:
            if counter < WATCHED_COUNTERS:
                if self._recall((*frame.session, counter), time_s) is not None:
                    self._note(restarts, time_s, now_s)
                self._note((*frame.session, counter), time_s, now_s)
        elif abs(time_s - first_s) < gap_s:
            return first_s, Doubt.NONE
        elif self._recall(restarts, time_s) is not None:
            self._note(restarts, time_s, now_s)
        elif (doubted_s := self._recall(doubted, time_s)) is not None or counter <= FIRST_COUNTER_MAX:
            self._note(doubted, time_s, now_s)
            return first_s, Doubt.FIRST if doubted_s in (None, time_s) else Doubt.AGAIN
        else:
            return first_s, Doubt.NONE
        self._note(whole, time_s, now_s)
        return time_s, Doubt.NONE

    def _recall(self, fact: tuple[object, ...], time_s: float) -> float | None:
        noted_s = self._noted_s(_key(fact), time_s)
        return noted_s if abs(time_s - noted_s) <= MEMORY_S else None

    def _noted_s(self, key: int, time_s: float) -> float:
        """The time that was noted under a key. Of several, it is the nearest to `time_s`."""
        return self._first_s.get(key, -math.inf)

    def _note(self, fact: tuple[object, ...], time_s: float, now_s: float) -> None:
        self._first_s.pop(key := _key(fact), None)
        self._first_s[key] = self.unsaved[key] = time_s
        if len(self._first_s) >= self._sweep_at:
            self._sweep(min(time_s, now_s) - MEMORY_S)

    def _sweep(self, oldest_s: float) -> None:
        recent = [pair for pair in self._first_s.items() if pair[1] >= oldest_s]
        self._first_s = dict(recent[-FRAMES_MAX:])
        self._sweep_at = 3 * len(self._first_s) // 2 + _SWEEP_MIN


class Frames(FrameMemory):
    """A gateway's, which it keeps in a file."""

    def __init__(self, data_dir: Path) -> None:
        super().__init__()
        self._path = data_dir / NAME
        self._unsynced: set[Path] = set()
        self._is_read = False
        self._read()

    def _read(self) -> None:
        with contextlib.suppress(OSError):  # It is tried again with the next frame.
            data, saved = self._path.read_bytes() if self._path.exists() else b"", dict[int, float]()
            for _, _, frames in _FRAMING.unpack(data):
                saved |= frames or {}
            self._first_s, self._is_read = saved | self._first_s, True

    def date(self, frame: Frame, time_s: float, now_s: float, gap_s: float) -> tuple[float, Doubt]:
        if not self._is_read:
            self._read()
        return super().date(frame, time_s, now_s, gap_s)

    def save(self) -> set[Path]:
        """Appends the new ones, or raises `OSError`. Returns what it has added to `take_unsynced()`."""
        changed = {self._path} if self._path.exists() else {self._path, self._path.parent}
        with self._path.open("ab") as file:
            self._unsynced |= changed
            file.write(_FRAMING.pack(self.unsaved))
        self.unsaved = {}
        return changed

    def take_unsynced(self) -> set[Path]:
        paths, self._unsynced = self._unsynced, set()
        return paths

    def _sweep(self, oldest_s: float) -> None:
        super()._sweep(oldest_s)
        try:
            write_atomic(self._path, _FRAMING.pack(self._first_s))
            self.unsaved = {}
        except OSError:  # the next `save` reports it
            self.unsaved = {key: time_s for key, time_s in self.unsaved.items() if key in self._first_s}
