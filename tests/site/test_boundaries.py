import gzip
import json
from itertools import pairwise

import numpy as np
import pytest

from tests.site.cities import grid_city, vicinal
from vicinal.core.errors import InputError
from vicinal.core.geometry.rings import as_geojson, distance_m
from vicinal.core.settings.configuration import District
from vicinal.recording.sensors import city_of, write_sensors
from vicinal.site.boundaries import check_boundaries, read_districts
from vicinal.site.site import Site

RING = [(4.0, 50.0), (4.1, 50.0), (4.1, 50.1), (4.0, 50.0)]
POLYGON = {"type": "Polygon", "coordinates": [RING]}


def saved(folder, *features, encoding="utf-8"):
    text = json.dumps({"type": "FeatureCollection", "features": features}, ensure_ascii=False)
    (folder / "districts.geojson").write_text(text, encoding)
    return folder / "districts.geojson"


def test_files_as_gis_tools_save_them_read_the_same(tmp_path):
    open_and_raised = {"type": "MultiPolygon", "coordinates": [[[(*point, 12.5) for point in RING[:-1]]]]}
    path = saved(
        tmp_path,
        {"id": 7, "properties": {"NAME": "Åby"}, "geometry": POLYGON},
        {"properties": {"District_ID": 7.0, "name": "Åby island"}, "geometry": open_and_raised},
        {"properties": {"district_id": "8"}, "geometry": None},
        encoding="utf-8-sig",
    )
    assert read_districts(path) == {"7": District("Åby", [[RING], [RING]]), "8": District("8")}


@pytest.mark.parametrize(
    ("feature", "message"),
    [
        ({"properties": {"WARD": "a"}, "geometry": POLYGON}, "feature 1: .*--district-id-property: WARD"),
        ({"id": "a", "geometry": {"type": "Point", "coordinates": [4, 50]}}, "not a Point"),
        ({"id": "a", "geometry": {"type": "Polygon", "coordinates": [[[530000, 180000]] * 4]}}, "WGS 84"),
        ({"id": "a", "geometry": {"type": "Polygon", "coordinates": [RING[:2]]}}, "three corners"),
        ({"id": "a", "geometry": {"type": "Polygon", "coordinates": RING}}, "feature 1: Expected"),
        ("a", "not a GeoJSON FeatureCollection"),
    ],
)
def test_mistakes_are_named(tmp_path, feature, message):
    with pytest.raises(InputError, match=message):
        read_districts(saved(tmp_path, feature))


def test_init_stores_boundaries_and_kinds(tmp_path):
    write_sensors(grid_city(4), tmp_path / "list.csv")
    (tmp_path / "kinds.toml").write_text('[kinds.wind]\nunit = "m/s²"\nrange = [0, 80]\n', "utf-8")
    path = saved(tmp_path, {"properties": {"ward": "d0-0", "label": "Docks"}, "geometry": POLYGON})
    options = ["--districts", path, "--district-id-property", "ward", "--district-name-property", "label"]
    options += ["--kinds", tmp_path / "kinds.toml"]
    vicinal("init", tmp_path / "site", "--sensors", tmp_path / "list.csv", *options)
    with (tmp_path / "site/site.toml").open("a") as settings:
        settings.write('\n[kinds.argon]\nunit = "%"\nrange = [0, 100]\n')
    site = Site.open(tmp_path / "site")
    assert site.newest.districts == {"d0-0": District("Docks", [[RING]])}
    assert [(spec.name, spec.unit) for spec in site.shared.kinds][-2:] == [("wind", "m/s²"), ("argon", "%")]


def square(lon, lat, size=0.02):
    return [(lon, lat), (lon + size, lat), (lon + size, lat + size), (lon, lat + size), (lon, lat)]


def one_sensor(lon, lat):
    return city_of([("a", "g", "d", 0, lat, lon)])


@pytest.mark.parametrize(
    ("ring", "lon", "lat"),
    [
        (square(15.59, 47.19), 15.6, 47.2),
        (square(15.59, 47.19)[::-1], 15.6, 47.2),
        (square(15.602, 47.19), 15.6, 47.2),
        ([(179.9, -17), (-179.9, -17), (-179.9, -16), (179.9, -16), (179.9, -17)], -179.99, -16.5),
    ],
)
def test_a_boundary_in_or_near_which_a_sensor_stands_is_taken(ring, lon, lat):
    assert distance_m([np.array(ring)], lon, lat) < 200
    check_boundaries({"d": District("d", [[ring]])}, one_sensor(lon, lat))


@pytest.mark.parametrize(
    ("ring", "words"),
    [
        ([corner[::-1] for corner in square(15.59, 47.19)], "latitude first"),
        (square(15.62, 47.19), "check its id"),
    ],
)
def test_a_boundary_that_is_elsewhere_is_refused(tmp_path, ring, words):
    write_sensors(one_sensor(15.6, 47.2), tmp_path / "sensors.csv")
    path = saved(tmp_path, {"id": "d", "geometry": {"type": "Polygon", "coordinates": [ring]}})
    said = vicinal(
        "init", tmp_path / "site", "--sensors", tmp_path / "sensors.csv", "--districts", path, code=2
    )
    assert "boundary of district 'd' holds none" in said and words in said
    assert not (tmp_path / "site").exists()


def test_neighbours_boundaries_under_each_others_ids_are_refused():
    west, east = ([[square(lon, 47.19, 0.01)]] for lon in (15.59, 15.6))
    lons = {"w": (15.592, 15.595, 15.598, 15.602), "e": (15.601, 15.605, 15.608)}
    city = city_of([(f"{name}{lon}", "g", name, 0, 47.195, lon) for name in lons for lon in lons[name]])
    check_boundaries({"w": District("w", west), "e": District("e", east)}, city)
    with pytest.raises(InputError, match=r"holds most sensors of .*, and not most of its own"):
        check_boundaries({"w": District("w", east), "e": District("e", west)}, city)


def test_boundaries_may_be_gzipped(tmp_path):
    plain = saved(tmp_path, {"id": "a", "geometry": POLYGON}, encoding="utf-8-sig")
    (tmp_path / "d.geojson.gz").write_bytes(gzip.compress(plain.read_bytes()))
    assert read_districts(tmp_path / "d.geojson.gz") == read_districts(plain)


@pytest.mark.parametrize("lon", [15.0, 179.5, -180.5])
@pytest.mark.parametrize("turn", [1, -1])
def test_geojson_has_only_holes_clockwise_and_is_cut_at_180(lon, turn):
    rings = [square(lon, 10, 1.0), square(lon + 0.25, 10.25, 0.5)]
    given = [[((x + 180) % 360 - 180, y) for x, y in ring[::turn]] for ring in rings]
    parts = as_geojson([given])
    areas = [
        [sum(a[0] * b[1] - b[0] * a[1] for a, b in pairwise(ring)) / 2 for ring in part] for part in parts
    ]
    assert areas == [pytest.approx([1, -0.25])] if lon == 15 else areas == [pytest.approx([0.5, -0.125])] * 2
    assert all(ring[0] == ring[-1] and abs(x) <= 180 for part in parts for ring in part for x, _ in ring)
