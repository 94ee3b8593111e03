"""Remembers how often a gateway's sensors send, through a restart or a change of its list."""

import contextlib
from pathlib import Path

import msgspec

from vicinal.core.timing import Timing
from vicinal.gateway.windowing.buffer import ReadingBuffer
from vicinal.gateway.windowing.cadence import Cadence

NAME = "rhythms"
SLACK = 0.1
"""The file is written again once a figure in it is out by this share."""


class _Saved(msgspec.Struct):
    since_s: int = 0
    until_s: int = 0
    """Some sensor is in touch between these times."""
    fast: dict[str, Cadence] = {}
    """By `ID/KIND`."""

    @property
    def overdue(self) -> bool:
        return bool(self.since_s) and self.until_s <= self.since_s


class Rhythms:
    """A new buffer has heard no one, so it is told which sensors are fast, and when slow ones fall overdue.

    The file is only a cache: without it the gateway learns them again.
    """

    def __init__(self, data_dir: Path, timing: Timing, window: int) -> None:
        self._path, self._timing, self._saved = data_dir / NAME, timing, _Saved()
        with contextlib.suppress(OSError, msgspec.DecodeError, RecursionError):
            self._saved = msgspec.msgpack.decode(self._path.read_bytes(), type=_Saved)
        self._buffer: ReadingBuffer | None = None
        self._fast = self._saved.fast
        self._left = self._saved_left(max(window, timing.window_at(self._saved.since_s)))
        """How many windows, from the next on, are in touch."""

    def teach(self, buffer: ReadingBuffer) -> None:
        known = ((buffer.full_rows.get(name), cadence) for name, cadence in self._fast.items())
        buffer.cadences.fast = {row: each for row, each in known if row is not None} | buffer.cadences.fast

    def before_close(self, buffer: ReadingBuffer, window: int) -> None:
        if buffer is not self._buffer:
            self._buffer, buffer.arrivals.inherited_end = buffer, window + self._left
            buffer.arrivals.overdue_s = self._saved.since_s if self._saved.overdue else 0
            self.teach(buffer)

    def after_close(self, buffer: ReadingBuffer, window: int) -> None:
        end = buffer.arrivals.in_touch_end()
        self._left, saved = max(end - window - 1, 0), self._saved.fast
        self._fast = {buffer.full_names[row]: cadence for row, cadence in buffer.cadences.fast.items()}
        if (
            abs(self._left - self._saved_left(window + 1)) > max(SLACK * self._left, 1)
            or self._saved.overdue != (self._left == 0)
            or self._fast.keys() != saved.keys()
            or any(
                abs(c.usual_ms - saved[name].usual_ms) > SLACK * c.usual_ms for name, c in self._fast.items()
            )
        ):
            self._saved = _Saved(self._timing.close_s(window), self._timing.start_s(end), self._fast)
            with contextlib.suppress(OSError):  # a full disk is reported by the spool
                self._path.write_bytes(msgspec.msgpack.encode(self._saved))

    def _saved_left(self, window: int) -> int:
        return max(self._timing.window_at(self._saved.until_s) - window, 0)
