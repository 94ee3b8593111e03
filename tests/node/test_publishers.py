"""A worker builds and revises blocks across edits."""

import dataclasses
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from tests.admin.editing import decide, write
from tests.node.changing import city_of
from tests.node.publishing import CELL, START, TIMING, Node
from vicinal.admin.changes import work_out
from vicinal.admin.request import Request
from vicinal.core.bounds.estimates import Reason
from vicinal.core.errors import Unavailable
from vicinal.core.quantities.kinds import Kind
from vicinal.core.settings.configuration import Mute, SensorCalibration
from vicinal.estimator import engine
from vicinal.estimator.model import KindModel
from vicinal.node.messages import worker as jobs
from vicinal.node.workers.main import CellState
from vicinal.outages.tracker import has_outage
from vicinal.replication.store import Value
from vicinal.results import codec
from vicinal.site import paths
from vicinal.site.rosters import Rosters
from vicinal.site.site import Site


@pytest.fixture
def node(tmp_path):
    yield (node := Node(tmp_path))
    node.close()


def own_value(sensor):
    return 20 + sum(sensor.encode()) % 64 / 64


def test_a_reading_counts_once_whichever_roster_and_gateway_it_came_under(node):
    first, second = node.site.newest.city.gateway_ids[:2]
    retired, moved = node.thermometer(first), node.thermometer(second)
    rows = {name: row for name, row in node.rows.items() if name != retired}
    node.edit(START + 1, rows | {moved: [first, *rows[moved][1:]], "added": node.rows[retired]})

    node.publish(START, [])
    health = node.publish(START + 1, node.reports(START + 1, under=1, value=own_value))
    assert health.health["readings_without_row"] == 1 and repr(first) in health.warnings[0]
    assert (node.row(START + 1, retired), node.row(START + 1, "added")["observed"]) == (None, 0)
    node.publish(START + 1, node.reports(START + 1, value=own_value))
    node.publish(START, node.reports(START, under=2, value=own_value))
    assert (node.row(START, "added"), node.row(START, retired)["observed"]) == (None, 0)
    for window, sensor in [(START + 1, "added"), *((w, name) for w in (START, START + 1) for name in rows)]:
        row = node.row(window, sensor)
        assert (row["mean"], row["observed"]) == (pytest.approx(own_value(sensor), abs=0.01), 1)


def test_a_report_under_a_list_that_the_node_lacks_is_not_used_up(node):
    node.edit(START, dict(list(node.rows.items())[1:]), told=False)
    with pytest.raises(Unavailable, match="lacks the sensor list"):
        node.publish(START, node.reports(START))


def test_a_reading_outside_a_narrowed_range_counts_as_missing(node):
    settings, hot = node.site.path / "site.toml", node.thermometer(node.site.newest.city.gateway_ids[0])
    settings.write_text(settings.read_text().replace("[-60.0, 70.0]", "[-60.0, 50.0]"))
    node.edit(START)
    node.publish(START, node.reports(START, under=1, value=lambda sensor: 60.0 if sensor == hot else 20.0))
    assert [name for name in node.rows if not node.row(START, name)["observed"]] == [hot]


def test_a_running_worker_takes_up_the_first_settings_once_they_are_recorded(node):
    node.publish(START, node.reports(START))
    guess = node.site.founding
    began_with = replace(guess, lateness_days=guess.lateness_days + 1, simulated=not guess.simulated)
    change = dataclasses.replace(work_out(node.site, Request(), guess, guess, 0), founding=began_with)
    write(node.site, START + 9000, change, node.data / paths.LEARNED)
    publishers = node.worker._publishers
    assert publishers.for_revision(None).configuration.settings == began_with
    assert publishers.for_first_block(START + 1).configuration.settings == began_with


def test_the_model_outlasts_an_edit_but_a_moved_sensor_starts_afresh(node):
    gateways = node.site.newest.city.gateway_ids
    moved, stays, far = map(node.thermometer, (gateways[0], gateways[4], gateways[-1]))

    def air(window):
        return 20 + np.sin((window - START) / 30)

    def read(window, silent=()):
        def value(sensor):
            warm_spot = 3 * (sensor in (moved, stays))
            return np.nan if sensor in silent else air(window) + warm_spot + node.random.normal(0, 0.1)

        node.publish(window, node.reports(window, value=value))
        while node.worker.handle(jobs.Learn()).more:
            pass

    node.edit(switch := START + 30, node.rows | {moved: [*node.rows[far][:4], node.rows[far][4] + 0.0001]})
    for window in range(START, switch):
        read(window)
    for window in range(switch, switch + 4):
        read(window, silent=(moved, stays))
        row = node.row(window, stays)
        assert row["lo"] < air(window) + 3 < row["likely_hi"] < row["lo"] + 2
        assert row["hi"] < row["lo"] + 2 + 7  # The stated source, which may be whole at once.
        row = node.row(window, moved)
        assert row["reason"] != Reason.KNOWN or row["lo"] < air(window) < row["hi"]


@pytest.mark.parametrize(("edited", "windows"), [(False, 60), (True, 60), (True, 90)])
def test_an_overloaded_window_is_estimated_long_afterwards_though_its_gateway_is_back(node, edited, windows):
    dead, hasty = node.site.newest.city.gateway_ids[4], START + 34
    if edited:
        node.edit(START + 45, node.rows | {"new": next(iter(node.rows.values()))})
    for window in range(START, START + windows):
        live = (lambda name: name != dead) if START + 20 <= window < START + 40 else None
        reports = node.reports(
            window, value=lambda _, at=window: (at - START) / 10 + node.random.normal(20, 0.1), only=live
        )
        assert node.publish(window, reports, window == hasty).unestimated == (window == hasty)
        while window % 5 == 0 and node.worker.handle(jobs.Learn()).more:
            pass
    sensor = node.thermometer(dead)
    assert node.row(hasty, sensor)["reason"] == Reason.OVERLOADED
    assert node.publish(hasty, []).unestimated
    built = node.worker.handle(jobs.Estimate((node.blocks[hasty].summary, node.blocks[hasty].detail)))
    node.blocks[hasty] = Value(hasty, 2, b"", built.summary, built.detail)
    row = node.row(hasty, sensor)
    assert 22.9 < row["mean"] < 23.9 and 23.4 < row["likely_hi"] < 24.4 < row["hi"]
    assert 21 < row["lo"] < 23.4  # It reaches back over the town's rise.


@pytest.mark.parametrize(("kind_s", "took_s", "in_time"), [(3, 9, True), (4, 8, False), (6, 6, False)])
def test_a_starved_build_gives_up_its_estimates_in_time_and_gets_them_later(
    node, kind_s, took_s, in_time, monkeypatch
):
    dead, starved, now_s = node.site.newest.city.gateway_ids[4], START + 20, [0.0]
    for window in range(START, starved):
        node.publish(window, node.reports(window, value=lambda _: node.random.normal(20, 0.1)))
    estimate = KindModel.estimate

    def slowly(*given):
        now_s[0] += kind_s
        return estimate(*given)

    monkeypatch.setattr(KindModel, "estimate", slowly)
    monkeypatch.setattr(engine, "time", SimpleNamespace(monotonic=lambda: now_s[0]))
    health = node.publish(starved, node.reports(starved, only=lambda name: name != dead), estimate_s=10)
    assert (now_s[0], health.unestimated, health.health["estimator_errors"]) == (took_s, not in_time, 0)
    assert node.row(starved, node.thermometer(node.site.newest.city.gateway_ids[0]))["mean"] == 20
    sensor, block = node.thermometer(dead), node.blocks[starved]
    assert node.row(starved, sensor)["reason"] == (Reason.KNOWN if in_time else Reason.OVERLOADED)
    built = node.worker.handle(jobs.Estimate((block.summary, block.detail)))
    node.blocks[starved] = Value(starved, 2, b"", built.summary, built.detail)
    assert node.row(starved, sensor)["reason"] == Reason.KNOWN
    reports = node.reports(starved + 1, only=lambda name: name != dead)
    builds = [jobs.Build(starved + 1, None, reports, [], estimate_s=limit_s) for limit_s in (10, 100)]
    assert [node.worker.handle(each).gave_up for each in builds] == [not in_time, False]


def test_a_restored_model_names_the_blocks_that_it_holds_but_for_the_newest(node):
    first = node.site.newest.city.gateway_ids[0]
    for window in range(START, START + 6):
        node.publish(window, node.reports(window, only=lambda name: name != first))
    node.publish(START + 1, node.reports(START + 1))
    snapshot = node.worker.handle(jobs.Snapshot()).snapshot
    assert node.worker.handle(jobs.Restore(snapshot)).absorbed == {START: 1, START + 1: 2, START + 2: 1}
    assert node.worker.handle(jobs.Restore(snapshot[:-100])).absorbed == {}


class Outage:
    """One gateway's thermometers read 2 °C above the rest, until they fall silent in window 20."""

    def __init__(self, node):
        self.node, self.window, self.gateways = node, START, node.site.newest.city.gateway_ids
        self.sensor = node.thermometer(self.gateways[4])
        self.warm = [
            n for n, row in node.rows.items() if (row[0], row[2]) == (self.gateways[4], Kind.TEMPERATURE)
        ]
        self.run(20)

    def value(self, sensor):
        return 20 + 2 * (sensor in self.warm) + self.node.random.normal(0, 0.05)

    def run(self, windows):
        """Returns the last window's row of one of them. Another gateway misses window 18."""
        for window in range(self.window, self.window + windows):
            silent = (
                {self.gateways[4]}
                if window >= START + 20
                else {self.gateways[0]}
                if window == START + 18
                else ()
            )
            heard = set(self.gateways).difference(silent)
            self.node.publish(window, self.node.reports(window, value=self.value, only=heard.__contains__))
        self.window += windows
        return self.node.row(window, self.sensor)

    def calibrate(self, gain=1.0, offset=0.0, swapped_s=0.0):
        calibrations = tuple(
            SensorCalibration(name, Kind.TEMPERATURE, 0, gain, offset, swapped_s) for name in self.warm
        )
        node = self.node
        decide(
            node.site, self.window, city_of(node.rows), node.data / paths.LEARNED, calibrations=calibrations
        )

    def restart(self, snapshot):
        node = self.node
        node.worker.close()
        own = Site.open(node.site.path, node.data)
        node.worker = CellState(own, CELL, node.data, Rosters(own))
        node.worker.handle(jobs.Restore(snapshot))
        for window in range(max(self.window - jobs.WARM_WINDOWS, START), self.window):
            node.worker.handle(jobs.Absorb(window, []))


@pytest.mark.parametrize("then", ["nothing", "restart", "old snapshot", "new snapshot", "backlog", "recut"])
def test_estimates_follow_a_calibration(node, then):
    outage = Outage(node)
    old = node.worker.handle(jobs.Snapshot()).snapshot
    outage.calibrate(offset=-2)
    outage.run(2)
    if then == "backlog":
        node.publish(START + 18, node.reports(START + 18, value=outage.value))
    elif then == "recut":
        node.worker.handle(jobs.Inherit(CELL, [], old))
    elif then != "nothing":
        new = node.worker.handle(jobs.Snapshot()).snapshot
        outage.restart({"old snapshot": old, "new snapshot": new}.get(then))
    row = outage.run(2)
    assert (row["reason"], row["mean"]) == (Reason.KNOWN, pytest.approx(20, abs=0.2))
    assert row["hi"] > 22, "the change may stand for a new device, which goes on at the published level"


@pytest.mark.parametrize("then", ["nothing", "restart", "old snapshot", "new snapshot", "backlog", "recut"])
def test_a_device_that_was_swapped_is_unknown_until_the_new_one_is_heard(node, then):
    outage = Outage(node)
    old = node.worker.handle(jobs.Snapshot()).snapshot
    outage.calibrate(swapped_s=TIMING.start_s(START + 21))
    assert [outage.run(1)["reason"] for _ in range(2)] == [Reason.KNOWN, Reason.UNVOUCHED]
    if then == "backlog":
        node.publish(START + 18, node.reports(START + 18, value=outage.value))
    elif then == "recut":
        node.worker.handle(jobs.Inherit(CELL, [], old))
    elif then != "nothing":
        new = node.worker.handle(jobs.Snapshot()).snapshot
        outage.restart({"old snapshot": old, "new snapshot": new}.get(then))
    assert outage.run(2)["reason"] == Reason.UNVOUCHED


def test_a_calibration_takes_the_range_with_it(node):
    outage = Outage(node)
    outage.calibrate(offset=50)
    row = outage.run(1)
    assert row["mean"] == pytest.approx(72, abs=0.2) and row["hi"] > 72


def test_a_muted_sensor_that_falls_silent_is_unknown_also_when_its_mute_has_ended(node):
    outage = Outage(node)
    mute = Mute("gateway", outage.gateways[4], "reads high", 0, TIMING.start_s(START + 23))
    settings = replace(node.site.shared, mutes=(mute,))
    change = work_out(node.site, Request(), node.site.shared, settings, 0)
    write(node.site, START + 20, change, node.data / paths.LEARNED)
    assert [outage.run(2)["reason"] for _ in range(3)] == [Reason.UNVOUCHED] * 3


def test_a_silent_sensor_is_unknown_to_a_worker_that_has_lost_its_model(node):
    outage = Outage(node)
    assert outage.run(jobs.WARM_WINDOWS + 1)["mean"] == pytest.approx(22, abs=0.2)
    outage.restart(None)
    assert outage.run(1)["reason"] == Reason.UNVOUCHED


@pytest.mark.parametrize("missed", [False, True])
def test_a_missed_window_begins_no_silence_even_if_it_is_the_newest(tmp_path, missed):
    built = Node(tmp_path).worker.handle(jobs.Build(START, None, [], [], missed=missed))
    assert has_outage(codec.decode(built.summary, built.detail).summary) != missed
