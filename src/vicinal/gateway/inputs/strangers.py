"""Holds what a gateway's terms have no place for, until the nodes have confirmed the terms of its time."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Iterable
from typing import Generic, NamedTuple, TypeVar

import msgspec

from vicinal.core.sensors.schedule import LIST_LEAD_WINDOWS
from vicinal.gateway.clock import TimeBase
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.settings import PayloadSettings, payload_settings, readable_pair
from vicinal.gateway.spool.disk import sync
from vicinal.gateway.spool.records import Framing
from vicinal.site.files import write_atomic

PREFIX = "strangers-"
BYTES_MAX = 8 << 20
"""The oldest then give way. The file is written anew once it has twice as much."""
MESSAGE_BYTES = 300
SETTLED_S = 30.0
"""They are held this much longer, since an edit may be decided late, and their readings need a report."""
OVERFLOWED = "held messages had been let go for want of room, when the gateway heard of an edit"
Known = TypeVar("Known")


class _Record(msgspec.Struct, array_like=True, frozen=True):
    """Version 1 ends with the payload."""

    site: str
    topic: str
    payload: bytes
    received_s: float = 0.0
    replayed: bool = True
    basis: TimeBase | None = None
    proved: bool = False
    taken: frozenset[str] = frozenset()
    let_go: int = 0
    """How many had given way, that an edit might have let in."""
    settings: PayloadSettings | None = None
    retained: bool = False
    whole_settings: PayloadSettings | None = None
    """If `settings` lacks some. Level 3 passes over this item."""


_FRAMING: Framing[_Record] = Framing((b"\xc1VU1", b"\xc1VU2"), _Record)


class Held(NamedTuple, Generic[Known]):
    message: Message
    basis: TimeBase
    proved: bool
    """Both are of the clock that timed its arrival."""
    known: Known | None
    """The terms of its last try. None after a restart."""
    taken: set[str]
    """Each `ID/KIND` whose readings with no time have been taken, and would count again."""
    since_s: float
    """When it came or was last tried, by the monotonic clock."""


class Strangers(Generic[Known]):
    """One input's held messages. An edit that would let them in applies `lead_windows` after the next."""

    def __init__(self, core: GatewayCore, source: str, lead_windows: int = LIST_LEAD_WINDOWS) -> None:
        self._core, self.path = core, core.spool.data_dir / f"{PREFIX}{source}"
        self._held: deque[Held[Known]] = deque()
        self._unsaved: deque[Held[Known]] = deque()
        self._lead_windows, self._saving = lead_windows, asyncio.Lock()
        self._bytes = self._saved_bytes = self._overflowed = 0
        self._saved_s = self._overflowed_s = time.monotonic()
        self._is_read = False
        with contextlib.suppress(OSError):  # It is tried again before the file is changed.
            self._read()

    def _read(self) -> None:
        if self._is_read:
            return
        data, core = self.path.read_bytes() if self.path.exists() else b"", self._core
        self._saved_bytes, self._is_read = len(data), True
        settings = None
        for _, _, each in reversed(list(_FRAMING.unpack(data))):
            if each and each.site == core.site:
                own = each.whole_settings or each.settings
                settings = settings if own == settings else own  # They share a parser.
                message = Message(
                    each.payload,
                    each.received_s or time.time(),
                    each.topic,
                    each.replayed,
                    each.retained,
                    settings=settings,
                )
                self._held.appendleft(
                    Held(
                        message,
                        each.basis or core.clock.basis,
                        each.proved,
                        None,
                        set(each.taken),
                        time.monotonic(),
                    )
                )
                self._bytes += _size(message)
                self._overflowed = max(self._overflowed, each.let_go)

    def hold(
        self, message: Message, known: Known, basis: TimeBase | None = None, taken: Iterable[str] = ()
    ) -> None:
        basis = basis or self._core.clock.basis
        held = Held(message, basis, self._core.spool.trusts(basis.name), known, set(taken), time.monotonic())
        self._unsaved.append(held)
        self._held.append(held)
        self._bytes += _size(message)
        while self._bytes > BYTES_MAX:
            if not self._is_covered(self._held[0]):
                self._overflowed, self._overflowed_s = self._overflowed + 1, held.since_s
            self._drop_oldest()

    def let_go(self, payload: bytes) -> None:
        """Takes the very object of a message that could not be saved, and that its sender will send again."""
        self._unsaved = deque(each for each in self._unsaved if each.message.payload is not payload)
        self._held = deque(each for each in self._held if each.message.payload is not payload)
        self._bytes = sum(_size(each.message) for each in self._held)

    def take(self, known: Known) -> Held[Known] | None:
        """The oldest that came under other terms than these. It stays held, until its readings are safe."""
        if not self._held or self._held[0].known is known:
            with contextlib.suppress(OSError):
                self._expire()
            return None
        held = self._held.popleft()
        self._saved_s = time.monotonic()
        self._held.append(held._replace(known=known, since_s=self._saved_s))
        if self._overflowed and held.known:
            self._core.tally.losses.add(OVERFLOWED, self.path.name, self._overflowed)
            self._overflowed = 0
        return held

    def _is_covered(self, held: Held[Known]) -> bool:
        """Whether no edit that the gateway has yet to hear of can apply to the window in which it came."""
        window_s = self._core.timing.window_s
        allowed_s = held.message.received_s % window_s + self._lead_windows * window_s
        return held.proved and held.since_s - self._core.outbox.confirmed_s < allowed_s

    async def save(self, stopping: bool = False) -> bool:
        """Puts the new ones on the disk, unless their terms are confirmed. False if the disk fails."""
        async with self._saving:
            unsaved = deque[Held[Known]]()
            while self._unsaved and (stopping or not self._is_covered(self._unsaved[-1])):
                unsaved.appendleft(self._unsaved.pop())
            try:
                await self._write(unsaved)
            except OSError:  # The spool reports it.
                self._unsaved = deque([*self._unsaved, *unsaved][-len(self._held) :] if self._held else ())
                return False
        return True

    async def _write(self, unsaved: deque[Held[Known]]) -> None:
        def append() -> None:
            with self.path.open("ab") as file:
                file.write(data)

        if not unsaved:
            return
        self._read()
        if self._saved_bytes < 2 * BYTES_MAX:
            data = b"".join(map(self._packed, unsaved))
            self._core.spool.making_room(append)
            self._saved_bytes += sum(_size(each.message) for each in unsaved)
        else:
            data = b"".join(map(self._packed, self._held))
            self._core.spool.making_room(lambda: write_atomic(self.path, data))
            self._saved_bytes = self._bytes
        self._saved_s = time.monotonic()
        await asyncio.to_thread(sync, [self.path, self.path.parent])

    def _packed(self, held: Held[Known]) -> bytes:
        message, timed = held.message, (held.basis, held.proved)
        sent = message.topic, message.payload, message.received_s, message.replayed
        settings, whole = (
            readable_pair(payload_settings(message.settings)) if message.settings else (None, None)
        )
        rest = *timed, frozenset(held.taken), self._overflowed, settings, message.retained, whole
        return _FRAMING.pack(_Record(self._core.site, *(sent + rest)))

    def _expire(self) -> None:
        """Lets go of those that came well before the terms were last confirmed."""
        self._read()
        until_s = self._core.outbox.confirmed_s - SETTLED_S
        while self._held and self._held[0].since_s < until_s:
            self._drop_oldest()
        if self._overflowed_s < until_s:
            self._overflowed = 0
        if self._saved_bytes and self._saved_s < until_s:
            self.path.unlink(missing_ok=True)
            self._saved_bytes = 0

    def _drop_oldest(self) -> None:
        self._bytes -= _size(self._held.popleft().message)
        if len(self._unsaved) > len(self._held):
            self._unsaved.popleft()


def _size(message: Message) -> int:
    return len(message.payload) + MESSAGE_BYTES
