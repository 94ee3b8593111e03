"""Lists of places: their files, their changes, and replays with them."""

import json

import pyarrow.parquet as pq
import pytest

from tests.admin.editing import decide
from tests.site.cities import grid_city, vicinal
from vicinal.core.errors import InputError
from vicinal.core.sensors.places import Places
from vicinal.recording.places import read_places
from vicinal.recording.sensors import read_sensors
from vicinal.site.places import located
from vicinal.site.provisioning.create import create_site

SCHOOL = Places(("007",), (50.001,), (4.002,), (1200,))
POINT = {
    "geometry": {"type": "Point", "coordinates": [4.002, 50.001]},
    "properties": {"ID": "007", "Population": 1200.0},
}


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.csv", "place_id,lat,lon,population\n007,50.001,4.002,1200\n"),
        (
            "a.csv",
            "\ufeffSchools\r\nPlace ID;Latitude;Longitude;Population\r\n007;50,001;4,002;1.200\r\n;;;\r\n",
        ),
        ("a.csv", 'name,id,x,y,population\nSt Anne,007,4.002,50.001,"1,200"\n'),
        ("a.geojson", json.dumps({"type": "FeatureCollection", "features": [POINT]})),
    ],
)
def test_a_list_is_read_as_people_save_it(tmp_path, name, text):
    (tmp_path / name).write_text(text, newline="")
    assert read_places(tmp_path / name) == SCHOOL


@pytest.mark.parametrize("row", ["50.001;4.002;420.000", "50,001;4,002;420,125", "50.001;4.002;1,420.000"])
def test_a_population_with_three_decimals_is_not_taken_for_thousands(tmp_path, row):
    (tmp_path / "a.csv").write_text(f"place_id;lat;lon;population\na;{row}\n")
    with pytest.raises(InputError, match="thousands or decimals"):
        read_places(tmp_path / "a.csv")


def test_every_wrong_row_is_named(tmp_path):
    (tmp_path / "a.csv").write_text(
        "place_id,lat,lon,population\na,50,4,\na,50,4,1\nb,95,4,1\nc,50,4,-3\n,50,4,1"
    )
    with pytest.raises(
        InputError, match=r"(?s)3: .*already.*4: .*globe.*5: population.*6: place_id is empty"
    ):
        read_places(tmp_path / "a.csv")
    with pytest.raises(InputError, match="swapped"):
        located(Places(("a",), (4.002,), (50.001,), (0,)), grid_city())


def test_a_place_has_one_cell_until_a_recut(tmp_path):
    site = create_site(tmp_path / "site", grid_city(64), sensors_max=130)
    change = decide(site, 1, places=SCHOOL)
    assert (change.lines, change.recut_because) == (["Places added: 1 (007)"], "")
    (home,) = site.lists.homes("place", "007")
    assert [cell.id for cell in site.newest.cells if site.of_cell(cell.id, site.newest.name).places] == [home]
    assert not decide(site, 2, places=Places()).recut_because
    assert site.lists.homes("place", "007") == [home]
    assert "another cell" in decide(site, 3, places=Places(("007",), (50.023,), (4.036,), (0,))).recut_because


def test_places_wait_for_the_upgrade_to_be_finished(tmp_path):
    with pytest.raises(InputError, match="upgrade --finish"):
        decide(create_site(tmp_path / "site", grid_city(), level=1), 1, places=SCHOOL)


def test_a_replay_gives_each_place_its_rows_and_changes_no_other(tmp_path):
    vicinal("synth", "substation", city := tmp_path / "city", "--gateways", 12, "--minutes", 3)
    sensors = read_sensors(city / "sensors.csv")
    (listed := tmp_path / "places.csv").write_text(
        f"place_id,lat,lon\nnear,{sensors.lat[0] + 1e-4},{sensors.lon[0]}\nfar,1,1"
    )
    plain, out, places = (tmp_path / f"{name}.parquet" for name in ("plain", "out", "places"))
    assert "--places-out" in vicinal("replay", city, "--out", out, "--places", listed, code=2)
    vicinal("replay", city, "--out", plain, "--likely")
    vicinal("replay", city, "--out", out, "--likely", "--places", listed, "--places-out", places)
    assert pq.read_table(out) == pq.read_table(plain)
    rows = pq.read_table(places).to_pylist()
    assert len({(row["window_start"], row["id"], row["kind"]) for row in rows}) == len(rows) == 18 * 2 * 3
    assert {row["status"] for row in rows if row["id"] == "far"} == {"unknown"}
    known = [row for row in rows if row["status"] == "partial"]
    assert len(known) > 27
    assert all(row["lo"] <= row["likely_lo"] < row["mean"] < row["likely_hi"] <= row["hi"] for row in known)
