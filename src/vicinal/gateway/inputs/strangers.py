"""Holds messages that name unknown sensors, since the nodes may be about to tell the gateway of those."""

import asyncio
import contextlib
import math
import time
from collections import deque
from typing import Generic, NamedTuple, TypeVar

from vicinal.gateway.clock import Clock
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.spool.disk import sync
from vicinal.gateway.spool.records import Framing

BYTES_MAX = 8 << 20
"""In memory, where the oldest give way, and again on the disk, where the oldest stay."""
MESSAGE_BYTES = 300
SETTLED_S = 30.0
"""This long after a node has stored a report, the gateway has taken up any change that the node knew of."""
_FRAMING: Framing[tuple[str, str, bytes]] = Framing((b"\xc1VU1",), tuple[str, str, bytes])
"""The site, the topic and the payload."""
Known = TypeVar("Known")


class _Held(NamedTuple, Generic[Known]):
    message: Message
    clock: Clock | None
    """The one that timed its arrival."""
    known: Known | None
    since_s: float


class Strangers(Generic[Known]):
    """One input's messages from unknown sensors, each with the sensors that were known at its last try."""

    def __init__(self, core: GatewayCore, source: str) -> None:
        self._core, self._path = core, core.spool.data_dir / f"strangers-{source}"
        self._held: deque[_Held[Known]] = deque()
        self._bytes = self._saved_bytes = self._stored = 0
        self._stored_s = self._saved_s = -math.inf
        self._answered_s, self._saving = math.inf, asyncio.Lock()
        self._unsaved: deque[Message] = deque()
        """The newest of those that are held."""
        with contextlib.suppress(OSError):
            data = self._path.read_bytes()
            self._saved_bytes = len(data)
            for _, _, record in _FRAMING.unpack(data):
                if record and record[0] == core.site:
                    self._append(Message(record[2], 0.0, record[1]), None, None)

    def hold(self, message: Message, known: Known) -> None:
        self._unsaved.append(message)
        self._append(message, self._core.clock, known)

    def take(self, known: Known, now_s: float) -> tuple[Message, Known | None] | None:
        """The oldest that came under other sensors than these. It stays held, until its readings are safe."""
        if not self._held or self._held[0].known is known:
            self._expire()
            return None
        message, clock, before, _ = self._held.popleft()
        self._bytes -= _size(message)
        self._append(message, clock, known)
        self._saved_s = time.monotonic()
        if clock is not self._core.clock:
            message = message._replace(received_s=now_s, replayed=True)
        return message, before

    async def save(self) -> bool:
        """Puts the new ones on the disk, unless a node's answer shows that they are not ours.

        A change of sensors takes two windows to apply. Returns False if the disk fails.
        """
        self._hear_nodes()
        if time.monotonic() - self._stored_s > 2 * self._core.timing.window_s:
            async with self._saving:
                unsaved, self._unsaved = self._unsaved, deque()
                try:
                    await self._write(unsaved)
                except OSError:  # The spool reports it.
                    self._unsaved = deque(
                        [*unsaved, *self._unsaved][-len(self._held) :] if self._held else ()
                    )
                    return False
        return True

    async def _write(self, messages: deque[Message]) -> None:
        def append() -> None:
            with self._path.open("ab") as file:
                file.write(data)

        if messages and self._saved_bytes < BYTES_MAX:
            data = b"".join(_FRAMING.pack((self._core.site, each.topic, each.payload)) for each in messages)
            self._core.spool.making_room(append)
            paths = [self._path] if self._saved_bytes else [self._path, self._path.parent]
            self._saved_bytes, self._saved_s = self._saved_bytes + len(data), time.monotonic()
            await asyncio.to_thread(sync, paths)

    def _hear_nodes(self) -> None:
        if (stored := self._core.counters["stored"]) > self._stored:
            self._stored, self._stored_s = stored, time.monotonic()
            self._answered_s = min(self._answered_s, self._stored_s)

    def _expire(self) -> None:
        if time.monotonic() >= self._answered_s + SETTLED_S:
            while self._held and self._held[0].since_s < self._answered_s:
                self._drop_oldest()
            if self._saved_bytes and self._saved_s < self._answered_s:
                with contextlib.suppress(OSError):
                    self._path.unlink(missing_ok=True)
                    self._saved_bytes = 0
            self._answered_s = math.inf
        self._hear_nodes()

    def _append(self, message: Message, clock: Clock | None, known: Known | None) -> None:
        self._held.append(_Held(message, clock, known, time.monotonic()))
        self._bytes += _size(message)
        while self._bytes > BYTES_MAX:
            self._drop_oldest()

    def _drop_oldest(self) -> None:
        self._bytes -= _size(self._held.popleft().message)
        if len(self._unsaved) > len(self._held):
            self._unsaved.popleft()


def _size(message: Message) -> int:
    return len(message.payload) + MESSAGE_BYTES
