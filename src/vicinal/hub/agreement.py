"""Makes hubs give an undated message one date, though a cluster of brokers gives them different orders.

Decisions only. A message is known by a digest of its topic and payload, and its count among equal ones.
A hub *proposes* a stretch's tick for the digests of its messages, and waits until its twins
have that. By then it has all that they proposed or decided before, and it *decides*: a message takes a twin's
date for the same digest, if that came first and no other message has taken it. Both hubs file it there.

Two hubs that both gave up waiting could decide apart. So ticks carry a checksum of each proposal that was
decided unchanged. A hub waits on for a *senior*, whose name sorts first, that ticks without the same sum.
"""

import hashlib
import math
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.errors import Damaged
from vicinal.hub.filing import Now
from vicinal.hub.lists import places_in
from vicinal.hub.log import DATES
from vicinal.hub.readings import Block, compressed, decompressed
from vicinal.hub.templates import subject_of
from vicinal.hub.ticks import MARGIN_TICKS, TICK_MS, Tick
from vicinal.hub.twins import Twin

SKEW_S_MAX = 60.0
"""A broker must give a message to all hubs within this time."""
RECORDS_KEPT_S = 2 * SKEW_S_MAX
ANSWER_S, ANSWER_ROUNDS = 0.45, 3
"""A twin has this long to copy a proposal, and at least so many of this hub's rounds."""
STOPPED_TICKS = 3
"""A senior has stopped once the stream has risen so far without a tick of its own."""
CONTESTED_S = 1.5
"""A senior that ticks for so long without deciding the same may have dated the messages otherwise."""
DISTRUST_S = 86_400.0
SUMS_TOLD, SUMS_KEPT = 64, 1024
NO_DATE = 0
_SKEW_TICKS_MAX = round(1000 * SKEW_S_MAX / TICK_MS)
_AGAIN, _DECIDED, _DOUBTFUL, _PROPOSED, _OWN = range(5)
"""The grounds for a date, from the strongest."""
_NONE = np.empty(0, np.int64)


class Skew(NamedTuple):
    """A tick more than the furthest apart that hubs have lately had one message."""

    ticks: int = 0
    seen_s: float = 0.0


class Record(msgspec.Struct, array_like=True):
    """One hub's proposal or decision for one stretch."""

    hub: str
    source: str
    tick: int
    is_decided: bool
    dates: dict[int, bytes]
    """The digests that each tick dates, in order."""
    whole_since: int
    """The hub had heard everything from this tick up to the stretch."""
    known: dict[str, int]
    """The tick of each twin's latest record, when the hub proposed."""
    skew: Skew

    def block(self, now_s: float) -> Block:
        return Block(DATES, compressed(msgspec.msgpack.encode(self)), stored_s=now_s)


@dataclass
class Proposal:
    record: Record
    digests: Ints
    checksum: int
    made_s: float
    """By `Now.awake_s`."""
    rounds: float = math.inf
    """The `State.rounds` that commits it."""
    is_contested: bool = False
    passed: frozenset[str] = frozenset()
    """The twins that have heard the ticks around it. A message that they lack there is out of order."""


def records_in(blocks: Iterable[Block]) -> Iterator[Record]:
    for block in blocks:
        try:
            yield msgspec.msgpack.decode(decompressed(block.data), type=Record)
        except Damaged:
            continue  # A twin has it too.


def digests_of(topics: Iterable[str], payloads: Iterable[bytes]) -> Ints:
    hashes = [hashlib.blake2s(each).digest() for each in map(subject_of, topics, payloads)]
    return np.frombuffer(b"".join(hashes), "<i8")[::4].copy()


def _counts_before(ordered: Ints) -> Ints:
    """For each digest, how many equal ones come before it."""
    return np.arange(len(ordered)) - ordered.searchsorted(ordered)


def _are_in(pool: Ints, ordered: Ints) -> Bools:
    """Which digests the `pool` has. It is in order too, and each of its own stands for only one."""
    places = pool.searchsorted(ordered) + _counts_before(ordered)
    return np.asarray(places < pool.searchsorted(ordered, "right"))


def united(some: Ints, others: Ints) -> Ints:
    """In order, each digest as often as either has it."""
    some, others = np.sort(some), np.sort(others)
    return np.sort(np.r_[some, others[~_are_in(some, others)]]) if len(others) else some


def places_of(digests: Ints, ordered: Ints) -> Ints:
    """Where each is among the `ordered` ones. Equal ones take their places in turn."""
    order = digests.argsort(kind="stable")
    (places := np.empty_like(order))[order] = ordered.searchsorted(digests[order]) + _counts_before(
        digests[order]
    )
    return places


def _array(data: bytes) -> Ints:
    return np.frombuffer(data, "<i8")


def _may_bear(offer: Record, tick: int, mine: Record) -> bool:
    """Whether its date `tick` comes before this hub's. Both hubs put two proposals in the same order."""
    came_first = mine.known.get(offer.hub, 0) >= offer.tick
    came_first |= offer.tick < mine.tick and offer.known.get(mine.hub, 0) < mine.tick
    return tick == mine.tick or (
        (offer.is_decided or came_first) and abs(tick - mine.tick) <= _SKEW_TICKS_MAX
    )


class Agreement:
    """One input's."""

    def __init__(self, hub: str, source: str) -> None:
        self.hub, self._source = hub, source
        self.skew = Skew()
        self._offers: dict[tuple[int, str], Record] = {}
        """Twins' records, by tick and hub. Dates that this hub has taken are dropped from them."""
        self._known: dict[str, int] = {}
        self._decided: dict[int, Record] = {}
        self._filed: dict[int, Ints] = {}
        """By tick, the digests to which this hub has given that date."""
        self._withheld: dict[int, Ints] = {}
        """The same for those that it had then, and could give no date. A twin's offer may be for them."""
        self._spent: dict[int, Ints] = {}
        """By the tick of the offer for which each was withheld. An offer stands for only one message."""
        self._untold: deque[int] = deque(maxlen=SUMS_TOLD)
        self._sums: dict[str, deque[int]] = {}
        self._ticked: dict[str, int] = {}
        """By hub, how far the stream had risen at its last tick."""
        self._of_level_4: set[str] = set()
        """The twins that match no messages. Each dates all by its own ticks, so it is not waited for."""

    def adopt(self, record: Record) -> None:
        """Takes a twin's, or one of an earlier run."""
        self.skew = max(self.skew, record.skew, key=lambda each: each.seen_s)
        if record.hub != self.hub:
            self._known[record.hub] = max(record.tick, self._known.get(record.hub, 0))
            if record.is_decided or (record.tick, record.hub) not in self._offers:
                self._offers[record.tick, record.hub] = record
        elif record.is_decided:
            former, self._decided[record.tick] = self._decided.get(record.tick), record
            for tick, data in record.dates.items():
                new = _array(data)
                if former:  # The broker has brought the stretch again.
                    new = new[~_are_in(_array(former.dates.get(tick, b"")), new)]
                self._filed[tick] = np.sort(np.r_[self._filed[tick], new]) if tick in self._filed else new

    def next_tick(self, last: Tick, number: int) -> Tick:
        sums = () if self._of_level_4 or self._ticked.keys() <= {self.hub} else tuple(self._untold)
        self._untold.clear()
        return Tick(last.publisher, last.serial + 1, number, sums)

    def hear(self, tick: Tick, highest: int) -> None:
        self._ticked[tick.hub] = highest
        if tick.is_of_level_4:
            self._of_level_4.add(tick.hub)
        else:
            self._of_level_4.discard(tick.hub)
        self._sums.setdefault(tick.hub, deque(maxlen=SUMS_KEPT)).extend(tick.sums)
        if not highest % 16:
            self._forget(highest - 2 * _SKEW_TICKS_MAX)

    def _forget(self, oldest: int) -> None:
        self._offers = {at: each for at, each in self._offers.items() if at[0] >= oldest}
        self._decided = {tick: each for tick, each in self._decided.items() if tick >= oldest}
        self._withheld = {tick: each for tick, each in self._withheld.items() if tick >= oldest}
        self._spent = {tick: each for tick, each in self._spent.items() if tick >= oldest}
        self._filed = {tick: each for tick, each in self._filed.items() if tick >= oldest}

    def propose(self, tick: int, digests: Ints, whole_since: int, now: Now) -> Proposal:
        """The `digests` are in order."""
        data = digests.tobytes()
        own = self.hub, self._source, tick, False, {tick: data}, whole_since, dict(self._known), self.skew
        return Proposal(Record(*own), digests, (tick + int(digests.sum())) % 2**64, now.awake_s)

    def may_decide(
        self, own: Proposal, twins: Sequence[Twin], run: str, rounds: int, highest: int, now: Now
    ) -> bool:
        """Call it in each round before the commit. `highest` is the stream's latest tick."""
        twins = [each for each in twins if each.name not in self._of_level_4]
        own.rounds, waited_s = min(own.rounds, rounds), now.awake_s - own.made_s
        is_overdue = waited_s > ANSWER_S and rounds >= own.rounds + ANSWER_ROUNDS
        tick, reach = own.record.tick, self.reach(now)
        around = self._source, tick - reach - MARGIN_TICKS, tick + reach + 1
        own.passed = frozenset(each.name for each in twins if each.covers(*around))
        if not reach:
            own.passed |= {each.name for each in twins if self._has_proposed(each.name, tick)}
        silent = [each for each in twins if not each.has_round(run, own.rounds)]
        for name in (each.name for each in silent if each.name < self.hub):
            if own.checksum in self._sums.get(name, ()):
                continue
            is_ticking = highest < self._ticked.get(name, 0) + STOPPED_TICKS
            own.is_contested |= is_ticking and waited_s > CONTESTED_S
            if is_ticking or own.is_contested:
                return False
        if any(each.is_awaited(now.awake_s) for each in silent):
            return False
        present = [each for each in twins if each.is_present(now.awake_s)]
        if is_overdue:
            # A twin takes the whole reach to show that it lacks a message, which may change its date.
            shown = replace(own, passed=own.passed | {each.name for each in present})
            has_time = waited_s <= ANSWER_S + reach * TICK_MS / 1000
            return not has_time or np.array_equal(self._dates(own, now)[0], self._dates(shown, now)[0])
        if any(each in silent for each in present):
            return False
        if not present:
            return True
        dates, ranks, _ = self._dates(own, now)
        # A twin may yet take another date than it proposed, or propose this very tick, which matches better.
        if np.isin(ranks, (_DOUBTFUL, _PROPOSED)).any():
            return False
        may_move = (dates != tick).any() or tick < own.record.whole_since + _SKEW_TICKS_MAX
        unknown = [each.name for each in present if each.name not in own.passed]
        return not may_move or all(self._has_same(own, name) for name in unknown)

    def _has_proposed(self, hub: str, tick: int) -> bool:
        """Whether it has shown all that it had at this tick. It may be waiting for this hub to date that."""
        offer = self._offers.get((tick, hub))
        return bool(offer and offer.whole_since <= tick - MARGIN_TICKS)

    def _has_same(self, own: Proposal, hub: str) -> bool:
        offer = self._offers.get((own.record.tick, hub))
        return bool(offer and offer.dates == own.record.dates)

    def decide(self, own: Proposal, now: Now) -> tuple[Record, Ints]:
        """Also returns the date of each of the proposal's digests, or `NO_DATE` for one to withhold."""
        tick, (dates, _, offered) = own.record.tick, self._dates(own, now)
        if (dates == tick).all():
            self._untold.append(own.checksum)
        by_date = {each: own.digests[dates == each].tobytes() for each in np.unique(dates).tolist()}
        if ticks := max(abs(each - tick) if each != NO_DATE else 0 for each in by_date):
            self.skew = Skew(max(ticks + 1, self.reach(now)), now.wall_s)
        if NO_DATE in by_date:
            self._withheld[tick] = _array(by_date.pop(NO_DATE))
            for at in np.unique(offered[dates == NO_DATE]).tolist():
                spent = own.digests[(dates == NO_DATE) & (offered == at)]
                self._spent[at] = np.sort(np.r_[self._spent.get(at, _NONE), spent])
        self.adopt(
            record := msgspec.structs.replace(own.record, is_decided=True, dates=by_date, skew=self.skew)
        )
        return record, dates

    def reach(self, now: Now) -> int:
        """How many ticks apart hubs may have one message. Zero while they have always had one order."""
        return self.skew.ticks if now.wall_s < self.skew.seen_s + DISTRUST_S else 0

    def _dates(self, own: Proposal, now: Now) -> tuple[Ints, Ints, Ints]:
        """With the grounds for each, and the tick of the offer that it matches, or else its own."""
        mine, size = own.record, len(own.digests)
        dates, ranks = np.full(size, mine.tick), np.full(size, _OWN)

        def give(date: int, rank: int, at: Ints) -> None:
            at = at[ranks[at] > rank]
            dates[at], ranks[at] = date, rank

        # A broker brings a stretch again if it was not acknowledged.
        for tick, data in again.dates.items() if (again := self._decided.get(mine.tick)) else ():
            left = np.flatnonzero(ranks > _AGAIN)
            give(tick, _AGAIN, left[_are_in(_array(data), own.digests[left])])
        for hub in sorted(self._known):
            for date, rank, at in self._matches(own, hub, now):
                give(date, rank, at)
        if (filed := self._filed.get(mine.tick)) is not None:
            # An equal message has taken this date from a twin, so this one would pass for its repeat.
            give(mine.tick, _DOUBTFUL, np.flatnonzero(places_in(filed, own.digests)[1]))
        return np.where(ranks == _DOUBTFUL, NO_DATE, dates), ranks, dates

    def _matches(self, own: Proposal, hub: str, now: Now) -> Iterator[tuple[int, int, Ints]]:
        """Each message matches that twin's nearest offer. Yields dates, grounds and places of digests."""
        mine, left, reach = own.record, np.arange(len(own.digests)), self.reach(now)
        offers = [(tick, each) for each in self._offers.values() if each.hub == hub for tick in each.dates]
        for tick, offer in sorted(offers, key=lambda pair: abs(pair[0] - mine.tick)):
            if not (len(left) and _may_bear(offer, tick, mine)):
                continue
            # If the hub that had it later has missed anything, it may have missed an equal message.
            later, apart = mine if mine.tick > tick else offer, abs(tick - mine.tick)
            heard_ticks = min(tick, mine.tick) - later.whole_since - MARGIN_TICKS
            if heard_ticks < 0 and apart > reach and hub not in own.passed:
                continue
            is_found = _are_in(self._untaken(tick, offer), digests := own.digests[left])
            is_sure, is_doubtful = is_found, np.zeros(len(left), bool)
            if apart and is_found.any():
                has_rival = self._had_near(digests, tick, max(reach, apart - 1), offer.is_decided)
                is_sure = is_found & ~has_rival & (heard_ticks >= reach)
                is_doubtful = is_found & ~is_sure & (~has_rival | (apart <= reach or hub in own.passed))
            yield tick, _DECIDED if offer.is_decided else _PROPOSED if apart else _OWN, left[is_sure]
            yield tick, _DOUBTFUL, left[is_doubtful]
            left = left[~(is_sure | is_doubtful)]

    def _had_near(self, digests: Ints, tick: int, within: int, is_decided: bool) -> Bools:
        """Whether an offer for that tick may be for an equal message that this hub has dealt with.

        A twin's decision would have the date of one that this hub has filed, but its proposal need not.
        """
        had = np.zeros(len(digests), bool)
        for at, each in (*self._withheld.items(), *(() if is_decided else self._filed.items())):
            if abs(at - tick) <= within:
                had |= places_in(each, digests)[1]
        return had

    def _untaken(self, tick: int, offer: Record) -> Ints:
        digests = _array(offer.dates[tick])
        for taken in self._filed, self._spent:
            digests = digests[~_are_in(taken.get(tick, _NONE), digests)]
        if not len(digests):
            del offer.dates[tick]
        return digests
