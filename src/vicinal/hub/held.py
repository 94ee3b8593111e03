"""What a hub has acknowledged and cannot file yet, as it is kept in the log."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from vicinal.core.arrays import Bools
from vicinal.core.errors import Damaged
from vicinal.hub.log import Log
from vicinal.hub.readings import KIND_BITS, Heard, compressed, decompressed

_GIVEN = np.dtype([("message", "<i4"), ("key", "<i8"), ("ms", "<i8")])
_ROW = np.dtype([("number", "i8"), ("received_s", "f8"), ("messages", "i4"), ("sort", "i4")])
_GONE = -1


class Undated(msgspec.Struct, array_like=True, tag="undated"):
    """Readings that wait for their stretch's verdict, or to be written to uncounted.csv."""

    source: str
    """Empty if no twin can have dated them."""
    keys: bytes
    ms: bytes
    """Unix time, by the best guess."""
    values: bytes
    place: tuple[int, int, int] | None = None
    """The start, end and guess of their `Whereabouts`, once their stretch has proved adrift."""

    @classmethod
    def of(cls, source: str, heard: Heard, place: tuple[int, int, int] | None = None) -> "Undated":
        return cls(source, heard.key.tobytes(), heard.ms.tobytes(), heard.value.tobytes(), place)

    def heard(self) -> Heard:
        keys, ms = np.frombuffer(self.keys, "<i8"), np.frombuffer(self.ms, "<i8")
        return Heard(
            np.zeros_like(keys), keys, ms, np.frombuffer(self.values, "<f8"), np.ones(len(keys), bool)
        )


class Unread(msgspec.Struct, array_like=True, tag="unread"):
    """Messages that a newer list, or another setting, may make more of."""

    source: str
    digest: str
    lists_number: int
    """They were last read by these settings and lists."""
    received_s: float
    tick: int | None
    """The one that dates them, once its stretch has proved sound."""
    retained: bool
    topics: list[str]
    payloads: list[bytes]
    taken: list[list[int]]
    """For each, the keys of readings that must not count again, and whose times `given` lacks."""
    need: str = ""
    """The setting that one of them needs. If none does, they wait for the list to be confirmed."""

    is_covered: bool = False
    """Only level 4 sets this: it has no `tick`, but a twin has dated the same messages."""
    is_surplus: bool = False
    """Whether they are held only for `Outcome.surplus`."""
    posted_ms: list[int] = []
    """If they are posts, the time that each was given, or zero."""
    given: bytes = b""
    """The message, key and time of each reading that they have given."""
    origin: str = ""
    """If they need a setting: the hub that first held them, once it has sent them to its twins."""
    between: tuple[int, int] | None = None
    """If it has no `tick`: those between which a twin may have dated the same messages."""

    def at(self, places: list[int], heard: Heard) -> "Unread":
        """Some of its messages, in order, which have now given `heard` too."""
        more = np.empty(len(heard.key), _GIVEN)
        more["message"], more["key"], more["ms"] = heard.message, heard.key, heard.ms
        given = np.concatenate([np.frombuffer(self.given, _GIVEN), more]) if self.given else more
        (new_places := np.full(len(self.topics), _GONE))[places] = np.arange(len(places))
        given["message"] = new_places[given["message"]]
        return replace(
            self,
            topics=[self.topics[at] for at in places],
            payloads=[self.payloads[at] for at in places],
            taken=[self.taken[at] for at in places],
            posted_ms=[self.posted_ms[at] for at in places] if self.posted_ms else [],
            given=given[given["message"] != _GONE].tobytes(),
        )

    def news_in(self, heard: Heard) -> tuple[Bools, Bools]:
        """Which readings they have not given before, and of which that cannot be told.

        A setting may have changed the time of a reading that was given. Its message's other readings of the
        same sensor then cannot be told from it.
        """
        given = np.frombuffer(self.given, _GIVEN).tolist()
        rows = list(zip(heard.message.tolist(), heard.key.tolist(), heard.ms.tolist(), strict=True))
        taken = Counter((at, key) for at, keys in enumerate(self.taken) for key in keys)
        if self.posted_ms:  # A post was told of its unknown devices, and may send their readings again.
            pairs = taken.keys() | {row[:2] for row in given}
            devices = {(at, key >> KIND_BITS) for at, key in pairs}
            is_new = [(at, key) not in pairs and (at, key >> KIND_BITS) in devices for at, key, _ in rows]
            return np.array(is_new, bool), np.zeros(len(rows), bool)
        before = set(given)
        taken.update(row[:2] for row in before.difference(rows))
        unmatched = Counter(row[:2] for row in rows if row not in before)
        is_unmatched = np.array([row not in before for row in rows], bool)
        moved, left = (np.array([each[row[:2]] for row in rows], int) for each in (taken, unmatched))
        return is_unmatched & (moved == 0), is_unmatched & (moved > 0) & (left > moved)

    @property
    def sort(self) -> "Sort":
        return Sort(
            self.source, self.digest, self.lists_number, bool(self.need), bool(self.posted_ms), self.origin
        )


class Sort(NamedTuple):
    """All that decides when an `Unread` is read again."""

    source: str
    digest: str
    lists_number: int
    is_needy: bool
    is_posted: bool
    origin: str


class Unreads:
    """An index of the log's `Unread` items, with 24 bytes for each. They must be added in order of id."""

    def __init__(self, own_name: str) -> None:
        self._own_name = own_name
        self._rows, self._size, self._gone = np.empty(64, _ROW), 0, 0
        self._sorts: list[Sort] = []
        self._places: dict[Sort, int] = {}
        self._waiting: Counter[int] = Counter()
        """How many messages there are of each sort."""
        self._needs: dict[str, str] = {}
        """The latest of each source."""

    def __len__(self) -> int:
        return self._size - self._gone

    def __contains__(self, number: int) -> bool:
        return self._row_of(number) is not None

    def _row_of(self, number: int) -> int | None:
        at = bisect_left(self._rows["number"], number, hi=self._size)
        is_held = at < self._size and self._rows["number"][at] == number and self._rows["sort"][at] != _GONE
        return at if is_held else None

    def add(self, number: int, item: Unread) -> None:
        if self._size == len(self._rows) or self._gone > max(len(self), 64):
            kept = (rows := self._rows[: self._size])[rows["sort"] != _GONE]
            self._rows, self._size, self._gone = np.resize(kept, 2 * len(kept) + 64), len(kept), 0
        if (sort := item.sort) not in self._places:
            self._places[sort] = len(self._sorts)
            self._sorts.append(sort)
        self._rows[self._size] = number, item.received_s, len(item.topics), self._places[sort]
        self._size += 1
        self._waiting[self._places[sort]] += len(item.topics)
        if item.need:
            self._needs[item.source] = item.need

    def discard(self, number: int) -> None:
        if (at := self._row_of(number)) is not None:
            _, _, messages, place = self._rows[at].item()
            self._rows["sort"][at], self._gone = _GONE, self._gone + 1
            self._waiting[place] -= messages
            if not self._waiting[place]:
                del self._waiting[place]

    def outdate(self) -> None:
        """For new lists. They can have the number of the old ones, if the site has given up a change."""
        self._sorts, self._places = [each._replace(lists_number=-1) for each in self._sorts], {}

    def _chosen(self, is_chosen: Callable[[Sort], bool]) -> Bools:
        (chosen := np.zeros(len(self._sorts) + 1, bool))[
            [e for e in self._waiting if is_chosen(self._sorts[e])]
        ] = True
        return (
            np.asarray(chosen[self._rows["sort"][: self._size]])
            if chosen.any()
            else np.zeros(self._size, bool)
        )

    def numbers(self, is_chosen: Callable[[Sort], bool], most: int, before_s: float = math.inf) -> list[int]:
        """The first ids of these sorts whose messages came before that time."""
        rows = self._rows[: self._size]
        numbers: list[int] = rows["number"][self._chosen(is_chosen) & (rows["received_s"] < before_s)][
            :most
        ].tolist()
        return numbers

    def oldest_s(self, is_chosen: Callable[[Sort], bool]) -> float:
        return float(
            self._rows["received_s"][: self._size].min(where=self._chosen(is_chosen), initial=math.inf)
        )

    def needs(self) -> list[str]:
        """Says how many messages wait for a setting, and for which. Each hub holds the same ones."""
        counts = defaultdict[str, Counter[str]](Counter)
        for place, messages in self._waiting.items():
            if (sort := self._sorts[place]).is_needy:
                counts[sort.source][sort.origin or self._own_name] += messages
        return [f"{max(own.values()):,} messages wait: {self._needs[name]}" for name, own in counts.items()]


_decode = msgspec.msgpack.Decoder(Undated | Unread).decode


def encoded(item: Undated | Unread) -> bytes:
    return compressed(msgspec.msgpack.encode(item))


def decoded(data: bytes | None) -> Undated | Unread | None:
    """None if it is gone or damaged."""
    try:
        item: Undated | Unread | None = _decode(decompressed(data)) if data else None
    except Damaged:
        return None
    return item


def all_held(log: Log) -> Iterator[tuple[int, Undated | Unread | None]]:
    after = 0
    while page := log.held(after):
        yield from ((number, decoded(data)) for number, data in page.items())
        after = max(page)
