import re

import numpy as np
import pytest

from tests.admin.editing import decide
from tests.api.rig import START_S, Rig, W, small_city
from tests.client.masts import PLACES, masts
from tests.web.town import grid_city
from vicinal.core.sensors.city import City
from vicinal.core.settings.layout import Layout
from vicinal.synth import make_city
from vicinal.web.page import STATIC
from vicinal.web.shapes import shapes_of


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("map") / "site", secure=True) as started:
        yield started


def test_the_page_needs_no_token_and_runs_only_its_own_code(rig):
    with rig.open("/", headers={}) as response:
        policy, names = response.headers["Content-Security-Policy"], response.read().decode()
    assert dict(each.split(" ", 1) for each in policy.split("; ")) == {
        **dict.fromkeys(("default-src", "base-uri", "form-action", "frame-ancestors"), "'none'"),
        **dict.fromkeys(("script-src", "style-src"), "'self'"),
        "img-src": "'self' data:",
        "connect-src": "'self' https:",
    }
    for path in re.findall(r'(?:src|href)="([^"]+)"', names):
        with rig.open(f"/{path}", headers={}) as response:
            assert response.status == 200
            assert rig.raw(f"/{path}", headers={"If-None-Match": response.headers["ETag"]}) == (304, b"")


def test_only_the_maps_own_files_are_served(rig):
    for name in ("..%2Fmap.py", "%2E%2E", "index.html", "vendor", "%00"):
        assert rig.raw(f"/map/files/{name}")[0] == 404


def test_a_real_site_has_no_truth_even_with_the_folder(rig):
    (rig.site.path / "truth").mkdir()
    assert rig.get("/map/site")["truth"] is False
    rig.get(f"/map/truth?id=s10&from={START_S}&to={START_S + 10}", expect=404)


def test_filled_in_windows_are_sought_for_a_known_id_and_in_one_span_at_most(rig):
    for name, windows, status in ("s9", 360, 200), ("s9", 361, 400), ("nobody", 1, 404):
        assert (
            rig.raw(f"/map/filled-in?scope=sensor&id={name}&from={START_S}&to={START_S + 10 * windows}")[0]
            == status
        )


def test_the_pages_code_never_writes_markup():
    scripts = [path.read_text(encoding="utf-8") for path in STATIC.glob("*.js")]
    assert scripts and not re.search(r"(inner|outer|Adjacent)HTML|document\.write", "".join(scripts))


def test_an_id_in_two_cells_is_found_where_the_sensor_of_that_kind_is(tmp_path):
    with Rig(tmp_path / "site", city=(city := masts()), sensors_max=12) as rig:
        for kind, place in zip(("pm25", "noise"), PLACES, strict=True):
            found = rig.get(f"/map/find?id=MAST&kind={kind}")["found"]
            assert sorted(found["kinds"]) == ["noise", "pm25"]
            assert found["at"] == [city.lat[place], city.lon[place]]


def test_sensors_are_found_by_the_list_on_show_and_not_by_one_that_is_scheduled(tmp_path, clock):
    rig, city = Rig(tmp_path / "site"), small_city()
    decide(rig.site, W + 1, city.take(np.delete(np.arange(len(city)), 9)))
    decide(rig.site, W + 100, city.take(np.delete(np.arange(len(city)), 20)))
    with rig:
        for window, listed in {W: ["s9", "s20"], W + 1: ["s20"], W + 100: ["s9"]}.items():
            clock.set(window)
            rig.publish(window)
            assert [name for name in ("s9", "s20") if rig.get(f"/map/find?id={name}")["found"]] == listed


def enclosed(district, city):
    """Which sensors lie inside, by the even-odd rule."""
    inside = np.zeros(len(city), bool)
    for ring in district.rings:
        for (y1, x1), (y2, x2) in zip(ring, ring[1:] + ring[:1], strict=True):
            if y1 != y2:
                crossing = x1 + (city.lat - y1) * (x2 - x1) / (y2 - y1)
                inside ^= ((y1 > city.lat) != (y2 > city.lat)) & (city.lon < crossing)
    return inside


def line_city(size, step):
    names = [str(i) for i in range(size)]
    return City.from_columns(
        names, names, names, np.zeros(size), 50 + step * np.arange(size), np.full(size, 5.0)
    )


@pytest.mark.parametrize(
    "city",
    [make_city(60 + 40 * seed, seed) for seed in range(3)]
    + [grid_city(3, 3, 3), line_city(1, 0), line_city(5, 0.01)],
)
def test_an_outline_holds_its_own_sensors_and_no_others(city):
    holders = np.array(
        [enclosed(district, city) for district in shapes_of(Layout(city, len(city)), {}).districts]
    )
    assert holders.sum(axis=0).max() == 1
    assert holders[city.district, np.arange(len(city))].mean() > 0.98


def test_districts_on_one_spot_each_get_an_outline():
    city = line_city(3, 0)
    assert all(district.rings for district in shapes_of(Layout(city, 3), {}).districts)
