"""An answer is whole, or says that it is not."""

import socket
from collections import Counter
from http.client import HTTPResponse, IncompleteRead
from urllib.parse import urlsplit

import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.admin.editing import decide, proposed
from tests.api.degrading import FRESH, at, degrade
from tests.api.rig import START_S, Rig, Stream, W, small_city
from tests.client.masts import PLACES, masts
from tests.node.changing import city_of, rows_of
from tests.site.cities import vicinal
from vicinal.api.history import pages
from vicinal.api.http import admission, middleware
from vicinal.api.query import coordinator
from vicinal.api.routes import history
from vicinal.client.export import Choice, Export
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.results.selection import Selection
from vicinal.schema.errors import Unauthorized
from vicinal.schema.pointer import Newest, Pointer


@pytest.fixture(scope="module", params=[12, 1000], ids=["several cells", "one cell"])
def shared(request, tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("masts") / "site", city=masts(), sensors_max=request.param) as started:
        started.publish([W, W + 1, W + 2])
        yield started


@pytest.fixture
def rig(tmp_path):
    with Rig(tmp_path / "site") as started:
        yield started


def exported(rig, tmp_path, *options):
    said = vicinal("export", rig.site.path, "--out", tmp_path / "x.parquet", "--stat", "avg", *options)
    return pq.read_table(tmp_path / "x.parquet").to_pylist(), said


def test_an_id_gives_each_of_its_sensors_on_every_route(shared):
    for path in ("?stat=avg", f"?stat=avg&at={START_S}", f"/history?stat=avg&from={START_S + 20}"):
        for _ in range(2):
            rows = shared.get(f"/v1/sensors/mast{path}")["results"]
            assert sorted(row["kind"] for row in rows) == ["noise", "pm25"]
    with Stream(shared, "scope=sensor&id=mast") as stream:
        kinds = set()
        while len(kinds) < 2:
            kinds |= {row["kind"] for row in stream.results()["results"]}


@pytest.mark.parametrize("options", [(), ("--id", "mast"), ("--step", "hour")])
def test_each_sensor_of_an_id_is_exported_once_and_at_its_own_place(shared, tmp_path, options):
    city = masts()
    wanted = {(kind, city.lon[at], city.lat[at]) for kind, at in zip(("pm25", "noise"), PLACES, strict=True)}
    rows, _ = exported(shared, tmp_path, "--scope", "sensor", "--coordinates", *options)
    found = Counter((row["kind"], row["lon"], row["lat"]) for row in rows if row["id"] == "mast")
    assert found == dict.fromkeys(wanted, 1 if "hour" in options else 3)
    features = shared.get(f"/v1/windows/{START_S}?format=geojson&stat=avg")["features"]
    own = [each for each in features if each["properties"]["id"] == "mast"]
    assert {(each["properties"]["kind"], *each["geometry"]["coordinates"]) for each in own} == wanted


def test_retiring_one_sensor_of_an_id_in_two_cells_keeps_the_way_to_its_history(shared):
    change = proposed(shared.site, masts().take(np.delete(np.arange(48), PLACES[0])))
    assert bool(change.recut_because) == (len(shared.site.newest.cells) > 1)


@pytest.mark.parametrize("form", ["json", "arrow"])
def test_history_is_oldest_first_across_cells(shared, form):
    if form == "json":
        starts = [row["window_start"] for row in shared.get("/v1/history")["results"]]
    else:
        starts = shared.client().history("sensor", masts().sensor_ids)["window_start"].to_pylist()
    assert starts == sorted(starts) and len(set(starts)) == 3


def test_an_export_by_day_has_the_days_asked_for_although_they_begin_within_a_window(tmp_path):
    with Rig(tmp_path / "site", timing=Timing(3600, 360)) as rig:
        rig.publish(range(START_S // 3600 - 30, START_S // 3600 + 60))
        day = "--from", "2023-11-15", "--to", "2023-11-16", "--tz", "Asia/Kolkata", "--step", "day"
        rows, _ = exported(rig, tmp_path, *day)
    assert {row["window_start"].isoformat() for row in rows} == {"2023-11-14T19:00:00+00:00"}


@pytest.mark.parametrize("step", ["window", "hour"])
def test_an_export_counts_the_unpublished_windows_of_its_whole_range(rig, tmp_path, step):
    rig.publish([W + 5, W + 6, W + 9, W + 365])
    for bounds, missing in {
        (): 357,
        ("--from", START_S): 362,
        ("--to", START_S + 120): 4,
        ("--from", START_S, "--to", START_S + 7200): 716,
    }.items():
        assert f"; {missing} windows" in exported(rig, tmp_path, "--step", step, *bounds)[1]


@pytest.mark.parametrize("bounds", [(START_S, START_S + 100), (None, None)])
def test_a_window_that_is_published_during_an_export_hides_no_gap(rig, bounds):
    rig.publish([W, W + 9])
    export = Export(rig.client(), *bounds, Choice(["district"], Selection()))
    rig.publish(W + 20)
    starts = {start for table in export.tables() for start in table["window_start"].to_pylist()}
    rig.publish(range(W + 1, W + 9))
    assert len(starts) == 2
    assert export.extent() == (START_S, START_S + 100, 8)


@pytest.mark.parametrize("step", ["window", "hour"])
@pytest.mark.parametrize("extra", [range(W - 5, W), range(W + 1, W + 6)], ids=["start", "end"])
def test_an_export_counts_what_some_cells_lack_at_an_open_end(tmp_path, extra, step):
    with Rig(tmp_path / "site", city=small_city(8), sensors_max=12) as rig:
        rig.publish(W)
        rig.publish(extra, cell=rig.cell)
        assert "; 5 windows" in exported(rig, tmp_path, "--step", step)[1]


@pytest.mark.parametrize("ids", [(), ("--id", "s9", "--id", "new")])
@pytest.mark.parametrize(("step", "moved"), [("hour", [0, 0, 1, 1]), ("day", [0, 1])])
def test_an_hour_or_day_is_exported_at_the_place_where_the_sensor_then_stood(tmp_path, step, moved, ids):
    rig, city = Rig(tmp_path / "site"), small_city()
    for window, rise in (W + 400, 0.001), (W + 100_000, 0.002):
        later = city.take(np.array([*range(len(city)), 20]))
        later.sensor_ids[-1], later.lat[9] = "new", city.lat[9] + rise
        decide(rig.site, window, City(**{name: getattr(later, name) for name in City.__dataclass_fields__}))
    with rig:
        rig.publish([W, W + 360, W + 400, W + 720, W + 8640])
        rows, _ = exported(rig, tmp_path, "--scope", "sensor", "--coordinates", "--step", step, *ids)
    assert [row["lat"] for row in rows if row["id"] == "s9"] == pytest.approx(
        city.lat[9] + 0.001 * np.array(moved), abs=1e-7
    )
    assert [row["lat"] for row in rows if row["id"] == "new"] == [city.lat[20]] * (3 if step == "hour" else 2)


def test_an_hour_that_starts_before_the_end_is_exported_although_its_windows_come_after(rig, tmp_path):
    rig.publish(W + 200)
    rows, _ = exported(rig, tmp_path, "--step", "hour", "--to", START_S + 600)
    assert {row["window_start"].timestamp() for row in rows} == {START_S}


def test_an_export_takes_no_list_of_sensors_from_a_node_that_is_cut_off(tmp_path):
    with Rig(tmp_path / "site") as rig:
        rig.stop("n2", "n3")
        rows = rows_of(small_city())
        decide(rig.site, W, city_of(rows | {"new": rows["s9"]}))
        rig.start("n2", "n3")
        rig.cut.add("n1")
        rig.publish(W, on=["n2", "n3"])
        assert [rig.get("/v1/cells", node)["confirmed"] for node in rig.names] == [False, True, True]
        assert "new" in {row["id"] for row in exported(rig, tmp_path, "--step", "hour")[0]}


def test_new_windows_are_exported_and_paged_while_old_ones_cannot_be_confirmed(rig, tmp_path, monkeypatch):
    monkeypatch.setattr(coordinator, "FLOOR_S", 0.0)
    rig.publish([W, FRESH - 1])
    degrade(rig)
    far = f"from={at(FRESH)}&to={at(FRESH + 8640)}"
    assert len(rig.get(f"/v1/sensors/s9/history?stat=avg&{far}")["results"]) == 2
    assert len(exported(rig, tmp_path, "--from", at(FRESH), "--id", "s9")[0]) == 2


def csv_of_two_pages(rig, version, monkeypatch=None):
    """The status, the length that it announced, and the body. With `monkeypatch`, the second page fails."""

    async def page(node, query):
        if query.start_s > START_S:
            raise Unavailable("no majority")
        return await pages.page(node, query)

    rig.publish([W, W + pages.LONG_PAGE + 40])
    if monkeypatch:
        monkeypatch.setattr(history, "page", page)
    with socket.create_connection(("127.0.0.1", urlsplit(rig.url("n1")).port), 60) as connection:
        target = f"/v1/sensors/s9/history?format=csv&stat=avg&from={START_S}"
        connection.sendall(f"GET {target} HTTP/{version}\r\nHost: n1\r\n\r\n".encode())
        with HTTPResponse(connection) as answer:
            answer.begin()
            return answer.status, answer.length, answer.read()


@pytest.mark.parametrize("version", ["1.0", "1.1"])
def test_csv_of_several_pages_has_a_length_or_chunks(rig, version):
    status, length, body = csv_of_two_pages(rig, version)
    assert (status, body.count(b'"s9"')) == (200, 2)
    assert length == (len(body) if version == "1.0" else None)


def test_csv_that_breaks_off_is_an_error_with_or_without_chunks(rig, monkeypatch):
    assert csv_of_two_pages(rig, "1.0", monkeypatch)[0] == 503
    with pytest.raises((IncompleteRead, ConnectionError)):
        csv_of_two_pages(rig, "1.1", monkeypatch)


def test_csv_that_is_too_long_to_make_whole_first_needs_chunks(rig, monkeypatch):
    monkeypatch.setattr(admission, "GATHERED_BYTES_MAX", 100)
    status, _, body = csv_of_two_pages(rig, "1.0")
    assert status == 400 and b"proxy_http_version" in body
    assert csv_of_two_pages(rig, "1.1")[0] == 200


def test_latest_leaves_a_window_that_has_been_retracted(rig):
    rig.publish(W)
    client = rig.client()
    client._pointer = Pointer(1, [Newest(rig.cell, at(W + 8640), 1, "/v1/blocks/p1-c1/1-1-00")])
    client.transport.timeout_s = 1.0
    assert {start.timestamp() for start in client.latest()["window_start"].to_pylist()} == {START_S}


@pytest.mark.parametrize("refusal", [Unauthorized, InputError])
def test_a_refusal_stands_only_if_no_other_node_answers(rig, monkeypatch, refusal):
    refusing, plain = {"n1"}, middleware._answer

    async def answer(node, route, repeatable, request):
        if node.name in refusing and not route.public:
            raise refusal("it is not known here")
        return await plain(node, route, repeatable, request)

    rig.publish(W)
    monkeypatch.setattr(middleware, "_answer", answer)
    assert rig.client().districts().num_rows
    changes = rig.client().changes()
    assert next(changes).serial == 1
    changes.close()
    refusing.add("n2")
    rig.stop("n3")
    for read in (rig.client().districts, lambda: next(rig.client().changes())):
        with pytest.raises(refusal):
            read()
