"""The time that the nodes agree on, and whether anything but their own clocks bears it out.

Nodes tend to share a source of time, so they can be wrong together. They publish only at a time that is
*witnessed*: by gateways, by a peer that has kept running, or by following on from the site's `Timeline`.
Every clock is kept as an offset from this machine's monotonic clock. Monotonic time is always passed in.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from statistics import median_low
from typing import NamedTuple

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
INSIST_S = 600.0
"""Nodes and gateways must agree for this long to set the time back, unless that undoes a leap."""
NOTE_S = 10.0
GATEWAYS_AGREED_MIN = 3

GatewayTime = tuple[float, int]
"""The median time of the gateways that a node hears, and how many agree with it."""


class Correction(NamedTuple):
    """A step back that makes the windows after it a mistake."""

    step_s: float
    seen: bool
    """Whether running nodes saw the leap that it undoes."""
    waited_s: float = 0.0
    """How long the nodes went on by the old time, or by none, before they believed it."""


class _Peer(NamedTuple):
    asked_s: float
    heard_s: float
    wall_s: float
    witnessed_s: float | None
    gateways: list[float]
    """An offset for each gateway that agrees with the median of those that it hears."""


@dataclass
class _Insisting:
    """Nodes and gateways keep agreeing on a time that the site has passed."""

    offset_s: float
    since_s: float
    last_s: float
    corrects: bool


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
    since_s: float
    leapt_after_s: float | None
    """If it began with a leap, for how long the time before it had stood."""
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
        self.correction: Correction | None = None
        """Set if taking up the present time calls for a retraction."""
        self.left_offset_s: float | None = None
        """The offset that this node last ran with, if its machine has not been booted since."""
        self.has_lone_cell = False
        """Whether this node is some cell's only replica, and so must make its own retractions."""
        self._applied = self.timeline.retractions
        self._state: _Unset | _Agreed | _Witnessed = _Unset()
        self._alone = alone
        self._made_s = made_s
        self._silence_s = silence_s
        self._kept_offset_s: float | None = None
        self._peers: dict[str, _Peer] = {}
        self._timelines: dict[str, Timeline] = {}
        self._gateways = GatewayClocks()
        self._listening_s: float | None = None
        self._insisting: _Insisting | None = None
        self._in_term = False

    @property
    def witnessed(self) -> bool:
        return isinstance(self._state, _Witnessed)

    @property
    def restart_due(self) -> bool:
        """Whether the retractions are no longer those that this node's files have undergone."""
        return self.timeline.retractions != self._applied

    @property
    def retracting(self) -> bool:
        """Whether a report that is taken now might be set aside with the windows of a wrong time."""
        return self.correction is not None or self.restart_due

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
        return None if self.retracting else now_s

    def kept_s(self, monotonic_s: float) -> float | None:
        """The latest time that two nodes' own clocks have agreed on, run on. No clock can set it back."""
        return None if self._kept_offset_s is None else monotonic_s + self._kept_offset_s

    def stood_s(self, monotonic_s: float) -> float:
        """For how long the time has been witnessed without a step."""
        return monotonic_s - self._state.since_s if isinstance(self._state, _Witnessed) else 0.0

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
            self._peers[peer] = _Peer(
                asked_s, monotonic_s, wall_s - at_s, witnessed_s and witnessed_s - at_s, theirs
            )
            self._decide(monotonic_s)

    def hear_timeline(self, peer: str, timeline: Timeline) -> None:
        if self._timelines.get(peer) != timeline:
            self._timelines[peer] = timeline
            self.timeline = self.timeline.merged(timeline)

    def inherit(self, timeline: Timeline, witnessed_s: float) -> None:
        """For a node that has no window yet. Its cells may share no node with those that know the past."""
        if (timeline.end_s or math.inf) <= min(witnessed_s, self.wall_s()) + STEP_S:
            self.timeline = self.timeline.merged(timeline)

    def hear_gateway(self, gateway: str, sent_s: float, monotonic_s: float, gained_s: int = 0) -> None:
        self._gateways.hear(gateway, sent_s, monotonic_s, gained_s)
        if not self.witnessed and sent_s >= EARLIEST_S:
            self._decide(monotonic_s)

    def gateways_offset_s(self, monotonic_s: float) -> float | None:
        """The median over the gateways heard lately."""
        return self._gateways.recent(monotonic_s).median_s

    def gateways_agreed_s(self, monotonic_s: float) -> float | None:
        """Their time, if enough agree on it to show that none has drifted: each would in its own way."""
        recent = self._gateways.recent(monotonic_s)
        at_s = recent.median_s
        agreed = at_s is not None and recent.have_a_time() and recent.agreeing(at_s) >= GATEWAYS_AGREED_MIN
        return monotonic_s + at_s if at_s is not None and agreed else None

    def gateway_time(self, monotonic_s: float) -> GatewayTime | None:
        """For a peer that hears few gateways itself."""
        recent = self._gateways.recent(monotonic_s)
        return None if (at_s := recent.median_s) is None else (monotonic_s + at_s, recent.agreeing(at_s))

    def confirmed_since(self, since_s: float, monotonic_s: float) -> bool:
        """Whether a majority of nodes keep this time and gateways bear it out, by what was heard since then.

        What was heard earlier proves nothing: a paused machine cannot tell how long ago that was.
        """
        offset_s, peers = self._state.offset_s, self._recent_peers(monotonic_s)
        agreed = sum(peer.asked_s >= since_s and _near(peer.witnessed_s, offset_s) for peer in peers)
        majority = 2 * (1 + agreed) > 1 + len(peers) and (agreed > 0 or self._alone())
        gateways = self._gateways.since(max(since_s, monotonic_s - GATEWAY_MEMORY_S))
        if not self._gateways.recent(monotonic_s):  # No gateway calls a retired node.
            gateways = Offsets(
                sorted(at for peer in peers if peer.asked_s >= since_s for at in peer.gateways)
            )
        return offset_s is not None and majority and gateways.bear_out(offset_s)

    def _follows(self, own: float, monotonic_s: float) -> bool:
        """The common case of a lone node, which has no heartbeat to decide on."""
        match self._state:
            case _Witnessed(offset_s, noted=(noted_s, _)):
                return abs(own - offset_s) <= OWN_CLOCK_S and monotonic_s - noted_s < NOTE_S
        return False

    def _recent_peers(self, monotonic_s: float) -> list[_Peer]:
        return [peer for peer in self._peers.values() if monotonic_s - peer.heard_s < PEER_MEMORY_S]

    def _decide(self, monotonic_s: float) -> None:
        self._listening_s = monotonic_s if self._listening_s is None else self._listening_s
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
            chosen = self._break_tie(state.offset_s, voices, peers, monotonic_s) if peers else None
        else:
            chosen = self._run_on(state.offset_s, middle, kept, monotonic_s)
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
        last_s, gateways = self.last_s, self._gateways.recent(monotonic_s)
        earliest = last_s - STEP_S - monotonic_s
        possible = gateways.at_least(earliest)  # The others have booted with a time that they saved.
        for offset in (voices if len(voices) > 1 else []) if middle is None else [middle, *voices]:
            witnesses = possible if offset >= earliest else gateways
            if witnesses.bear_out(offset) and self._may_be(offset, monotonic_s):
                return offset
        unset = monotonic_s + max(voices) < max(last_s - STEP_S, EARLIEST_S)
        if unset and (len(voices) > 1 or self._alone()) and (theirs := gateways.median_s) is not None:
            return theirs if monotonic_s + theirs >= last_s else None
        assert self._listening_s is not None
        if middle is None or monotonic_s - self._listening_s < self._silence_s:
            return None
        contradicted = possible.at_least(last_s - monotonic_s).have_a_time()
        contradicted |= any(last_s - monotonic_s <= voice < middle - STEP_S for voice in voices)
        follows_on = -STEP_S <= monotonic_s + middle - last_s <= FOLLOWS_ON_S
        insisting = self._insisted(middle, monotonic_s)
        return middle if follows_on and not contradicted and not (insisting and insisting.corrects) else None

    def _run_on(self, present: float, middle: float, kept: list[float], monotonic_s: float) -> float | None:
        """The offset to go on with, or None for the same."""
        if _near(middle, present) or any(_near(middle, each) for each in kept):
            return middle
        return (
            middle
            if self._may_step(present, middle, self._gateways.recent(monotonic_s), monotonic_s)
            else None
        )

    def _break_tie(
        self, present: float, voices: list[float], peers: list[_Peer], monotonic_s: float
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
        return best if self._may_step(present, best, gateways, monotonic_s) else None

    def _may_step(self, present: float, offset_s: float, gateways: Offsets, monotonic_s: float) -> bool:
        """Whether more gateways have this time than the present one, and the timeline allows it."""
        preferred = gateways.bear_out(offset_s) and gateways.agreeing(offset_s) > gateways.agreeing(present)
        return preferred and self._may_be(offset_s, monotonic_s)

    def _may_be(self, offset_s: float, monotonic_s: float) -> bool:
        """Whether the timeline allows this time, on which nodes and gateways agree."""
        time_s, insisting = monotonic_s + offset_s, self._insisted(offset_s, monotonic_s)
        passed = time_s >= (self.timeline.end_s or 0) - STEP_S and not (insisting and insisting.corrects)
        if passed or self._undoes_leaps(offset_s, monotonic_s):
            return True
        if not insisting:
            corrects = self.timeline.may_undo_a_gap(time_s, self._made_s)
            insisting = self._insisting = _Insisting(offset_s, monotonic_s, monotonic_s, corrects)
        insisting.offset_s, insisting.last_s = offset_s, monotonic_s
        return monotonic_s - insisting.since_s >= INSIST_S

    def _insisted(self, offset_s: float, monotonic_s: float) -> _Insisting | None:
        insisting = self._insisting
        unbroken = insisting and monotonic_s - insisting.last_s < GATEWAY_MEMORY_S
        return insisting if insisting and unbroken and _near(insisting.offset_s, offset_s) else None

    def _step_back_s(self, offset_s: float, monotonic_s: float) -> float:
        state = self._state
        before = state.offset_s if isinstance(state, _Witnessed) else (self.timeline.end_s or 0) - monotonic_s
        return before - offset_s

    def _undoes_leaps(self, offset_s: float, monotonic_s: float) -> bool:
        return self.timeline.undoes_leaps(self._step_back_s(offset_s, monotonic_s), not self.witnessed)

    def _adopt(self, offset_s: float, monotonic_s: float) -> None:
        if isinstance(state := self._state, _Witnessed) and _near(offset_s, state.offset_s):
            state.offset_s = offset_s
            return
        self._note(monotonic_s, every_s=0.0)
        step_s, insisting = self._step_back_s(offset_s, monotonic_s), self._insisted(offset_s, monotonic_s)
        if not self._shares_timeline():
            self.correction = None
        elif self._undoes_leaps(offset_s, monotonic_s):
            self.correction = Correction(step_s, seen=True)
        elif insisting and insisting.corrects and monotonic_s - insisting.since_s >= INSIST_S - STEP_S:
            waited_s = monotonic_s - insisting.since_s  # With no time to go on by, the timeline stood still.
            self.correction = Correction(step_s + waited_s * (not self.witnessed), False, waited_s)
        else:
            self.correction = None
        leapt_after_s = self.stood_s(monotonic_s) if self.witnessed and step_s < -STEP_S else None
        if not self.witnessed and self._returned_while_down(offset_s):
            leapt_after_s = 0.0
        self._state, self._insisting = _Witnessed(offset_s, monotonic_s, leapt_after_s), None

    def _returned_while_down(self, offset_s: float) -> bool:
        """The machine's monotonic clock shows such a jump as well as a running node's would.

        After a reboot the gateways' can. Few may have been heard, so the jump must then be the very one.
        """
        if (doubted := self.timeline.in_doubt()) is None:
            return False
        if self.left_offset_s is not None:
            return offset_s - self.left_offset_s > STEP_S
        return doubted.is_undone_by(self._gateways.gained_s(offset_s))

    def _shares_timeline(self) -> bool:
        """A node that holds no cell hears the time, but nothing of retractions."""
        return bool(self._timelines) or self.has_lone_cell or self._alone()

    def _note(self, monotonic_s: float, every_s: float = NOTE_S) -> None:
        """Extends the timeline now and then."""
        state = self._state
        if not isinstance(state, _Witnessed) or self.restart_due:
            return
        if not self._in_term and self._shares_timeline():
            self._in_term, self.timeline = True, self.timeline.in_next_term()
        if self.correction:  # Peers that have yet to follow know it by the length of the gap.
            return
        now_s = monotonic_s + state.offset_s
        noted_s, since_s = state.noted or (-math.inf, now_s)
        if monotonic_s - noted_s >= every_s:
            stretch = Stretch(int(min(since_s, now_s)), int(now_s))
            if state.leapt_after_s is not None and not state.noted:
                stretch = stretch._replace(
                    leapt=True,
                    stood_s=int(state.leapt_after_s),
                    led_s=int(self._gateways.jumped_s(state.offset_s, monotonic_s)),
                )
            self.timeline = self.timeline.extended(stretch)
            state.noted = monotonic_s, now_s


def _near(one: float | None, other: float | None) -> bool:
    return one is not None and other is not None and abs(one - other) <= AGREEMENT_S
