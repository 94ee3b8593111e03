"""The time that the nodes agree on, and whether anything but their own clocks bears it out.

Nodes tend to share a source of time, so they can be wrong together. They publish only at a time that is
*witnessed*: by gateways, by a peer that has kept running, or by following on from the site's `Timeline`.
Every clock is kept as an offset from this machine's monotonic clock. Monotonic time is always passed in.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable
from dataclasses import dataclass
from statistics import median_low

from vicinal.replication.timeline import STEP_S, Timeline

AGREEMENT_S = 2.0
"""Two clocks this close agree."""
OWN_CLOCK_S = 0.05
"""Within this of the median, our own clock is used: it has no network jitter."""
PEER_MEMORY_S = 3.0
GATEWAY_MEMORY_S = 30.0
GATEWAY_SHARE_MIN = 0.3
"""Of the gateways with a possible time, this share must agree with a time to witness it."""
EARLIEST_S = 1_577_836_800
"""2020. A clock that says less has not been set."""
FOLLOWS_ON_S = 1200.0
"""With no gateway heard, a time this soon after the site last ran, or was made, is believed.

It is less than any difference between time zones.
"""
SILENCE_S = 12.0
"""How long a starting node listens before it takes the gateways to be silent."""
INSIST_S = 600.0
"""Nodes and gateways must agree for this long to set the time back into a stretch that has been run."""
NOTE_S = 10.0


@dataclass
class _Unset:
    """The nodes have yet to agree on a possible time."""

    offset_s: None = None


@dataclass
class _Agreed:
    """Reports may be taken by this time, but nothing is published."""

    offset_s: float


@dataclass
class _Witnessed:
    """Windows are published by this time."""

    offset_s: float
    corrected: bool
    """Whether it undid a leap. Running on may since have closed the gap."""
    noted: tuple[float, float] | None = None
    """The monotonic and the agreed time at which it last extended the timeline."""


class AgreedClock:
    """The median of the nodes' clocks while a witness agrees. Otherwise the last such time, run on.

    | State | Becomes | When |
    |---|---|---|
    | Unset, agreed | Agreed | Most of the nodes that are heard agree |
    | Unset, agreed | Witnessed | `_start` finds a witness |
    | Witnessed | Witnessed, at another time | `_run_on` finds a witness for a step |
    """

    def __init__(
        self,
        wall_s: Callable[[], float],
        alone: Callable[[], bool] = lambda: False,
        timeline: Timeline | None = None,
        made_s: float = 0.0,
        silence_s: float = SILENCE_S,
    ) -> None:
        """Starts unset. While the node is `alone`, its own clock counts as the nodes' median."""
        self.wall_s = wall_s
        self.timeline = timeline or Timeline()
        self._state: _Unset | _Agreed | _Witnessed = _Unset()
        self._alone = alone
        self._made_s = made_s
        self._silence_s = silence_s
        self._kept_offset_s: float | None = None
        self._peers: dict[str, tuple[float, float, float | None]] = {}
        self._timelines: dict[str, Timeline] = {}
        self._gateways: dict[str, tuple[float, float]] = {}
        self._recent: tuple[float, list[float]] = (float("-inf"), [])
        self._listening_s: float | None = None
        self._insisting_s: float | None = None

    @property
    def witnessed(self) -> bool:
        return isinstance(self._state, _Witnessed)

    @property
    def corrected(self) -> bool:
        """Whether it took up the present time as the correction of a leap."""
        return isinstance(self._state, _Witnessed) and self._state.corrected

    @property
    def last_s(self) -> float:
        """When the site last ran, or else was made."""
        return self.timeline.end_s or self._made_s

    def now_s(self, monotonic_s: float) -> float | None:
        """The time that the nodes agree on, if they do and it is possible. It need not be `witnessed` yet."""
        if self._alone() and not self._follows(self.wall_s() - monotonic_s, monotonic_s):
            self._decide(monotonic_s)
        offset_s = self._state.offset_s
        return None if offset_s is None else monotonic_s + offset_s

    def witnessed_s(self, monotonic_s: float) -> float | None:
        """The time, if windows may be published by it."""
        now_s = self.now_s(monotonic_s)
        return now_s if self.witnessed else None

    def kept_s(self, monotonic_s: float) -> float | None:
        """The latest time that two nodes' own clocks have agreed on, run on. No clock can set it back."""
        return None if self._kept_offset_s is None else monotonic_s + self._kept_offset_s

    def hear_peer(
        self, peer: str, wall_s: float, asked_s: float, monotonic_s: float, witnessed_s: float | None = None
    ) -> None:
        if monotonic_s - asked_s <= AGREEMENT_S:
            at_s = (asked_s + monotonic_s) / 2
            self._peers[peer] = (monotonic_s, wall_s - at_s, witnessed_s and witnessed_s - at_s)
            self._decide(monotonic_s)

    def hear_timeline(self, peer: str, timeline: Timeline) -> None:
        if self._timelines.get(peer) != timeline:
            self._timelines[peer] = timeline
            self.timeline = self.timeline.merged(timeline)

    def hear_gateway(self, gateway: str, sent_s: float, monotonic_s: float) -> None:
        if sent_s >= EARLIEST_S:
            self._gateways[gateway] = (monotonic_s, sent_s - monotonic_s)
            if not self.witnessed:
                self._decide(monotonic_s)

    def gateways_offset_s(self, monotonic_s: float) -> float | None:
        """The median over the gateways heard lately."""
        recent = self._gateway_offsets(monotonic_s)
        return recent[(len(recent) - 1) // 2] if recent else None

    def gateways_agree(self, monotonic_s: float) -> bool:
        offset_s = self._state.offset_s
        return offset_s is not None and self._gateways_bear_out(offset_s, monotonic_s)

    def may_retract_to(self, time_s: float) -> bool:
        """Whether what was published after this time is the mistake, and not the time."""
        timeline, made_s = self.timeline, self._made_s
        return time_s >= made_s - STEP_S and (
            timeline.was_leapt_over(time_s) or timeline.undoes_a_leap(time_s, made_s)
        )

    def _follows(self, own: float, monotonic_s: float) -> bool:
        """The common case of a lone node, which has no heartbeat to decide on."""
        match self._state:
            case _Witnessed(offset_s, noted=(noted_s, _)):
                return abs(own - offset_s) <= OWN_CLOCK_S and monotonic_s - noted_s < NOTE_S
        return False

    def _decide(self, monotonic_s: float) -> None:
        self._listening_s = monotonic_s if self._listening_s is None else self._listening_s
        peers = [said for said in self._peers.values() if monotonic_s - said[0] < PEER_MEMORY_S]
        own = self.wall_s() - monotonic_s
        voices = [own, *(wall for _, wall, _ in peers)]
        kept = [witnessed for _, _, witnessed in peers if witnessed is not None]
        middle: float | None = median_low(voices)
        majority = 2 * sum(_near(voice, middle) for voice in voices) > len(voices)
        if not (majority and (peers or self._alone()) and monotonic_s + median_low(voices) >= EARLIEST_S):
            middle = None
        chosen = (self._run_on if self.witnessed else self._start)(middle, voices, kept, monotonic_s)
        if chosen is not None:
            self._adopt(own if abs(own - chosen) <= OWN_CLOCK_S else chosen, monotonic_s)
            if chosen == middle and peers and (self._kept_offset_s is None or chosen > self._kept_offset_s):
                self._kept_offset_s = chosen
        elif not self.witnessed and middle is not None:
            self._state = _Agreed(own if abs(own - middle) <= OWN_CLOCK_S else middle)
        self._note(monotonic_s)

    def _start(
        self, middle: float | None, voices: list[float], kept: list[float], monotonic_s: float
    ) -> float | None:
        """The first witnessed offset, if there is one yet."""
        for offset in voices if middle is None else [middle, *voices]:
            if any(_near(offset, each) for each in kept):
                return offset
        if kept:
            return min(kept)
        for offset in (voices if len(voices) > 1 else []) if middle is None else [middle, *voices]:
            if self._gateways_bear_out(offset, monotonic_s) and self._may_be(offset, monotonic_s):
                return offset
        last_s = self.last_s
        gateways = self.gateways_offset_s(monotonic_s)
        if gateways is not None:
            unset = monotonic_s + max(voices) < max(last_s - STEP_S, EARLIEST_S)
            heard = len(voices) > 1 or self._alone()
            return gateways if heard and unset and monotonic_s + gateways >= last_s else None
        assert self._listening_s is not None
        if middle is None or monotonic_s - self._listening_s < self._silence_s:
            return None
        return middle if -STEP_S <= monotonic_s + middle - last_s <= FOLLOWS_ON_S else None

    def _run_on(
        self, middle: float | None, voices: list[float], kept: list[float], monotonic_s: float
    ) -> float | None:
        """The offset to go on with, or None for the same."""
        if middle is None or _near(middle, self._state.offset_s):
            self._insisting_s = None
            near = [voice for voice in voices if _near(voice, self._state.offset_s)]
            return middle if middle is not None else near[0] if near and len(voices) > 1 else None
        if any(_near(middle, each) for each in kept):
            return middle
        if self._gateways_bear_out(middle, monotonic_s) and not self._outvoted(middle, monotonic_s):
            return middle if self._may_be(middle, monotonic_s) else None
        self._insisting_s = None
        return None

    def _may_be(self, offset_s: float, monotonic_s: float) -> bool:
        """Whether the timeline allows this time, on which nodes and gateways agree."""
        time_s = monotonic_s + offset_s
        if time_s >= (self.timeline.end_s or 0) - STEP_S or self.may_retract_to(time_s):
            return True
        self._insisting_s = monotonic_s if self._insisting_s is None else self._insisting_s
        return monotonic_s - self._insisting_s >= INSIST_S

    def _adopt(self, offset_s: float, monotonic_s: float) -> None:
        if isinstance(self._state, _Witnessed) and _near(offset_s, self._state.offset_s):
            self._state.offset_s = offset_s
        else:
            self._state = _Witnessed(
                offset_s, self.timeline.undoes_a_leap(monotonic_s + offset_s, self._made_s)
            )

    def _note(self, monotonic_s: float) -> None:
        """Extends the timeline now and then."""
        state = self._state
        if isinstance(state, _Witnessed) and (not state.noted or monotonic_s - state.noted[0] >= NOTE_S):
            now_s = monotonic_s + state.offset_s
            self.timeline = self.timeline.extended(
                (int(state.noted[1] if state.noted else now_s), int(now_s))
            )
            state.noted = monotonic_s, now_s

    def _gateways_bear_out(self, offset_s: float, monotonic_s: float) -> bool:
        recent = self._gateway_offsets(monotonic_s)
        return _agreeing(recent, offset_s) >= max(GATEWAY_SHARE_MIN * len(recent), 1)

    def _outvoted(self, offset_s: float, monotonic_s: float) -> bool:
        """Whether as many gateways keep the present time as have this one."""
        recent = self._gateway_offsets(monotonic_s)
        return _agreeing(recent, self._state.offset_s or 0.0) >= _agreeing(recent, offset_s)

    def _gateway_offsets(self, monotonic_s: float) -> list[float]:
        """Sorted. Worked out at most once a second, unless there are few."""
        worked_out_s, offsets = self._recent
        if len(self._gateways) < 32 or not offsets or monotonic_s - worked_out_s > 1.0:
            heard = self._gateways.values()
            offsets = sorted(offset for at_s, offset in heard if monotonic_s - at_s < GATEWAY_MEMORY_S)
            self._recent = (monotonic_s, offsets)
        return offsets


def _near(one: float | None, other: float | None) -> bool:
    return one is not None and other is not None and abs(one - other) <= AGREEMENT_S


def _agreeing(offsets: list[float], offset_s: float) -> int:
    return bisect_right(offsets, offset_s + AGREEMENT_S) - bisect_left(offsets, offset_s - AGREEMENT_S)
