"""What the hubs have told this node of their live windows, so that it need not guess when they are done."""

from collections import deque

from vicinal.aio import monotonic_s
from vicinal.core.sensors.hub_list import BEAT_S, Watermark

SILENCE_S = 2 * BEAT_S
"""A hub that has not called for so long is no longer waited for."""
FINISHED_KEPT = 64


class HubWatermarks:
    def __init__(self) -> None:
        self._passed: dict[str, tuple[int, float]] = {}
        """By hub: its `Watermark.passed`, and when it last called."""
        self._finished = deque[int](maxlen=FINISHED_KEPT)

    def hear(self, hub: str, watermark: Watermark) -> None:
        self._passed[hub] = watermark.passed, monotonic_s()
        self._finished.extend([each for each in watermark.finished if each not in self._finished])

    def is_finished(self, window: int) -> bool:
        """Whether some hub has had all its reports of the window stored. Any other group is then silent."""
        return window in self._finished

    def is_pending(self, window: int) -> bool:
        """Whether no hub has finished the window, and one that is alive still means to."""
        since_s = monotonic_s() - SILENCE_S
        is_meant = any(passed < window and heard_s > since_s for passed, heard_s in self._passed.values())
        return is_meant and not self.is_finished(window)
