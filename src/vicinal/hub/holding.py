"""Holds what a hub has confirmed and cannot count yet, and lets it go only with a fate. Decisions only.

All that must be on disk before a message is acknowledged goes into the log's next entry.
"""

import logging
import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable
from enum import Enum, auto
from itertools import compress, count

import numpy as np
from msgspec.structs import replace

from vicinal.core.arrays import Ints
from vicinal.hub.agreement import NO_DATE
from vicinal.hub.filing import Filing, Now
from vicinal.hub.held import Sort, Undated, Unread, Unreads, decoded, encoded
from vicinal.hub.log import NEEDS, POSTS, Entry
from vicinal.hub.parsing import BROKE, Input, Outcome
from vicinal.hub.readings import Block, Heard
from vicinal.hub.ticks import AGE_TICKS_MAX, TICK_MS

ITEMS_MAX = 2_000_000
"""With more `Unread` items in the log, the oldest are exported, so that their index stays small."""
AT_ONCE = 5000
"""So many items are chosen for one turn of a chore."""
UNTIMED_MAX = 1000
SOURCES = "sources"
"""The log's note of the inputs that the last run had."""
NO_ROOM, TOO_OLD = "too many messages wait", "it has waited for a setting for lateness_days"
NO_SOURCE = "its input has left inputs.toml"
UNFILED = "readings broke the hub's filing, and its log has the cause"
DAMAGED = "batches of held messages were damaged in the log"

log = logging.getLogger("vicinal.hub")


class Fate(Enum):
    """Why something that was held may leave the log."""

    FILED = auto()
    """Its readings are filed in the same entry."""
    EXPORTED = auto()
    """It is whole in a file for the operator, and `status` names it, unless the log has its very readings."""
    HELD_ANEW = auto()
    """What it gives now is filed in the same entry, and the rest is held there under another id."""
    SPENT = auto()
    """The newest list has been confirmed, and makes no more of it."""
    DAMAGED = auto()
    """It fails its check, and `status` names that."""


def undated_among(places: set[int], heard: Heard) -> set[int]:
    """Those of these messages that may have no time: some of their readings lack one, or none came."""
    timeless = places.intersection(np.unique(heard.message[~heard.dated]).tolist())
    return timeless | places.difference(np.unique(heard.message).tolist())


class Holding:
    def __init__(self, own_name: str, inputs: dict[str, Input], filing: Filing) -> None:
        self._own_name, self._inputs, self._filing = own_name, inputs, filing
        self.entry = Entry()
        """The next to be committed. Its owner swaps it for a new one."""
        self._numbers = count(1)
        self.unread = Unreads(own_name)
        self._unjudged: set[int] = set()
        self._untimed = defaultdict[str, deque[tuple[int, float]]](lambda: deque(maxlen=UNTIMED_MAX))
        """By source, the items that need a setting and have had no tick after them, with their times."""
        self._came_s: dict[int, float] = {}
        """When items really came that a tick has shown to be older than they were taken for."""
        self._heirs: list[Input] = []
        """The inputs that the last run lacked. They read the messages of inputs that have been renamed."""
        self._past_sources: set[str] = set()
        """The inputs that the last run had, or held messages of. A twin may have others, which are newer."""
        self.to_withhold: list[int] = []
        """The held readings that belong in uncounted.csv. Each may be read once the entry is committed."""
        self.adrift: list[tuple[int, str, tuple[int, int], int]] = []
        """Those that a twin may have counted. Each has its source, `Unread.between` and its guessed time."""
        self.to_export: dict[int, str] = {}
        """The same for the messages that belong in unread.jsonl, each with the cause."""
        self.fates: Counter[Fate] = Counter()
        self.on_release: Callable[[int], object] = lambda _: None

    def resume(
        self, held: Iterable[tuple[int, Undated | Unread | None]], sources: list[str]
    ) -> list[tuple[int, str]]:
        """Takes up what an earlier run left in the log, and its note of `SOURCES`.

        Returns the id and source of each `Undated`.
        """
        self._heirs, undated = [each for name, each in self._inputs.items() if name not in sources], []
        self.entry.notes[SOURCES], self._past_sources = list(self._inputs), set(sources)
        for number, item in held:
            self._numbers = count(number + 1)
            if isinstance(item, Unread):
                self._index(number, item)
                self._past_sources.add(item.source)
            elif item:
                undated.append((number, item.source))
            else:
                self.release(number, Fate.DAMAGED)
        return undated

    def file_dated(self, outcome: Outcome, now: Now) -> Heard:
        """Returns the others."""
        heard = outcome.heard
        if outcome.ambiguous:
            self.withhold(Heard.of(outcome.ambiguous))
        self.file(heard if heard.dated.all() else heard.at(heard.dated), now)
        return heard.at(~heard.dated)

    def file(self, heard: Heard, now: Now) -> Ints:
        """Returns `Filed.causes`. The readings of a sensor on which filing raises are withheld."""
        causes = np.zeros(len(heard.key), np.intp)
        parts = [np.arange(len(heard.key))] if len(heard.key) else []
        while parts:
            own = heard if len(at := parts.pop()) == len(causes) else heard.at(at)
            try:
                filed = self._filing.file(own, now)
            except Exception:  # The broker would send them to every hub again, for ever.
                if len(keys := np.unique(own.key)) > 1:
                    parts += at[is_low := own.key < keys[len(keys) // 2]], at[~is_low]
                    continue
                log.exception(
                    "readings of %s cannot be filed", name := self._filing.lists.name_of(keys.item(0))
                )
                self._filing.tally.losses.add(UNFILED, name, len(at))
                self.withhold(own)
                continue
            causes[at] = filed.causes
            self.entry.own += filed.blocks
            self.withhold(filed.uncounted)
        return causes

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
        self._came_s.pop(number, None)
        self.to_export.pop(number, None)
        self.fates[fate] += 1
        if fate is Fate.DAMAGED:
            self._filing.tally.losses.add(DAMAGED, "check the disk")
        self.on_release(number)

    def hold_unread(self, source: Input, read: Unread, outcome: Outcome) -> list[tuple[int, Unread]]:
        """Keeps those of the messages that have just been `read` which may give more.

        Returns all but the surplus of dated ones, which needs no tick, and those that broke the parser.
        """
        read, heard, held = self._as_read(source, read), outcome.given, []
        if outcome.broken:
            self._keep(replace(read.at(sorted(outcome.broken), heard), need=BROKE))
        surplus = outcome.surplus - outcome.strangers - outcome.unsettled.keys()
        if dated := surplus and surplus - undated_among(surplus, heard):
            self._keep(replace(read.at(sorted(dated), heard), need="", is_surplus=True, origin=""))
        for places in outcome.unsettled.keys(), outcome.strangers - outcome.unsettled.keys(), surplus - dated:
            if places:
                need, item = outcome.unsettled.get(min(places), ""), read.at(sorted(places), heard)
                item = replace(
                    item, need=need, is_surplus=min(places) in surplus, origin=item.origin if need else ""
                )
                held.append((number := self._keep(item), item))
                if need and not read.need:
                    self._untimed[source.name].append((number, item.received_s))
        return held

    def _as_read(self, source: Input, item: Unread) -> Unread:
        return replace(
            item, source=source.name, digest=source.digest, lists_number=self._filing.lists.given.number
        )

    def _keep(self, item: Unread) -> int:
        self._index(number := self.hold(item), item)
        return number

    def _index(self, number: int, item: Unread) -> None:
        if item.need == BROKE:
            self.to_export[number] = BROKE
        else:
            self.unread.add(number, item)

    def _share(self, window: int, item: Unread) -> None:
        """Keeps it here and on the twins' disks."""
        data = self.entry.held[self._keep(item)] or b""
        self.entry.own.append(Block(window, data, stored_s=item.received_s))

    def hold_posts(self, source: Input, posts: Unread) -> None:
        """Keeps them for their surplus."""
        self._share(POSTS, self._as_read(source, posts))

    def adopt(self, block: Block) -> None:
        """Takes the messages that a twin holds."""
        if isinstance(item := decoded(block.data), Unread):
            self._keep(item)

    def note_tick(self, source: str, tick_s: float) -> None:
        """All of this source's messages so far reached the broker before about this time.

        Those at the head of a queue were taken for new, so their times may have seemed to need a zone.
        """
        for number, received_s in self._untimed.pop(source, ()):
            if received_s > tick_s + 1 and number in self.unread:
                self._came_s[number] = tick_s

    def await_date(self, number: int) -> None:
        """These messages are not read again until `date_unread` or `leave_undated`."""
        self._unjudged.add(number)

    def leave_undated(self, number: int, item: Unread, between: tuple[int, int]) -> None:
        """No tick dates these messages here, though a twin may have dated its own copies."""
        self._unjudged.discard(number)
        if number in self.unread:
            self.entry.held[number] = encoded(replace(item, between=between))

    def date_unread(self, number: int, item: Unread, ticks: Ints) -> None:
        self._unjudged.discard(number)
        if number not in self.unread:
            return
        came_s = self._came_s.get(number)
        self.release(number, Fate.HELD_ANEW)
        for tick in np.unique(ticks).tolist():
            part = item.at(np.flatnonzero(ticks == tick).tolist(), Heard.of([]))
            number = self._keep(replace(part, tick=None if tick == NO_DATE else tick))
            if came_s:
                self._came_s[number] = came_s

    def to_reread(self) -> list[int]:
        """Some of the held messages that were last read by other settings or lists, or that twins lack."""
        numbers = self.unread.numbers(self._is_due, AT_ONCE + len(self._unjudged) + len(self.to_export))
        return [each for each in numbers if each not in self._unjudged and each not in self.to_export]

    def _is_due(self, sort: Sort) -> bool:
        source = self._inputs.get(sort.source)
        if sort.is_needy and not source:
            return sort.source in self._past_sources
        if sort.is_needy and source:
            return source.digest != sort.digest or not sort.origin
        if source and source.digest != sort.digest and not sort.is_posted:
            return True
        return sort.lists_number != self._filing.lists.given.number

    def _reader_of(self, item: Unread) -> Input | None:
        if item.source in self._inputs or item.source not in self._past_sources:
            return self._inputs.get(item.source)
        heirs = [each for each in self._heirs if all(map(each.may_bring, set(item.topics)))]
        heirs = [each for each in heirs if each.digest == item.digest] or (heirs if item.topics[0] else [])
        return heirs[0] if len({each.digest for each in heirs}) == 1 else None

    def reread(self, number: int, item: Undated | Unread | None, now: Now) -> None:
        """Files what they now give, apart from the readings that they gave before."""
        if not isinstance(item, Unread):
            self.release(number, Fate.DAMAGED)
            return
        if not (source := self._reader_of(item)):
            self.to_export[number] = NO_SOURCE
            return
        if came_s := self._came_s.get(number):
            item = replace(item, received_s=came_s, digest="")
        self.release(number, Fate.HELD_ANEW)
        if item.need and not item.origin and (item.source, item.digest) == (source.name, source.digest):
            self._share(NEEDS, replace(item, origin=self._own_name))
            return
        outcome = source.read(item.topics, item.payloads, item.received_s, item.retained, may_wait=False)
        if outcome.count < len(item.topics):
            rest = item.at(list(range(outcome.count, len(item.topics))), Heard.of([]))
            self._keep(replace(rest, lists_number=-1))
            item = item.at(list(range(outcome.count)), Heard.of([]))
        self._file_news(source, item, outcome, now)

    def _file_news(self, source: Input, item: Unread, outcome: Outcome, now: Now) -> None:
        given, size, received_ms = outcome.given, len(outcome.heard.key), round(1000 * item.received_s)
        is_new, is_doubtful = item.news_in(given)
        outcome.heard = outcome.heard.at(is_new[:size])
        outcome.ambiguous = list(compress(outcome.ambiguous, is_new[size:].tolist()))
        self.withhold((doubtful := given.at(is_doubtful)).timed(received_ms))
        item = item.at(places := list(range(len(item.topics))), doubtful)
        # A mean that was running when the broker got it stays refused, however long it has waited here.
        ticked_s = math.inf if item.tick is None else (item.tick + AGE_TICKS_MAX) * TICK_MS / 1000
        came_s = min(ticked_s + self._filing.lists.timing.period_s, now.wall_s)
        timeless = self.file_dated(outcome, now._replace(wall_s=came_s))
        if item.posted_ms:
            has_time = (times_ms := np.array(item.posted_ms))[timeless.message] > 0
            self.file(timeless.at(has_time).timed(times_ms), now)
            self.withhold(timeless.at(~has_time).timed(received_ms))
            self._keep(self._as_read(source, item.at(places, outcome.given)))
            return
        if item.tick is not None:
            self.file(timeless.timed(item.tick * TICK_MS).set_apart(), now)
        elif len(timeless.key) and not item.is_covered:
            number, tick = (
                self.hold(Undated.of(source.name, timeless.timed(received_ms))),
                received_ms // TICK_MS,
            )
            self.adrift.append((number, source.name, item.between or (tick, tick + 1), received_ms))
        if item.need:  # A mistyped setting must not use a message up.
            for at in (
                outcome.problems.keys() - set(given.message[is_new | is_doubtful].tolist()) - outcome.broken
            ):
                outcome.unsettled.setdefault(at, item.need)
        self.hold_unread(source, item, outcome)

    def forget_unread(self, confirmed_s: float) -> None:
        """The lists were the newest at `confirmed_s`, so no other can have a device's earlier messages."""
        for number in self.unread.numbers(
            lambda e: not (e.is_needy or self._is_due(e)), AT_ONCE, confirmed_s
        ):
            self.release(number, Fate.SPENT)

    def expire(self, oldest_s: float) -> None:
        """Chooses for export what came before this time and needs a setting, and what has no room."""
        self.to_export |= dict.fromkeys(self.unread.numbers(lambda e: e.is_needy, AT_ONCE, oldest_s), TOO_OLD)
        if (excess := len(self.unread) - ITEMS_MAX) > 0:
            oldest = self.unread.numbers(lambda _: True, min(excess, AT_ONCE))
            self.to_export = dict.fromkeys(oldest, NO_ROOM) | self.to_export

    def read_until_s(self, confirmed_s: float) -> float:
        """The messages from before this time have been read by lists that were confirmed after them."""
        return min(confirmed_s, self.unread.oldest_s(lambda each: not each.is_needy))

    def uncopied_since_s(self, source: str) -> float:
        """When the first of this broker's held messages came that the twins have not been sent."""
        return self.unread.oldest_s(lambda each: each.source == source and not each.origin)
