"""Follows the hub's MQTT sessions: files what has a time, and holds the rest until its time is known.

Decisions only. All that must be on disk before a message is acknowledged goes into the log's next entry.
"""

import math
import sys
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import compress, count, pairwise
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.gateway.inputs.bridges import Bridges
from vicinal.gateway.inputs.marks import is_mark
from vicinal.gateway.notices import Notices
from vicinal.hub.agreement import (
    NO_DATE,
    SKEW_S_MAX,
    Agreement,
    Proposal,
    digests_of,
    places_of,
    records_in,
    united,
)
from vicinal.hub.doubts import Doubt, Doubts
from vicinal.hub.early import EarlyReadings
from vicinal.hub.filing import Filing, Now
from vicinal.hub.held import Undated, Unread, encoded
from vicinal.hub.holding import Fate, Holding
from vicinal.hub.log import Entry
from vicinal.hub.parsing import Input
from vicinal.hub.readings import Block, Heard
from vicinal.hub.regimes import ABSENT_S, NOTICE_TICKS, REGIMES, Regimes, overrule
from vicinal.hub.ticks import LONG_QUEUE, OVERFLOW, SILENT_TICKS, TICK_MS, Stretch, Tick, Ticks
from vicinal.hub.twins import Regime, State, Twin
from vicinal.hub.withholding import Whereabouts

STRETCH_READINGS_MAX = 4_000_000
STRETCH_S_MAX = 15.0
"""What waits in a stretch is given up after this long, or after a period if that is longer."""
REREAD_TICKS = 20
"""Twins take up a new list within so many ticks of each other, and read their held messages by it."""
UNSHARED_S = 600.0
"""For so long after a message on a topic that the twins lack, they cannot take over."""
DEAF_LAG_S = 1.5
"""A session that brings no ticks is taken to have read up to this long ago."""
TICKLESS_S = 5.0
"""After so long without one, a broker is taken to pass on no ticks."""
OWN_TICKS_S = 1.5
"""A hub that has heard only other hubs' ticks for so long could date nothing without them."""
PROPOSAL_S = 0.8
"""Reports wait so long for the messages of a proposal."""
QUEUE_MIN = 10
"""No broker's limit is lower, so a shorter queue that lacks a will has not overflowed."""
OTHER_ORDER = "the hubs have had its messages in different orders, so each takes the date that it got first"
_SPECIAL_TOPICS = "vicinal/marks/", "$vicinal/marks/", "$SYS/broker/connection/"


class Delivery(NamedTuple):
    """Messages in the order of their stream."""

    topics: list[str]
    payloads: list[bytes]
    retained: set[int]
    is_astray: bool = False
    """Whether they have passed messages that are still to come, so their place among ticks is unknown."""


class _Pending(NamedTuple):
    number: int
    item: Heard | Unread
    digests: Ints = np.empty(0, np.int64)
    """Those of its messages. Its readings name them by their places here."""
    guess_ms: int = 0
    connection: int = 0
    """Both are as in `Whereabouts`."""


@dataclass
class Stream:
    input: Input
    ticks: Ticks[_Pending]
    topic: str
    """That of its ticks."""
    secret: bytes
    agreement: Agreement
    regimes: Regimes
    bridges: Bridges = field(default_factory=Bridges)
    undecided: list[tuple[Proposal, Stretch[_Pending]]] = field(default_factory=list)
    astray: Stretch[_Pending] | None = None
    """It gathers the messages of a delivery that `is_astray`."""
    ticked_s: float = -math.inf
    """When the last tick came, by `Now.awake_s`."""
    hubs_ticked_s: dict[str, float] = field(default_factory=dict)
    """The same for each hub's."""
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
    connection: int = 0
    """A number that no other connection has had in this process."""
    unshared_s: float = -math.inf
    """When a message last came that the topic in force does not have."""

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

    def position(self, now: Now) -> int:
        """The tick of the messages that it is reading, or the present one if the broker passes on none."""
        has_ticks = self.ticks.latest and now.awake_s < max(self.ticked_s, self.opened_s) + TICKLESS_S
        return self.ticks.latest if has_ticks else tick_at(now.wall_s)

    def reached_s(self, now: Now) -> float:
        """The broker may be down, or pass on no ticks."""
        own_s = self.ticks.reached * TICK_MS / 1000
        is_reading = self.ticked_s > -math.inf and now.awake_s < self.heard_s + 1
        return own_s if is_reading else max(own_s, now.wall_s - DEAF_LAG_S)

    def proposed_s(self, now: Now) -> float:
        """The start of the first stretch that reports should wait for."""
        starts = (each.start for own, each in self.undecided if now.awake_s < own.made_s + PROPOSAL_S)
        return min(starts, default=math.inf) * TICK_MS / 1000

    @property
    def dated_until(self) -> int:
        return self.undecided[0][1].start if self.undecided else self.ticks.judged_until

    def dated_spans(self) -> list[tuple[int, int]]:
        """The latest runs of ticks in which it heard and dated everything."""
        until = self.undecided[0][1].start if self.undecided else sys.maxsize
        return [(first, min(last, until)) for first, last in self.ticks.spans if first < until][-8:]


def tick_at(time_s: float) -> int:
    return int(1000 * time_s // TICK_MS)


def _digests_in(stretch: Stretch[_Pending], sort: type) -> Ints:
    parts = [each.digests for each in stretch.items if isinstance(each.item, sort)]
    return np.concatenate(parts) if parts else np.empty(0, np.int64)


class Streams:
    def __init__(
        self, streams: dict[str, Stream], holding: Holding, filing: Filing, notices: Notices
    ) -> None:
        self.by_name, self._holding, self._filing, self._notices = streams, holding, filing, notices
        self.doubts, self._connections = Doubts(holding, filing.tally, notices), count(1)
        self._rival_s: dict[str, float] = {}
        """By input, when a twin last held up the change to this hub's settings, or may have."""
        self.early = EarlyReadings(holding, filing)
        holding.on_release = lambda number: self.doubts.whereabouts.pop(number, None)

    @property
    def entry(self) -> Entry:
        """The next to be committed."""
        return self._holding.entry

    def resume(self, undated: Iterable[tuple[int, str]], now: Now) -> None:
        """Takes up the undated readings that an earlier run left in the log, each with its source."""
        for number, source in undated:
            if stream := self.by_name.get(source):
                stream.ticks.current.items.append(_Pending(number, Heard.of([])))
                stream.waiting = now.awake_s, 0
            elif source and self.by_name:  # It may have been renamed, and a twin have dated them.
                self._holding.adrift.append((number, next(iter(self.by_name)), (0, 0), 0))
            else:
                self._holding.to_withhold.append(number)

    def take(self, name: str, delivery: Delivery, now: Now) -> int:
        """Returns how many of the leading messages it had time for, which is at least one."""
        stream = self.by_name[name]
        if not delivery.is_astray:
            return self._take(stream, delivery, now)
        stream.astray = astray = Stretch[_Pending](stream.ticks.latest, tick_at(now.wall_s) + 1, True)
        taken, stream.astray = self._take(stream, delivery, now), None
        self._doubt(stream, astray, astray.items, "", now)
        return taken

    def _take(self, stream: Stream, delivery: Delivery, now: Now) -> int:
        topics, payloads, retained, _ = delivery
        special = {at for at, topic in enumerate(topics) if topic.startswith(_SPECIAL_TOPICS)}
        edges = {each for at in special for each in (at, at + 1)} | (retained ^ {at + 1 for at in retained})
        stream.heard_s = now.awake_s
        for start, end in pairwise(sorted({0, *edges, len(topics)})):
            if start in special:
                self._take_special(stream, topics[start], payloads[start], start in retained, now)
                continue
            if start and stream.input.deadline.is_past:
                return start
            taken = self._read(stream, topics[start:end], payloads[start:end], now, start in retained)
            if start not in retained:
                stream.ticks.messages += taken
                stream.queued += taken
            if start + taken < end:
                return start + taken
        return len(topics)

    def _take_special(self, stream: Stream, topic: str, payload: bytes, retained: bool, now: Now) -> None:
        if topic == stream.topic and not retained and (tick := Tick.verified(payload, stream.secret)):
            stream.ticked_s, before = now.awake_s, stream.ticks.current
            stream.hubs_ticked_s[tick.hub] = now.awake_s
            self.early.hear(stream.input.name, tick, now)
            self._holding.note_tick(stream.input.name, tick.number * TICK_MS / 1000)
            if tick.publisher == stream.publisher:
                stream.check_marks()
            stream.ticks.hear(tick, tick_at(now.wall_s) if now.is_proved else math.inf)
            stream.agreement.hear(tick, stream.ticks.latest)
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

    def _read(
        self, stream: Stream, topics: list[str], payloads: list[bytes], now: Now, retained: bool
    ) -> int:
        source, received_s = stream.input, self._stream_s(stream, now)
        stretch = stream.astray or stream.ticks.current
        outcome, undated = source.read(topics, payloads, received_s, retained), source.settings.undated
        topics, payloads = topics[: outcome.count], payloads[: outcome.count]
        other = stream.regimes.other_at(stream.position(now), self._filing.lists)
        if other and not overrule(outcome, other, topics, payloads, received_s, retained):
            stream.unshared_s = now.awake_s
        may_be_old = (
            undated == "check" and not retained and stream.bridges.may_replay(received_s, len(topics))
        )
        is_datable = not (may_be_old or undated == "withhold" or retained)
        timely, tick = outcome.heard, stream.ticks.latest
        if not stream.astray:  # The ticks that follow those may be older than they are.
            timely = self.early.sift(source.name, timely, tick, stream.is_ticking(now), now)
        timeless = self._holding.file_dated(replace(outcome, heard=timely), now)
        received_ms = round(1000 * received_s)
        if len(timeless.key) and not is_datable:
            self._holding.withhold(timeless.timed(received_ms))
        elif len(timeless.key):
            number = self._holding.hold(Undated.of(source.name, timeless.timed(received_ms)))
            is_undated = np.bincount(timeless.message, minlength=len(topics)) > 0
            digests = digests_of(compress(topics, chosen := is_undated.tolist()), compress(payloads, chosen))
            places = (is_undated.cumsum() - 1)[timeless.message]
            stretch.items.append(
                _Pending(number, timeless._replace(message=places), digests, received_ms, stream.connection)
            )
            stream.waiting = min(stream.waiting[0], now.awake_s), stream.waiting[1] + len(timeless.key)
        blank = Unread(source.name, "", 0, received_s, None, retained, topics, payloads, [[]] * len(topics))
        for number, item in self._holding.hold_unread(source, blank, outcome):
            if is_datable:
                stretch.items.append(_Pending(number, item, digests_of(item.topics, item.payloads)))
                self._holding.await_date(number)
                stream.waiting = min(stream.waiting[0], now.awake_s), stream.waiting[1]
        return outcome.count

    def note_overflow(self, name: str, now: Now) -> None:
        """The broker has dropped messages at this point of the stream."""
        stream, now_tick = self.by_name[name], tick_at(now.wall_s)
        if stream.is_ticking(now):
            stream.ticks.note_overflow()
        else:  # No tick may ever end the present stretch.
            self._doubt(stream, Stretch(stream.ticks.latest, now_tick), [], OVERFLOW, now)

    def connected(self, name: str, has_session: bool, now: Now) -> None:
        """Call it when a connection ends too."""
        stream = self.by_name[name]
        stream.ticks.restart(has_session)
        stream.ticked_s, stream.opened_s, stream.connection = -math.inf, now.awake_s, next(self._connections)
        self.judge(stream, now)

    def judge(self, stream: Stream, now: Now) -> None:
        for stretch in stream.ticks.judged():
            self._doubt(stream, stretch, stretch.items if stretch.is_adrift else [], stretch.loss, now)
            if stretch.items and not stretch.is_adrift:
                # A message may be both among the readings and among the held messages.
                digests = united(*(_digests_in(stretch, sort) for sort in (Heard, Unread)))
                own = stream.agreement.propose(stretch.start, digests, stretch.whole_since, now)
                self.entry.own.append(own.record.block(now.wall_s))
                stream.undecided.append((own, stretch))

    def _doubt(
        self, stream: Stream, stretch: Stretch[_Pending], items: list[_Pending], loss: str, now: Now
    ) -> None:
        """Leaves those `items` to the twins."""
        # A hub with an empty disk knows no start. A twin that ticked before has what comes first.
        start = stretch.start or stretch.earliest or stretch.end - SILENT_TICKS
        earliest = min(start, stretch.earliest or start)
        doubt = Doubt(stream.input.name, start, stretch.end, now.awake_s, loss)
        for each in items:
            if isinstance(each.item, Heard):
                place = earliest, stretch.end, each.guess_ms
                doubt.held[each.number] = Whereabouts(*place, each.connection)
                if each.guess_ms:  # A later run must look in the same place.
                    item = Undated.of(doubt.source, each.item.timed(each.guess_ms), place)
                    self.entry.held[each.number] = encoded(item)
            else:
                self._holding.leave_undated(each.number, each.item, (earliest, stretch.end))
        if doubt.held or doubt.loss:
            self.doubts.open.append(doubt)

    def adopt_dates(self, blocks: Iterable[Block]) -> None:
        for record in records_in(blocks):
            if stream := self.by_name.get(record.source):
                stream.agreement.adopt(record)

    def _decide(self, stream: Stream, twins: Sequence[Twin], run: str, rounds: int, now: Now) -> None:
        undecided, stream.undecided, name = stream.undecided, [], stream.input.name
        for own, stretch in undecided:
            # The twins' records of an old stretch may be gone, and a cluster may have given it another order.
            is_old = now.is_proved and stretch.start < tick_at(now.wall_s - SKEW_S_MAX)
            is_old &= stream.agreement.reach(now) > 0
            is_left = is_old and any(each.covers(name, stretch.start, stretch.end) for each in twins)
            if is_left or (own.is_contested and now.awake_s > own.made_s + SKEW_S_MAX):
                self._doubt(stream, stretch, stretch.items, "", now)
            elif stream.agreement.may_decide(own, twins, run, rounds, stream.ticks.latest, now):
                self._date(stream, own, stretch, now)
            else:
                stream.undecided.append((own, stretch))

    def _date(self, stream: Stream, own: Proposal, stretch: Stretch[_Pending], now: Now) -> None:
        record, dates = stream.agreement.decide(own, now)
        self.entry.own.append(record.block(now.wall_s))
        is_moved, parts = (dates != stretch.start).any(), list[Heard]()
        for sort in Heard, Unread:
            digests = _digests_in(stretch, sort)
            left = dates[places_of(digests, own.digests)] if is_moved else dates[:1].repeat(len(digests))
            for number, item, digests, *_ in (each for each in stretch.items if isinstance(each.item, sort)):
                ticks, left = np.split(left, [len(digests)])
                if isinstance(item, Unread):
                    self._holding.date_unread(number, item, ticks)
                    continue
                if (is_doubtful := ticks == NO_DATE).any():
                    self._holding.withhold(item.at(is_doubtful[item.message]).timed(stretch.start * TICK_MS))
                    item = item.at(~is_doubtful[item.message])
                # `Filing` must tell the messages of different items apart.
                parts.append(item.timed(ticks * TICK_MS)._replace(message=item.message + (len(parts) << 32)))
                self._holding.release(number, Fate.FILED)
        self._holding.file(Heard.joined(parts).set_apart(), now)
        if stream.agreement.reach(now):
            self._notices.tell("order", f"{stream.input.name}: {OTHER_ORDER}")

    def review(self, twins: Sequence[Twin], run: str, rounds: int, now: Now) -> None:
        """Gives up what has waited too long, and settles what twins have answered.

        It takes the log's run, and the `State.rounds` of the round that is ending.
        """
        self._doubt_reread(now)
        self.early.review(now)
        limit_s = max(STRETCH_S_MAX, self._filing.lists.timing.period_s)
        for stream in self.by_name.values():
            (since_s, readings), own = stream.waiting, stream.ticks.current
            patience_s = STRETCH_S_MAX if own.is_adrift else limit_s
            if now.awake_s > since_s + patience_s or readings > STRETCH_READINGS_MAX:
                stream.ticks.give_up(tick_at(now.wall_s))
                stream.waiting = math.inf, 0
                self.judge(stream, now)
            self._decide(stream, twins, run, rounds, now)
            topic, skew = stream.regimes.own.topic, stream.agreement.reach(now)
            self.doubts.review(stream.input.name, topic, skew, twins, now)
            self._change_regime(stream, twins, now)

    def _doubt_reread(self, now: Now) -> None:
        """A twin may have dated the messages of these readings, and be about to read them again too."""
        while self._holding.adrift:
            number, source, (start, end), guess_ms = self._holding.adrift.pop()
            if source in self.by_name:
                held, tick = {number: Whereabouts(start, end, guess_ms)}, tick_at(now.wall_s)
                self.doubts.open.append(Doubt(source, tick, tick + REREAD_TICKS, now.awake_s, held=held))
            else:
                self._holding.to_withhold.append(number)

    def hear_twin(self, twin: Twin, state: State) -> None:
        """Takes up its regimes, if they are later."""
        by_topic = {topic: name for name, topic in state.topics.items() if name not in self.by_name}
        for name, stream in self.by_name.items():
            twin.names[name] = name if name in state.topics else by_topic.get(stream.regimes.own.topic, name)
            if stream.regimes.adopt(state.regimes.get(twin.names[name], [])):
                self.entry.notes[REGIMES] = self.regimes()

    def regimes(self) -> dict[str, list[Regime]]:
        return {name: each.regimes.known for name, each in self.by_name.items()}

    def _change_regime(self, stream: Stream, twins: Sequence[Twin], now: Now) -> None:
        regimes, name = stream.regimes, stream.input.name
        if regimes.is_in_force or any(each.is_awaited(now.awake_s) for each in twins):
            self._rival_s.pop(name, None)
            return
        if regimes.known and twins:
            rivals = [each for each in twins if not each.reads_like(name, regimes.own, now.awake_s)]
            rival_s = self._rival_s.get(name, now.awake_s)
            for each in rivals:
                rival_s = max(rival_s, each.heard_s, stream.hubs_ticked_s.get(each.name, -math.inf))
            self._rival_s[name] = rival_s
            if not now.is_proved or (rivals and now.awake_s < rival_s + ABSENT_S):
                return
            regimes.begin(max(tick_at(now.wall_s), stream.position(now)) + NOTICE_TICKS)
        else:
            regimes.begin(0)
        self.entry.notes[REGIMES] = self.regimes()

    def unshared(self, twin: Twin, now: Now) -> list[str]:
        """The inputs that have lately brought messages on topics which this twin lacks."""
        return [
            name
            for name, each in self.by_name.items()
            if now.awake_s < each.unshared_s + UNSHARED_S and not twin.has_topic(name, each.regimes.own.topic)
        ]

    def is_at_another_broker(self, twin: Twin, now: Now) -> bool:
        """Whether it dates an input's messages by ticks that do not come here, though this hub keeps up."""
        tick = tick_at(now.wall_s - DEAF_LAG_S)
        for name, each in self.by_name.items():
            since_s = max(each.hubs_ticked_s.get(twin.name, -math.inf), each.opened_s, twin.called_s)
            is_unheard = each.ticks.latest >= tick and now.awake_s > since_s + 2 * TICKLESS_S
            if is_unheard and twin.has_dated_since(name, tick):
                return True
        return False

    def settled_until(self, name: str) -> int:
        """The tick before which nothing of this input is in doubt."""
        doubts = (each.start for each in self.doubts.open if each.source == name and each.held)
        return min([self.by_name[name].dated_until, *doubts])

    def unfit(self, now: Now) -> str:
        """Why it needs a twin for some of what the brokers have confirmed."""
        for name, stream in self.by_name.items():
            if not stream.ticks.is_subscribed:
                return f"it has not subscribed to {name}"
            if not stream.ticks.is_whole and now.awake_s < max(stream.ticked_s, stream.opened_s) + TICKLESS_S:
                return f"it cannot date the messages of {name} yet"
            if stream.ticked_s > stream.hubs_ticked_s.get(stream.agreement.hub, -math.inf) + OWN_TICKS_S:
                return f"its own ticks do not come back from {name}"
            if stream.regimes.known and stream.position(now) < stream.regimes.known[-1].since:
                return f"the hubs are changing to new settings for {name}"
        relies = any(self.by_name[each.source].is_ticking(now) for each in self.doubts.open)
        return "it relies on a twin for messages that it missed" if relies else ""
