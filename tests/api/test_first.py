"""What was known then is the same before and after late data."""

from types import SimpleNamespace

import numpy as np
import pytest

from tests.api.rig import START_S, Rig, W
from tests.outages.grid import Town, grid_city
from tests.publisher.town import WINDOW, make_layout, make_publisher, make_readings, reports
from tests.web.town import Clock
from vicinal.api.query import first
from vicinal.api.query.entry import Entry
from vicinal.api.query.requests import Stored
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.core.settings.rules import Rule
from vicinal.results import codec
from vicinal.results.block import ORIGINALS_LEVEL, View
from vicinal.results.index import Index


def revisions(level, seed):
    """One window's entries, as gateways and the witnesses of a suspect come late."""
    layout, rng = make_layout(each=24, districts=1), np.random.default_rng(seed)
    readings, publisher, city = make_readings(layout), make_publisher(layout), layout.city
    publisher.configuration = CellConfiguration(layout, level=level)
    smoky = np.flatnonzero((city.kind == 1) & (city.gateway < 2))
    readings[smoky] += 900
    readings[rng.choice(np.flatnonzero(city.gateway >= 4), 3)] += 40
    early = readings.copy()
    early[smoky[smoky != smoky[city.gateway[smoky] == 1][0]]] = np.nan
    late = rng.permutation([4, 5]).tolist()
    site = SimpleNamespace(serial_floor=lambda *_: 0)
    catalog, block = SimpleNamespace(site=site, index=lambda *_: Index(layout, level=level)), None
    for serial, heard in enumerate(
        [(early, late), (early, late[:1]), (readings, late[:1]), (readings, ())], 1
    ):
        block = publisher.build(WINDOW, block, reports(layout, *heard), [])
        yield Entry(catalog, "c", Stored(WINDOW, serial, *block))


@pytest.mark.parametrize("seed", range(8))
def test_every_revision_has_the_first_suspects_and_their_stand_ins(seed):
    original, *later = revisions(ORIGINALS_LEVEL, seed)
    assert later[-1].summary.first_suspects and later[-1].block.first_stand_ins
    for entry in later:
        np.testing.assert_equal(
            vars(first.summary_in(entry, View.FIRST).suspects), vars(original.summary.suspects)
        )
        for name in ("mean", "sd", "count", "reason"):
            np.testing.assert_equal(
                vars(first.screened(entry))[name], vars(original.sensors(View.SCREENED))[name]
            )
        exported = codec.for_export(entry.stored.summary, entry.stored.detail)
        assert max(part[0] for part in exported) <= codec.LEVEL_2_FORMAT


@pytest.mark.parametrize("seed", range(8))
def test_below_the_level_that_keeps_them_no_later_suspect_is_listed_and_the_format_is_the_old_one(seed):
    original, *later = revisions(ORIGINALS_LEVEL - 1, seed)
    then = set(original.summary.suspects.row.tolist())
    for entry in later:
        assert max(entry.stored.summary[0], entry.stored.detail[0]) <= codec.LEVEL_3_FORMAT
        few, more = (
            set(first.summary_in(entry, View.FIRST, each).suspects.row.tolist()) for each in (False, True)
        )
        assert first.lacks_suspects(entry.summary, entry.index) and few <= more == then & set(
            entry.summary.suspects.row.tolist()
        )


def test_late_data_that_changes_no_suspect_adds_nothing_to_the_block():
    layout = make_layout()
    publisher, readings = make_publisher(layout), make_readings(layout)
    block = publisher.build(WINDOW, None, reports(layout, readings, [2]), [])
    revised = publisher.build(WINDOW, block, reports(layout, readings), [])
    assert revised != block and max(part[0] for part in revised) <= codec.LEVEL_3_FORMAT


@pytest.fixture
def town(tmp_path, monkeypatch):
    with Rig(tmp_path / "site", city=grid_city()) as rig:
        yield Town(rig, Clock(monkeypatch))


def test_a_sensor_a_spot_and_a_verdict_as_first_published_are_not_changed_by_a_late_suspect(town):
    def known():
        paths = "sensors/s221?explain=true", "sensors/s211?explain=true", "point?lat=50.0054&lon=5.0084"
        verdicts = town.rig.get(f"/v1/alerts/verdicts?at={START_S + 40}")["verdicts"]
        answers = [town.rig.get(f"/v1/{path}&view=first&at={START_S + 30}") for path in paths]
        return answers, [each | {"corrected": None} for each in verdicts]

    town.publish(2, faulty=["s211"])
    town.publish(2, silent=["g21", "g22"])
    (estimated, suspect, _), _ = before = known()
    assert estimated["evidence"] and suspect["suspects"]
    town.deliver_late(W + 3, faulty=["s221"])
    assert town.rig.get("/v1/sensors/s221?explain=true")["suspects"]
    assert known() == before


def test_an_open_alert_names_the_same_suspects_on_a_node_that_first_reads_a_revision(town, monkeypatch):
    monkeypatch.setattr("tests.outages.grid.RULES", (Rule("smoke", "pm25", 11, average_s=10, duration_s=10),))
    town.publish(6, faulty=["s211"])
    town.publish(2, silent=["g21", "g22"])
    before = [town.rig.get(path, "n1") for path in ("/v1/alerts", "/v1/alerts/verdicts")]
    assert before[0]["open"]
    town.deliver_late(W + 7, faulty=["s221"])
    after = [town.rig.get(path, "n2") for path in ("/v1/alerts", "/v1/alerts/verdicts")]
    assert [each["latest"] for each in after[0]["open"]] == [each["latest"] for each in before[0]["open"]]
    assert [each.get("suspects") for each in after[1]["verdicts"]] == [
        each.get("suspects") for each in before[1]["verdicts"]
    ]


def test_a_window_that_was_filled_in_has_the_alerts_that_were_open_through_it(town, monkeypatch):
    monkeypatch.setattr("tests.outages.grid.RULES", (Rule("smoke", "pm25", 11, average_s=10, duration_s=30),))
    town.publish(8)
    opened = [each["id"] for each in town.rig.get("/v1/alerts")["open"]]
    town.window += 400
    town.publish(2)
    town.fill(town.rig.cell, W + 400)
    answer = town.rig.get(f"/v1/alerts/verdicts?at={START_S + 4010}")
    assert [each["id"] for each in answer["open"]] == opened
    assert [each["level"] for each in answer["verdicts"]] == ["alert"] * 2
