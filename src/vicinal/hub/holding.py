"""Holds what a hub has confirmed and cannot count yet, and lets it go only with a fate. Decisions only.

All that must be on disk before a message is acknowledged goes into the log's next entry.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from enum import Enum, auto
from itertools import count, takewhile

import numpy as np
from msgspec.structs import replace

from vicinal.core.arrays import Ints
from vicinal.core.timing import DAY_S
from vicinal.hub.agreement import NO_DATE
from vicinal.hub.filing import Filing, Now
from vicinal.hub.held import LET_GO, LetGo, Undated, Unread, Unreads, decoded, encoded
from vicinal.hub.log import POSTS, Entry
from vicinal.hub.parsing import Input, Outcome
from vicinal.hub.readings import Block, Heard
from vicinal.hub.ticks import TICK_MS

OVERFLOWED = "messages had been let go for want of room, when the hub heard of an edit"
NO_ROOM = "messages that need a setting were dropped, as too many wait or they are too old"


class Fate(Enum):
    """Why something that was held may leave the log."""

    FILED = auto()
    """Its readings are filed in the same entry."""
    ON_TWIN = auto()
    """A twin has filed the same messages, and this disk has copied those readings."""
    EXPORTED = auto()
    """It is whole in a file for the operator, and `status` names it."""
    HELD_ANEW = auto()
    """What it gives now is filed in the same entry, and the rest is held there under another id."""
    SPENT = auto()
    """The newest list has been confirmed, and makes no more of it."""


def undated_among(places: set[int], heard: Heard) -> set[int]:
    """Those of these messages that may have no time: some of their readings lack one, or none came."""
    timeless = places.intersection(np.unique(heard.message[~heard.dated]).tolist())
    return timeless | places.difference(np.unique(heard.message).tolist())


class Holding:
    def __init__(self, inputs: dict[str, Input], filing: Filing) -> None:
        self._inputs, self._filing, self._let_go = inputs, filing, LetGo()
        self.entry = Entry()
        """The next to be committed. Its owner swaps it for a new one."""
        self._numbers = count(1)
        self.unread, self._outdated = Unreads(), list[int]()
        """The second has those that an earlier run read by other settings."""
        self._unjudged: set[int] = set()
        self.to_withhold: list[int] = []
        """The held readings that belong in uncounted.csv. Each may be read once the entry is committed."""
        self.fates: Counter[Fate] = Counter()
        self.on_release: Callable[[int], None] = lambda _: None

    def resume(
        self, held: Iterable[tuple[int, Undated | Unread | None]], let_go: LetGo
    ) -> list[tuple[int, str]]:
        """Takes up what an earlier run left in the log. Returns the id and source of each `Undated`."""
        self._let_go, undated = let_go, []
        for number, item in held:
            self._numbers = count(number + 1)
            if isinstance(item, Unread):
                self.unread.add(number, item.brief())
                source = self._inputs.get(item.source)
                if source and source.digest != item.digest and not item.posted_ms:
                    self._outdated.append(number)
            else:
                undated.append((number, item.source if item else ""))
        return undated

    def file_dated(self, outcome: Outcome, now: Now) -> Heard:
        """Returns the others."""
        heard = outcome.heard
        if outcome.ambiguous:
            self.withhold(Heard.of(outcome.ambiguous))
        self.file(heard if heard.dated.all() else heard.at(heard.dated), now)
        return heard.at(~heard.dated)

    def file(self, heard: Heard, now: Now) -> None:
        if len(heard.key):
            filed = self._filing.file(heard, now)
            self.entry.own += filed.blocks
            self.withhold(filed.uncounted)

    def withhold(self, heard: Heard) -> None:
        if len(heard.key):
            self.to_withhold.append(self.hold(Undated.of("", heard)))

    def hold(self, item: Undated | Unread) -> int:
        self.entry.held[number := next(self._numbers)] = encoded(item)
        return number

    def release(self, number: int, fate: Fate) -> None:
        """The only way by which anything held leaves the log."""
        self.entry.held[number] = None
        self.unread.discard(number)
        self.fates[fate] += 1
        self.on_release(number)

    def hold_unread(self, source: Input, read: Unread, outcome: Outcome) -> list[tuple[int, Unread]]:
        """Keeps those of the messages that have just been `read` which may give more.

        Returns all but the surplus of dated ones, which needs no tick.
        """
        read, heard, held = self._as_read(source, read), outcome.given, []
        surplus = outcome.surplus - outcome.strangers - outcome.unsettled.keys()
        if dated := surplus and surplus - undated_among(surplus, heard):
            self._keep(replace(read.at(sorted(dated), heard), need="", is_surplus=True))
        for places in outcome.unsettled.keys(), outcome.strangers - outcome.unsettled.keys(), surplus - dated:
            if places:
                need, item = outcome.unsettled.get(min(places), ""), read.at(sorted(places), heard)
                item = replace(item, need=need, is_surplus=min(places) in surplus)
                if number := self._keep(item):
                    held.append((number, item))
        return held

    def _as_read(self, source: Input, item: Unread) -> Unread:
        return replace(item, digest=source.digest, lists_number=self._filing.lists.given.number)

    def _keep(self, item: Unread) -> int:
        """Returns its id, or zero if there is no room."""
        if not self.unread.is_full(item.is_surplus):
            self.unread.add(number := self.hold(item), item.brief())
            return number
        if item.need:
            self._filing.tally.losses.add(NO_ROOM, item.need, len(item.topics))
        elif item.is_surplus:
            messages, number, last_s = self._let_go
            number = number if messages else item.lists_number
            self._note_let_go(LetGo(messages + len(item.topics), number, max(last_s, item.received_s)))
        return 0

    def _note_let_go(self, let_go: LetGo) -> None:
        self._let_go = self.entry.notes[LET_GO] = let_go

    def hold_posts(self, source: Input, posts: Unread) -> None:
        """Keeps them for their surplus, here and on the twins' disks."""
        if number := self._keep(self._as_read(source, posts)):
            self.entry.own.append(Block(POSTS, self.entry.held[number] or b"", stored_s=posts.received_s))

    def adopt(self, block: Block) -> None:
        """Takes the posts that a twin holds."""
        if isinstance(item := decoded(block.data), Unread):
            self._keep(item)

    def note_tick(self, source: str, tick_s: float) -> None:
        """All of this source's messages so far reached the broker before about this time."""

    def await_date(self, number: int) -> None:
        """These messages are not read again until `date_unread` or `leave_undated`."""
        self._unjudged.add(number)

    def leave_undated(self, number: int, item: Unread, is_covered: bool) -> None:
        """No tick dates these messages here. If they are covered, a twin has dated its own copies."""
        self._unjudged.discard(number)
        if is_covered and number in self.unread:
            self.entry.held[number] = encoded(replace(item, is_covered=True))

    def date_unread(self, number: int, item: Unread, ticks: Ints) -> None:
        self._unjudged.discard(number)
        if number not in self.unread:
            return
        self.release(number, Fate.HELD_ANEW)
        for tick in np.unique(ticks).tolist():
            part = item.at(np.flatnonzero(ticks == tick).tolist(), Heard.of([]))
            part = replace(part, tick=None if tick == NO_DATE else tick)
            self.unread.add(self.hold(part), part.brief())

    def to_reread(self) -> list[int]:
        """The held messages that were last read by other settings or lists."""
        number, outdated, self._outdated = self._filing.lists.given.number, self._outdated, []
        strangers = (
            at
            for at, each in self.unread.strangers.items()
            if each.lists_number != number and at not in self._unjudged and each.source in self._inputs
        )
        return list(dict.fromkeys([*outdated, *strangers]))

    def reread(self, number: int, item: Undated | Unread | None, now: Now) -> None:
        """Files what they now give, apart from the sensors that they gave before."""
        self.release(number, Fate.HELD_ANEW)
        if not isinstance(item, Unread):
            return
        source = self._inputs[item.source]
        outcome = source.read(item.topics, item.payloads, item.received_s, item.retained)
        if outcome.count < len(item.topics):
            rest = item.at(list(range(outcome.count, len(item.topics))), Heard.of([]))
            self.unread.add(number := self.hold(rest), rest.brief())
            self._outdated.append(number)
            item = item.at(list(range(outcome.count)), Heard.of([]))
        outcome.heard = item.news_in(outcome.heard)
        outcome.ambiguous = [row for row in outcome.ambiguous if row[1] not in item.taken[row[0]]]
        timeless = self.file_dated(outcome, now)
        if item.posted_ms:
            has_time = (times_ms := np.array(item.posted_ms))[timeless.message] > 0
            self.file(timeless.at(has_time).timed(times_ms), now)
            self.withhold(timeless.at(~has_time).timed(round(1000 * item.received_s)))
            self._keep(self._as_read(source, item.at(list(range(len(times_ms))), outcome.given)))
            return
        if item.tick is not None:
            self.file(timeless.timed(item.tick * TICK_MS), now)
        elif not item.is_covered:
            self.withhold(timeless.timed(round(1000 * item.received_s)))
        if item.need:  # A mistyped setting must not use a message up.
            for at in outcome.problems.keys() - set(outcome.heard.message.tolist()):
                outcome.unsettled.setdefault(at, item.need)
        self.hold_unread(source, item, outcome)

    def forget_unread(self, confirmed_s: float, now: Now) -> None:
        """The lists were the newest at `confirmed_s`, so no other can have a device's earlier messages."""
        lists = self._filing.lists.given
        oldest_s = now.wall_s - DAY_S * lists.terms[-1].lateness_days if now.is_proved else -math.inf
        for number, each in list(self.unread.strangers.items()):
            is_read = each.lists_number == lists.number or each.source not in self._inputs
            if is_read and each.received_s < confirmed_s:
                self.release(number, Fate.SPENT)
        messages, number, last_s = self._let_go
        if messages and number != lists.number:
            self._filing.tally.losses.add(OVERFLOWED, "they may have had values of a new kind", messages)
        if messages and (number != lists.number or last_s < confirmed_s):
            self._note_let_go(LetGo())
        for number, each in list(
            takewhile(lambda pair: pair[1].received_s < oldest_s, self.unread.needy.items())
        ):
            self.release(number, Fate.SPENT)
            self._filing.tally.losses.add(NO_ROOM, each.need, each.messages)

    def read_until_s(self, confirmed_s: float) -> float:
        """The messages from before this time have been read by lists that were confirmed after them."""
        return min([confirmed_s, *(each.received_s for each in self.unread.strangers.values())])
