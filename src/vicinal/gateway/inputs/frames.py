"""Remembers LoRaWAN frames, since one can return minutes later under a new time."""

import hashlib

MEMORY_S = 3600.0
FRAMES_MAX = 150_000
_SWEEP_MIN = 1000


class Frames:
    """A frame that returns gets its first time back, which makes its readings copies that count once.

    Nothing is dropped here. So it does no harm if a frame is remembered although its readings were not kept.
    """

    def __init__(self) -> None:
        self._first_s: dict[int, float] = {}
        self._sweep_at = _SWEEP_MIN

    def first_time_s(self, frame: tuple[object, ...], time_s: float, now_s: float) -> float:
        key = int.from_bytes(hashlib.blake2b(ascii(frame).encode(), digest_size=8).digest())
        if abs(time_s - (first_s := self._first_s.get(key, -MEMORY_S))) <= MEMORY_S:
            return first_s
        self._first_s.pop(key, None)
        self._first_s[key] = time_s
        if len(self._first_s) >= self._sweep_at:
            self._sweep(min(time_s, now_s) - MEMORY_S)
        return time_s

    def _sweep(self, oldest_s: float) -> None:
        recent = [pair for pair in self._first_s.items() if pair[1] >= oldest_s]
        self._first_s = dict(recent[-FRAMES_MAX:])
        self._sweep_at = 3 * len(self._first_s) // 2 + _SWEEP_MIN
