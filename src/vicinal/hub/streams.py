"""Follows the hub's MQTT sessions: files what has a time, and holds the rest until its time is known.

Decisions only. All that must be on disk before a message is acknowledged goes into the log's next entry.
"""

import math
import zlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import count, takewhile
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from vicinal.core.timing import DAY_S, time_text
from vicinal.gateway.inputs.bridges import Bridges
from vicinal.gateway.inputs.marks import is_mark
from vicinal.gateway.notices import Notices
from vicinal.hub.filing import Filing, Now
from vicinal.hub.held import Undated, Unread, Unreads, encoded
from vicinal.hub.log import Entry
from vicinal.hub.order import Order
from vicinal.hub.parsing import Input, Outcome
from vicinal.hub.readings import Heard
from vicinal.hub.ticks import LONG_QUEUE, OVERFLOW, SILENT_TICKS, TICK_MS, Stretch, Tick, Ticks
from vicinal.hub.twins import Twin

STRETCH_READINGS_MAX = 4_000_000
STRETCH_S_MAX = 15.0
"""What waits in a stretch is given up after this long, or after a period if that is longer."""
TWIN_WAIT_S = 120.0
"""A twin that is out of touch has this long to show that it has what this hub could not date."""
DEAF_LAG_S = 1.5
"""A session that brings no ticks is taken to have read up to this long ago."""
TICKLESS_S = 5.0
"""After so long without one, a broker is taken to pass on no ticks."""
MARGIN_TICKS = 2
QUEUE_MIN = 10
"""No broker's limit is lower, so a shorter queue that lacks a will has not overflowed."""
GAPS = "times a broker may have dropped messages that no hub heard"
OTHER_ORDER = "the hubs have had its messages in different orders, so only one of them dates those at a time"
NO_ROOM = "messages that need a setting were dropped, as too many wait or they are too old"
_SPECIAL_TOPICS = "vicinal/marks/", "$vicinal/marks/", "$SYS/broker/connection/"


class Delivery(NamedTuple):
    """Messages in the order of their stream."""

    topics: list[str]
    payloads: list[bytes]
    retained: set[int]


class _Pending(NamedTuple):
    number: int
    item: Heard | Unread


@dataclass
class _Doubt:
    """Ticks whose messages this hub could not date, did not get, or leaves to a senior."""

    source: str
    start: int
    end: int
    until_s: float
    loss: str = ""
    held: list[int] = field(default_factory=list)
    strangers: list[tuple[int, Unread]] = field(default_factory=list)
    dated: Heard | None = None
    """What to file if no senior does."""


@dataclass
class Stream:
    input: Input
    ticks: Ticks[_Pending]
    topic: str
    """That of its ticks."""
    secret: bytes
    bridges: Bridges = field(default_factory=Bridges)
    order: Order = field(default_factory=Order)
    ticked_s: float = -math.inf
    """When the last tick came, by `Now.awake_s`."""
    opened_s: float = -math.inf
    heard_s: float = -math.inf
    """The same for its connection, and for any message."""
    waiting: tuple[float, int] = (math.inf, 0)
    """Since when readings wait in the present stretch, and how many do."""
    publisher: str = ""
    """That of this connection's ticks, until the first has come."""
    scout: bytes = b""
    """A mark that the broker took just before this connection, until it comes. A full queue drops it."""
    will: bytes = b""
    """The last connection's, until it comes. A full queue that drops its oldest messages drops that first."""
    queued: int = 0
    """How many messages this connection has brought."""
    unticked: dict[int, int] = field(default_factory=dict)
    """The held readings that came with no tick shortly before them, and their messages' guessed times."""

    def await_marks(self, publisher: str, scout: bytes, will: bytes) -> None:
        """For a session that is resumed. Both come before the publisher's first tick, if at all."""
        self.publisher, self.scout, self.will, self.queued = publisher, scout, will, 0

    def check_marks(self) -> None:
        own, self.publisher = self.ticks.current, ""
        if self.scout:
            own.loss, own.is_adrift = OVERFLOW, True
        elif self.will and own.is_adrift and self.queued >= QUEUE_MIN:
            own.loss = own.loss or LONG_QUEUE

    def is_ticking(self, now: Now) -> bool:
        return now.awake_s < self.ticked_s + 1

    def reached_s(self, now: Now) -> float:
        """The broker may be down, or pass on no ticks."""
        own_s = self.ticks.reached * TICK_MS / 1000
        is_reading = self.ticked_s > -math.inf and now.awake_s < self.heard_s + 1
        return own_s if is_reading else max(own_s, now.wall_s - DEAF_LAG_S)


def tick_at(time_s: float) -> int:
    return int(1000 * time_s // TICK_MS)


class Streams:
    def __init__(
        self, streams: dict[str, Stream], filing: Filing, notices: Notices, seniors: list[str]
    ) -> None:
        self.by_name, self._filing, self._notices, self._seniors = streams, filing, notices, seniors
        self.entry = Entry()
        """The next to be committed. Its owner swaps it for a new one."""
        self._doubts: list[_Doubt] = []
        self._numbers = count(1)
        self.unread, self._outdated = Unreads(), list[int]()
        """The second has those that an earlier run read by other settings."""
        self._unjudged: set[int] = set()
        self.to_withhold: list[int] = []
        """The held readings that belong in uncounted.csv. Each may be read once the entry is committed."""
        self.shifts_ms: dict[int, int] = {}
        """For those that were `Stream.unticked`: from their guessed times to the next tick's."""

    def resume(self, held: Iterable[tuple[int, Undated | Unread | None]], now: Now) -> None:
        """Takes up what an earlier run left in the log."""
        for number, item in held:
            self._numbers = count(number + 1)
            if isinstance(item, Unread):
                self.unread.add(number, item.brief())
                if (stream := self.by_name.get(item.source)) and stream.input.digest != item.digest:
                    self._outdated.append(number)
            elif item and (stream := self.by_name.get(item.source)):
                stream.ticks.current.items.append(_Pending(number, Heard.of([])))
                stream.waiting = now.awake_s, 0
            else:
                self.to_withhold.append(number)

    def take(self, name: str, delivery: Delivery, now: Now) -> None:
        stream, (topics, payloads, retained) = self.by_name[name], delivery
        special = {at for at, topic in enumerate(topics) if topic.startswith(_SPECIAL_TOPICS)}
        stream.heard_s, start = now.awake_s, 0
        for at in [*sorted(special | retained), len(topics)]:
            if start < at:
                self._take_live(stream, topics[start:at], payloads[start:at], now)
            if at in special:
                self._take_special(stream, topics[at], payloads[at], at in retained, now)
            start = at + 1
        if kept := sorted(retained - special):
            self._read(stream, [topics[at] for at in kept], [payloads[at] for at in kept], now, retained=True)

    def _take_special(self, stream: Stream, topic: str, payload: bytes, retained: bool, now: Now) -> None:
        if topic == stream.topic and not retained and (tick := Tick.verified(payload, stream.secret)):
            stream.ticked_s, before = now.awake_s, stream.ticks.current
            while stream.unticked:
                number, guess_ms = stream.unticked.popitem()
                self.shifts_ms[number] = tick.number * TICK_MS - guess_ms
            if tick.publisher == stream.publisher:
                stream.check_marks()
            stream.ticks.hear(tick, tick_at(now.wall_s) if now.is_proved else math.inf)
            if stream.ticks.current is not before:
                stream.waiting = math.inf, 0
            self.judge(stream, now)
        elif topic == stream.topic and payload == stream.scout:
            stream.scout = b""
        elif topic == stream.topic and payload == stream.will:
            stream.will = b""
        elif not is_mark(topic):
            stream.bridges.take_state(topic, payload, retained, self._stream_s(stream, now))

    def _stream_s(self, stream: Stream, now: Now) -> float:
        """About when the stream's present messages were published."""
        tick = stream.ticks.latest
        return tick * TICK_MS / 1000 if stream.is_ticking(now) and tick else now.wall_s

    def _take_live(self, stream: Stream, topics: list[str], payloads: list[bytes], now: Now) -> None:
        stream.ticks.messages += len(topics)
        stream.queued += len(topics)
        stream.ticks.current.checksum += sum(map(zlib.crc32, payloads))
        self._read(stream, topics, payloads, now, retained=False)

    def _read(
        self, stream: Stream, topics: list[str], payloads: list[bytes], now: Now, retained: bool
    ) -> None:
        source, stretch, received_s = stream.input, stream.ticks.current, self._stream_s(stream, now)
        outcome, undated = source.read(topics, payloads, received_s, retained), source.settings.undated
        may_be_old = (
            undated == "check" and not retained and stream.bridges.may_replay(received_s, len(topics))
        )
        is_datable = not (may_be_old or undated == "withhold" or retained)
        timeless = self._file_dated(outcome, now)
        if len(timeless.key) and not is_datable:
            self.withhold(timeless.timed(round(1000 * received_s)))
        elif len(timeless.key):
            guess = timeless.timed(round(1000 * received_s))
            number = self._hold(Undated.of(source.name, guess))
            stretch.items.append(_Pending(number, timeless))
            if not stream.is_ticking(now):
                stream.unticked[number] = round(1000 * received_s)
            stream.waiting = min(stream.waiting[0], now.awake_s), stream.waiting[1] + len(timeless.key)
        blank = Unread(source.name, "", 0, received_s, None, retained, topics, payloads, [[]] * len(topics))
        for number, item in self._hold_unread(source, blank, outcome):
            if is_datable:
                stretch.items.append(_Pending(number, item))
                self._unjudged.add(number)

    def _file_dated(self, outcome: Outcome, now: Now) -> Heard:
        """Returns the others."""
        heard = outcome.heard
        if outcome.ambiguous:
            self.withhold(Heard.of(outcome.ambiguous))
        self._file(heard if heard.dated.all() else heard.at(heard.dated), now)
        return heard.at(~heard.dated)

    def _file(self, heard: Heard, now: Now) -> None:
        if len(heard.key):
            filed = self._filing.file(heard, now)
            self.entry.own += filed.blocks
            self.withhold(filed.uncounted)

    def withhold(self, heard: Heard) -> None:
        if len(heard.key):
            self.to_withhold.append(self._hold(Undated.of("", heard)))

    def _hold(self, item: Undated | Unread) -> int:
        self.entry.held[number := next(self._numbers)] = encoded(item)
        return number

    def release(self, number: int) -> None:
        self.entry.held[number] = None
        self.unread.discard(number)
        self.shifts_ms.pop(number, None)
        for stream in self.by_name.values():
            stream.unticked.pop(number, None)

    def _hold_unread(self, source: Input, read: Unread, outcome: Outcome) -> list[tuple[int, Unread]]:
        """Keeps those of the messages that have just been `read` which may give more."""
        held, heard = [], outcome.heard
        for places in (sorted(outcome.unsettled), sorted(outcome.strangers - outcome.unsettled.keys())):
            if not places:
                continue
            need = outcome.unsettled.get(places[0], "")
            if self.unread.is_full:
                if need:
                    self._filing.tally.losses.add(NO_ROOM, need, len(places))
                continue
            taken = {at: read.taken[at].copy() for at in places}
            own = heard.at(np.isin(heard.message, places))
            for at, key in zip(own.message.tolist(), own.key.tolist(), strict=True):
                taken[at].append(key)
            item = replace(
                read,
                digest=source.digest,
                lists_number=self._filing.lists.given.number,
                topics=[read.topics[at] for at in places],
                payloads=[read.payloads[at] for at in places],
                taken=list(taken.values()),
                need=need,
            )
            held.append((self._hold(item), item))
            self.unread.add(held[-1][0], item.brief())
        return held

    def connected(self, name: str, has_session: bool, now: Now) -> None:
        """Call it when a connection ends too."""
        stream = self.by_name[name]
        stream.ticks.restart(has_session)
        stream.ticked_s, stream.opened_s = -math.inf, now.awake_s
        self.judge(stream, now)

    def judge(self, stream: Stream, now: Now) -> None:
        for stretch in stream.ticks.judged():
            # A hub with an empty disk knows no start. A twin that ticked before has what comes first.
            start = stretch.start or stretch.end - SILENT_TICKS
            doubt = _Doubt(stream.input.name, start, stretch.end, now.awake_s + TWIN_WAIT_S, stretch.loss)
            doubt.held = [number for number, item in stretch.items if isinstance(item, Heard)]
            unread = [(number, item) for number, item in stretch.items if isinstance(item, Unread)]
            if stretch.is_adrift:
                doubt.strangers = [each for each in unread if not each[1].need]
            else:
                self._date(stream, stretch, doubt, now)
            self._unjudged -= dict(unread).keys() - dict(doubt.strangers).keys()
            if doubt.held or doubt.loss or doubt.strangers:
                self._doubts.append(doubt)

    def _date(self, stream: Stream, stretch: Stretch[_Pending], doubt: _Doubt, now: Now) -> None:
        """It takes out of the `doubt` what it files."""
        if stretch.is_whole:
            stream.order.note(stretch.start, stretch.end, stretch.checksum)
        for number, item in stretch.items:
            if isinstance(item, Unread) and number in self.unread:
                self.entry.held[number] = encoded(replace(item, tick=stretch.start))
        if not doubt.held:
            return
        timeless = Heard.joined([item for _, item in stretch.items if isinstance(item, Heard)])
        if self._seniors and stream.order.may_differ(now.awake_s) and not doubt.loss:
            doubt.dated = timeless.timed(stretch.start * TICK_MS)
            self._notices.tell("order", f"{stream.input.name}: {OTHER_ORDER}")
        else:
            self._file(timeless.timed(stretch.start * TICK_MS), now)
            while doubt.held:
                self.release(doubt.held.pop())

    def review(self, twins: Sequence[Twin], now: Now) -> None:
        """Gives up what has waited too long, and settles the doubts that twins have answered."""
        limit_s = max(STRETCH_S_MAX, self._filing.lists.timing.period_s)
        for stream in self.by_name.values():
            (since_s, readings), own = stream.waiting, stream.ticks.current
            patience_s = STRETCH_S_MAX if own.is_adrift else limit_s
            if now.awake_s > since_s + patience_s or readings > STRETCH_READINGS_MAX:
                stream.ticks.give_up(tick_at(now.wall_s))
                stream.waiting = math.inf, 0
                self.judge(stream, now)
            for frame in filter(None, (twin.frame for twin in twins)):
                stream.order.compare(frame.state.sums.get(stream.input.name, ()), now.awake_s)
        self._doubts = [each for each in self._doubts if not self._is_settled(each, twins, now)]

    def _is_dated(self, doubt: _Doubt, dated: Heard, seniors: Sequence[Twin], now: Now) -> bool:
        """A senior that ticks may be cut off from this hub, and yet be reporting them."""
        if not any(each.covers(doubt.source, doubt.start, doubt.end) for each in seniors):
            ticks, end_s = self.by_name[doubt.source].ticks, doubt.end * TICK_MS / 1000
            if not any(
                ticks.hears(each.name) and not each.has_passed(end_s, now.awake_s) for each in seniors
            ):
                self._file(dated, now)
            elif now.awake_s > doubt.until_s:
                self.withhold(dated)
            else:
                return False
        for number in doubt.held:
            self.release(number)
        return True

    def _is_settled(self, doubt: _Doubt, twins: Sequence[Twin], now: Now) -> bool:
        if doubt.dated:
            return self._is_dated(
                doubt, doubt.dated, [each for each in twins if each.name in self._seniors], now
            )
        is_covered = any(twin.covers(doubt.source, doubt.start, doubt.end) for twin in twins)
        passed = all(
            twin.has_passed(doubt.end * TICK_MS / 1000 + 2 * DEAF_LAG_S, now.awake_s) for twin in twins
        )
        # What it cannot date may be among the older readings that this disk has yet to copy.
        passed &= not doubt.held or all(twin.frame and twin.frame.is_complete for twin in twins)
        # A queue drops messages between ticks too, so the twin's must have been far from full.
        around = doubt.start - MARGIN_TICKS, doubt.end + MARGIN_TICKS
        is_heard = any(twin.covers(doubt.source, *around) for twin in twins) if doubt.loss else is_covered
        if not (is_heard or passed or now.awake_s > doubt.until_s):
            return False
        for number, item in doubt.strangers:
            self._unjudged.discard(number)
            if is_covered and number in self.unread:
                self.entry.held[number] = encoded(replace(item, is_covered=True))
        if is_covered:
            for number in doubt.held:
                self.release(number)
        else:
            self.to_withhold += doubt.held
        if doubt.loss:
            self._filing.tally.counts["broker_gaps"] += 1
            text = f"{doubt.source}, before {time_text(doubt.end * TICK_MS // 1000 + 1)}: {doubt.loss}"
            if is_heard:
                self._notices.tell("gap", f"a twin heard what the broker left out for this hub. {text}")
            else:
                self._filing.tally.losses.add(GAPS, text)
        return True

    def to_reread(self) -> list[int]:
        """The held messages that were last read by other settings or lists."""
        number, outdated, self._outdated = self._filing.lists.given.number, self._outdated, []
        strangers = (
            at
            for at, each in self.unread.strangers.items()
            if each.lists_number != number and at not in self._unjudged and each.source in self.by_name
        )
        return list(dict.fromkeys([*outdated, *strangers]))

    def reread(self, number: int, item: Undated | Unread | None, now: Now) -> None:
        """Files what they now give, apart from the sensors that they gave before."""
        self.release(number)
        if not isinstance(item, Unread):
            return
        source = self.by_name[item.source].input
        outcome = source.read(item.topics, item.payloads, item.received_s, item.retained)
        pairs = zip(outcome.heard.message.tolist(), outcome.heard.key.tolist(), strict=True)
        outcome.heard = outcome.heard.at(np.array([key not in item.taken[at] for at, key in pairs], bool))
        timeless = self._file_dated(outcome, now)
        if item.tick is not None:
            self._file(timeless.timed(item.tick * TICK_MS), now)
        elif not item.is_covered:
            self.withhold(timeless.timed(round(1000 * item.received_s)))
        if item.need:  # A mistyped setting must not use a message up.
            for at in outcome.problems.keys() - set(outcome.heard.message.tolist()):
                outcome.unsettled.setdefault(at, item.need)
        self._hold_unread(source, item, outcome)

    def forget_unread(self, confirmed_s: float, now: Now) -> None:
        """The lists were the newest at `confirmed_s`, so no other can have a device's earlier messages."""
        lists = self._filing.lists.given
        oldest_s = now.wall_s - DAY_S * lists.terms[-1].lateness_days if now.is_proved else -math.inf
        for number, each in list(self.unread.strangers.items()):
            is_read = each.lists_number == lists.number or each.source not in self.by_name
            if is_read and each.received_s < confirmed_s:
                self.release(number)
        for number, each in list(
            takewhile(lambda pair: pair[1].received_s < oldest_s, self.unread.needy.items())
        ):
            self.release(number)
            self._filing.tally.losses.add(NO_ROOM, each.need, each.messages)

    def settled_until(self, name: str) -> int:
        """The tick before which nothing of this input is in doubt."""
        doubts = (each.start for each in self._doubts if each.source == name and each.held)
        return min([self.by_name[name].ticks.judged_until, *doubts])

    def unfit(self, now: Now) -> str:
        """Why it needs a twin for some of what the brokers have confirmed."""
        for name, stream in self.by_name.items():
            if not stream.ticks.is_subscribed:
                return f"it has not subscribed to {name}"
            if not stream.ticks.is_whole and now.awake_s < max(stream.ticked_s, stream.opened_s) + TICKLESS_S:
                return f"it cannot date the messages of {name} yet"
        relies = any(self.by_name[each.source].is_ticking(now) for each in self._doubts if not each.dated)
        return "it relies on a twin for messages that it missed" if relies else ""
