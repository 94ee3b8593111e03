"""A hub's clock. Like a gateway's, it counts only once another has agreed with it, and is never set."""

import math
import time
from pathlib import Path

from vicinal.core.reports.report import SKEW_S_MAX, Receipt
from vicinal.gateway.clock import JUMP_S, Clock
from vicinal.gateway.inputs.receiver import elapsed_s
from vicinal.gateway.memo import Memo
from vicinal.gateway.notices import Notices
from vicinal.hub.filing import Now

STEP_S_MAX = 0.25
"""Of a longer time between two looks, only this much counts as awake."""
PAUSE_S = 2.5
WAKING_S = 0.5
"""A request that is read this soon after a pause may have waited through it."""


class HubClock:
    def __init__(self, data_dir: Path, notices: Notices) -> None:
        self._clock, self._notices = Clock(), notices
        self._memo: Memo[tuple[str, float]] = Memo(data_dir / "clock", tuple[str, float], notices)
        (boot, origin_s), basis = self._memo.read() or ("", 0.0), self._clock.basis
        self._by_nodes = boot == basis.boot and abs(origin_s - basis.origin_s) < JUMP_S
        """Whether the nodes have agreed with it, perhaps in an earlier process of this boot."""
        self._by_twin = self._is_refuted = False
        self._seen_s, self._awake_s, self._woke_s = elapsed_s(), 0.0, -math.inf
        self.pauses = 0

    def now(self) -> Now:
        """Call it often, and before anything is dated."""
        step_s = (seen_s := elapsed_s()) - self._seen_s
        self._seen_s, self._awake_s = seen_s, self._awake_s + min(step_s, STEP_S_MAX)
        if step_s > PAUSE_S:
            self.pauses, self._woke_s = self.pauses + 1, seen_s
        if self._clock.look():
            self._notices.tell(
                "jump", f"the clock jumped by {self._clock.jump_s + self._clock.slew_s:+,.0f} s"
            )
            self._clock, self._by_twin, self._is_refuted = Clock(), False, False
            self._prove(False)
        return Now(time.time(), self._by_nodes or self._by_twin, self._awake_s)

    def may_have_waited(self) -> bool:
        """Whether what is read now may have come long ago."""
        now_s = elapsed_s()
        return now_s - self._seen_s > PAUSE_S or now_s - self._woke_s < WAKING_S

    @property
    def basis(self) -> object:
        """It changes when the clock jumps."""
        return self._clock

    def proved_s(self) -> float:
        """`State.proved_s`"""
        return time.time() if self._by_nodes else 0.0

    def hear_twin(self, proved_s: float) -> None:
        if proved_s and not self._is_refuted:
            self._by_twin |= abs(time.time() - proved_s) <= SKEW_S_MAX / 2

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
            way = "ahead of" if ahead_s > 0 else "behind"
            self._notices.tell("clock", f"the clock is {abs(ahead_s):,.0f} s {way} a central node's: set it")
        else:
            self._notices.withdraw("clock")
            self._is_refuted = False
            self._prove(True)

    def _prove(self, is_proved: bool) -> None:
        if is_proved != self._by_nodes:
            self._by_nodes, basis = is_proved, self._clock.basis
            self._memo.write((basis.boot, basis.origin_s) if is_proved else ("", 0.0))
