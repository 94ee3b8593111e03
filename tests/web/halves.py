"""A city of two districts, each a cell, with addresses and a school. One of its three nodes is down."""

import json
from contextlib import contextmanager
from dataclasses import replace

import numpy as np

from tests.api.rig import Protocol, Rig
from tests.outages.grid import Cell, Town
from tests.outages.lists import contents_of, write_list
from tests.publisher.town import KnownErrors
from vicinal.core.errors import Unavailable
from vicinal.core.settings.configuration import District
from vicinal.publisher.publisher import Publisher
from vicinal.recording.places import read_places
from vicinal.site.plan import Contents
from vicinal.site.site import Site

NAMES = {"west": "Saint Kevin's and Merchants Quay West", "east": "São João de Donaudampfschifffahrtsviertel"}
SCHOOL = "Saint Anne's School"
FEEDER = ["g21", "g22", "g23"]
WEST, EAST = ([f"g{x}{y}" for x in columns for y in range(6)] for columns in (range(3), range(3, 6)))
SPOT = "point=50.0054,5.0084"
"""Where gateway g22 stands."""
SIZES = {"desktop": {"width": 1366, "height": 768}, "phone": {"width": 375, "height": 667}}


class Vague(KnownErrors):
    """Takes silent PM2.5 sensors for clean, and leaves room for a fire."""

    def estimate(self, window, seen):
        known = super().estimate(window, seen)
        smoke = self.layout.row_channel[known.rows] == 1
        holes = [
            replace(hole, covariance=hole.covariance * 150**2)
            if self.layout.total_channel[hole.total] == 1
            else hole
            for hole in known.holes
        ]
        return replace(known, mean=np.where(smoke, 5.8, known.mean), sd=np.where(smoke, 150, 1), holes=holes)


def rule(name, threshold, kind="pm25", average_s=10, duration_s=30, **more):
    """As alerts.toml has it."""
    terms = {"name": name, "kind": kind, "threshold": threshold, "average_s": average_s} | more
    lines = (f"{key} = {json.dumps(value)}" for key, value in (terms | {"duration_s": duration_s}).items())
    return "\n".join(["[[rules]]", *lines, ""])


@contextmanager
def halves(folder, clock, *rules, estimator=KnownErrors, sensor_list=write_list):
    """With no `rules`, its publishers have those of `Town`."""
    listed = contents_of(sensor_list(folder / "list.csv"))
    (folder / "places.csv").write_text(f"place_id,lat,lon\n{SCHOOL},50.0122,5.0190\n")
    contents = Contents(
        listed.city,
        districts={key: District(name) for key, name in NAMES.items()},
        places=read_places(folder / "places.csv", None),
        labels=listed.labels,
    )
    town = Town(rig := Rig(folder / "site", city=contents, sensors_max=120), clock)
    if rules:
        (rig.site.path / "alerts.toml").write_text("\n".join(["default_rules = false", *rules]))
        rig.site = Site.open(rig.site.path)
        for each in rig.site.newest.cells:
            configuration = rig.site.of_cell(each.id, None)
            cell = town.cells[each.id] = Cell(configuration.layout)
            cell.publisher = Publisher(cell.layout, configuration.rules)
            cell.publisher.estimator = estimator(cell.layout)
    with rig:
        rig.stop("n3")
        rig.cut.add("n3")
        yield town


def lose(town, monkeypatch, district):
    """From now on, nothing of that district's cell can be confirmed."""
    [cell], holds = (
        (each.id for each in town.rig.site.newest.cells if district in each.districts),
        Protocol.holds,
    )

    async def unless_lost(self, claim):
        if claim.cell == cell:
            raise Unavailable("no majority")
        return await holds(self, claim)

    async def check(self, node, claims, usual=Protocol._check):
        return [
            ok and claim.cell != cell
            for claim, ok in zip(claims, await usual(self, node, claims), strict=False)
        ]

    monkeypatch.setattr(Protocol, "holds", unless_lost)
    monkeypatch.setattr(Protocol, "_check", check)
