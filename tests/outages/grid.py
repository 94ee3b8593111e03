"""A square city of gateways, whose west and east halves are districts."""

import numpy as np

from tests.api.rig import W
from tests.publisher.town import LEVELS, WINDOW, KnownErrors, reports
from vicinal.core.sensors.city import City
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import Rule
from vicinal.publisher.publisher import Publisher
from vicinal.replication.store import Value
from vicinal.results import codec

RULES = (Rule("smoke", "pm25", 12.1, average_s=10),)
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
        self.publisher.estimator, self.unheard = KnownErrors(layout), ()

    def reports(self, window, silent=(), faulty=()):
        city = self.layout.city
        readings = np.repeat(LEVELS[city.kind, None], self.layout.timing.readings, axis=1).astype(np.float32)
        readings[np.isin(city.sensor_ids, faulty)] += 900
        readings[np.isin(city.sensor_ids, self.unheard)] = np.nan
        return reports(self.layout, readings, [city.gateway_index.get(name) for name in silent], window)

    def publish(self, window=WINDOW, silent=(), faulty=()):
        block = self.publisher.first(window, self.reports(window, silent, faulty), [])
        self.publisher.absorb_block(block, [])
        return block


class Town:
    """Publishes every cell of a rig's site, one window after another."""

    def __init__(self, rig, clock):
        self.rig, self.clock, self.window, self.cells = rig, clock, W - 1, {}
        self.unheard = ()
        """The ids that give no readings, though their gateways report."""

    def publish(self, windows=1, silent=(), deaf=(), faulty=()):
        for _ in range(windows):
            self.window += 1
            self.clock.set(self.window)
            for cell in self.rig.site.plan_at(self.window).cells:
                self.fill(cell.id, self.window, [*silent, *deaf], deaf, faulty)

    def fill(self, cell, window, silent=(), deaf=(), faulty=()):
        configuration = self.rig.site.of_cell(cell, self.rig.site.due(window).name)
        builder = self.cells.get(cell) or self.cells.setdefault(cell, Cell(configuration.layout))
        builder.publisher.configuration, builder.unheard = configuration, self.unheard
        builder.publisher.outages.heartbeats = dict.fromkeys(deaf, window)
        self._commit(cell, builder.publish(window, silent, faulty), 1)

    def deliver_late(self, window, faulty=()):
        for cell in self.rig.site.plan_at(window).cells:
            value, builder = (
                self.rig.run(self.rig.stores[cell.replicas[0], cell.id].value(window)),
                self.cells[cell.id],
            )
            block = codec.decode(value.summary, value.detail)
            self._commit(cell.id, builder.publisher.revise(block, builder.reports(window, (), faulty)), 2)

    def _commit(self, cell, block, serial):
        value = Value(block.summary.window, serial, b"", *codec.encode(block))
        self.rig.run(self.rig.commit(cell, [value], self.rig.site.cell(cell).replicas))
