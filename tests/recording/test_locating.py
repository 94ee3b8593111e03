"""A list as an asset register has it: no districts, and several kinds in a row."""

import json

import pytest

from tests.site.cities import vicinal
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.settings.configuration import District
from vicinal.recording.list_columns import ListFormat
from vicinal.recording.sensors import read_sensor_list
from vicinal.site.site import Site


def box(west, east, south=0.0, north=0.02):
    """Near the equator, 0.001 degrees is 111 m."""
    return [(west, south), (east, south), (east, north), (west, north), (west, south)]


WARDS = {"west": [[box(1, 1.02)]], "east": [[box(1.02, 1.04)]]}


def listed(tmp_path, text, wards=WARDS):
    (path := tmp_path / "assets.csv").write_text(text)
    boundaries = {name: District(name, polygons) for name, polygons in wards.items()}
    return read_sensor_list(path, form=ListFormat(boundaries=boundaries)).city


def districts_of(city):
    return [city.district_ids[each] for each in city.district]


def located(tmp_path, lons, wards=WARDS):
    rows = "".join(f"s{number},g,pm25,0.01,{lon}\n" for number, lon in enumerate(lons))
    return districts_of(listed(tmp_path, "sensor_id,gateway_id,kind,lat,lon\n" + rows, wards))


def test_a_sensor_joins_the_district_that_holds_it_or_is_across_the_road(tmp_path):
    assert located(tmp_path, [1.01, 1.03, 1.0404, 0.9996]) == ["west", "east", "east", "west"]


def test_one_on_a_shared_edge_gets_the_same_district_in_any_order(tmp_path):
    assert located(tmp_path, [1.02]) == located(tmp_path, [1.02], dict(reversed(WARDS.items()))) == ["east"]


def test_an_enclave_and_an_island_keep_their_own(tmp_path):
    hole = box(1.005, 1.015, 0.005, 0.015)
    wards = {"county": [[box(1, 1.02), hole], [box(1.03, 1.04)]], "town": [[hole]]}
    assert located(tmp_path, [1.002, 1.01, 1.035], wards) == ["county", "town", "county"]


def test_a_district_may_cross_the_180th_meridian(tmp_path):
    wards = {"across": [[box(179.99, -179.99)]], "beyond": [[box(-179.99, -179.97)]]}
    assert located(tmp_path, [179.995, -179.995, -179.98], wards) == ["across", "across", "beyond"]


def test_a_sliver_of_overlap_is_allowed_but_no_more(tmp_path):
    assert located(tmp_path, [1.02005], WARDS | {"west": [[box(1, 1.0202)]]}) == ["west"]
    with pytest.raises(InputError, match="row 2: the boundaries of 'city' and 'west' both hold it"):
        located(tmp_path, [1.01], WARDS | {"city": [[box(1, 1.04)]]})


def test_every_row_that_cannot_be_placed_is_named(tmp_path):
    with pytest.raises(InputError) as refusal:
        located(tmp_path, [1.01, 1.041, 530_000, ""])
    outside, in_metres, empty = str(refusal.value).splitlines()
    assert "row 3: it is in no district's boundary, and 111 m from that of 'east'" in outside
    assert "row 4" in in_metres and "WGS 84" in in_metres
    assert "row 5: lon must be a number" in empty


def test_a_district_that_the_list_names_stands(tmp_path):
    text = "sensor_id,gateway_id,district_id,kind,lat,lon\na,g,harbour,pm25,0.01,1.05\nb,g,,pm25,0.01,1.03\n"
    assert districts_of(listed(tmp_path, text)) == ["harbour", "east"]


@pytest.mark.parametrize(
    "cell", ["PM2.5;Temperature", '"pm25, temperature"', "pm25 | temperature;", '"PM2,5, temperature"']
)
def test_a_row_may_name_several_kinds(tmp_path, cell):
    city = listed(tmp_path, f"sensor_id,gateway_id,kind,lat,lon\na,g,{cell},0.01,1.01\n")
    assert list(city.sensor_ids) == ["a", "a"]
    assert [DEFAULT_KINDS[code].name for code in city.kind] == ["pm25", "temperature"]


@pytest.mark.parametrize(
    ("rows", "problem"),
    [
        ("a,g,pm25;temperature,0.01,1.01,2", "row 2: a calibration is for one kind"),
        ("a,g,pm25;wind,0.01,1.01,", "row 2: .*'wind'"),
        ("a,g,pm25;noise,0.01,1.01,\na,g,noise;pm25,0.01,1.01,", "row 3: sensor_id 'a' is already on row 2"),
    ],
)
def test_a_mistake_in_such_a_row_is_named_once(tmp_path, rows, problem):
    with pytest.raises(InputError, match=problem) as refusal:
        listed(tmp_path, f"sensor_id,gateway_id,kind,lat,lon,offset\n{rows}\n")
    assert "\n" not in str(refusal.value)


def test_two_gis_layers_make_a_site_and_the_assets_alone_change_it(tmp_path):
    def layer(name, features):
        features = [{"properties": p, "geometry": {"type": t, "coordinates": c}} for p, t, c in features]
        (tmp_path / name).write_text(json.dumps({"type": "FeatureCollection", "features": features}))
        return tmp_path / name

    def assets(*lons):
        poles = ({"sensor_id": f"s{lon}", "gateway_id": "g", "kind": ["PM2.5", "Noise"]} for lon in lons)
        return layer(
            "assets.geojson", [(p, "Point", [lon, 0.01]) for p, lon in zip(poles, lons, strict=True)]
        )

    wards = layer("wards.geojson", [({"id": name}, "MultiPolygon", each) for name, each in WARDS.items()])
    site = tmp_path / "site"
    assert "--districts" in vicinal("init", site, "--sensors", assets(1.01, 1.03), code=2)
    vicinal("init", site, "--sensors", assets(1.01, 1.03), "--districts", wards)
    assert districts_of(Site.open(site).newest.city) == ["west", "west", "east", "east"]
    assert "s1.035" in vicinal("apply", site, "--sensors", assets(1.01, 1.03, 1.035), "--dry-run", code=None)
