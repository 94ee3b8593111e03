"""An export from a cell of many lists fetches few of them, and must give what it would with them all."""

from dataclasses import replace
from datetime import datetime

import pyarrow as pa
import pytest

from tests.admin.editing import decide
from tests.api.rig import Rig, W
from tests.node.changing import city_of, rows_of
from vicinal.api.query.catalog import Catalog
from vicinal.client import export
from vicinal.client.export import Choice, Export
from vicinal.results.selection import Selection
from vicinal.site.site import Site

EDITS = 12
STALE = W + 10 * EDITS + 5
"""A replica that lacked every edit published this window."""


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    """Each edit retires a sensor, adds one and moves one. The last leaves a district empty."""
    rig = Rig(tmp_path_factory.mktemp("edited") / "site")
    site, rows = rig.site, rows_of(rig.site.newest.city)
    for edit in range(1, EDITS + 1):
        del rows[f"s{23 + edit}"]
        rows[f"new{edit}"], rows["s9"][3] = list(rows["s10"]), rows["s9"][3] + 1e-4
        decide(site, W + 10 * edit, city_of(rows))
    rig.site = Site.open(site.path)
    with rig:
        for number in range(1, EDITS + 2):
            rig.publish(range(W + 10 * number - 10, W + 10 * number - 5), under=number)
        rig.publish([STALE], under=1)
        rig.publish(range(STALE + 1, W + 361))
        yield rig


def exported(rig, first, end, choice):
    """The rows, and how many lists were fetched."""
    client, asked = rig.client(), []
    get = client.transport.get
    client.transport.get = lambda path, *rest, **named: asked.append(path) or get(path, *rest, **named)
    tables = list(Export(client, first and first * 10, end and end * 10, choice).tables())
    rows = sorted(pa.concat_tables(tables).to_pylist(), key=repr) if tables else []
    return rows, sum("configuration=" in path for path in asked)


ALL = Choice(("sensor", "district", "place"), Selection(0.95))
CHOICES = {
    "all": ALL,
    "retired": replace(ALL, ids=("s24", "d/2")),
    "positions": replace(ALL, ids=("s9", "new3", "s25"), coordinates=True),
    "hours": replace(ALL, step="hour"),
    "hours' positions": replace(ALL, step="hour", coordinates=True),
}


@pytest.mark.parametrize("choice", CHOICES.values(), ids=CHOICES)
@pytest.mark.parametrize("period", [(None, None), (W + 30, W + 52), (STALE - 1, STALE + 2)])
def test_it_gives_the_same_rows(rig, monkeypatch, choice, period):
    rows, _ = exported(rig, *period, choice)
    monkeypatch.setattr(export, "FEW_LISTS", 1000)
    assert rows == exported(rig, *period, choice)[0]
    assert rows or (choice.step == "hour" and period[0])


@pytest.mark.parametrize("choice", CHOICES.values(), ids=CHOICES)
def test_it_fetches_no_list_of_another_period(rig, choice):
    first = W + 720 if choice.step == "hour" else STALE + 1
    assert exported(rig, first, first + 3, choice)[1] <= 3


def test_a_retired_sensors_last_window_is_found_in_few_lists(rig, monkeypatch):
    asked, index = set(), Catalog.index
    monkeypatch.setattr(Catalog, "index", lambda *given: asked.add(given[2]) or index(*given))
    for path, window in ("sensors/s26", W + 24), ("districts/d%2F2", STALE):
        row = rig.get(f"/v1/{path}?stat=avg")["results"][0]
        assert datetime.fromisoformat(row["window_start"]).timestamp() == 10 * window
        assert len(asked) < EDITS or window == STALE
