"""The time that the nodes agree on, and whether anything but their own clocks bears it out.

Nodes tend to share a source of time, so they can be wrong together. They publish only at a time that is
*witnessed*: by gateways, by a peer that has kept running, or by following on from the site's `Timeline`.
From then on they keep it by their monotonic clocks. They follow drift, but no jump of the wall clocks: that
waits until the clocks return, or the operator accepts it. `_may_step` has the exceptions.

Every clock is kept as an offset from this machine's monotonic clock. Monotonic time is always passed in.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from statistics import median_low
from typing import NamedTuple

from vicinal.core.process import KernelClock
from vicinal.core.settings.configuration import TimeEntry
from vicinal.replication.gateway_clocks import AGREEMENT_S as AGREEMENT_S
from vicinal.replication.gateway_clocks import EARLIEST_S, GatewayClocks, Offsets
from vicinal.replication.gateway_clocks import GATEWAY_MEMORY_S as GATEWAY_MEMORY_S
from vicinal.replication.timeline import STEP_S, Stretch, Timeline

OWN_CLOCK_S = 0.05
"""Within this of the median, our own clock is used: it has no network jitter."""
PEER_MEMORY_S = 3.0
FOLLOWS_ON_S = 1200.0
"""Unless gateways say otherwise, a time this soon after the site last ran, or was made, is believed.

It is less than any difference between time zones.
"""
SILENCE_S = 12.0
"""How long a starting node listens before it takes the gateways to be silent."""
NOTE_S = 10.0
GATEWAYS_AGREED_MIN = 3

GatewayTime = tuple[float, int]
"""The median time of the gateways that a node hears, and how many agree with it."""


class _Peer(NamedTuple):
    heard_s: float
    wall_s: float
    witnessed_s: float | None
    gateways: list[float]
    """An offset for each gateway that agrees with the median of those that it hears."""


@dataclass
class _Unset:
    """The nodes have yet to agree on a possible time."""

    offset_s: None = None


@dataclass
class _Agreed:
    """Only the nodes' own clocks speak for this time, so nothing is taken or published by it."""

    offset_s: float


@dataclass
class _Witnessed:
    """Windows are published by this time."""

    offset_s: float
    noted: tuple[float, float] | None = None
    """The monotonic and the agreed time at which it last extended the timeline."""


class AgreedClock:
    """The median of the nodes' clocks while a witness agrees. Otherwise the last such time, run on.

    | State | Becomes | When |
    |---|---|---|
    | Unset, agreed | Agreed | Most of the nodes that are heard agree |
    | Unset, agreed | Witnessed | `_start` finds a witness |
    | Witnessed | Witnessed, at another time | A peer has taken that step, or `_may_step` allows it |
    | Witnessed | Agreed | The operator accepts a step |
    """

    def __init__(
        self,
        wall_s: Callable[[], float],
        alone: Callable[[], bool] = lambda: False,
        timeline: Timeline | None = None,
        made_s: float = 0.0,
        silence_s: float = SILENCE_S,
        kernel: Callable[[], KernelClock] = KernelClock,
        has_one_gateway: Callable[[], bool] = lambda: True,
    ) -> None:
        """Starts unset. While the node is `alone`, its own clock counts as the nodes' median."""
        self.wall_s = wall_s
        self.timeline = timeline or Timeline()
        self.refused_s = 0.0
        """How far the nodes' clocks are ahead of the site's time, while only the operator can allow that."""
        self.unsynchronised: tuple[float, float] | None = None
        """The period that was dated by clocks which the kernel has since synchronised with a step."""
        self.accepted_s = -math.inf
        """The time that the operator last accepted."""
        self._has_one_gateway = has_one_gateway
        self._unjumped = GatewayClocks()
        """The time that each gateway had before any jump of its clock, for as long as it has no witness."""
        self._applied = self.timeline.retractions
        self._state: _Unset | _Agreed | _Witnessed = _Unset()
        self._alone = alone
        self._made_s = made_s
        self._silence_s = silence_s
        self._read_kernel = kernel
        self._kernel = self._kernel_before = KernelClock()
        """Now, and when this machine's clock last had the site's time."""
        self._kept_offset_s: float | None = None
        self._peers: dict[str, _Peer] = {}
        self._timelines: dict[str, Timeline] = {}
        self._gateways = GatewayClocks()
        self._listening_s: float | None = None

    @property
    def witnessed(self) -> bool:
        return isinstance(self._state, _Witnessed)

    @property
    def restart_due(self) -> bool:
        """Whether there are retractions that this node's files have yet to undergo."""
        return self.timeline.retractions != self._applied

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

    def vouched_s(self, monotonic_s: float) -> float | None:
        """The time, if reports may be taken by it and gateways may prove their clocks against it."""
        now_s = self.witnessed_s(monotonic_s)
        return None if self.restart_due else now_s

    def kept_s(self, monotonic_s: float) -> float | None:
        """The latest time that two nodes' own clocks have agreed on, run on. No clock can set it back."""
        return None if self._kept_offset_s is None else monotonic_s + self._kept_offset_s

    def accept(self, number: int, entry: TimeEntry) -> None:
        """Takes up an entry of the chain, once. After a step it finds its time again, as at a start."""
        if number <= self.timeline.entry:
            return
        self.timeline = self.timeline.accepting(number, entry)
        self._timelines.clear()
        self.accepted_s = entry.at_s
        if isinstance(self._state, _Witnessed) and entry.step_s:
            self._state, self.refused_s = _Agreed(self._state.offset_s + entry.step_s), 0.0
            self._peers.clear()

    def hear_peer(
        self,
        peer: str,
        wall_s: float,
        asked_s: float,
        monotonic_s: float,
        witnessed_s: float | None = None,
        gateways: GatewayTime | None = None,
    ) -> None:
        if monotonic_s - asked_s <= AGREEMENT_S:
            at_s = (asked_s + monotonic_s) / 2
            theirs = [gateways[0] - at_s] * gateways[1] if gateways else []
            self._peers[peer] = _Peer(monotonic_s, wall_s - at_s, witnessed_s and witnessed_s - at_s, theirs)
            self._decide(monotonic_s)

    def hear_timeline(self, peer: str, timeline: Timeline) -> None:
        if self._timelines.get(peer) != timeline:
            self._timelines[peer] = timeline
            self.timeline = self.timeline.merged(timeline)

    def inherit(self, timeline: Timeline, witnessed_s: float, own_s: float | None = None) -> None:
        """For a node that has no window yet. Its cells may share no node with those that know the past.

        `own_s` is its own witnessed time, which stands in for a wall clock that may be wrong.
        """
        if (timeline.end_s or math.inf) <= min(witnessed_s, own_s or self.wall_s()) + STEP_S:
            self.timeline = self.timeline.merged(timeline)

    def hear_gateway(
        self,
        gateway: str,
        sent_s: float,
        monotonic_s: float,
        steady: bool | None = None,
        gained_s: int = 0,
        jumped_s: float = 0.0,
    ) -> None:
        offset_s = sent_s - monotonic_s
        stayed = steady is None and self._gateways.stayed_steady(gateway, offset_s, monotonic_s, gained_s)
        self._gateways.hear(gateway, offset_s, monotonic_s, steady or stayed, jumped_s)
        if not self.witnessed and sent_s >= EARLIEST_S:
            self._unjumped.hear(gateway, offset_s - jumped_s, monotonic_s, False)
            self._decide(monotonic_s)
        if steady is None and not stayed and self.witnessed and _near(offset_s, self._state.offset_s):
            self._gateways.hear(gateway, offset_s, monotonic_s, True)

    def hear_steady_gateways(self, sent_s: Mapping[str, float], monotonic_s: float) -> None:
        """As `hear_gateway`, for many that are steady and have not jumped."""
        if self.witnessed:
            self._gateways.hear_steady(sent_s, monotonic_s)
            return
        for gateway, at_s in sent_s.items():
            self.hear_gateway(gateway, at_s, monotonic_s, steady=True)

    def gateways_offset_s(self, monotonic_s: float) -> float | None:
        """The median over the gateways heard lately."""
        return self._gateways.recent(monotonic_s).median_s

    def gateways_leap_s(self, monotonic_s: float) -> float:
        """How much of that median is owed to leaps ahead that the gateways saw their own clocks make."""
        now, before = self._gateways.recent(monotonic_s), self._gateways.before_leaps(monotonic_s)
        return max((now.median_s or 0.0) - (before.median_s or math.inf), 0.0)

    def gateways_agreed_s(self, monotonic_s: float) -> float | None:
        """The gateways' time, if enough agree to show that none has drifted: each would in its own way."""
        recent = self._gateways.recent(monotonic_s)
        at_s = recent.median_s
        agreed = at_s is not None and recent.have_a_time() and recent.agreeing(at_s) >= GATEWAYS_AGREED_MIN
        return monotonic_s + at_s if at_s is not None and agreed else None

    def gateway_time(self, monotonic_s: float) -> GatewayTime | None:
        """For a peer that hears few gateways itself."""
        recent = self._gateways.recent(monotonic_s)
        return None if (at_s := recent.median_s) is None else (monotonic_s + at_s, recent.agreeing(at_s))

    def _follows(self, own: float, monotonic_s: float) -> bool:
        """The common case of a lone node, which has no heartbeat to decide on."""
        match self._state:
            case _Witnessed(offset_s, noted=(noted_s, _)):
                fresh = monotonic_s - noted_s < NOTE_S
                return abs(own - offset_s) <= OWN_CLOCK_S and fresh and not self.refused_s
        return False

    def _recent_peers(self, monotonic_s: float) -> list[_Peer]:
        return [peer for peer in self._peers.values() if monotonic_s - peer.heard_s < PEER_MEMORY_S]

    def _decide(self, monotonic_s: float) -> None:
        self._listening_s = monotonic_s if self._listening_s is None else self._listening_s
        self._kernel, self.refused_s = self._read_kernel(), 0.0
        peers, own = self._recent_peers(monotonic_s), self.wall_s() - monotonic_s
        voices = [own, *(peer.wall_s for peer in peers)]
        kept = [peer.witnessed_s for peer in peers if peer.witnessed_s is not None]
        middle: float | None = median_low(voices)
        majority = 2 * sum(_near(voice, middle) for voice in voices) > len(voices)
        if not (majority and (peers or self._alone()) and monotonic_s + median_low(voices) >= EARLIEST_S):
            middle = None
        if not isinstance(state := self._state, _Witnessed):
            chosen = self._start(middle, voices, kept, monotonic_s)
        elif middle is None:
            chosen = self._break_tie(state.offset_s, voices, kept, peers, monotonic_s) if peers else None
        else:
            chosen = self._run_on(state.offset_s, middle, kept, monotonic_s)
        if chosen is not None:
            self._adopt(own if abs(own - chosen) <= OWN_CLOCK_S else chosen, monotonic_s)
            if chosen == middle and peers and (self._kept_offset_s is None or chosen > self._kept_offset_s):
                self._kept_offset_s = chosen
        elif not self.witnessed and middle is not None:
            self._state = _Agreed(own if abs(own - middle) <= OWN_CLOCK_S else middle)
            if not self._may_be(middle, monotonic_s):
                self.refused_s = monotonic_s + middle - self.last_s
            elif self._gateways.recent(monotonic_s).bear_out(middle):
                self.refused_s = self._shared_jump_s(middle, monotonic_s)
        if _near(own, self._state.offset_s):
            self._kernel_before = self._kernel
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
        accepted = any(-STEP_S <= monotonic_s + voice - self.accepted_s <= FOLLOWS_ON_S for voice in voices)
        last_s, gateways = self.last_s, (self._gateways if accepted else self._unjumped).recent(monotonic_s)
        earliest = last_s - STEP_S - monotonic_s
        possible = gateways.at_least(earliest)  # The others have booted with a time that they saved.
        for offset in (voices if len(voices) > 1 else []) if middle is None else [middle, *voices]:
            witnesses = possible if offset >= earliest else gateways
            doubted = not accepted and self._may_be_a_jump(offset, monotonic_s)
            if witnesses.bear_out(offset) and self._may_be(offset, monotonic_s) and not doubted:
                return offset
        unset = monotonic_s + max(voices) < max(last_s - STEP_S, EARLIEST_S)
        if unset and (len(voices) > 1 or self._alone()) and (theirs := gateways.median_s) is not None:
            agreed = gateways.have_a_time() and (gateways.agreeing(theirs) > 1 or self._has_one_gateway())
            return theirs if agreed and monotonic_s + theirs >= last_s else None
        if middle is None or not self._has_listened(monotonic_s):
            return None
        contradicted = possible.at_least(last_s - monotonic_s).have_a_time()
        contradicted |= any(last_s - monotonic_s <= voice < middle - STEP_S for voice in voices)
        contradicted |= not accepted and bool(self._shared_jump_s(middle, monotonic_s))
        follows_on = -STEP_S <= monotonic_s + middle - last_s <= FOLLOWS_ON_S
        return middle if follows_on and not contradicted else None

    def _shared_jump_s(self, offset_s: float, monotonic_s: float) -> float:
        """How far the gateways that have this time jumped to it, if at least half of them did."""
        before = self._unjumped.recent(monotonic_s)
        others = [each for each in before if not _near(each, offset_s)]
        having = self._gateways.recent(monotonic_s).agreeing(offset_s)
        return (
            offset_s - median_low(others)
            if others and having >= max(2 * before.agreeing(offset_s), 1)
            else 0.0
        )

    def _may_be_a_jump(self, offset_s: float, monotonic_s: float) -> bool:
        """A gateway that restarts in a jump knows nothing of it, so those that kept running must be heard."""
        if self._shared_jump_s(offset_s, monotonic_s):
            return True
        heard, steady = (self._gateways.recent(monotonic_s, only_steady) for only_steady in (False, True))
        if len(heard) > 1 or steady or not self.timeline.end_s:
            return False
        return not (self._has_one_gateway() or self._has_listened(monotonic_s))

    def _has_listened(self, monotonic_s: float) -> bool:
        return self._listening_s is not None and monotonic_s - self._listening_s >= self._silence_s

    def _run_on(self, present: float, middle: float, kept: list[float], monotonic_s: float) -> float | None:
        """The offset to go on with, or None for the same."""
        if _near(middle, present) or any(_near(middle, each) for each in kept):
            return middle
        if self._may_step(present, middle, self._gateways.recent(monotonic_s), monotonic_s):
            return middle
        self.refused_s = middle - present
        return None

    def _break_tie(
        self, present: float, voices: list[float], kept: list[float], peers: list[_Peer], monotonic_s: float
    ) -> float | None:
        """No majority of nodes agree, so the gateways choose among them.

        With no gateway it follows none: a drifting clock is always near the time last taken from it.
        """
        relayed = (offset for peer in peers for offset in peer.gateways)
        gateways = Offsets(sorted([*self._gateways.recent(monotonic_s), *relayed]))
        if (median := gateways.median_s) is None:
            return None
        best = max(voices, key=lambda voice: (gateways.agreeing(voice), -abs(voice - median)))
        if _near(best, present):
            return best if gateways.bear_out(best) else None
        if not _prefer(gateways, best, present):
            return None
        taken = any(_near(best, each) for each in kept) and self._may_be(best, monotonic_s)
        if taken or self._may_step(present, best, gateways, monotonic_s):
            return best
        self.refused_s = best - present
        return None

    def _may_step(self, present: float, offset_s: float, gateways: Offsets, monotonic_s: float) -> bool:
        """Whether a jump is known to have been made by this machine's monotonic clock, or to mend the time.

        The kernel counted it as a suspension. Or else the gateways have the new time, and either they have
        not jumped, or the kernel has just synchronised this clock.
        """
        if _near(offset_s, present + self._kernel.suspended_s - self._kernel_before.suspended_s):
            return True
        if not (_prefer(gateways, offset_s, present) and self._may_be(offset_s, monotonic_s)):
            return False
        steady = self._gateways.recent(monotonic_s, only_steady=True)
        if steady.bear_out(offset_s, out_of=len(self._gateways.recent(monotonic_s))):
            return True
        just_set = self._kernel_before.synchronised is False and self._kernel.synchronised
        if just_set and offset_s > present and _near(offset_s, self.wall_s() - monotonic_s):
            from_s = self.timeline.suspect_from_s(offset_s - present, monotonic_s + offset_s)
            self.unsynchronised = from_s or self.last_s, monotonic_s + present
            return True
        return False

    def _may_be(self, offset_s: float, monotonic_s: float) -> bool:
        """Whether the site has yet to run through this time, or all but."""
        return monotonic_s + offset_s >= (self.timeline.end_s or 0) - STEP_S

    def _adopt(self, offset_s: float, monotonic_s: float) -> None:
        if isinstance(state := self._state, _Witnessed) and _near(offset_s, state.offset_s):
            state.offset_s = offset_s
        else:
            self._note(monotonic_s, every_s=0.0)
            self._state, self._kernel_before = _Witnessed(offset_s), self._kernel

    def _note(self, monotonic_s: float, every_s: float = NOTE_S) -> None:
        """Extends the timeline now and then."""
        if isinstance(state := self._state, _Witnessed) and not self.restart_due:
            now_s = monotonic_s + state.offset_s
            noted_s, since_s = state.noted or (-math.inf, now_s)
            if monotonic_s - noted_s >= every_s:
                self.timeline = self.timeline.extended(Stretch(int(min(since_s, now_s)), int(now_s)))
                state.noted = monotonic_s, now_s


def _prefer(gateways: Offsets, offset_s: float, present: float) -> bool:
    return gateways.bear_out(offset_s) and gateways.agreeing(offset_s) > gateways.agreeing(present)


def _near(one: float | None, other: float | None) -> bool:
    return one is not None and other is not None and abs(one - other) <= AGREEMENT_S
