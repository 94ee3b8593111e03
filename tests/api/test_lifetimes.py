"""A period's sum counts no reading for windows in which its sensor, or its district's kind, did not exist."""

import pytest

from tests.admin.editing import decide
from tests.api.rig import START_S, Rig, W, small_city, until
from tests.node.changing import city_of, rows_of
from vicinal.api.query.catalog import Catalog
from vicinal.api.rollups import cache, periods
from vicinal.replication.timeline import SERIALS_PER_RETRACTION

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


@pytest.mark.parametrize(
    ("subject", "kind", "at", "recut"),
    [
        ("districts/d%2F0", "temperature", 300, False),
        ("districts/d%2F0", "temperature", 300, True),
        ("sensors/s20", "noise", 300, False),
        ("sensors/new", "noise", 60, False),
        ("sensors/new", "noise", 60, True),
        ("sensors/s20", "noise", 300, True),
    ],
)
def test_an_hour_with_a_change_sums_only_the_readings_that_there_were(tmp_path, subject, kind, at, recut):
    with changed_rig(tmp_path, at, recut) as rig:
        rig.publish(range(W, W + at))
        rig.publish(range(W + at, W + 360))
        hour = hour_of(rig, subject, kind)
        assert hour["mean"] == pytest.approx(total_of(rig, subject, kind))
        assert (hour["status"], hour["observed"], hour["version"]) == ("exact", 1, 360)
        rolling = f"/v1/{subject}/rolling?stat=sum&kind={kind}&at={START_S + 3600}"
        assert rig.get(rolling, "n2")["results"] == [hour]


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


def test_only_the_id_that_a_recut_added_loses_the_windows_before_it(tmp_path):
    with changed_rig(tmp_path, 60, recut=True) as rig:
        rig.publish(range(W, W + 50))
        path = f"/v1/history?{HOUR}&scope=sensor&id=new&id=s23&kind=noise&step=hour"
        hours = []
        for windows in (range(60, 329), [329], range(330, 360), range(50, 60)):
            rig.publish(W + window for window in windows)
            hours.append([(row["status"], row["version"]) for row in rig.get(path)["results"]])
        assert hours == [
            [("unknown", 269), ("partial", 319)],
            [("partial", 330), ("partial", 320)],
            [("exact", 360), ("partial", 350)],
            [("exact", 360), ("exact", 360)],
        ]


def dropping_rig(path, at=300):
    """A recut drops s34, whose district is not in the first of several cells."""
    rig, rows = Rig(path / "site", sensors_max=12), rows_of(small_city())
    del rows["s34"]
    decide(rig.site, W + at, city_of(rows), recut=True)
    return rig


def dropped_hour(rig):
    row = rig.get(f"/v1/sensors/s34/history?{HOUR}&step=hour")["results"][0]
    return row["status"], row["version"]


def test_a_dropped_id_s_hour_keeps_its_version_when_an_edit_brings_the_id_back(tmp_path):
    with dropping_rig(tmp_path) as rig:
        rig.publish(range(W, W + 300))
        rig.publish(range(W + 300, W + 320))
        rig.publish(range(W + 320, W + 360), cell=rig.site.plans[1].cells[0].id)
        assert dropped_hour(rig) == ("partial", 320)
        rig.stop(*rig.names)
        assert not decide(rig.site, W + 400, small_city()).recut_because
        rig.start(*rig.names)
        assert dropped_hour(rig) == ("partial", 320)
        for cell in rig.site.plans[1].cells[1:]:
            rig.publish(range(W + 320, W + 360), cell=cell.id)
        assert dropped_hour(rig) == ("exact", 360)


@pytest.mark.parametrize("ahead", [0, 1, 2])
def test_a_scheduled_edit_changes_no_hour_whether_or_not_a_node_knows_it(tmp_path, monkeypatch, ahead):
    rig = dropping_rig(tmp_path)
    homes, path = rig.site.homes("sensor", "s34"), f"/v1/sensors/s34/history?{HOUR}&step=hour"
    decide(rig.site, W + 400, small_city())
    with rig:
        rig.publish(range(W, W + 300))
        rig.publish(range(W + 300, W + 320))
        rig.publish(W + 320, cell=rig.site.plans[1].cells[ahead].id)
        informed = rig.get(path)["results"]
        monkeypatch.setattr(Catalog, "homes", lambda *_: homes)
        assert rig.get(path)["results"] == informed
        assert informed[0]["version"] == 320


def test_a_sensor_that_an_edit_retired_has_no_readings_after_a_later_recut(tmp_path):
    rig = changed_rig(tmp_path, 280)
    decide(rig.site, W + 320, recut=True)
    with rig:
        rig.publish(range(W, W + 320))
        rig.publish(range(W + 320, W + 360))
        hour = hour_of(rig, "sensors/s20", "noise")
        assert (hour["status"], hour["version"]) == ("exact", 360)
        assert hour["mean"] == pytest.approx(total_of(rig, "sensors/s20", "noise"))


def test_a_node_that_has_not_learned_that_an_id_is_back_does_not_call_it_absent(tmp_path, monkeypatch):
    rig = dropping_rig(tmp_path)
    homes = rig.site.homes("sensor", "s34")
    decide(rig.site, W + 330, small_city())
    with rig:
        rig.publish(range(W, W + 300))
        rig.publish(range(W + 300, W + 360))
        assert dropped_hour(rig) == ("exact", 360)
        monkeypatch.setattr(Catalog, "homes", lambda *_: homes)
        refusal = rig.get(f"/v1/sensors/s34/history?{HOUR}&step=hour", expect=503)
        assert "yet to learn" in refusal["detail"]


@pytest.mark.parametrize(("at", "hour"), [(269, ("unknown", 269)), (270, ("exact", 360))])
def test_other_cells_are_asked_only_if_a_dropped_id_can_have_a_value(tmp_path, monkeypatch, at, hour):
    asked, plain = set(), periods._ask
    monkeypatch.setattr(
        periods, "_ask", lambda node, cell, request: asked.add(cell) or plain(node, cell, request)
    )
    with dropping_rig(tmp_path, at) as rig:
        rig.publish(range(W, W + at))
        rig.publish(range(W + at, W + 360))
        assert dropped_hour(rig) == hour
        assert (len(asked) > 1) == (hour[0] == "exact")


WEIGHTLESS = pytest.mark.xfail(strict=True, reason="a window without the row adds one, however it was raised")


@pytest.mark.parametrize("retracted_from", [290, pytest.param(330, marks=WEIGHTLESS)])
def test_a_retraction_does_not_lower_the_version_of_a_retired_sensor_s_hour(tmp_path, retracted_from):
    with changed_rig(tmp_path / "before", 300) as rig:
        rig.publish(range(W, W + 360))
        before = hour_of(rig, "sensors/s20", "noise")
    with changed_rig(tmp_path / "after", 300) as rig:
        rig.serials[rig.cell, W + retracted_from] = SERIALS_PER_RETRACTION
        rig.publish(range(W, W + retracted_from + 1))
        assert hour_of(rig, "sensors/s20", "noise")["version"] >= before["version"]


@pytest.mark.xfail(strict=True, reason="neither cell's count of windows is used for an id that has two")
def test_an_id_that_an_edit_adds_in_two_cells_sums_only_its_readings(tmp_path):
    rig, city = Rig(tmp_path / "site", sensors_max=12), small_city()
    city.sensor_ids[9] = city.sensor_ids[34] = "twice"
    decide(rig.site, W + 60, city)
    with rig:
        rig.publish(range(W, W + 360))
        assert hour_of(rig, "sensors/twice", "temperature")["status"] == "exact"
