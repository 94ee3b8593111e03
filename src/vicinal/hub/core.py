"""Puts a hub's decisions together. It has no socket, timer or clock, so a simulation can drive it.

A hub works in rounds. It takes messages and twins' frames, `seal` gives what must be synced, and only
`committed` lets any of that be acknowledged, mirrored or reported.
"""

import hashlib
import math
from collections import deque
from concurrent.futures import Executor
from typing import NamedTuple

import msgspec

from vicinal.core.timing import Timing
from vicinal.gateway.inputs import marks
from vicinal.gateway.inputs.settings import Inputs, MqttSettings, PostSettings, topic_of
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub.admission import Admission
from vicinal.hub.agenda import Agenda
from vicinal.hub.agreement import Agreement
from vicinal.hub.claims import Claims, kept_from
from vicinal.hub.filing import Filing, Now
from vicinal.hub.held import all_held
from vicinal.hub.holding import SOURCES, Holding
from vicinal.hub.lists import Lists
from vicinal.hub.log import CLAIMS, CURSORS, DATES, NEEDS, POSTS, Cursor, Entry, Log
from vicinal.hub.parsing import Deadline, Input
from vicinal.hub.posting import Posting
from vicinal.hub.readings import Block, is_whole
from vicinal.hub.regimes import REGIMES, Regimes
from vicinal.hub.relay import Relay
from vicinal.hub.retractions import Retractions
from vicinal.hub.streams import Stream, Streams, tick_at
from vicinal.hub.ticks import Ticks
from vicinal.hub.twins import FIRST_SILENCE_S, FORMAT, Frame, Regime, State, Twin
from vicinal.site import paths

GRACE_S = 0.25
"""A reading that is stamped just before a close has this long to arrive."""
TWIN_WAIT_S = 0.3
"""After that, a twin has this long to have read as far."""
BEHIND_WAIT_S = 5.0
"""This long after a close, a hub sends what it has even if no hub has read so far."""
BEHIND_S = 3.0
"""A hub that has not read up to this long ago is behind."""
COVER_S = 1.0
"""A twin covers for a hub if it has all that the hub had this long ago, and has kept up since."""
POSTS_AT_ONCE = 2000
_UNMERGED = POSTS, DATES, NEEDS
"""The blocks of these windows are neither reported nor merged."""


class Identity(NamedTuple):
    site: str
    name: str
    twins: tuple[str, ...]
    secret: str


class _Mark(NamedTuple):
    """Where a hub stood at a commit."""

    at_s: float
    head: Cursor
    judged: dict[str, int]
    """`Ticks.judged_until`, for each MQTT input that brought ticks."""


def heading(protocol: str, source: str) -> str:
    """An input's name."""
    return f"[sources.{source}]" if source else f"[{protocol}]"


class HubCore:
    def __init__(
        self,
        own: Identity,
        inputs: Inputs,
        lists: Lists,
        log: Log,
        tally: Tally,
        notices: Notices,
        now: Now,
        worker: Executor | None = None,
    ) -> None:
        """Blocks while it reads the log. Raises `InputError` for settings that do not suit the lists."""
        self.own, self.timing, self.tally, self.notices = own, lists.timing, tally, notices
        self.claims, self.filing = Claims(now.awake_s), Filing(lists, tally, log.note("floor", int, 0))
        self.retractions, self._relay = Retractions(log, self.timing, now), Relay()
        self._inputs: dict[str, Input] = {}
        reached, streams = log.note("reached", dict[str, int], {}), {}
        regimes = log.note(REGIMES, dict[str, list[Regime]], {})
        for source, settings in inputs.all_of(MqttSettings).items():
            name = heading("mqtt", source)
            self._inputs[name] = Input(name, settings, self.claims.frames, tally, notices, worker)
            streams[name] = _stream_of(
                own, self._inputs[name], settings, self.timing, reached.get(name, 0), regimes.get(name, [])
            )
        for source, post_settings in inputs.all_of(PostSettings).items():
            name = heading("http", source)
            self._inputs[name] = Input(name, post_settings, self.claims.frames, tally, notices, worker)
        self.deadline = Deadline()
        for each in self._inputs.values():
            each.deadline = self.deadline
        self._read_by(lists)
        self.holding = Holding(own.name, self._inputs, self.filing)
        self.streams = Streams(streams, self.holding, self.filing, notices)
        undated = self.holding.resume(all_held(log), log.note(SOURCES, list[str], []))
        self.streams.resume(self.streams.early.resume(undated, log, now), now)
        self.streams.adopt_dates(log.owed(DATES).values())
        self.posting = Posting(self._inputs, self.filing, self.claims, self.holding)
        self.admission = Admission(self.posting, tally)
        self.agenda = Agenda(log.owed_windows())
        cursors = log.note(CURSORS, dict[str, Cursor], {})
        self.twins = {
            name: Twin(name, cursors.get(name, Cursor()), now.awake_s + FIRST_SILENCE_S) for name in own.twins
        }
        for block in sorted(log.owed(CLAIMS).values(), key=lambda each: each.stored_s):
            self.claims.adopt(block)
        self.state = State(log.head, unfit="it is starting", format=FORMAT, clock_since=log.head.serial)
        """As of the last commit."""
        self.unfit = ""
        """Why it could not work alone, as far as its owner knows."""
        self.removed_inputs: set[str] = set()
        """Its MQTT inputs that have left inputs.toml since it started."""
        self._frames: list[tuple[str, Frame]] = []
        self._sealed: tuple[list[tuple[str, Frame]], State] = [], self.state
        self._marks = deque([_Mark(-math.inf, log.head, {})])
        """Those of the last `COVER_S`, and the one before."""
        self._woke = 0
        self._noted_s, self._judged = -math.inf, dict[str, int]()
        self.is_new = not log.head.serial
        """Whether it began with an empty log."""
        self.is_stopping = False
        self.unsynced: Entry | None = None
        """The entry that has been sealed, until it is committed."""
        self.sealed_s = now.awake_s

    def follow(self, lists: Lists) -> None:
        self._read_by(lists)
        self.holding.unread.outdate()

    def _read_by(self, lists: Lists) -> None:
        for each in self._inputs.values():
            each.follow(lists)
        self.filing.lists = lists

    def change_twins(self, names: tuple[str, ...], now: Now) -> None:
        """It goes on meanwhile, as it does when a twin returns."""
        self.own = self.own._replace(twins=names)
        self.twins = {
            name: self.twins.get(name) or Twin(name, Cursor(), now.awake_s, is_owed=False) for name in names
        }
        for stream in self.streams.by_name.values():
            stream.ticks.hubs = 1 + len(names)

    def input_troubles(self) -> list[str]:
        return [each.trouble for each in self._inputs.values() if each.trouble]

    def twin_with_a_move(self, now: Now) -> str:
        """A twin whose newer list has moved a device to a gateway. This hub cannot tell which device."""
        lists = self.filing.lists
        for name, twin in self.twins.items():
            state = twin.current(now.awake_s)
            if state and state.lists_number > lists.given.number and state.moved != lists.moved:
                return name
        return ""

    def hear_twin(self, name: str, frame: Frame, now: Now) -> None:
        for block in self._copy(name, frame, now):
            if block.window == CLAIMS:
                self.claims.adopt(block)
            elif block.window in (POSTS, NEEDS):
                self.holding.adopt(block)
            elif block.window == DATES:
                self.streams.adopt_dates([block])
        self.streams.hear_twin(self.twins[name], frame.state)
        self._frames.append((name, msgspec.structs.replace(frame, blocks=[])))
        (twin := self.twins[name]).hear(frame, self.own.name, now.awake_s)
        twin.is_slow &= not twin.has_all_until(self._marks[0].head)
        if frame.state.floor > self.filing.floor:
            self.filing.floor = self.streams.entry.notes["floor"] = frame.state.floor
        self.posting.confirm(list(self.twins.values()), now)

    def _copy(self, name: str, frame: Frame, now: Now) -> list[Block]:
        """Adds a frame's blocks to the next entry, and returns them."""
        blocks, entry = self.retractions.admitted(frame, now), self.holding.entry
        if frame.state.format < FORMAT:  # Such a twin sends its blocks unchecked.
            blocks = list(filter(is_whole, blocks))
        if len(self.twins) > 1:
            holders = {each.name for each in self.twins.values() if each.has_page(name, frame, now.awake_s)}
            entry.relayed.append((holders | {name}, blocks := self._relay.news_among(blocks, now.awake_s)))
        entry.copied += [kept_from(each, now.wall_s) if each.window == CLAIMS else each for each in blocks]
        return blocks

    def note_pause(self, now: Now) -> None:
        """The process has just been held up for long, so what it knows of its twins is old."""
        self.posting.note_pause()
        self._woke = self.state.rounds + 2
        for twin in self.twins.values():
            twin.heard_s, twin.awaited_until_s, twin.is_owed = -math.inf, now.awake_s + FIRST_SILENCE_S, True

    def is_ready(self, now: Now) -> bool:
        """Whether it has the recent readings and claims of every twin that may be running."""
        return not sum(each.is_awaited(now.awake_s) for each in self.twins.values())

    def seal(self, now: Now) -> Entry:
        """Ends a round. Call `committed` before the next `seal`."""
        twins = list(self.twins.values())
        self.posting.confirm(twins, now)
        if self.is_ready(now):
            self.posting.take(now, POSTS_AT_ONCE)
        self.posting.seal()
        self.streams.review(twins, self.state.head.run, self.state.rounds + 1, now)
        entry, self.holding.entry = self.holding.entry, Entry()
        entry.own += self.claims.unsaved(now.wall_s, now.awake_s)
        self.retractions.seal(entry, self.state.head.serial, now)
        streams = self.streams.by_name
        self._judged = {
            name: self.streams.settled_until(name) for name, each in streams.items() if each.is_ticking(now)
        }
        if entry or (self._judged and now.awake_s > self._noted_s + COVER_S):
            self._noted_s = now.awake_s
            cursors = {name: twin.cursor for name, twin in self.twins.items()}
            entry.notes[CURSORS] = cursors | {name: frame.cursor for name, frame in self._frames}
            entry.notes["reached"] = {name: self.streams.settled_until(name) for name in streams}
        waiting_s = min((each.came_s for each in self.posting.waiting[:1]), default=now.wall_s)
        reached_s = min([waiting_s, *(each.reached_s(now) for each in streams.values())])
        # A message that waits for a twin's answer needs no grace, since its tick is known.
        reached_s = min([reached_s, *(each.proposed_s(now) + GRACE_S for each in streams.values())])
        state = State(
            self.state.head,
            self.state.rounds + 1,
            reached_s=reached_s if now.is_proved else 0.0,
            spans={name: each.dated_spans() for name, each in streams.items()},
            unfit=self._unfit(reached_s, now),
            format=FORMAT,
            is_shut_out=self.posting.is_shut_out,
            lists_number=self.filing.lists.given.number,
            moved=self.filing.lists.moved,
            clock_since=self.retractions.clock_since,
            retracted=self.retractions.newest,
            inputs={name: each.digest for name, each in self._inputs.items()},
            topics={name: each.regimes.own.topic for name, each in streams.items()},
            regimes=self.streams.regimes(),
        )
        self._sealed, self._frames, self.unsynced = (self._frames, state), [], entry
        self.sealed_s = now.awake_s
        return entry

    def _unfit(self, reached_s: float, now: Now) -> str:
        if self.is_stopping:
            return "it is stopping"
        if not now.is_proved:
            return "its clock is not confirmed"
        if reached_s < now.wall_s - BEHIND_S:
            return f"it is {now.wall_s - reached_s:,.0f} s behind its messages"
        return self.unfit or self.streams.unfit(now)

    def committed(self, entry: Entry, head: Cursor, now: Now, proved_s: float = 0.0) -> State:
        """Returns what to tell the twins, with the entry's own blocks."""
        (frames, state), self.unsynced = self._sealed, None
        for name, frame in frames:
            if twin := self.twins.get(name):
                twin.synced(frame, self.own.name, self._woke)
        copied = {name: twin.on_this_disk() for name, twin in self.twins.items()}
        self.state = msgspec.structs.replace(state, head=head, copied=copied, proved_s=proved_s)
        self._marks.append(_Mark(now.awake_s, head, self._judged))
        while self._marks[1].at_s < now.awake_s - COVER_S:
            self._marks.popleft()
        self.agenda.add((e.window for e in entry.own if e.window not in _UNMERGED), now.awake_s)
        for each in entry.copied:
            if each.window not in _UNMERGED:
                self.agenda.add([each.window], now.awake_s, are_stored=each.stored_s > 0)
        self.posting.committed(head, now)
        self.posting.confirm(list(self.twins.values()), now)
        if now.is_proved and self.is_ready(now):
            self._close(now)
        return self.state

    def _close(self, now: Now) -> None:
        """A thin report would end the nodes' wait, so some hub must have read past the close.

        After a start, this hub must also have the recent readings of every twin that is in touch.
        """
        in_touch = [each for each in self.twins.values() if each.is_present(now.awake_s)]
        if self.agenda.closed is None and not all(each.current(now.awake_s) for each in in_touch):
            return
        states = (each.current(now.awake_s) for each in self.twins.values())
        reached_s = [self.state.reached_s, *(each.reached_s for each in states if each)]
        until_s = max(
            min(reached_s), min(max(reached_s), now.wall_s - TWIN_WAIT_S), now.wall_s - BEHIND_WAIT_S
        )
        window, present = self.timing.window_at(until_s - GRACE_S) - 1, self.timing.window_at(now.wall_s)
        if (closed := self.agenda.closed) is None or window > closed or closed > present:
            self.agenda.close(min(window, present - 1))

    def lacks_cover(self, now: Now, only_copies: bool = False, rounds: int = 0) -> str:
        """Why no twin could take over at once, with all that this hub has confirmed. Empty if one could.

        One that has heard of so many `State.rounds` was running after those, and has their readings.
        """
        reasons = []
        for name, twin in self.twins.items():
            if not (state := twin.current(now.awake_s)):
                reasons.append(f"{name} is out of touch")
            elif twin.is_slow or not twin.has_all_until(self._marks[0].head) or twin.copied.rounds < rounds:
                reasons.append(f"{name} has yet to copy this hub's readings")
            elif state.unfit and not only_copies:
                reasons.append(f"{name} cannot take over, as {state.unfit}")
            elif not only_copies and (unshared := self.streams.unshared(twin, now)):
                reasons.append(
                    f"{name} lacks topics of {', '.join(unshared)}; restart it with this inputs.toml"
                )
            elif not (only_copies or self._has_dated(twin, self._marks[0].judged)):
                reasons.append(f"{name} has not heard all of the broker's latest messages")
            elif not (only_copies or self._has_dated(twin, self._held_since())):
                reasons.append(f"{name} may lack messages that wait here for a node to confirm the list")
            else:
                return ""
        return "; ".join(reasons) or "the site has no other hub"

    def _has_dated(self, twin: Twin, ticks: dict[str, int]) -> bool:
        """An input that the twin lacks needs no cover if this hub's next start will lack it too."""
        return all(
            twin.has_dated_since(name, tick) or (name in self.removed_inputs and twin.lacks_input(name))
            for name, tick in ticks.items()
        )

    def _held_since(self) -> dict[str, int]:
        """`_Mark.judged`, but no later than any held message that the twins have not been sent."""
        ticks = dict(self._marks[0].judged)
        for source, tick in ticks.items():
            if (since_s := self.holding.uncopied_since_s(source)) < math.inf:
                ticks[source] = min(tick, tick_at(since_s))
        return ticks

    def differing_inputs(self, now: Now) -> list[str]:
        """The twins that have other settings, topics or brokers."""
        own, found = self.state, []
        for name, twin in self.twins.items():
            if (state := twin.current(now.awake_s)) and state.inputs:
                is_alike = state.inputs == own.inputs and state.topics in ({}, own.topics)
                if not is_alike or self.streams.is_at_another_broker(twin, now):
                    found.append(name)
        return found


def _stream_of(
    own: Identity, source: Input, settings: MqttSettings, timing: Timing, reached: int, regimes: list[Regime]
) -> Stream:
    digest = hashlib.blake2b(f"{own.site} {source.name}".encode(), digest_size=8).hexdigest()
    topic = marks.topic_of(f"ticks-{digest}", subscribed := topic_of(settings, paths.HUBS))
    secret, agreement = f"{own.secret} {digest}".encode(), Agreement(own.name, source.name)
    return Stream(
        source,
        Ticks(timing, 1 + len(own.twins), reached),
        topic,
        secret,
        agreement,
        Regimes(source, subscribed, regimes),
    )
