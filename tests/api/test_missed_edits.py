"""A node that has missed edits answers as its peers do, and each window is read by its own list."""

import asyncio

import msgspec
import pyarrow as pa
import pytest

from tests.admin.editing import decide
from tests.api.rig import PERIOD, START_S, Rig, W, small_city
from tests.node.changing import city_of, rows_of
from tests.site.cities import grid_city
from vicinal.admin.dating import empty_edit
from vicinal.api.rollups import periods
from vicinal.client.export import Choice, Export
from vicinal.node.cluster.epochs import EpochCheck
from vicinal.results.selection import Selection
from vicinal.site.plan import Contents, read_configurations, write_configuration
from vicinal.site.pool import Pool, Rebuild
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site

RECUT, EDIT = W + 10, W + 20
FAR = 50.5, 5.5
READS = [
    "/v1/sensors/s9",
    "/v1/sensors/s9?explain=true",
    f"/v1/sensors/s9?at={EDIT * 10}",
    "/v1/sensors/s9/history?stat=avg",
    "/v1/sensors/s9/history?step=hour",
    "/v1/sensors/s9/rolling?period=hour",
    "/v1/sensors/far",
    "/v1/history?scope=sensor&id=s9&id=s10",
    f"/v1/windows/{EDIT * 10}?scope=sensor&bbox=5.4,50.4,5.6,50.6",
    "/v1/windows/latest",
    "/v1/point?lat={}&lon={}".format(*FAR),
    "/v1/districts",
    "/v1/latest",
    "/v1/cells",
    "/v1/sensors",
    "/v1/gateways",
]


def site_of(rig, node):
    return rig.protocols[node].handler.args[0].site


@pytest.fixture(scope="module")
def edited(tmp_path_factory):
    """A recut drops s9. A later edit brings it back, and adds a sensor far from all others."""
    rig = Rig(tmp_path_factory.mktemp("edited") / "site", sensors_max=24)
    rows = rows_of(small_city())
    decide(rig.site, RECUT, city_of({name: row for name, row in rows.items() if name != "s9"}), recut=True)
    last = rig.site.newest.cells[-1]
    model = next(row for row in rows.values() if row[1] in last.districts)
    decide(rig.site, EDIT, city_of(rows | {"far": [*model[:3], *FAR]}))
    assert rig.site.newest.edit and len(rig.site.newest.cells) > 1
    with rig:
        for window in W, RECUT, EDIT:
            rig.publish(window)
        yield rig


@pytest.mark.parametrize("path", READS)
def test_a_node_that_learns_of_an_edit_during_a_read_answers_as_its_peers_do(edited, monkeypatch, path):
    whole = edited.site
    behind = Site(whole.path, whole.settings, whole.configurations[:-1])
    edited.stop("n3")
    with monkeypatch.context() as patch:
        patch.setattr(Site, "open", lambda _: behind)
        edited.start("n3")

    async def catch_up(_):
        behind.extend(whole.configurations)

    edited.protocols["n3"].before_answer = catch_up
    assert edited.get(path, "n3") == edited.get(path, "n1")


def test_an_edit_that_raises_a_floor_is_in_use_before_its_first_window(tmp_path):
    site = create_site(tmp_path / "site", small_city())
    check = EpochCheck(site, "n1", lambda: None)
    pool = Pool(rebuilds=(Rebuild((site.newest.cells[0].id,), START_S, 1_000_000),))
    write_configuration(site.path, msgspec.structs.replace(empty_edit(site, START_S), pool=pool), Contents())
    site.extend(read_configurations(site.path))
    check.take_up(site.newest)
    assert not check.passes(holds=1, uses=0)


def test_an_edit_changes_no_point_of_a_window_before_it(tmp_path):
    city = grid_city(36, 9)
    rig, rows = Rig(tmp_path / "site", city=city, sensors_max=130), rows_of(city)
    first, *_, last = rig.site.newest.cells
    spot, model = (next(row for row in rows.values() if row[1] in each.districts) for each in (first, last))
    path = f"/v1/point?lat={spot[3] + 1e-4:.6f}&lon={spot[4]:.6f}"
    with rig:
        rig.publish(W)
        before = rig.get(path)
        assert "partial" in {row["status"] for row in before["results"]}
        decide(rig.site, EDIT, city_of(rows | {"new": [*model[:3], spot[3] + 1e-4, spot[4]]}))
        assert rig.site.newest.edit
        rig.run(asyncio.to_thread(site_of(rig, "n1").extend, rig.site.configurations))
        assert [rig.get(path + more) for more in ("", "", f"&at={START_S}")] == [before] * 3
        rig.publish(EDIT)
        assert rig.get(f"{path}&at={START_S}") == before
        assert rig.get(path) == rig.get(f"{path}&at={EDIT * 10}")


def test_an_hours_export_gives_each_sensor_the_position_that_it_had_as_the_hour_began(tmp_path):
    rig, rows = Rig(tmp_path / "site", sensors_max=24), rows_of(small_city())
    cells = rig.site.newest.cells
    other, moved = (next(name for name in rows if rows[name][1] in each.districts) for each in cells[:2])
    was = rows[moved][3]
    for name, window in (other, W - 100), (moved, W + 100):
        rows[name][3] += 1e-4
        decide(rig.site, window, city_of(rows))
    with rig:
        rig.publish([W, W + 200])
        choice = Choice(("sensor",), Selection(0.95), step="hour", coordinates=True)
        table = pa.concat_tables(Export(rig.client(), START_S, START_S + 3600, choice).tables())
    found = {row["id"]: row["lat"] for row in table.to_pylist()}
    assert (found[other], found[moved]) == pytest.approx((rows[other][3], was), abs=1e-6)


def test_a_day_with_a_recut_is_served_while_every_present_cell_publishes(tmp_path, monkeypatch):
    rig, plain = Rig(tmp_path / "site", sensors_max=12), periods._ask
    decide(rig.site, RECUT, recut=True)

    async def ask_and_revise(*given):
        answer = await plain(*given)
        await asyncio.to_thread(rig.publish, RECUT)
        return answer

    with rig:
        rig.publish(W)
        rig.publish(RECUT)
        monkeypatch.setattr(periods, "_ask", ask_and_revise)
        rows = rig.get("/v1/history?step=day&stat=avg")["results"]
    assert len({row["id"] for row in rows}) == 3 and all(row["version"] >= PERIOD + 2 for row in rows)
