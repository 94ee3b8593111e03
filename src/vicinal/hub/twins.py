"""What twins tell each other, and what a hub concludes from that. Decisions only.

Each hub calls each twin, says how far it has copied, and is sent *frames*. First come the claims and the
recent windows that it lacks, and then the older ones. All the while it is sent each new commit.
"""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from vicinal.hub.log import DATES, NEEDS, POSTS, Cursor, Log
from vicinal.hub.readings import Block

FORMAT = 2
"""Format 1 has no `Block.term`, and no `State.format` or what follows that."""
SILENCE_S = 1.0
"""A twin that has not answered for so long is no longer waited for."""
FIRST_SILENCE_S = 2.0
"""The same after a start or a pause, when it must be called anew."""
COPYING_S_MAX = 5.0
"""Reports and posts wait no longer for a twin's recent readings."""
RECENT_WINDOWS = 2


class Hello(msgspec.Struct, frozen=True):
    format: int
    site: str
    cursor: Cursor


class Copied(msgspec.Struct, frozen=True, array_like=True):
    """A twin's disk has the commits of this run whose serials are over `after`, and up to `until`."""

    run: str = ""
    after: int = 0
    until: int = 0
    rounds: int = 0
    """The `State.rounds` that it has heard of."""
    has_recent: bool = False
    """Whether it has the claims and the recent windows of all those."""


class Regime(NamedTuple):
    """The settings by which all hubs read an MQTT input's messages, from some tick on."""

    serial: int
    since: int
    digest: str
    topic: str
    settings: bytes
    """`PayloadSettings` as JSON."""

    @property
    def gist(self) -> tuple[str, str]:
        return self.digest, self.topic

    @property
    def rank(self) -> tuple[int, int, str, str]:
        """Of two that hubs have begun at once, the higher holds."""
        return self.serial, self.since, *self.gist


class State(msgspec.Struct, frozen=True):
    """A hub as of one commit."""

    head: Cursor
    rounds: int = 0
    copied: dict[str, Copied] = {}
    """By the name of each twin."""
    reached_s: float = 0.0
    """Up to when it has read all its inputs."""
    spans: dict[str, list[tuple[int, int]]] = {}
    """Each MQTT input's `Stream.dated_spans`."""
    proved_s: float = 0.0
    """Its time, if the nodes have proved its clock."""
    unfit: str = ""
    """Why it could not do the hubs' work alone."""
    floor: int = 0
    """Its log has dropped blocks of windows before this one, which the twin that gets the frame may lack."""
    inputs: dict[str, str] = {}
    """The digest of each one's settings."""
    format: int = 1
    clock_since: int = 0
    retracted: int = 0
    """They are `Retractions.clock_since` and `Retractions.newest`."""
    is_shut_out: bool = False
    """Whether the nodes refuse it, so that it can deliver nothing."""
    lists_number: int = 0
    moved: int = 0
    """`Lists.moved`"""
    topics: dict[str, str] = {}
    regimes: dict[str, list[Regime]] = {}
    """Both are by MQTT input."""


class Frame(msgspec.Struct, frozen=True):
    state: State
    blocks: list[Block]
    began: int
    """The sender's serial when the call began. All its later commits have been sent."""
    earlier: int
    """Up to which serial the earlier ones have too."""
    has_recent: bool
    """Whether the claims and the recent windows are among those."""
    is_page: bool = False
    """Whether its blocks are of the earlier commits. A twin of format 1 does not say."""

    @property
    def is_complete(self) -> bool:
        return self.has_recent and self.earlier >= self.began

    @property
    def cursor(self) -> Cursor:
        return self.state.head if self.is_complete else Cursor(self.state.head.run, self.earlier)


class Feed:
    """One call's frames, as their sender makes them."""

    def __init__(self, log: Log, hello: Hello, state: State, window: int) -> None:
        """`state` is that of the last commit that the twin is not sent, and `window` is the present one."""
        self._log, self._recent = log, window - RECENT_WINDOWS
        self._began = state.head.serial
        self._first = self._earlier = min(log.serial_of(hello.cursor), self._began)
        self._has_recent, self._after = self._first == self._began, (self._first + 1, 0)
        self._floor = log.floor_after(self._first)
        self._unknown = (POSTS, DATES, NEEDS) if hello.format < 2 else ()
        """A twin of format 1 would keep the blocks of these windows for ever."""

    @property
    def is_complete(self) -> bool:
        return self._has_recent and self._earlier >= self._began

    def read_page(self) -> tuple[list[Block], tuple[int, int]]:
        """Blocks on the disk, and changes nothing."""
        return self._log.page(self._after, self._began, self._recent, not self._has_recent)

    def catching_up(self, page: tuple[list[Block], tuple[int, int]], state: State) -> Frame:
        (blocks, self._after), self._floor = page, self._log.floor_after(self._first)
        if self._has_recent:
            self._earlier = min(self._after[0], self._began) - 1 if blocks else self._began
        elif not blocks:
            self._has_recent, self._after = True, (self._first + 1, 0)
        return msgspec.structs.replace(self.frame(blocks, state), is_page=True)

    def frame(self, blocks: list[Block], state: State) -> Frame:
        state = msgspec.structs.replace(state, floor=self._floor)
        blocks = [each for each in blocks if each.window not in self._unknown]
        return Frame(state, blocks, self._began, self._earlier, self._has_recent)


@dataclass
class Twin:
    """Another hub, as this one knows it. Times are by `Now.awake_s`."""

    name: str
    cursor: Cursor
    """How much of its log is on this disk."""
    awaited_until_s: float
    frame: Frame | None = None
    """The last that is on this disk, without its blocks."""
    heard_s: float = -math.inf
    called_s: float = -math.inf
    """When it was first heard after a silence."""
    copied: Copied = field(default_factory=Copied)
    """What it has of this hub's log, by a frame that came after all its claims."""
    copied_of: dict[str, Copied] = field(default_factory=dict)
    """What it has of each hub's log, by its last frame."""
    is_synced: bool = False
    """Whether `frame` came after that."""
    is_owed: bool = True
    """Whether this hub has been away, and has yet to learn what the twin heard meanwhile."""
    is_slow: bool = False
    """Whether it has failed to confirm a post in time, and has not caught up since."""
    names: dict[str, str] = field(default_factory=dict)
    """Its names for this hub's MQTT inputs, which differ while one is being renamed."""

    def hear(self, frame: Frame, own_name: str, awake_s: float) -> None:
        if awake_s > self.heard_s + SILENCE_S:
            self.called_s, self.is_synced = awake_s, False
        self.heard_s, self.awaited_until_s = awake_s, awake_s + SILENCE_S
        self.copied_of = frame.state.copied
        if frame.has_recent:
            self.copied = frame.state.copied.get(own_name, Copied())

    def synced(self, frame: Frame, own_name: str, woke: int) -> None:
        """Frames from before this hub `woke`, in that round, may have waited in its socket."""
        self.frame, self.cursor, self.is_synced = frame, frame.cursor, True
        self.is_owed &= not (frame.has_recent and frame.state.copied.get(own_name, Copied()).rounds >= woke)

    def hung_up(self) -> None:
        self.heard_s = -math.inf

    def is_present(self, awake_s: float) -> bool:
        return awake_s < self.awaited_until_s

    def is_awaited(self, awake_s: float) -> bool:
        """Whether it `is_owed` still. A hub that has stayed never waits for one that returns."""
        has_time = awake_s > self.heard_s + SILENCE_S or awake_s < self.called_s + COPYING_S_MAX
        self.is_owed &= self.is_present(awake_s) and has_time
        return self.is_owed

    def current(self, awake_s: float) -> State | None:
        """Its state, if it is in touch and this disk has all its recent readings."""
        is_current = self.is_synced and awake_s <= self.heard_s + SILENCE_S
        return self.frame.state if self.frame and self.frame.has_recent and is_current else None

    def has(self, commit: Cursor) -> bool:
        return self.copied.run == commit.run and self.copied.after < commit.serial <= self.copied.until

    def has_round(self, run: str, rounds: float) -> bool:
        """Whether it has the claims and dates of this hub's rounds up to that one."""
        return self.copied.run == run and self.copied.has_recent and self.copied.rounds >= rounds

    def has_all_until(self, commit: Cursor) -> bool:
        return self.copied.run == commit.run and self.copied.after < 0 and commit.serial <= self.copied.until

    def has_page(self, sender: str, frame: Frame, awake_s: float) -> bool:
        """Whether another twin's frame has only earlier commits, and this twin has copied those itself."""
        if not frame.is_page or awake_s > self.heard_s + SILENCE_S:
            return False
        copied = self.copied_of.get(sender, Copied())
        return copied.run == frame.state.head.run and copied.after < 0 and frame.began <= copied.until

    def on_this_disk(self) -> Copied:
        if not (frame := self.frame):
            return Copied()
        run, serial = frame.state.head
        return Copied(
            run, -1 if frame.is_complete else frame.began, serial, frame.state.rounds, frame.has_recent
        )

    def covers(self, source: str, start: int, end: int) -> bool:
        """Whether it heard and dated all of these ticks' messages, and this disk has the readings."""
        spans = (
            self.frame.state.spans.get(self.names.get(source, source), ())
            if self.frame and self.frame.has_recent
            else ()
        )
        return any(first <= start and end <= last for first, last in spans)

    def has_topic(self, source: str, topic: str) -> bool:
        """One of format 1 does not say, and is taken to."""
        return not self.frame or self.frame.state.topics.get(source, topic) == topic

    def reads_like(self, source: str, own: Regime, awake_s: float) -> bool:
        """Whether it is in touch, and has the same settings for this input or lacks the input."""
        if not (state := self.current(awake_s)):
            return False
        digest = state.inputs.get(self.names.get(source, source), own.digest)
        return digest == own.digest and self.has_topic(source, own.topic)

    def lacks_input(self, source: str) -> bool:
        return bool(self.frame and self.names.get(source, source) not in self.frame.state.inputs)

    def has_dated_since(self, source: str, tick: int) -> bool:
        spans = self.frame.state.spans.get(self.names.get(source, source)) if self.frame else None
        return bool(spans and spans[-1][0] <= tick <= spans[-1][1])

    def has_passed(self, tick_s: float, awake_s: float) -> bool:
        return bool((state := self.current(awake_s)) and state.reached_s >= tick_s)
