"""Part of a source: some of its sensors, or some of its time."""

from collections.abc import Iterator

import numpy as np

from vicinal.core.timing import Timing
from vicinal.recording.source import Frame, Source, kinds_of

PARTS = {"all": (0.0, 1.0), "early": (0.0, 0.6), "late": (0.6, 1.0)}
"""Methods are developed on the early part of a real recording, and judged on the late one."""


class Excerpt:
    def __init__(self, source: Source, sensors: np.ndarray | None = None, part: str = "all") -> None:
        self._source, self._sensors = source, np.arange(len(source.city)) if sensors is None else sensors
        self.city, self.phases, self.kinds = source.city.take(self._sensors), [], kinds_of(source)
        names = {"sensor": self.city.sensor_index, "gateway": self.city.gateway_index}
        self.outages = [each for each in source.outages if each.id in names[each.target]]
        length_s = source.end_s - source.start_s
        self.start_s, self.end_s = (source.start_s + round(share * length_s) for share in PARTS[part])

    def windows(self, timing: Timing) -> Iterator[Frame]:
        for frame in self._source.windows(timing):
            if timing.start_s(frame.window) >= self.end_s:
                return
            if timing.close_s(frame.window) > self.start_s:
                yield Frame(
                    frame.window, *(None if each is None else each[self._sensors] for each in frame[1:])
                )
