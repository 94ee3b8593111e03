"""A stand-in for the node of a cell's publishers."""

import asyncio

import numpy as np

from tests.admin.editing import decide
from tests.node.changing import city_of, rows_of
from vicinal.core.quantities.kinds import Kind
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.node.messages import worker as jobs
from vicinal.node.workers.main import CellState
from vicinal.replication.store import Value
from vicinal.results import codec
from vicinal.results.table import sensor_values
from vicinal.site import paths
from vicinal.site.provisioning.create import create_site
from vicinal.site.rosters import Rosters
from vicinal.site.site import Site
from vicinal.storage.store import SqliteStore
from vicinal.synth import make_city

CELL, START, TIMING = "p1-c1", 180_000_000, Timing(10, 10)


class Node:
    """The operator's site, and one worker that learns of edits from its data folder."""

    def __init__(self, root, gateways=9):
        self.site, self.data = (
            create_site(root / "site", make_city(gateways, 1), timing=TIMING),
            root / "data",
        )
        self.rows, self.blocks, self.random = rows_of(self.site.newest.city), {}, np.random.default_rng(1)
        assert self.site.founding
        self._runner = asyncio.Runner()
        self._store = self._runner.run(SqliteStore.open(self.data, CELL))
        own = Site.open(self.site.path, self.data)
        assert own.founding
        self.worker = CellState(own, CELL, self.data, Rosters(own))

    def edit(self, window, rows=None, told=True):
        decide(
            self.site, window, rows and city_of(rows), self.data / (paths.LEARNED if told else "elsewhere")
        )

    def reports(self, window, under=None, value=lambda sensor: 20.0, only=None):
        configuration = self.site.configurations[under - 1] if under else self.site.due(window)
        city, kinds = configuration.city, self.site.shared_settings(configuration).kinds
        rosters = [city.roster(at) for at, name in enumerate(city.gateway_ids) if not only or only(name)]
        return [
            Aggregator(roster, TIMING, kinds).close(window, np.float32([[value(s)] for s in roster.sensors]))
            for roster in rosters
        ]

    def publish(self, window, reports, overloaded=False, **limits):
        before = self.blocks.get(window)
        built = self.worker.handle(
            jobs.Build(window, before and (before.summary, before.detail), reports, [], overloaded, **limits)
        )
        self.blocks[window] = Value(
            window, before.serial + 1 if before else 1, b"", built.summary, built.detail
        )
        self._runner.run(self._store.commit([self.blocks[window]]))
        return self.worker.handle(jobs.Absorb(window, []))

    def row(self, window, sensor):
        """None if the block has no such row."""
        block = codec.decode(self.blocks[window].summary, self.blocks[window].detail)
        layout = self.site.layout(CELL, block.summary.configuration)
        if not (places := layout.city.places(sensor)):
            return None
        values = sensor_values(layout, block.sensors, 0.95, np.array(places), likely=True)
        names = "mean", "lo", "hi", "likely_hi", "observed", "reason"
        return {name: getattr(values, name).item() for name in names}

    def thermometer(self, gateway):
        return next(
            name for name, row in self.rows.items() if (row[0], row[2]) == (gateway, Kind.TEMPERATURE)
        )

    def close(self):
        self.worker.close()
        self._runner.run(self._store.close())
        self._runner.close()
