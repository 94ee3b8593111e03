"""A hub's clock. Like a gateway's, it counts only once another has agreed with it, and is never set.

Agreement allows it to be seconds off, and one fast hub would date every hub's messages. So a hub goes by the
monotonic clock and an *origin*, which it moves just as far as the nodes' answers show it to be wrong.
"""

import math
import statistics
import time
from pathlib import Path

from vicinal.core.reports.report import SKEW_S_MAX, TOLERANCE_S, Receipt
from vicinal.gateway.clock import Clock
from vicinal.gateway.inputs.receiver import elapsed_s
from vicinal.gateway.memo import Memo
from vicinal.gateway.notices import Notices
from vicinal.hub.filing import Now

STEP_S_MAX = 0.25
"""Of a longer time between two looks, only this much counts as awake."""
PAUSE_S = 2.5
WAKING_S = 0.5
"""What is read this soon after a pause may have waited through it, since a paused kernel times nothing."""
NODE_MEMORY_S = 30.0
NOTED_S, TOLD_S = 0.05, 0.5
"""A move of the origin is saved once it is over the first. The operator hears of an error over the second."""


class HubClock:
    def __init__(self, data_dir: Path, notices: Notices) -> None:
        self._clock, self._notices = Clock(), notices
        self._memo: Memo[tuple[str, float]] = Memo(data_dir / "clock", tuple[str, float], notices)
        (boot, origin_s), basis = self._memo.read() or ("", 0.0), self._clock.basis
        self._by_nodes = boot == basis.boot and abs(origin_s - basis.origin_s) < TOLERANCE_S
        """Whether the nodes have agreed with it, perhaps in an earlier process of this boot."""
        self._origin_s = self._saved_s = origin_s if self._by_nodes else basis.origin_s
        self._origins: dict[int, tuple[float, float]] = {}
        """By node: the origin that fits its answers, and when it last gave one."""
        self._by_twin = self._is_refuted = False
        self._seen_s, self.awake_s, self._woke_s = elapsed_s(), 0.0, -math.inf
        self.pauses = 0

    def now(self) -> Now:
        """Call it often, and before anything is dated."""
        step_s = (seen_s := elapsed_s()) - self._seen_s
        self._seen_s, self.awake_s = seen_s, self.awake_s + min(step_s, STEP_S_MAX)
        if step_s > PAUSE_S:
            self.pauses, self._woke_s = self.pauses + 1, seen_s
        if self._clock.look():
            self._notices.tell(
                "jump", f"the clock jumped by {self._clock.jump_s + self._clock.slew_s:+,.0f} s"
            )
            self._clock, self._by_twin, self._is_refuted = Clock(), False, False
            self._prove(False)
        clock = self._clock.basis.boot, self._clock.basis.origin_s
        return Now(self.wall_s(), self._by_nodes or self._by_twin, self.awake_s, clock)

    def wall_s(self) -> float:
        return time.monotonic() + self._origin_s if self._by_nodes or self._by_twin else time.time()

    def may_have_waited(self, waited_s: float, unseen_s: float) -> bool:
        """Whether what is read now may have come long ago. See `server.Owner.take`."""
        now_s = elapsed_s()
        return max(waited_s, now_s - self._seen_s) > PAUSE_S or now_s - self._woke_s < max(WAKING_S, unseen_s)

    @property
    def basis(self) -> object:
        """It changes when the clock jumps."""
        return self._clock

    def proved_s(self) -> float:
        """`State.proved_s`"""
        return self.wall_s() if self._by_nodes else 0.0

    def hear_twin(self, proved_s: float) -> None:
        """Until a node answers, it goes by the twin's frame that came quickest."""
        if proved_s and not self._is_refuted and abs(time.time() - proved_s) <= SKEW_S_MAX / 2:
            if not self._by_nodes:
                origin_s = proved_s - time.monotonic()
                self._origin_s = max(self._origin_s, origin_s) if self._by_twin else origin_s
            self._by_twin = True

    def hear_node(self, node: int, nodes: int, sent_s: float, took_s: float, receipt: Receipt) -> None:
        """For a batch that was sent at `sent_s`, under the present `basis`."""
        held_s = receipt.held_s if 0 < receipt.held_s <= took_s else 0.0
        ahead_s = (
            self._clock.judge(sent_s + held_s, took_s - held_s, receipt.now_s) if receipt.now_s else None
        )
        if ahead_s is None:
            return
        if self._clock.is_refuted(node, nodes, ahead_s):
            self._by_twin, self._is_refuted = False, True
            self._prove(False)
        if ahead_s:
            text = f"the clock is {abs(ahead_s):,.0f} s {_way(ahead_s)} a central node's: set it"
            self._notices.tell("clock", text)
        else:
            self._follow(node, sent_s + held_s - receipt.now_s, sent_s + took_s - receipt.now_s)
            self._is_refuted = False
            self._prove(True)

    def _follow(self, node: int, least_s: float, most_s: float) -> None:
        """Takes the bounds on how far the machine is ahead of a node. Its own time breaks a tie."""
        at_s = time.monotonic()
        own_s = time.time() - at_s
        origins = {name: each for name, each in self._origins.items() if at_s - each[1] < NODE_MEMORY_S}
        before_s = origins[node][0] if node in origins else self.wall_s() - at_s
        self._origins = origins | {node: (min(max(before_s, own_s - most_s), own_s - least_s), at_s)}
        votes = [each[0] for each in self._origins.values()]
        self._origin_s = statistics.median(votes if len(votes) % 2 else [*votes, own_s])
        if abs(ahead_s := own_s - self._origin_s) > TOLD_S:
            text = f"the clock is {abs(ahead_s):.1f} s {_way(ahead_s)} the nodes', so it goes by theirs"
            self._notices.tell("clock", f"{text}: set it")
        else:
            self._notices.withdraw("clock")

    def _prove(self, is_proved: bool) -> None:
        if not is_proved:
            self._origins = {}
        if is_proved != self._by_nodes or (is_proved and abs(self._origin_s - self._saved_s) > NOTED_S):
            self._by_nodes, self._saved_s = is_proved, self._origin_s
            self._memo.write((self._clock.basis.boot, self._origin_s) if is_proved else ("", 0.0))


def _way(ahead_s: float) -> str:
    return "ahead of" if ahead_s > 0 else "behind"
