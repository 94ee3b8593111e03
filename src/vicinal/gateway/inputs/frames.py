"""Remembers LoRaWAN frames, since one can return minutes later under a new time."""

import contextlib
import hashlib
from pathlib import Path

from vicinal.gateway.spool.records import Framing
from vicinal.site.files import write_atomic

NAME = "frames"
MEMORY_S = 3600.0
FRAMES_MAX = 150_000
_SWEEP_MIN = 1000
_FRAMING: Framing[dict[int, float]] = Framing((b"\xc1VF1",), dict[int, float])


class Frames:
    """A frame that returns gets its first time back, which makes its readings copies that count once.

    Nothing is dropped here. So it does no harm if a frame is remembered although its readings were not kept.
    """

    def __init__(self, data_dir: Path) -> None:
        self._path = data_dir / NAME
        self._first_s: dict[int, float] = {}
        self.unsaved: dict[int, float] = {}
        self._unsynced: set[Path] = set()
        self._sweep_at = _SWEEP_MIN
        with contextlib.suppress(OSError):
            for _, _, frames in _FRAMING.unpack(self._path.read_bytes()):
                self._first_s |= frames or {}

    def first_time_s(self, frame: tuple[object, ...], time_s: float, now_s: float) -> float:
        key = int.from_bytes(hashlib.blake2b(ascii(frame).encode(), digest_size=8).digest())
        if abs(time_s - (first_s := self._first_s.get(key, -MEMORY_S))) <= MEMORY_S:
            return first_s
        self._first_s.pop(key, None)
        self._first_s[key] = self.unsaved[key] = time_s
        if len(self._first_s) >= self._sweep_at:
            self._sweep(min(time_s, now_s) - MEMORY_S)
        return time_s

    def save(self) -> None:
        """Appends the new ones, or raises `OSError`. To make them durable, sync `take_unsynced()`."""
        if not self._path.exists():
            self._unsynced.add(self._path.parent)
        with self._path.open("ab") as file:
            file.write(_FRAMING.pack(self.unsaved))
        self._unsynced.add(self._path)
        self.unsaved = {}

    def take_unsynced(self) -> set[Path]:
        paths, self._unsynced = self._unsynced, set()
        return paths

    def _sweep(self, oldest_s: float) -> None:
        recent = [pair for pair in self._first_s.items() if pair[1] >= oldest_s]
        self._first_s = dict(recent[-FRAMES_MAX:])
        self._sweep_at = 3 * len(self._first_s) // 2 + _SWEEP_MIN
        try:
            write_atomic(self._path, _FRAMING.pack(self._first_s))
            self.unsaved = {}
        except OSError:  # the next `save` reports it
            self.unsaved = {key: time_s for key, time_s in self.unsaved.items() if key in self._first_s}
