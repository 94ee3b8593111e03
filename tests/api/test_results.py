"""What the reads say, in every form."""

from urllib.parse import quote

import numpy as np
import pyarrow as pa
import pytest

from tests.api.rig import ODD_IDS, START_S, W, small_city
from tests.publisher.town import make_readings
from vicinal.api.http.routing import ARROW
from vicinal.results.table import SCHEMA
from vicinal.schema.arrow import table_of

ALL = "stat=avg,sum,leq"


def keyed(rows):
    found = {(row["scope"], row["id"], row["kind"], row["stat"]): row for row in rows}
    assert len(found) == len(rows)
    return found


def test_exact_results_equal_the_readings(town):
    layout = town.site.layout(town.cell, None)
    city, readings = layout.city, make_readings(layout).astype(float)
    rows = keyed(town.get(f"/v1/windows/{START_S}?{ALL}")["results"])
    for sensor, name in enumerate(city.sensor_ids):
        kind = ("temperature", "pm25", "noise")[city.kind[sensor]]
        assert rows["sensor", name, kind, "sum"]["mean"] == pytest.approx(readings[sensor].sum(), rel=1e-6)
    noise = readings[(city.district == 0) & (city.kind == 2)]
    assert rows["district", "d/0", "noise", "leq"] == {
        "window_start": "2023-11-15T00:00:00Z",
        "window_end": "2023-11-15T00:00:10Z",
        **{"scope": "district", "id": "d/0", "kind": "noise", "stat": "leq", "unit": "dB", "status": "exact"},
        **dict.fromkeys(("mean", "lo", "hi"), pytest.approx(10 * np.log10(np.mean(10 ** (noise / 10))))),
        **{"confidence": 0.95, "observed": 1.0, "version": 1, "suspect": False, "reason": None},
    }


def test_every_route_and_format_gives_the_same_rows(town):
    query = f"{ALL}&confidence=0.8"
    whole = town.get(f"/v1/windows/latest?{query}")["results"]
    assert {row["status"] for row in whole} == {"exact", "partial", "unknown"}
    features = town.get(f"/v1/windows/2023-11-15T01:00:20%2B01:00?{query}&format=geojson", "n2")["features"]
    assert [feature["properties"] for feature in features] == whole
    assert features[0]["geometry"] == {"type": "Point", "coordinates": [5.0, 50.0]}
    arrow = town.client("n3").window(START_S + 20, stat=["avg", "sum", "leq"], confidence=0.8)
    assert arrow.schema == SCHEMA
    assert keyed(arrow.to_pylist()) == keyed(table_of(whole).to_pylist())
    city = small_city()
    paths = [f"sensors/{quote(name, safe='')}" for name in city.sensor_ids]
    singly = [row for path in [*paths, "districts"] for row in town.get(f"/v1/{path}?{query}")["results"]]
    assert keyed(singly) == keyed(whole)
    for path in (*paths[:9], "districts/d%2F0"):
        past = town.get(f"/v1/{path}/history?{query}&from={START_S + 20}")["results"]
        assert past == town.get(f"/v1/{path}?{query}")["results"] != []


@pytest.mark.parametrize("name", ODD_IDS)
def test_an_id_is_any_text(town, name):
    assert set(town.client().sensor(name)["id"].to_pylist()) == {name}


def test_confidence_sets_the_bound(town):
    (row,) = town.get("/v1/sensors/s9?stat=avg&confidence=0.9")["results"]
    assert (row["status"], row["observed"], row["confidence"]) == ("partial", 0, 0.9)
    assert row["hi"] - row["mean"] == pytest.approx(1.6449, abs=0.02)


def test_an_unknown_says_why_and_an_estimate_names_its_neighbours(town):
    (row,) = town.get("/v1/sensors/s12?stat=avg")["results"]
    assert [row[name] for name in ("mean", "lo", "hi", "reason")] == [None, None, None, "no_neighbours"]
    client = town.client()
    assert client.evidence("s9") == {"sensors": sorted(ODD_IDS[:4]), "gateways": []}
    assert client.evidence("s9", at=START_S + 5) is None


def test_filters_choose_rows(town):
    rows = town.get("/v1/windows/latest?bbox=4,50.0105,6,50.0135&kind=noise,pm25&stat=avg")["results"]
    assert sorted((row["id"], row["kind"]) for row in rows) == [
        *((district, kind) for district in ("d/0", "d/1") for kind in ("noise", "pm25")),
        ("s11", "noise"),
        ("s13", "pm25"),
    ]
    assert town.get("/v1/windows/latest?bbox=170,0,-170,60")["results"] == []
    assert town.get("/v1/districts?kind=pm25&stat=leq")["results"] == []
    assert town.client().window(bbox=(0, 0, 1, 1)).num_rows == 0
    assert {row["scope"] for row in town.get("/v1/windows/latest?scope=district")["results"]} == {"district"}


def test_the_accept_header_picks_the_format(rig):
    rig.publish(W)
    with rig.open("/v1/windows/latest", headers={"Accept": ARROW}) as response:
        assert pa.ipc.open_stream(response.read()).read_all().num_rows == 2 * (36 + 9)


@pytest.mark.parametrize(
    ("path", "cause"),
    [
        ("/v1/districts?confidence=1", "0.999"),
        ("/v1/districts?confidence=nan", "confidence"),
        ("/v1/districts?confidance=0.9", "confidance"),
        ("/v1/districts?kind=pm25&kind=noise", "twice"),
        ("/v1/districts?kind=", "kind"),
        ("/v1/districts?stat=max", "avg, sum, leq"),
        ("/v1/windows/1700006403", "2023-11-15T00:00:00Z"),
        ("/v1/windows/2023-11-15T00:00:00", "offset"),
        ("/v1/windows/1700006400000000", "3000"),
        ("/v1/windows/nan", "1970"),
        ("/v1/sensors/s9?at=2023-11-15T00:00:00.000000%20PM%20%2B00:00", "Unix time"),
        ("/v1/sensors/s9/history?from=2023-11-15%2B02:00&tz=UTC", "Unix time"),
        ("/v1/windows/latest?bbox=1,2,3", "west,south,east,north"),
        ("/v1/windows/latest?wait=31", "30"),
        ("/v1/sensors/s9/history?from=20&to=10", "later"),
        ("/v1/sensors/s9/history?step=day&tz=../../etc/passwd", "IANA"),
        ("/v1/sensors/s9/history?step=day&tz=Europe", "IANA"),
        ("/v1/changes?cursor=abc", "cursor"),
        ("/v1/changes?cursor=%C3%A9", "cursor"),
        ("/v1/cells/p1-c1/blocks?from=0&to=310&detail=true", "30 windows"),
    ],
)
def test_a_mistake_is_named(town, path, cause):
    refusal = town.get(path, expect=400)
    assert refusal["error"] == "bad_request"
    assert cause in refusal["detail"]


@pytest.mark.parametrize(
    "path",
    [
        "/v1/sensors/d%2F0",
        "/v1/sensors/%FF",
        "/v1/districts/x/history",
        "/v1/cells/x",
        "/v2",
        "/v1/changes?id=s9",
    ],
)
def test_what_does_not_exist_is_not_found(town, path):
    assert town.get(path, expect=404)["error"] == "not_found"
