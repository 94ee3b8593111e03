"""Listed places, any point, and the people who are exposed."""

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from tests.api.rig import DARK, PERIOD, START_S, Rig, Stream, W
from tests.site.cities import grid_city, vicinal
from vicinal.api.query.local_replica import LocalReplica
from vicinal.api.query.quorum import Quorum
from vicinal.api.query.requests import NewestPoints, Point
from vicinal.core.sensors.places import Places
from vicinal.core.settings.rules import Rule
from vicinal.site.places import located
from vicinal.site.plan import Contents, Header, write_configuration
from vicinal.site.site import Site

BEFORE = Places(("gone", "a/b"), (50.004, 50.002), (4.004, 4.003), (1, 300))
AFTER = Places(("a/b", "east", "at sea"), (50.002, 50.016, 49.0), (4.003, 4.026, 4.0), (300, 20, 5))
RULES = (
    Rule("warm", "temperature", 10),
    Rule("mild", "temperature", 20),
    Rule("cold", "temperature", 5, below=True),
)
EDIT = W + 30


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    """Several cells, and an hour in which an edit moves the rows of places."""
    listed = Contents(grid_city(36, 9), places=BEFORE)
    rig = Rig(tmp_path_factory.mktemp("places") / "site", city=listed, sensors_max=130)
    site = rig.site
    settings = replace(site.shared, rules=RULES)
    header = Header(site.id, site.settings.timing, 2, EDIT, site.newest.cells, edit=True, settings=settings)
    write_configuration(site.path, header, Contents(places=located(AFTER, listed.city)))
    rig.site = Site.open(site.path)
    with rig:
        rig.publish(range(W, W + 360), silent=[DARK])
        yield rig


def without(rows, *names):
    return [{name: row[name] for name in row if name not in names} for row in rows]


@pytest.mark.parametrize("at", range(len(AFTER)))
def test_a_point_has_the_results_of_a_place_there_but_no_version(rig, at):
    client, filters = rig.client(), {"stat": "avg,sum,leq", "confidence": 0.9, "likely": True}
    place = client.place(AFTER.ids[at], **filters).to_pylist()
    point = client.point(AFTER.lat[at], AFTER.lon[at], **filters).to_pylist()
    assert without(point, "scope", "id") == without(place, "scope", "id", "version")
    status = "unknown" if AFTER.ids[at] == "at sea" else "partial"
    assert [(row["scope"], row["status"], row["version"]) for row in place] == [("place", status, 1)] * 7


def test_a_point_takes_a_time_and_a_kind(rig):
    (row,) = rig.get(f"/v1/point?lat=50.002&lon=4.003&at={START_S + 15}&kind=pm25&stat=avg")["results"]
    assert (row["window_start"], "version" in row) == ("2023-11-15T00:00:10Z", False)
    assert row["lo"] < 12 < row["hi"]
    assert rig.get(f"/v1/point?lat=50&lon=4&at={START_S + 9999}", expect=404)["error"] == "not_published"


def test_among_many_cells_one_replica_works_a_point_out_for_all_and_the_next_takes_over(rig, monkeypatch):
    path, answer, workers = "/v1/point?lat=50.002&lon=4.003&likely=true&stat=leq", LocalReplica.answer, []
    alone = rig.get(path)

    def noted(replica, request):
        if isinstance(request, Point | NewestPoints):
            workers.append((replica.cell, replica._upstream.node))
        return answer(replica, request)

    monkeypatch.setattr("vicinal.api.routes.places.CELLS_ALONE_MAX", 1)
    monkeypatch.setattr(LocalReplica, "answer", noted)
    # A replica that is merely slow on a busy machine must not be passed over.
    for kind in Point, NewestPoints:
        monkeypatch.setattr(kind, "patience_s", kind.deadline_s)
    monkeypatch.setattr(Quorum, "lags", lambda *_: False)
    assert [rig.get(path, name) for name in rig.names] == [alone] * 3
    first, second, third = rig.site.cell(workers[0][0]).replicas
    assert [name for _, name in workers] == [first] * 3
    assert rig.get(f"{path}&at={START_S + 9999}", expect=404)["error"] == "not_published"
    monkeypatch.setattr(rig, "cut", {first})
    assert rig.get(path, third) == alone
    assert workers[-1][1] == second


@pytest.mark.parametrize("query", ["lon=4", "lat=91&lon=4", "lat=nan&lon=4", "lat=50,1&lon=4", "lat=&lon=4"])
def test_bad_coordinates_are_refused_by_name(rig, query):
    assert rig.get(f"/v1/point?{query}", expect=400)["detail"].startswith("lat ")


def test_a_place_has_a_history_through_an_edit(rig):
    client, filters = rig.client(), {"kind": "noise", "stat": "avg"}
    windows = client.place_history("a/b", START_S, **filters).to_pylist()
    assert len(windows) == 360
    assert len({(row["mean"], row["hi"]) for row in windows}) == 1
    for table in (
        client.place_history("a/b", step="hour", **filters),
        client.rolling("place", "a/b", **filters),
    ):
        (hour,) = table.to_pylist()
        assert (hour["hi"], hour["version"]) == (pytest.approx(windows[0]["hi"]), PERIOD + 360)
    assert (
        client.place("gone", **filters).to_pylist()
        == client.place_history("gone", **filters).to_pylist()[29:]
    )
    assert rig.get("/v1/places/nowhere", expect=404)["error"] == "not_found"


def test_places_come_only_to_those_who_ask_for_them(rig):
    client = rig.client()
    assert set(client.window()["scope"].to_pylist()) == {"sensor", "district"}
    assert (
        set(client.places()["id"].to_pylist())
        == set(client.latest("place")["id"].to_pylist())
        == set(AFTER.ids)
    )
    (feature,) = rig.get("/v1/places?bbox=3,48,5,49.5&format=geojson&kind=pm25&stat=avg")["features"]
    assert feature["geometry"]["coordinates"] == [4.0, 49.0]
    with Stream(rig, f"scope=place&id=east&from={START_S + 3590}") as stream:
        assert stream.results()["results"] == rig.get("/v1/places/east")["results"]


def test_an_export_has_places_and_their_coordinates(rig, tmp_path):
    out = tmp_path / "out.parquet"
    vicinal(
        "export",
        rig.site.path,
        "--out",
        out,
        "--scope",
        "place",
        "--coordinates",
        "--from",
        START_S + 290,
        "--to",
        START_S + 310,
    )
    rows = pq.read_table(out).to_pylist()
    served = [
        row for at in (290, 300) for row in rig.client().window(START_S + at, scope="place").to_pylist()
    ]
    assert sorted(map(str, without(rows, "lat", "lon"))) == sorted(map(str, served))
    assert {(row["lat"], row["lon"]) for row in rows if row["id"] == "a/b"} == {(50.002, 4.003)}


def test_people_are_counted_by_the_bounds_of_their_places(rig):
    rows = rig.client().exposure()
    totals = {
        rule.name: [
            sum(row[name] for row in rows if row["rule"] == rule.name)
            for name in ("surely_over", "maybe_over")
        ]
        for rule in RULES
    }
    assert totals == {"warm": [320, 325], "mild": [0, 325], "cold": [0, 5]}
    district = rows[-1]["district"]
    own = rig.get(f"/v1/districts/{district}/exposure")["exposure"]
    assert own == [row for row in rows if row["district"] == district]
