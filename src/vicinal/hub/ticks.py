"""Dates MQTT messages that have no time, so that all hubs date them alike. Decisions only.

Each hub whose clock is proved publishes the number of each quarter second to the broker. A message takes the
highest number before it in the stream, however long it was queued. The messages between two rises are a
*stretch*. A hub that lost a tick would date a stretch too early, so each publisher also numbers its own
ticks, and a stretch counts only once those show that none is missing.

A tick may be late in reaching the broker, and so end a stretch that is longer than its numbers say. A stretch
therefore also needs proof of when it was over: either this hub has read its end by that time, or a hub whose
tick follows it has published another by then, which it does only once the broker has confirmed the last.
"""

import hmac
import math
import secrets
from collections import deque
from dataclasses import dataclass, field
from typing import Generic, NamedTuple, TypeVar

from vicinal.core.timing import Timing

TICK_MS = 250
AGE_TICKS_MAX = 12
"""A longer stretch dates its messages only if it lies within one period."""
SLACK_TICKS = 4
"""Proof that a stretch was over may come this long after the close of its period or window."""
SILENT_TICKS = 8
"""A publisher that has given none for so long has stopped."""
SKEW_TICKS = 20
"""Two proved clocks differ by no more."""
AHEAD_TICKS_MAX = 40
"""A tick that is further ahead of a proved clock comes from a wrong one."""
SPANS_KEPT = 64
MARGIN_TICKS = 2
"""A queue drops messages between ticks too, so it has been far from full only this far from a gap."""
_MATCHING = "/2-"
"""In the name of a publisher that matches messages with its twins. Hubs of level 4 do not."""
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

    @property
    def is_of_level_4(self) -> bool:
        """Its hub reads no tick that has `sums`."""
        return _MATCHING not in self.publisher

    @classmethod
    def before_first(cls, hub: str) -> "Tick":
        return cls(f"{hub}{_MATCHING}{secrets.token_hex(6)}", -1, 0)

    def signed(self, secret: bytes) -> bytes:
        sums = b"".join([b",%x" % each for each in self.sums])
        text = b"%b %d %d%b" % (self.publisher.encode(), self.serial, self.number, sums)
        return b"%b %b" % (text, hmac.digest(secret, text, "sha256")[:12].hex().encode())

    @classmethod
    def verified(cls, payload: bytes, secret: bytes) -> "Tick | None":
        try:
            publisher, serial, numbers, _ = payload.decode().rsplit(" ", 3)
            number, *sums = numbers.split(",")
            tick = cls(publisher, int(serial), int(number), tuple(int(each, 16) for each in sums))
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
    until: float = math.inf
    """The broker is known to have had all its messages before this tick's time."""
    followers: set[str] = field(default_factory=set)
    """The publishers of the ticks that have come since its last message."""
    earliest: int = 0
    """If it heads a connection, which may bring messages again: about the earliest tick that dates any."""


OVERFLOW, LONG_QUEUE, NO_SESSION = (
    "its queue overflowed",
    "its queue may have overflowed",
    "it no longer had this hub's session",
)


class Ticks(Generic[T]):
    """One session's stream. `reached` is the tick up to which an earlier process had judged it."""

    def __init__(self, timing: Timing, hubs: int, reached: int = 0) -> None:
        self.hubs = hubs
        self._period_ticks = 1000 * timing.period_s // TICK_MS
        self._window_ticks = 1000 * timing.window_s // TICK_MS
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
        self._stop_waiting()
        self._last, self._heard, self._highest, self.has_dated = {}, {}, 0, False
        self.current.is_adrift = True
        if not has_session:
            self.is_subscribed = False
            self.current.loss = NO_SESSION if self.current.start else ""

    def _stop_waiting(self) -> None:
        for each in self._ended:
            each.is_adrift |= bool(each.awaited) or not self._is_on_time(each)

    def _is_on_time(self, stretch: Stretch[T]) -> bool:
        period_end = (stretch.start // self._period_ticks + 1) * self._period_ticks
        window_end = (stretch.start // self._window_ticks + 1) * self._window_ticks
        limit = max(stretch.start + AGE_TICKS_MAX, period_end + SLACK_TICKS)
        return stretch.until <= min(limit, window_end + SLACK_TICKS)

    def note_overflow(self) -> None:
        """The broker has dropped messages at this point. Any tick among them will show by itself."""
        self.current.loss, self.current.is_whole = OVERFLOW, False
        self.overflows += 1

    def give_up(self, now_tick: int) -> None:
        """Hands over what waits in a stretch that has gone on too long."""
        self._stop_waiting()
        own = self.current
        self._ended.append(
            Stretch(own.start, now_tick + SKEW_TICKS, True, items=own.items, earliest=own.earliest)
        )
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
            if tick.publisher in each.followers:
                each.until = min(each.until, max(tick.number + 1, each.end))
            each.followers.add(tick.publisher)
        if not self._highest:
            own.earliest = min(own.earliest or tick.number, tick.number - MARGIN_TICKS)
        if follows and not last:
            self._retire_others(tick)
        if last and not follows:
            own.is_adrift, own.loss, self._heard = True, OVERFLOW, {}
            self.overflows += 1
        elif not follows and tick.number > self._highest + 1:
            own.is_adrift = True
        self._heard.setdefault(tick.hub, tick.number)
        if tick.number > self._highest:
            own.until = now_tick + 1
            self._rise(tick, is_next=bool(last and last.number == self._highest == tick.number - 1))

    def _retire_others(self, first: Tick) -> None:
        """Its hub's earlier connections will give no more ticks, so nothing waits for them."""
        over = {name for name, last in self._last.items() if last.hub == first.hub} - {first.publisher}
        self._retired = self._retired & self._last.keys() | over
        for each in self._ended:
            each.awaited -= over

    def _rise(self, tick: Tick, is_next: bool) -> None:
        """If it `is_next` after its publisher's last, that had no time to miss another's."""
        own, before = self.current, self._highest
        self._highest, self.messages = tick.number, 0
        if len(self._last) > SPANS_KEPT:
            del self._last[min(self._last, key=lambda name: self._last[name].number)]
        # A hub whose clock is ahead may have given a higher tick in the part of the stream that was missed.
        if len(self._heard) < self.hubs and tick.number < min(self._heard.values()) + SKEW_TICKS:
            return
        if not (is_next or own.is_adrift):
            own.awaited = {name for name, last in self._last.items() if last.number >= before - SILENT_TICKS}
            own.awaited -= {tick.publisher, *self._retired}
        own.end, own.followers = tick.number, {tick.publisher}
        own.until = max(own.until, own.end)
        self.current = Stretch(tick.number, is_whole=self.is_subscribed)
        self._ended.append(own)

    def judged(self) -> list[Stretch[T]]:
        """Takes the stretches that are now known to be sound, or adrift."""
        taken = []
        while self._ended:
            own = self._ended[0]
            is_on_time = self._is_on_time(own)
            if (
                (own.awaited or not is_on_time)
                and not own.is_adrift
                and self._highest < own.end + SILENT_TICKS
            ):
                break
            own.is_adrift |= not is_on_time
            taken.append(self._ended.popleft())
            self.has_dated |= not own.is_adrift and bool(self._highest)
            own.whole_since = own.end
            if own.is_whole and not own.is_adrift:
                joins = self.spans and self.spans[-1][1] == own.start
                own.whole_since = self.spans.pop()[0] if joins else own.start
                self.spans.append((own.whole_since, own.end))
        return taken
