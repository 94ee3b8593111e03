"""What a recording and a synthetic scenario both offer."""

import math
from collections.abc import Iterator, Mapping
from typing import NamedTuple, Protocol

import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage, Phase


class Frame(NamedTuple):
    """One window of the whole city. The arrays are (sensors, readings), in the city's order."""

    window: int
    truth: Floats  # float32; NaN where there is no possible reading
    dropped: Bools  # lost on the way to the gateway
    sent: Floats | None = None  # `truth` with the impossible values too, if there are any
    tallied: Mapping[int, tuple[list[float], int]] | None = None
    """By sensor, where the periods do not say it: all its values, and how many more it seems to lack."""


class Source(Protocol):
    """A city with its readings and outages. The readings lie in [start_s, end_s)."""

    @property
    def city(self) -> City: ...
    @property
    def outages(self) -> list[Outage]: ...
    @property
    def phases(self) -> list[Phase]: ...
    @property
    def start_s(self) -> int: ...
    @property
    def end_s(self) -> int: ...

    def windows(self, timing: Timing) -> Iterator[Frame]:
        """Every window of `window_range`, in order, the empty ones too."""


def kinds_of(source: Source) -> Kinds:
    """A source's table of kinds: its own `kinds`, if it has any, or the default."""
    return getattr(source, "kinds", DEFAULT_KINDS)


def window_range(source: Source, timing: Timing) -> range:
    return range(timing.window_at(source.start_s), math.ceil(source.end_s / timing.window_s))


def reads_every_period(source: Source, timing: Timing) -> bool:
    """Whether some sensor has readings in two periods running. If none has, its period is a longer one."""
    for frame in source.windows(timing):
        given = np.isfinite(frame.truth)
        if timing.readings == 1 or (given[:, 1:] & given[:, :-1]).any():
            return True
    return False
