"""What a hub has acknowledged and cannot file yet, as it is kept in the log."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from vicinal.core.errors import Damaged
from vicinal.hub.log import Log
from vicinal.hub.readings import KIND_BITS, Heard, compressed, decompressed

UNREAD_BYTES_MAX = 256 << 20
"""Messages that only have a surplus get as much again, since most have no more than a battery's voltage."""
_BRIEF_BYTES = 500
LET_GO = "let go"
"""The log's note of a `LetGo`."""


class Undated(msgspec.Struct, array_like=True, tag="undated"):
    """Readings that wait for their stretch's verdict, or to be written to uncounted.csv."""

    source: str
    """Empty if no twin can have dated them."""
    keys: bytes
    ms: bytes
    """Unix time, by the best guess."""
    values: bytes

    @classmethod
    def of(cls, source: str, heard: Heard) -> "Undated":
        return cls(source, heard.key.tobytes(), heard.ms.tobytes(), heard.value.tobytes())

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
    """For each, the keys of the readings that it has given."""
    need: str = ""
    """The setting that one of them needs. If none does, they wait for the list to be confirmed."""

    is_covered: bool = False
    """Whether it has no `tick`, but a twin has dated the same messages."""
    is_surplus: bool = False
    """Whether they are held only for `Outcome.surplus`."""
    posted_ms: list[int] = []
    """If they are posts, the time that each was given, or zero."""

    def brief(self) -> "Brief":
        read = self.source, self.digest, self.lists_number, self.received_s
        return Brief(*read, self.need, len(self.topics), sum(map(len, self.payloads)), self.is_surplus)

    def at(self, places: list[int], heard: Heard) -> "Unread":
        """Some of its messages, which have now given `heard` too."""
        taken = {at: self.taken[at].copy() for at in places}
        own = heard.at(np.isin(heard.message, places))
        for at, key in zip(own.message.tolist(), own.key.tolist(), strict=True):
            taken[at].append(key)
        return replace(
            self,
            topics=[self.topics[at] for at in places],
            payloads=[self.payloads[at] for at in places],
            taken=list(taken.values()),
            posted_ms=[self.posted_ms[at] for at in places] if self.posted_ms else [],
        )

    def news_in(self, heard: Heard) -> Heard:
        """What they have not given before, but for a post's unknown devices, which it may send again."""
        pairs = list(zip(heard.message.tolist(), heard.key.tolist(), strict=True))
        is_new = np.array([key not in self.taken[at] for at, key in pairs], bool)
        for place in np.flatnonzero(is_new).tolist() if self.posted_ms else ():
            at, key = pairs[place]
            is_new[place] = any(each >> KIND_BITS == key >> KIND_BITS for each in self.taken[at])
        return heard.at(is_new)


class Brief(NamedTuple):
    """What stays in memory of an `Unread`."""

    source: str
    digest: str
    lists_number: int
    received_s: float
    need: str
    messages: int
    size: int
    is_surplus: bool


class LetGo(NamedTuple):
    """The messages whose surplus found no room, since the lists were last confirmed."""

    messages: int = 0
    lists_number: int = 0
    last_s: float = 0.0


class Unreads:
    """The `Brief` of each `Unread` in the log, by its id. There may be very many that need a setting."""

    def __init__(self) -> None:
        self.strangers: dict[int, Brief] = {}
        self.needy: dict[int, Brief] = {}
        """In the order in which they were held."""
        self._waiting: Counter[str] = Counter()
        self._needs: dict[str, str] = {}
        """Both are by source."""
        self._bytes: Counter[bool] = Counter()
        """By `is_surplus`."""

    def __contains__(self, number: int) -> bool:
        return number in self.strangers or number in self.needy

    def is_full(self, is_surplus: bool) -> bool:
        return self._bytes[is_surplus] > UNREAD_BYTES_MAX

    def add(self, number: int, brief: Brief) -> None:
        (self.needy if brief.need else self.strangers)[number] = brief
        self._bytes[brief.is_surplus] += brief.size + _BRIEF_BYTES
        if brief.need:
            self._waiting[brief.source] += brief.messages
            self._needs[brief.source] = brief.need

    def discard(self, number: int) -> None:
        if brief := self.strangers.pop(number, None) or self.needy.pop(number, None):
            self._bytes[brief.is_surplus] -= brief.size + _BRIEF_BYTES
            self._waiting[brief.source] -= brief.messages if brief.need else 0

    def outdate(self) -> None:
        """For new lists. They can have the number of the old ones, if the site has given up a change."""
        self.strangers = {at: each._replace(lists_number=-1) for at, each in self.strangers.items()}

    def needs(self) -> list[str]:
        """Says how many messages wait for a setting, and for which."""
        return [
            f"{count:,} messages wait: {self._needs[source]}" for source, count in (+self._waiting).items()
        ]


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
