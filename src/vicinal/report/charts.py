"""The geometry of the page's charts. They are plain SVG, so that the page prints, and needs no script."""

import itertools
import math
from collections.abc import Iterable, Iterator

import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.report.figures import Figure

LEFT, RIGHT, TOP, BOTTOM = 34, 316, 6, 116


class Scale:
    """A range with round ends, that holds some values."""

    def __init__(self, values: Iterable[float]) -> None:
        finite = [value for value in values if math.isfinite(value)] or [0.0]
        rough = (max(finite) - min(finite)) / 4 or max(abs(finite[0]) / 10, 1e-6)
        power = 10.0 ** math.floor(math.log10(rough))
        step = next(each * power for each in (1, 2, 5, 10) if each * power >= rough)
        first = math.floor(min(finite) / step + 0.25)  # A bound just under zero gets no tick of its own.
        self.ticks = [each * step for each in range(first, max(math.ceil(max(finite) / step), first + 1) + 1)]
        self._low = min(self.ticks[0], *finite)

    def share(self, value: float) -> float:
        return (value - self._low) / (self.ticks[-1] - self._low)

    def holds(self, value: float) -> bool:
        return 0 <= self.share(value) <= 1

    def y(self, value: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * self.share(value), 1)

    def line(self, values: Floats) -> str:
        """A path, which breaks where a value is missing."""
        return "".join(f"M{self._points(values, run)}h0" for run in _runs(np.isfinite(values)))

    def band(self, figure: Figure) -> str:
        low, high = figure.at_least, figure.at_most
        runs = _runs(np.isfinite(low + high))
        return "".join(f"M{self._points(low, run)} {self._points(high, run[::-1])}Z" for run in runs)

    def _points(self, values: Floats, places: list[int]) -> str:
        return " ".join(f"{x_of(at, len(values))},{self.y(float(values[at]))}" for at in places)


def x_of(place: int, points: int) -> float:
    return round(LEFT + (RIGHT - LEFT) * (place + 0.5) / points, 1)


def _runs(flags: Bools) -> Iterator[list[int]]:
    return (list(run) for true, run in itertools.groupby(range(len(flags)), flags.item) if true)
