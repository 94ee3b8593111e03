"""A period's sum counts no reading for windows in which its sensor, or its district's kind, did not exist."""

import pytest

from tests.admin.editing import decide
from tests.api.rig import START_S, Rig, W, small_city, until
from tests.node.changing import city_of, rows_of
from vicinal.api.query.catalog import Catalog
from vicinal.api.rollups import cache

HOUR = f"from={START_S}&to={START_S + 3600}&stat=sum"


def changed_city():
    """The thermometers of d/0 move to d/1, and s20 becomes `new`."""
    rows = rows_of(small_city())
    for row in rows.values():
        row[1] = "d/1" if row[1:3] == ["d/0", 0] else row[1]
    rows["new"] = rows.pop("s20")
    return city_of(rows)


def changed_rig(path, at, recut=False):
    rig = Rig(path / "site")
    decide(rig.site, W + at, changed_city(), recut=recut)
    return rig


def hour_of(rig, subject, kind, node="n1"):
    (row,) = rig.get(f"/v1/{subject}/history?{HOUR}&kind={kind}&step=hour", node)["results"]
    return row


def total_of(rig, subject, kind):
    return sum(row["mean"] for row in rig.get(f"/v1/{subject}/history?{HOUR}&kind={kind}")["results"])


RECUT = pytest.mark.xfail(strict=True, reason="no cell of the other plan is asked which windows it published")


@pytest.mark.parametrize(
    ("subject", "kind", "at", "recut"),
    [
        ("districts/d%2F0", "temperature", 300, False),
        ("districts/d%2F0", "temperature", 300, True),
        ("sensors/s20", "noise", 300, False),
        ("sensors/new", "noise", 60, False),
        pytest.param("sensors/s20", "noise", 300, True, marks=RECUT),
        pytest.param("sensors/new", "noise", 60, True, marks=RECUT),
    ],
)
def test_an_hour_with_a_change_sums_only_the_readings_that_there_were(tmp_path, subject, kind, at, recut):
    with changed_rig(tmp_path, at, recut) as rig:
        rig.publish(range(W, W + at))
        rig.publish(range(W + at, W + 360))
        hour = hour_of(rig, subject, kind)
        assert hour["mean"] == pytest.approx(total_of(rig, subject, kind))
        assert (hour["status"], hour["observed"], hour["version"]) == ("exact", 1, 360)
        assert rig.get(f"/v1/{subject}/rolling?stat=sum&kind={kind}", "n2")["results"] == [hour]


def test_an_unpublished_window_is_still_a_gap_and_each_value_has_a_higher_version(tmp_path):
    with changed_rig(tmp_path, 300) as rig:
        hours = []
        for windows in (range(1, 300), range(300, 359), [359], [0], [330]):
            rig.publish(W + window for window in windows)
            hours.append(hour_of(rig, "sensors/s20", "noise"))
        each = total_of(rig, "sensors/s20", "noise") / 300
        assert [hour["mean"] / each for hour in hours] == pytest.approx([360, 301, 300, 300, 300])
        assert [hour["version"] for hour in hours] == [299, 358, 359, 360, 360]
        assert [hour["status"] for hour in hours] == ["partial"] * 3 + ["exact"] * 2


def test_an_id_that_existed_for_under_three_quarters_of_an_hour_has_no_value_for_it(tmp_path):
    with changed_rig(tmp_path, 269) as rig:
        rig.publish(range(W, W + 360))
        hour = hour_of(rig, "sensors/s20", "noise")
        assert (hour["status"], hour["version"]) == ("unknown", 269)


@pytest.mark.parametrize("missing", [(), (10, 350)])
def test_the_cache_gives_the_same_hour(tmp_path, missing):
    with changed_rig(tmp_path, 300) as rig:
        rig.publish(W + window for window in range(361) if window not in missing)
        computed = hour_of(rig, "sensors/s20", "noise", "n2")
        assert computed["version"] == 360 - len(missing)
        rig.stop("n2")
        rig.start("n2")
        folder = cache.folder_of(Catalog(rig.site, rig.site.data_dir("n2")), rig.cell)
        until(lambda: list(folder.glob("sensor-*")))
        assert hour_of(rig, "sensors/s20", "noise", "n2") == computed


def test_an_id_with_sensors_in_two_cells_has_no_window_counted_twice(tmp_path):
    city = small_city()
    city.sensor_ids[34] = "s9"
    with Rig(tmp_path / "site", city=city, sensors_max=12) as rig:
        homes = rig.site.homes("sensor", "s9")
        assert len(homes) == 2
        for cell, count in zip(homes, (300, 330), strict=True):
            rig.publish(range(W, W + count), cell=cell)
        hours = rig.get(f"/v1/sensors/s9/history?{HOUR}&step=hour")["results"]
        assert {(hour["status"], hour["version"]) for hour in hours} == {("partial", 300), ("partial", 330)}
