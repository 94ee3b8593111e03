"""Dates MQTT messages that have no time, so that all hubs date them alike. Decisions only.

Each hub whose clock is proved publishes the number of each quarter second to the broker. A message takes the
highest number before it in the stream, however long it was queued. The messages between two rises are a
*stretch*. A hub that lost a tick would date a stretch too early, so each publisher also numbers its own
ticks, and a stretch counts only once those show that none is missing.
"""

import hmac
import math
import secrets
from collections import deque
from dataclasses import dataclass, field
from typing import Generic, NamedTuple, TypeVar

from vicinal.core.timing import Timing

TICK_MS = 250
AGE_TICKS_MAX = 10
"""A longer stretch dates its messages only if it lies within one period."""
SILENT_TICKS = 8
"""A publisher that has given none for so long has stopped."""
SKEW_TICKS = 20
"""Two proved clocks differ by no more."""
AHEAD_TICKS_MAX = 40
"""A tick that is further ahead of a proved clock comes from a wrong one."""
USUAL_QUEUE = 1000
"""Mosquitto's default. A queue that held so many messages, and no tick, may have overflowed."""
SPANS_KEPT = 64
MARGIN_TICKS = 2
"""A queue drops messages between ticks too, so it has been far from full only this far from a gap."""
T = TypeVar("T")


class Tick(NamedTuple):
    publisher: str
    """Its hub's name, and after a slash something new for each connection."""
    serial: int
    number: int
    sums: tuple[int, ...] = ()
    """The checksums of the proposals that its hub has decided unchanged since its last tick."""

    @property
    def hub(self) -> str:
        return self.publisher.rpartition("/")[0]

    @classmethod
    def before_first(cls, hub: str) -> "Tick":
        return cls(f"{hub}/{secrets.token_hex(6)}", -1, 0)

    def signed(self, secret: bytes) -> bytes:
        sums = b"".join([b"%x," % each for each in self.sums])
        text = b"%b %d %d %b" % (self.publisher.encode(), self.serial, self.number, sums)
        return b"%b %b" % (text, hmac.digest(secret, text, "sha256")[:12].hex().encode())

    @classmethod
    def verified(cls, payload: bytes, secret: bytes) -> "Tick | None":
        try:
            publisher, serial, number, sums, _ = payload.decode().rsplit(" ", 4)
            tick = cls(publisher, int(serial), int(number), tuple(int(e, 16) for e in sums.split(",")[:-1]))
        except ValueError:
            return None
        return tick if hmac.compare_digest(tick.signed(secret), payload) else None


@dataclass
class Stretch(Generic[T]):
    start: int
    """The tick that dates it. If it `is_adrift`, none of its messages is earlier, and zero says nothing."""
    end: int = 0
    is_adrift: bool = False
    """Whether its messages cannot be dated."""
    loss: str = ""
    """Why the broker may have left messages out of it."""
    is_whole: bool = True
    """Whether the readings' topic was subscribed to all through it."""
    whole_since: int = 0
    """Once it is judged, the tick from which everything up to it was heard."""
    items: list[T] = field(default_factory=list)
    """What waits for its verdict."""
    awaited: set[str] = field(default_factory=set)
    """The publishers that have yet to show that they lost no tick in it."""


OVERFLOW, LONG_QUEUE, NO_SESSION = (
    "its queue overflowed",
    "its queue may have overflowed",
    "it no longer had this hub's session",
)


class Ticks(Generic[T]):
    """One session's stream. `reached` is the tick up to which an earlier process had judged it."""

    def __init__(self, timing: Timing, hubs: int, reached: int = 0) -> None:
        self._hubs = hubs
        self._period_ticks = 1000 * timing.period_s // TICK_MS
        self.current: Stretch[T] = Stretch(reached, is_adrift=True)
        self._ended: deque[Stretch[T]] = deque()
        self._last: dict[str, Tick] = {}
        self._retired: set[str] = set()
        """The publishers whose hubs have connected anew."""
        self._highest = 0
        self._heard: dict[str, int] = {}
        """By hub, its first tick since the stream was last broken."""
        self.messages = 0
        """How many have come since the last rise."""
        self.overflows = 0
        self.is_subscribed = False
        self.spans: deque[tuple[int, int]] = deque(maxlen=SPANS_KEPT)
        """The latest runs of ticks in which it heard and dated everything."""
        self.has_dated = False
        """Whether any stretch of this connection has proved sound."""

    @property
    def latest(self) -> int:
        """The highest tick so far, or else the last that an earlier connection reached."""
        return self._highest or self.current.start

    @property
    def reached(self) -> int:
        """No message before this tick can still be dated."""
        return self._ended[0].start if self._ended else self.latest

    @property
    def judged_until(self) -> int:
        return (self._ended[0] if self._ended else self.current).start

    @property
    def is_whole(self) -> bool:
        """Whether it heard and dated everything in the last stretch that it has judged."""
        return bool(self.spans) and self.spans[-1][1] == self.judged_until and not self.current.is_adrift

    def restart(self, has_session: bool = True) -> None:
        """A connection has begun or ended. The next may bring again what this one did."""
        for each in self._ended:
            each.is_adrift |= bool(each.awaited)
            each.awaited.clear()
        self._last, self._heard, self._highest, self.has_dated = {}, {}, 0, False
        self.current.is_adrift = True
        if not has_session:
            self.is_subscribed = False
            self.current.loss = NO_SESSION if self.current.start else ""

    def give_up(self, now_tick: int) -> None:
        """Hands over what waits in a stretch that has gone on too long."""
        own = self.current
        self._ended.append(Stretch(own.start, now_tick + SKEW_TICKS, True, items=own.items))
        own.is_adrift, own.items = True, []

    def hear(self, tick: Tick, now_tick: float = math.inf) -> None:
        """`now_tick` is by a proved clock."""
        if self._highest > now_tick + AHEAD_TICKS_MAX:
            self.restart()
            self.current.start = 0
        last, own = self._last.get(tick.publisher), self.current
        if (last and tick.serial <= last.serial) or tick.number > now_tick + AHEAD_TICKS_MAX:
            return
        self._last[tick.publisher] = tick
        follows = tick.serial == (last.serial + 1 if last else 0)
        for each in self._ended:
            # One that is first heard in mid-run may be an awaited one, on another connection.
            each.is_adrift |= not follows and (tick.publisher in each.awaited if last else bool(each.awaited))
            each.awaited.discard(tick.publisher)
        if follows and not last:
            self._retire_others(tick)
        if last and not follows:
            own.is_adrift, own.loss, self._heard = True, OVERFLOW, {}
            self.overflows += 1
        elif not follows and tick.number > self._highest + 1:
            own.is_adrift = True
        self._heard.setdefault(tick.hub, tick.number)
        if tick.number > self._highest:
            self._rise(tick, is_next=bool(last and last.number == self._highest == tick.number - 1))

    def _retire_others(self, first: Tick) -> None:
        """Its hub's earlier connections will give no more ticks, so nothing waits for them."""
        over = {name for name, last in self._last.items() if last.hub == first.hub} - {first.publisher}
        self._retired = self._retired & self._last.keys() | over
        for each in self._ended:
            each.awaited -= over

    def _rise(self, tick: Tick, is_next: bool) -> None:
        """If it `is_next` after its publisher's last, that had no time to miss another's."""
        own, before, length = self.current, self._highest, tick.number - self.latest
        if length > AGE_TICKS_MAX:
            own.is_adrift |= before // self._period_ticks != (tick.number - 1) // self._period_ticks
            if self.messages >= USUAL_QUEUE and not (before and tick.serial):
                own.loss = own.loss or LONG_QUEUE
        self._highest, self.messages = tick.number, 0
        if len(self._last) > SPANS_KEPT:
            del self._last[min(self._last, key=lambda name: self._last[name].number)]
        # A hub whose clock is ahead may have given a higher tick in the part of the stream that was missed.
        if len(self._heard) < self._hubs and tick.number < min(self._heard.values()) + SKEW_TICKS:
            return
        if not (is_next or own.is_adrift):
            own.awaited = {name for name, last in self._last.items() if last.number >= before - SILENT_TICKS}
            own.awaited -= {tick.publisher, *self._retired}
        own.end, self.current = tick.number, Stretch(tick.number, is_whole=self.is_subscribed)
        self._ended.append(own)

    def judged(self) -> list[Stretch[T]]:
        """Takes the stretches that are now known to be sound, or adrift."""
        taken = []
        while self._ended:
            own = self._ended[0]
            if own.awaited and not own.is_adrift and self._highest < own.end + SILENT_TICKS:
                break
            taken.append(self._ended.popleft())
            self.has_dated |= not own.is_adrift and bool(self._highest)
            own.whole_since = own.end
            if own.is_whole and not own.is_adrift:
                joins = self.spans and self.spans[-1][1] == own.start
                own.whole_since = self.spans.pop()[0] if joins else own.start
                self.spans.append((own.whole_since, own.end))
        return taken
