"""What the hubs have told this node of their live windows, so that it need not guess when they are done."""

from vicinal.aio import monotonic_s
from vicinal.core.sensors.hub_list import BEAT_S, Watermark

SILENCE_S = 2 * BEAT_S
"""A hub that has not called for so long no longer counts."""


class HubWatermarks:
    def __init__(self) -> None:
        self._heard: dict[str, tuple[Watermark, float]] = {}
        """Each hub's last, and when it came."""

    def hear(self, hub: str, watermark: Watermark) -> None:
        self._heard[hub] = watermark, monotonic_s()

    def is_finished(self, window: int) -> bool:
        """Whether some hub has had all its reports of the window stored."""
        return any(window in each.finished for each in self._alive())

    def is_pending(self, window: int) -> bool:
        """Whether no hub has finished the window, and one still means to."""
        return self.is_any_reporting(window) and not self.is_finished(window)

    def is_any_reporting(self, window: int) -> bool:
        """Whether some hub still means to finish the window, even if another has."""
        return any(each.passed < window and window not in each.finished for each in self._alive())

    def _alive(self) -> list[Watermark]:
        return [each for each, heard_s in self._heard.values() if heard_s > monotonic_s() - SILENCE_S]
