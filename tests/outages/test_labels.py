import csv

import pyarrow.parquet as pq
import pytest

from tests.admin.editing import write
from tests.api.rig import Rig, W
from tests.outages.grid import Cell, Town, grid_city
from tests.outages.lists import ADDRESS, contents_of, write_list
from tests.replay.running import vicinal
from tests.web.town import Clock
from vicinal.admin.changes import Request, work_out
from vicinal.core.errors import InputError
from vicinal.site.plan import Contents
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.web.search import matches_then


@pytest.fixture
def town(tmp_path, monkeypatch):
    clock = Clock(monkeypatch)
    with Rig(tmp_path / "site", city=contents_of(write_list(tmp_path / "list.csv")), sensors_max=120) as rig:
        yield Town(rig, clock)


@pytest.mark.parametrize("recut", [False, True])
def test_an_outage_keeps_its_labels_and_its_order_when_its_district_gets_a_new_id(
    tmp_path, monkeypatch, recut
):
    clock, path = Clock(monkeypatch), write_list(tmp_path / "list.csv")
    rig = Rig(tmp_path / "site", city=contents_of(path), sensors_max=120)
    path.write_text(path.read_text().replace("west", "port"))
    request = Request(sensors=lambda kinds: contents_of(path), recut=recut)
    write(rig.site, W + 6, work_out(rig.site, request, rig.site.shared, rig.site.shared, 0))
    with rig:
        (town := Town(rig, clock)).publish(6, silent=["g00", "g01"])
        town.cells.clear()
        for state, silent in ("open", ["g00", "g01"]), ("past", []):
            town.publish(5, silent=silent)
            [outage] = rig.get("/v1/outages?district=port")[state]
            assert outage["labels"] == {"feeder": "F0"}
            assert [each["rank"] for each in outage["gateways"]] == [1, 2]


def test_an_outages_lost_verdicts_go_on_under_its_districts_new_id(tmp_path, monkeypatch):
    clock, path = Clock(monkeypatch), write_list(tmp_path / "list.csv")
    rig = Rig(tmp_path / "site", city=contents_of(path))
    path.write_text(path.read_text().replace("west", "port"))
    request = Request(sensors=lambda kinds: contents_of(path))
    write(rig.site, W + 6, work_out(rig.site, request, rig.site.shared, rig.site.shared, 0))
    with rig:
        (town := Town(rig, clock)).publish(6, silent=["g00", "g01"])
        [(cell, old)], layout = town.cells.items(), rig.site.of_cell("p1-c1", rig.site.newest.name).layout
        town.cells[cell] = Cell(layout)
        town.cells[cell].publisher.outages._newest = old.publisher.outages._newest
        for state, silent in ("open", ["g00", "g01"]), ("past", []):
            town.publish(5, silent=silent)
            [outage] = rig.get("/v1/outages")[state]
            assert {"rule": "smoke", "district": "port", "undecided_s": 50} in outage["lost_verdicts"]


def test_init_keeps_only_the_columns_that_are_named(tmp_path):
    done = vicinal(
        "init",
        tmp_path / "site",
        "--sensors",
        write_list(tmp_path / "list.csv"),
        "--labels",
        "Feeder, status",
    )
    assert "not used: address, key" in done.stdout, done.stderr
    labels = Site.open(tmp_path / "site").newest.labels
    assert labels.of_sensors("west")["s121", 1] == {"feeder": "F1", "status": "1"}
    assert labels.of_gateways(["west"])["g12"] == {"feeder": "F1"}


def test_a_missing_column_and_a_long_value_are_refused(tmp_path):
    with pytest.raises(InputError, match="no column for the label 'owner'"):
        contents_of(write_list(tmp_path / "list.csv"), ["owner"])
    with pytest.raises(InputError, match="row 2: feeder is longer than"):
        contents_of(write_list(tmp_path / "list.csv", "F" * 500))


def test_other_labels_are_an_edit_of_the_labels_alone_and_need_level_2(tmp_path):
    def change(site, contents):
        return work_out(site, Request(sensors=lambda kinds: contents), site.shared, site.shared, 0)

    path = write_list(tmp_path / "list.csv")
    site = create_site(tmp_path / "site", contents_of(path))
    assert change(site, contents_of(path)).lines == []
    assert change(site, contents_of(path, ())).lines == ["Labels retired: 3 (address, feeder, status)"]
    edit = change(site, renamed := contents_of(write_list(path, "Sub ")))
    assert (edit.contents, edit.recut_because) == (Contents(labels=renamed.labels), "")
    with pytest.raises(InputError, match="vicinal upgrade"):
        change(create_site(tmp_path / "old", grid_city(), level=1), renamed)


def test_pages_hold_every_sensor_and_gateway_once_and_can_be_filtered(town):
    town.publish(silent=["g21", "g40"])
    client, city = town.rig.client(), grid_city()
    assert sorted(client.sensors(limit=50)["id"].to_pylist()) == sorted(city.sensor_ids)
    assert client.gateways(limit=7)["id"].to_pylist() == city.gateway_ids
    assert len(client.sensors(labels={"Feeder": "F4"}, kind="pm25", limit=5)) == 12
    assert len(client.sensors(gateway="g40", district="west")) == 0
    [sensor] = client.sensors(["s400", "nobody"]).to_pylist()
    assert (sensor["gateway"], sensor["labels"]) == (
        "g40",
        {"feeder": "F4", "address": f"{ADDRESS} 40", "status": "0"},
    )
    [gateway] = town.rig.get("/v1/gateways?silent=true&district=west")["gateways"]
    assert (gateway["id"], gateway["labels"]) == ("g21", {"feeder": "F2", "address": f"{ADDRESS} 21"})
    for query, status in {
        "label=key=secret": 400,
        "label=feeder": 400,
        "cursor=é": 400,
        "limit=0": 400,
        "district=x": 404,
    }.items():
        for route in ("sensors", "gateways"):
            town.rig.get(f"/v1/{route}?{query.replace('é', '%C3%A9')}", expect=status)


def test_an_outage_has_the_labels_that_its_gateways_share(town):
    town.publish(4, silent=["g21", "g22"])
    [outage] = town.rig.get("/v1/outages")["open"]
    assert outage["labels"] == {"feeder": "F2"}
    assert "(feeder F2)" in outage["summary"]


def test_an_export_has_the_labels_as_text(town, tmp_path):
    town.rig.publish(W)
    for name in ("out.csv", "out.parquet"):
        done = vicinal("export", town.rig.site.path, "--out", tmp_path / name, "--stat", "avg")
        assert done.returncode == 0, done.stderr
    stored = {row["id"]: row for row in pq.read_table(tmp_path / "out.parquet").to_pylist()}
    assert [stored["s120"][name] for name in ("address", "status", "label_status")] == [
        f"{ADDRESS} 12",
        "exact",
        "0",
    ]
    assert stored["west"]["feeder"] is None
    written = {
        row["id"]: row for row in csv.DictReader((tmp_path / "out.csv").read_text("utf-8-sig").splitlines())
    }
    assert written["s120"]["address"] == f"'{ADDRESS} 12"


def test_the_map_finds_by_todays_labels_at_a_past_time_too(tmp_path, monkeypatch):
    clock, path = Clock(monkeypatch), write_list(tmp_path / "list.csv")
    rig = Rig(tmp_path / "site", city=contents_of(path), sensors_max=120)
    request = Request(sensors=lambda kinds: contents_of(write_list(path, "Quay")))
    write(rig.site, W + 2, work_out(rig.site, request, rig.site.shared, rig.site.shared, 0))
    with rig:
        (town := Town(rig, clock)).publish(2)
        town.cells.clear()
        town.publish(2)
        assert rig.get(f"/map/find?id=quay2&at={rig.site.timing.close_s(W)}")["matches"]


def test_a_search_in_the_past_finds_the_sensor_of_that_time_and_not_its_replacement(tmp_path):
    then = create_site(tmp_path / "then", contents_of(path := write_list(tmp_path / "list.csv"))).newest
    path.write_text(path.read_text().replace("s400", "new"))
    now = create_site(tmp_path / "now", contents_of(path)).newest
    for shown, wanted in (then, "s400"), (now, "new"):
        assert [each.id for each in matches_then(now, shown, f"{ADDRESS} 40")] == [wanted]
    assert "s400" in [each.id for each in matches_then(now, then, "F4")]
