"""A square city of gateways, whose west and east halves are districts."""

import numpy as np

from tests.publisher.town import LEVELS, WINDOW, KnownErrors, reports
from vicinal.core.city import City
from vicinal.core.layout import Layout
from vicinal.core.rules import Rule
from vicinal.publisher.publisher import Publisher

RULES = (Rule("smoke", "pm25", 12.2, average_s=10),)
"""Readings are 12, so a few silent gateways leave it undecided."""


def grid_city(side=6, each=6):
    """Gateway `gXY` stands X steps east and Y north, 300 m apart."""
    east, north, slot = (axis.ravel() for axis in np.mgrid[:side, :side, :each])
    return City.from_columns(
        [f"s{x}{y}{z}" for x, y, z in zip(east, north, slot, strict=True)],
        [f"g{x}{y}" for x, y in zip(east, north, strict=True)],
        np.where(east < side // 2, "west", "east").tolist(),
        slot % 3,
        50 + 2.7e-3 * (north + 0.3 * np.sin(2 * np.pi * slot / each)),
        5 + 4.2e-3 * (east + 0.3 * np.cos(2 * np.pi * slot / each)),
    )


def whole(city):
    return Layout(city, len(city))


class Cell:
    """A real publisher, with an estimator whose errors are known."""

    def __init__(self, layout):
        self.layout, self.publisher = layout, Publisher(layout, RULES)
        self.publisher.estimator = KnownErrors(layout)

    def reports(self, window, silent=()):
        city = self.layout.city
        readings = np.repeat(LEVELS[city.kind, None], self.layout.timing.readings, axis=1).astype(np.float32)
        return reports(self.layout, readings, [city.gateway_index.get(name) for name in silent], window)

    def publish(self, window=WINDOW, silent=()):
        block = self.publisher.first(window, self.reports(window, silent), [])
        self.publisher.absorb_block(block, [])
        return block
