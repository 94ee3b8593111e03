import json

import pytest

from tests.site.cities import grid_city, vicinal
from vicinal.core.configuration import District
from vicinal.core.errors import InputError
from vicinal.recording.sensors import write_sensors
from vicinal.site.boundaries import read_districts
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
