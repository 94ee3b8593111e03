"""Judges when an answer is slow enough to ask another replica."""

import statistics
from collections import deque

ANSWERS_KEPT = 15
MEMORY_S = 3.0
SLOW_RATIO = 2
USUAL_S_MAX = 0.5


class Pace:
    """How long answers have lately taken. When every source is slow, asking more of them only adds load.

    Each answer is timed from when its own source was asked, so a source that is stuck does not count.
    """

    def __init__(self) -> None:
        self._answers: deque[tuple[float, float]] = deque(maxlen=ANSWERS_KEPT)

    def note(self, asked_s: float, answered_s: float) -> None:
        self._answers.append((answered_s, answered_s - asked_s))

    def slow_s(self, now_s: float) -> float:
        """An answer that takes longer than this is slower than the load explains."""
        recent = [took_s for at_s, took_s in self._answers if at_s > now_s - MEMORY_S]
        usual_s = statistics.median_low(recent + [0.0] * (ANSWERS_KEPT - len(recent)))
        return SLOW_RATIO * min(usual_s, USUAL_S_MAX)
