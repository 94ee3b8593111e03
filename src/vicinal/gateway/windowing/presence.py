"""Remembers how long a gateway's slow sensors stay in touch, through a restart or a change of its list."""

import contextlib
from pathlib import Path

import msgspec

from vicinal.core.timing import Timing
from vicinal.gateway.windowing.arrivals import Arrivals

NAME = "in-touch.json"
SLACK = 0.1
"""The file is written again once it is out by this share of the time that is left."""


class Presence:
    """A new `Arrivals` has heard no one, so it is told when the last one's sensors fall overdue."""

    def __init__(self, data_dir: Path, timing: Timing, window: int) -> None:
        self._path, self._timing = data_dir / NAME, timing
        self._arrivals: Arrivals | None = None
        self._left = self._saved = 0
        """How many windows from the next on are in touch, and the end of those by the file."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            since_s, until_s = msgspec.json.decode(self._path.read_bytes(), type=tuple[int, int])
            self._saved = timing.window_at(until_s)
            self._left = max(self._saved - max(window, timing.window_at(since_s)), 0)

    def before_close(self, arrivals: Arrivals, window: int) -> None:
        if arrivals is not self._arrivals:
            self._arrivals, arrivals.inherited_end = arrivals, window + self._left

    def after_close(self, arrivals: Arrivals, window: int) -> None:
        end = arrivals.in_touch_end()
        self._left = max(end - window - 1, 0)
        saved_left = max(self._saved - window - 1, 0)
        if abs(self._left - saved_left) > max(SLACK * self._left, 1):
            self._saved, times_s = end, (self._timing.close_s(window), self._timing.start_s(end))
            with contextlib.suppress(OSError):  # a full disk is reported by the spool
                self._path.write_bytes(msgspec.json.encode(times_s))
