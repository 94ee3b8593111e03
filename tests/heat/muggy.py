"""A town with thermometers and hygrometers, and other libraries' answers."""

import json
from dataclasses import replace
from pathlib import Path

import numpy as np

from tests.admin.editing import proposed, write
from tests.api.rig import W
from tests.outages.grid import grid_city
from tests.publisher.town import WINDOW, KnownErrors, reports
from vicinal.core.quantities.kinds import DEFAULT_KINDS, DERIVED, DERIVED_FROM
from vicinal.core.sensors.places import NO_PLACES
from vicinal.core.settings.configuration import CellConfiguration, SharedSettings
from vicinal.core.settings.layout import Layout
from vicinal.publisher.publisher import Publisher
from vicinal.replication.store import Value
from vicinal.results import codec

VECTORS = json.loads(Path(__file__).with_name("vectors.json").read_text())
KINDS = DEFAULT_KINDS.deriving(DERIVED)
TEMPERATURE, HUMIDITY = DERIVED_FROM


def muggy_city(side=4):
    """Of a gateway's six sensors, numbers 0 and 3 read temperature, and 2 and 5 humidity."""
    city = grid_city(side)
    return replace(city, kind=np.where(city.kind == 2, HUMIDITY, city.kind).astype(np.uint8))


def apply(site, window, rules):
    """As `vicinal apply`, which also records the settings that the site began with."""
    founding = site.founding
    (site.path / "alerts.toml").write_text(rules)
    return write(site, window, replace(proposed(site), founding=founding))


class Weather(KnownErrors):
    """Its estimates are right, and their errors are known."""

    def __init__(self, layout):
        super().__init__(layout)
        self.levels = np.array([30.0, 12, 0, 0, 60])

    def estimate(self, window, seen):
        found = super().estimate(window, seen)
        return replace(found, mean=self.levels[self.layout.row_channel[found.rows]])


class Cell:
    """A real publisher, in weather that is the same everywhere."""

    def __init__(self, configuration):
        self.layout = configuration.layout
        self.publisher, self.window = Publisher(self.layout, configuration.rules), WINDOW - 1
        self.publisher.estimator, self.publisher.configuration = Weather(self.layout), configuration

    @classmethod
    def of(cls, *rules, kinds=KINDS, places=NO_PLACES):
        layout = Layout(city := muggy_city(), len(city), kinds=kinds)
        return cls(CellConfiguration(layout, SharedSettings(kinds, rules), places=places))

    def reports(self, window, silent=(), **faults):
        city, levels = self.layout.city, self.publisher.estimator.levels
        values = [
            faults.get(name, levels[kind]) for name, kind in zip(city.sensor_ids, city.kind, strict=True)
        ]
        readings = np.repeat(np.float32(values)[:, None], self.layout.timing.readings, axis=1)
        return reports(self.layout, readings, [city.gateway_index.get(name) for name in silent], window)

    def publish(self, temperature, humidity, windows=1, silent=(), **faults):
        """`faults` are what some sensors read instead."""
        self.publisher.estimator.levels[[TEMPERATURE, HUMIDITY]] = temperature, humidity
        for _ in range(windows):
            self.window += 1
            block = self.publisher.first(self.window, self.reports(self.window, silent, **faults), [])
            self.publisher.absorb_block(block, [])
        assert not any(self.publisher.errors.values())
        return block


class Town:
    """Publishes every cell of a rig's site, one window after another."""

    def __init__(self, rig, clock, window=W):
        self.rig, self.clock, self.window, self.cells = rig, clock, window - 1, {}

    def publish(self, temperature, humidity, windows=1, **faults):
        site = self.rig.site
        for _ in range(windows):
            self.window += 1
            self.clock.set(self.window, site.settings.timing.window_s)
            for each in site.plan_at(self.window).cells:
                if (key := (each.id, site.due(self.window).name)) not in self.cells:
                    self.cells[key] = Cell(site.of_cell(*key))
                self.cells[key].window = self.window - 1
                block = self.cells[key].publish(temperature, humidity, **faults)
                value = Value(self.window, 1, b"", *codec.encode(block))
                self.rig.run(self.rig.commit(each.id, [value], each.replicas))
