"""Remembers which settings have read which MQTT topics, and until when.

A broker sends its retained messages again with each subscription. Under other settings, one that has counted
would come back as a second value, or under a second time.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.memo import Memo

NAME = "past-settings"
PAST_MAX = 32


class Reader(NamedTuple):
    broker: tuple[str, int]
    topic: str
    settings: PayloadSettings | None
    """None for those of a release that kept no record."""


class PastSettings:
    def __init__(self, core: GatewayCore, present: Collection[Reader]) -> None:
        self._core, self._present = core, present
        self.memo: Memo[list[tuple[Reader, float | None]]] = Memo(
            core.spool.data_dir / NAME, list[tuple[Reader, float | None]], core.notices
        )
        past = kept = self.memo.read()
        if past is None:
            has_run = core.spool.acknowledged or any(core.spool.waiting().values())
            past = [(each._replace(settings=None), None) for each in present if has_run]
        self._readers = [each for each in past if each[0] not in present][-PAST_MAX:]
        """Each with the time by which it had stopped, once that is known."""
        self._readers += [(each, None) for each in present]
        if kept != self._readers:
            self.memo.write(self._readers)

    def note_ends(self, reading: Collection[Reader], now_s: float) -> None:
        """Call it with those that still read, and a proved clock."""
        ends = [(each, end_s or (None if each in reading else now_s)) for each, end_s in self._readers]
        if ends != self._readers:
            self._readers = ends
            self.memo.write(ends)

    def since(self, stamp_s: float) -> list[Reader]:
        """Those, other than the present ones, that may have read a message of that time."""
        sent_s = stamp_s - 2 * self._core.timing.window_s  # A stamp counts if it is in the next window.
        return [
            each
            for each, end_s in self._readers
            if each not in self._present and sent_s < (end_s or math.inf)
        ]
