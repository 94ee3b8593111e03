"""A replica's peers: asking them, and what they last said of themselves."""

from collections import defaultdict, deque
from collections.abc import Callable, Collection
from functools import partial
from typing import TypeVar

from vicinal.aio import Background, first_good, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.replication.interfaces import Network, ReplicaConfig, Traffic
from vicinal.replication.messages import Heartbeat, Hello, Reply, Request, SourceRequest
from vicinal.replication.timeline import Timeline
from vicinal.replication.trust import Windows

R = TypeVar("R")
TIMEOUT_S = 5.0
PROMPT_S = 0.25
PROMPT_ROUND_TRIPS = 4
"""A peer that leaves a heartbeat unanswered for longer than both loses its turn."""
PROMPT_PATIENCES = 0.2
"""A large site's peers get longer, as a close keeps them busy."""
IDLE_S = 2.0
"""Loops with nothing to do wake together at multiples of this, since each waking costs more than its work."""
SLOW_LINK_S, SLOW_LINK_MEMORY_S = 0.25, 20.0
"""A slow link is remembered, since it may be so full at a close that no heartbeat gets through."""
BREAK_S = 3.0
"""With no peer heard for this long, gateways may have been turned away."""
REACHABLE_S = 4.0
"""With no peer heard for this long, requests are refused at once."""


class Peers:
    def __init__(
        self,
        config: ReplicaConfig,
        network: Network,
        background: Background,
        timeline: Callable[[], Timeline] = Timeline,
        traffic: Traffic | None = None,
        patience_s: Callable[[], float] = lambda: 0.0,
    ) -> None:
        self._patience_s = patience_s
        self.traffic = traffic or Traffic()
        self._timeline = timeline
        self._doubles: dict[str, tuple[float, float]] = {}
        self._config = config
        self._network = network
        self._background = background
        self._heard: dict[str, tuple[float, Heartbeat]] = {}
        self._greeted_s: dict[str, float] = {}
        self._round_trips_s: dict[str, deque[float]] = defaultdict(lambda: deque([0.0], maxlen=12))
        self._seated = set(config.peers)
        self._answered_s = self._since_s = self._slow_link_s = float("-inf")

    async def ask(self, peer: str, request: Request, expected: type[R], timeout_s: float = TIMEOUT_S) -> R:
        reply = await self._call(peer, request, timeout_s)
        if not isinstance(reply, expected):
            raise Unavailable(f"{peer} answered {type(request).__name__} with {type(reply).__name__}")
        return reply

    async def ask_any(
        self,
        request: Request,
        good: Callable[[Reply], bool] = lambda _: True,
        stagger_s: float = 0.0,
        timeout_s: float = TIMEOUT_S,
    ) -> Reply:
        """One peer's reply. With this replica's own, that is a majority.

        After a poor one it waits for a better only briefly, since the other peer may be cut off.
        """
        prompt = self.prompt()
        order = sorted(self._config.peers, key=lambda peer: not (peer in prompt and prompt[peer].able))
        calls = [partial(self._call, peer, request, timeout_s) for peer in order]
        settle_s = max(map(self._prompt_s, order), default=0.0) if len(prompt) == len(order) else 0.0
        return await first_good(self._background, calls, good, stagger_s, settle_s=settle_s)

    def change(self, peers: Collection[str]) -> None:
        """From now on only these count, even in the answers to what has already been asked."""
        self._seated = set(peers)
        for known in self._heard, self._round_trips_s:
            for peer in known.keys() - self._seated:
                del known[peer]

    async def _call(self, peer: str, request: Request, timeout_s: float) -> Reply:
        was_source = peer in self._config.sources and isinstance(request, SourceRequest)
        reply = await self._network.call(peer, self._config.cell, request, timeout_s)
        if peer not in self._seated and not was_source:
            raise Unavailable(f"{self._config.node} and {peer} no longer share cell {self._config.cell}")
        return reply

    async def greet(self, peer: str, returns_known: tuple[str, int] = ("", 0)) -> Heartbeat:
        """One heartbeat."""
        self._greeted_s[peer] = asked_s = monotonic_s()
        try:
            heartbeat = await self.ask(
                peer, Hello(self._config.node, self._config.process, returns_known), Heartbeat, REACHABLE_S
            )
            self._check_fit(peer, heartbeat)
        except Unavailable:
            self._heard.pop(peer, None)
            raise
        finally:
            del self._greeted_s[peer]
        self._since_s, self._answered_s = self.reachable_since_s(), monotonic_s()
        self._heard[peer] = (self._answered_s, heartbeat)
        self._note_round_trip(peer, self._answered_s - asked_s)
        return heartbeat

    def round_trip_s(self, peer: str) -> float:
        """A mean, since a narrow link delays only the few heartbeats that follow a close."""
        return sum(self._round_trips_s[peer]) / len(self._round_trips_s[peer])

    def has_slow_link(self) -> bool:
        """Whether a few round trips in a row to one peer have lately taken far longer than to another."""
        return monotonic_s() - self._slow_link_s < SLOW_LINK_MEMORY_S

    def _note_round_trip(self, peer: str, round_trip_s: float) -> None:
        self._round_trips_s[peer].append(round_trip_s)
        least_s = {each: min(list(self._round_trips_s[each])[-3:]) for each in self._config.peers}
        if least_s[peer] > SLOW_LINK_S + 2 * min(least_s.values()):
            self._slow_link_s = monotonic_s()

    def reachable_since_s(self) -> float:
        """Since when some peer has answered without a break. During a break, it is now."""
        broken = self._config.peers and monotonic_s() - self._answered_s > BREAK_S
        return monotonic_s() if broken else self._since_s

    def greeted_by(self, hello: Hello) -> str:
        """The process that answers at the greeter's address. A greeter that is another one is noted."""
        listed = self.heard().get(hello.node)
        if listed and listed.process != hello.process:
            self._note_double(hello.node)
        return listed.process if listed else ""

    def problems(self) -> list[str]:
        now_s = monotonic_s()
        return [
            f"two processes run as node {node}; stop the one that is not at its address in site.toml"
            for node, (since_s, last_s) in self._doubles.items()
            if last_s - since_s > REACHABLE_S > now_s - last_s
        ]

    def _check_fit(self, peer: str, heartbeat: Heartbeat) -> None:
        """Raises unless the peer may count as heard.

        Two processes of one node would make a false majority.
        """
        if heartbeat.yours not in ("", self._config.process):
            self._note_double(self._config.node)
            raise Unavailable(f"{peer} knows another process as {self._config.node}")
        if not self._timeline().may_work_with(heartbeat.timeline):
            raise Unavailable(f"{peer} and {self._config.node} have yet to take up the same time")

    def _note_double(self, node: str) -> None:
        now_s = monotonic_s()
        since_s, last_s = self._doubles.get(node, (now_s, now_s))
        self._doubles[node] = (since_s if now_s - last_s < REACHABLE_S else now_s, now_s)

    def heard(self) -> dict[str, Heartbeat]:
        since_s = monotonic_s() - REACHABLE_S
        return {peer: heartbeat for peer, (at_s, heartbeat) in self._heard.items() if at_s > since_s}

    def prompt(self) -> dict[str, Heartbeat]:
        now_s = monotonic_s()
        return {
            peer: said
            for peer, said in self.heard().items()
            if now_s - self._greeted_s.get(peer, now_s) < self._prompt_s(peer)
            or self.traffic.is_arriving(peer)
        }

    def _prompt_s(self, peer: str) -> float:
        return max(
            PROMPT_S, PROMPT_ROUND_TRIPS * self.round_trip_s(peer), PROMPT_PATIENCES * self._patience_s()
        )

    def able_count(self) -> int:
        return sum(heartbeat.able for heartbeat in self.heard().values())

    def check_reachable(self) -> None:
        if self._config.peers and not self.heard():
            peers = " or ".join(self._config.peers)
            raise Unavailable(f"no majority: {self._config.node} cannot reach {peers}")

    def trusted(self) -> Windows:
        """The windows that some reachable peer may vote on."""
        if not self._config.peers:
            return Windows().and_from(0)
        theirs = (said.regained.and_from(said.trusted_from) for said in self.heard().values())
        return Windows.of(each for windows in theirs for each in windows.ranges)

    def ahead(self, able: bool, patient: bool = False) -> dict[str, Heartbeat]:
        """The peers whose turn comes before ours: the able ones first, then in the cell's order.

        They must be prompt, or only heard if we are `patient`.
        """
        place = self._config.replicas.index
        ours = (not able, place(self._config.node))
        prompt = (self.heard() if patient else self.prompt()).items()
        return {peer: heartbeat for peer, heartbeat in prompt if (not heartbeat.able, place(peer)) < ours}
