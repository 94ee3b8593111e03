"""Each block is read under the configuration that it names, whatever its sensors and kinds."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from tests.api.rig import PERIOD, START_S, Rig, Stream, W, until
from tests.api.samples import KINDS, RING, edited_city
from tests.publisher.town import make_readings
from tests.site.cities import vicinal
from vicinal.api.query.catalog import Catalog
from vicinal.api.rollups import cache
from vicinal.core.settings.configuration import District
from vicinal.site.cells import edited_cells
from vicinal.site.list_edit import ListEdit
from vicinal.site.plan import Contents, Header, write_configuration
from vicinal.site.site import Site

EDIT = W + 100


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    """An edit applies from `EDIT`, but a replica that lacked it published two more windows without it."""
    rig = Rig(tmp_path_factory.mktemp("edited") / "site")
    site, city = rig.site, edited_city()
    cells, settings = (
        edited_cells(site.newest.cells, site.newest, ListEdit.of(site.newest.sensors, city), 1000),
        replace(site.shared, kinds=KINDS),
    )
    header = Header(site.id, site.settings.timing, 2, EDIT, cells, edit=True, settings=settings)
    districts = {"d/0": District("Old Port", [[RING]])}
    write_configuration(site.path, header, Contents(city, {"a/b": "d/0", "s8": "d/0"}, None, districts))
    rig.site = Site.open(site.path)
    with rig:
        rig.publish([*range(W, EDIT + 1), EDIT + 2], under=1)
        rig.publish([EDIT + 1, *range(EDIT + 3, W + 361)])
        yield rig


def truth(rig, number, name, kind):
    layout = rig.site.layout(rig.cell, rig.site.configurations[number - 1].name)
    return make_readings(layout)[layout.city.key_index[name, KINDS.named(kind).code]].mean()


def test_history_follows_a_sensor_through_an_edit(rig):
    before, after = (truth(rig, number, "s20", "noise") for number in (1, 2))
    wanted = [before] * 101 + [after, before] + [after] * 257
    rows = rig.client().sensor_history("s20", START_S, START_S + 3600, stat="avg")
    assert rows["mean"].to_pylist() == pytest.approx(wanted)
    (hour,) = rig.get(f"/v1/sensors/s20/history?step=hour&stat=avg&to={START_S + 3600}")["results"]
    assert (hour["mean"], hour["status"], hour["version"]) == (
        pytest.approx(np.mean(wanted)),
        "exact",
        PERIOD + 360,
    )


def test_cached_hours_follow_it_too(rig):
    path = "/v1/history?scope=sensor&id=s8&id=s9&id=new&id=s20&step=hour&stat=avg,leq"
    computed = rig.get(path, "n2")
    rig.stop("n2")
    rig.start("n2")
    until(
        lambda: list(cache.folder_of(Catalog(rig.site, rig.site.data_dir("n2")), rig.cell).glob("sensor-*"))
    )
    assert rig.get(path, "n2") == computed
    versions = {(row["id"], row["kind"]): row["version"] - PERIOD for row in computed["results"][::-1]}
    assert (versions["s8", "noise"], versions["new", "noise"], versions["s9", "temperature"]) == (
        102,
        258,
        360,
    )


def test_a_retired_sensor_keeps_its_last_result_and_a_new_one_has_none_before_its_first(rig):
    (row,) = rig.get("/v1/sensors/s8?stat=avg")["results"]
    assert (row["window_start"], row["mean"]) == (
        "2023-11-15T00:17:00Z",
        pytest.approx(truth(rig, 1, "s8", "noise")),
    )
    for path in (f"/v1/sensors/new?at={START_S}", f"/v1/sensors/s8?at={(EDIT + 1) * 10}"):
        assert rig.get(path, expect=404)["error"] == "not_published"


def test_one_id_has_a_row_for_each_of_its_kinds(rig):
    rows = rig.get("/v1/sensors/s9?stat=avg,leq")["results"]
    assert [(row["kind"], row["stat"], row["unit"]) for row in rows] == [
        ("temperature", "avg", "°C"),
        ("humidity", "avg", "%"),
        ("hum", "avg", "dBA"),
        ("hum", "leq", "dBA"),
    ]
    assert rows[1]["mean"] == pytest.approx(truth(rig, 2, "s9", "humidity"))
    assert rig.get("/v1/sensors/s9?stat=avg,leq&kind=hum")["results"] == rows[2:]
    assert b"vicinal_district_humidity_percent{" in rig.raw("/metrics")[1]


def test_a_compact_event_names_its_list(rig):
    client = rig.client()
    changes = client.changes(form="compact", start=EDIT * 10)
    for number, change in zip((1, 2, 1), changes, strict=False):
        sensors = client.cell_sensors(change.cell, change.configuration)["id"].to_pylist()
        assert change.sensors["mean"][sensors.index("s20")].as_py() == pytest.approx(
            truth(rig, number, "s20", "noise")
        )
    changes.close()
    with Stream(rig, f"scope=sensor&id=s8&from={(EDIT + 1) * 10}") as stream:
        assert [len(stream.results()["results"]) for _ in range(2)] == [0, 2]


def test_an_export_follows_the_lists(rig, tmp_path):
    period = "--from", EDIT * 10, "--to", (EDIT + 3) * 10
    vicinal("export", rig.site.path, "--out", tmp_path / "x.parquet", *period)
    served = [row for at in range(3) for row in rig.client().window((EDIT + at) * 10).to_pylist()]
    assert sorted(pq.read_table(tmp_path / "x.parquet").to_pylist(), key=repr) == sorted(served, key=repr)


@pytest.mark.parametrize(
    ("options", "rows"),
    [
        (("--id", "new", "--coordinates"), 2),
        (("--id", "s8", "--coordinates"), 3),
        (("--kind", "humidity"), 4),
    ],
)
def test_an_export_of_what_only_some_windows_have_holds_each_row_once(rig, tmp_path, options, rows):
    period = "--from", (EDIT - 1) * 10, "--to", (EDIT + 4) * 10, "--stat", "avg"
    for name in "x.csv", "x.parquet":
        vicinal("export", rig.site.path, "--out", tmp_path / name, *period, *options)
    lines = (tmp_path / "x.csv").read_bytes().splitlines()[1:]
    assert all(line.startswith(b'"2023-') for line in lines)
    assert len(set(lines)) == len(lines) == len(pq.read_table(tmp_path / "x.parquet")) == rows


def test_geojson_has_the_boundaries_and_names_that_the_site_was_given(rig):
    known, unknown, _ = rig.get("/v1/districts?format=geojson&kind=pm25&stat=avg")["features"]
    assert known["geometry"] == {"type": "MultiPolygon", "coordinates": [[list(map(list, RING))]]}
    assert (known["properties"]["name"], unknown["geometry"]["type"]) == ("Old Port", "Point")
