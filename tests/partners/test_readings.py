"""Means and humidity terms, from a gateway's input to the published block."""

import asyncio
import time

import numpy as np
import pytest
from msgspec.structs import replace

from tests.gateway.pole import START
from tests.partners.pipeline import LIST, Pipeline, epa
from tests.publisher.town import seen_by_reader
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.readings import Sensors
from vicinal.gateway.spool.message_log import Readings
from vicinal.gateway.stamper import Stamper
from vicinal.gateway.windowing import fair_queue
from vicinal.results.raw import hygrometer_rows, raw_values
from vicinal.results.table import sensor_values


@pytest.fixture(params=[Timing(10, 1), Timing(10, 10)], ids=["ten periods", "one period"])
def line(request, tmp_path, monkeypatch):
    return Pipeline(tmp_path, monkeypatch, request.param)


def result(line, end_s, scope, name, confidence=0.95):
    return seen_by_reader(line.layout, line.block_before(end_s), confidence)[scope, name, "pm25", "avg"]


def whole_window(line, name, kind, value):
    return [(name, kind, at_s, value) for at_s in range(START - 10, START, line.file.timing.period_s)]


def test_a_mean_is_a_record_that_counts_once_and_its_window_stays_an_estimate(line):
    line.give(*whole_window(line, "ours", "pm25", 10))
    before = seen_by_reader(line.layout, line.block_before(START))
    for stamp_s in START, START, START - 60, START + 1:
        assert line.give(("ref", "pm25", stamp_s, 21.5)) == []
        line.cut_power()
    line.give(*whole_window(line, "quick", "humidity", 50))
    means = line.block_before(START).means
    assert [each.tolist() for each in (means.mean, means.windows, means.sd, means.version)] == [
        [21.5],
        [360],
        [0],
        [1],
    ]
    assert result(line, START, "sensor", "ref") == before["sensor", "ref", "pm25", "avg"]
    assert result(line, START, "sensor", "ref")["observed"] == 0


def test_a_second_value_for_a_period_is_refused_and_puts_the_first_in_doubt(line):
    line.give(("ref", "pm25", START, 21.5))
    assert line.give(("ref", "pm25", START, 30)) == ["conflicts"]
    means = line.block_before(START).means
    assert (means.mean[0], means.version[0]) == (21.5, 2) and means.sd[0] > 0


def test_a_mean_must_be_of_a_whole_period_that_has_ended(line):
    assert line.give(("ref", "pm25", START - 1800, 5)) == ["off_edge"]
    assert line.give(("meter", "noise", START, 50)) == ["unfinished"]
    assert line.give(("ref", "pm25", START, 1e6)) == ["impossible"]
    assert all(line.block_before(10 * window + 10).means is None for window in line.blocks)


def test_a_running_mean_is_refused_though_the_sites_period_is_as_long(tmp_path, monkeypatch):
    line = Pipeline(tmp_path, monkeypatch, Timing(300, 300), LIST.replace("3600", "300"))
    line.run(280)
    assert line.give(("ref", "pm25", START + 300, 10)) == ["unfinished"]
    assert line.give(("ref", "pm25", START + 300, 40)) == []
    found = result(line, START + 300, "sensor", "ref")
    assert (found["status"], found["mean"]) == ("exact", 40)
    line.run(START + 1196 - line.true_s)
    assert line.give(("ref", "pm25", START + 1200, 50)) == [], "its sender's clock may be a little fast"


@pytest.mark.parametrize("polls", [[10], [10, 20]], ids=["one poll", "two polls"])
@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("timing", [Timing(300, 300), Timing(300, 60), Timing(60, 10)], ids=str)
def test_a_mean_that_came_just_before_its_end_gives_way_to_one_that_comes_after(
    tmp_path, monkeypatch, timing, restart, polls
):
    def published():
        block = line.block_before(START + 300)
        if block.means:
            return block.means.mean[0], not block.means.sd[0], block.means.version[0]
        found = result(line, START + 300, "sensor", "ref")
        return found["mean"], found["status"] == "exact", found["version"]

    line = Pipeline(tmp_path, monkeypatch, timing, LIST.replace("3600", "300"))
    line.core.folder.rise(4)
    line.run(START + 296 - line.true_s)
    line.give(*[("ref", "pm25", START + 300, value) for value in polls])
    assert published() == (10, len(polls) == 1, 1)
    if restart:
        line.tidy()
        line.start()
    assert line.give(("ref", "pm25", START + 300, 40)) == []
    assert published() == (40, True, 2)
    assert (tmp_path / "uncounted.csv").read_text().split()[1:] == [f"{START + 300}.000,ref,pm25,10"]
    assert line.give(("ref", "pm25", START + 300, 50)) == ["conflicts"]
    assert published() == (40, False, 3)


def test_a_running_mean_that_is_filed_after_the_final_one_casts_no_doubt_on_it(line):
    """So it is when the log is filed again."""
    line.core.folder.rise(4)
    line.give(("ref", "pm25", START, 40))
    early = Readings.of(START - 2, [("ref", "pm25", START, 10)], stampers=[Stamper.SENSOR])
    line.intake.take(early, time.time(), kept=True)
    line.run(30)
    means = line.block_before(START).means
    assert (means.mean[0], means.sd[0], means.version[0]) == (40, 0, 1) and not line.core.dropped()


def test_below_level_4_a_spooled_mean_has_no_arrival_and_a_second_value_leaves_it_partial(line):
    line.run(START + 898 - line.true_s)
    line.give(("meter", "noise", START, 50))
    line.tidy()
    line.start()
    assert line.give(("meter", "noise", START, 60)) == ["conflicts"]
    assert line.block_before(START + 900).means.sd[0] > 0


def what_it_sees(line, stamp_s, value):
    """Posts a mean. Returns all that the gateway knows of that: the message, and each of its clocks."""
    message = Readings.of(time.time(), [("meter", "noise", stamp_s, value)], stampers=[Stamper.SENSOR])
    asyncio.run(line.intake.confirm([line.intake.take(message, time.time(), kept=True)]))
    return message, time.monotonic(), line.core.clock_check.verified


def test_a_running_mean_just_before_its_end_looks_like_the_final_one_of_a_fast_sender(tmp_path, monkeypatch):
    seen = []
    for sender_ahead_s, sent_s in (0, 897), (3, 900):  # By the sender's clock. The mean ends at 900.
        monkeypatch.undo()
        (folder := tmp_path / str(sent_s)).mkdir()
        line = Pipeline(folder, monkeypatch, Timing(10, 10))
        line.run(START + sent_s - sender_ahead_s - line.true_s)
        seen.append(what_it_sees(line, START, 50))
        line.run(30)
        assert line.block_before(START + 900).means.mean[0] == 50
    assert seen[0] == seen[1]


@pytest.mark.parametrize("restart", [False, True])
def test_a_mean_that_an_unproved_clock_finds_running_waits_for_the_verdict_on_it(line, restart):
    def post(value):
        message = Readings.of(time.time(), [("meter", "noise", START, value)], stampers=[Stamper.SENSOR])
        asyncio.run(line.intake.confirm([line.intake.take(message, time.time(), kept=True)]))

    line.cut_power()
    post(50)
    line.run(900, online=False)
    post(60)
    if restart:
        line.tidy()
        line.start()
    line.run(30)
    means = line.block_before(START + 900).means
    assert (means.mean[0], means.sd[0], line.core.counters["unfinished"]) == (60, 0, 1)


@pytest.mark.parametrize("room", [True, False])
def test_means_that_wait_for_a_clocks_verdict_never_fill_the_queue(line, monkeypatch, room):
    monkeypatch.setattr(fair_queue, "KEPT_BYTES_MAX", 10_000 if room else 1000)
    line.cut_power()
    for value in range(40, 80):
        message = Readings.of(time.time(), [("meter", "noise", START, value)], stampers=[Stamper.SENSOR])
        line.intake.take(message, time.time(), kept=True)
        line.run(5, online=False)
        assert line.core.filing.has_room("meter")
    assert not line.core.counters["readings"]


def test_no_running_mean_of_a_burst_counts(line, monkeypatch):
    monkeypatch.setattr(fair_queue, "STUCK_PIECES_MAX", 10)
    line.cut_power()
    for value in range(40, 80):
        line.true_s += 0.001
        message = Readings.of(time.time(), [("meter", "noise", START, value)], stampers=[Stamper.SENSOR])
        line.intake.take(message, time.time(), kept=True)
    line.run(10)
    assert (line.core.counters["readings"], line.core.counters["unfinished"]) == (0, 40)


def test_under_a_clock_that_is_never_judged_a_running_mean_looks_final_and_then_gives_way(
    tmp_path, monkeypatch
):
    """In its harmless twin the clock is slow, and the mean has ended. The second reboot sets both right."""
    seen = []
    for slow_s in 0, 900:
        monkeypatch.undo()
        (folder := tmp_path / str(slow_s)).mkdir()
        line = Pipeline(folder, monkeypatch, Timing(10, 10))
        line.core.folder.rise(4)
        line.cut_power(for_s=20 + slow_s, error_s=-slow_s)
        first = what_it_sees(line, START, 50)
        line.cut_power(for_s=1000 - slow_s, error_s=0)
        seen.append((first, time.time(), time.monotonic()))
        line.run(10)
        line.place_withheld()
        line.run(30)
        assert line.block_before(START + 900).means.mean[0] == 50
        assert line.give(("meter", "noise", START, 60)) == []
        means = line.block_before(START + 900).means
        assert (means.mean[0], means.sd[0], means.version[0]) == (60, 0, 2)
    assert seen[0] == seen[1]


@pytest.mark.parametrize("judged", [False, True])
def test_a_mean_that_only_a_slow_clock_finds_running_counts(line, judged):
    line.cut_power(for_s=920, error_s=-300)
    message = Readings.of(time.time(), [("meter", "noise", START, 60)], stampers=[Stamper.SENSOR])
    line.intake.take(message, time.time(), kept=True)
    line.run(10, online=judged)
    line.error_s = 0
    line.run(10)
    line.place_withheld()
    line.run(30)
    assert line.block_before(START + 900).means.mean[0] == 60


def test_a_datagram_may_hold_a_run_of_means(line):
    line.send("meter", START - 2700, [50, np.nan, 52], step_s=900)
    line.run(15)
    found = [line.block_before(START - ago_s).means.mean.tolist() for ago_s in (1800, 0)]
    assert found == [[50, 50], [52, 52]], "each has an Leq too"


def test_means_within_a_window_fill_the_periods_that_they_cover(tmp_path, monkeypatch):
    line = Pipeline(tmp_path, monkeypatch, Timing(), LIST.replace("3600", "5"))
    line.give(("ref", "pm25", START - 5, 10))
    assert result(line, START, "sensor", "ref")["observed"] == 0.5
    line.give(("ref", "pm25", START, 14), ("ref", "pm25", START - 5, 10))
    found = result(line, START, "sensor", "ref")
    assert (found["status"], found["mean"], found["version"]) == ("exact", 12, 2)


def test_a_gateway_of_hourly_sensors_is_silent_only_once_they_are_overdue(tmp_path, monkeypatch):
    line = Pipeline(tmp_path, monkeypatch, Timing(60, 10))
    line.run(3 * 3600)
    assert max(line.blocks) * 60 - START == 2.5 * 3600 and len(line.blocks) > 150


def test_a_new_gateway_reports_nothing_before_its_first_window(line):
    line.file = replace(line.file, added_window=START // 10 + 3)
    line.start()
    line.run(60)
    assert min(line.blocks) == line.file.added_window


def test_a_mean_counts_if_its_sensor_was_listed_before_its_period_ended(line):
    before = line.layout.city.take(np.arange(2)).roster(0)
    line.file = replace(line.file, previous=before, first_window=START // 10 - 6)
    line.start()
    assert list(Sensors(line.file).kinds_at("meter", START - 900)) == ["noise"]
    assert line.give(("meter", "noise", START - 900, 50)) == []
    assert line.block_before(START).means.mean[0] == 50
    assert line.give(("meter", "noise", START - 1800, 50)) == ["unknown_sensor"]


def test_a_reading_without_its_humidity_is_bounded_for_any_and_exact_once_that_comes(line):
    line.give(*whole_window(line, "quick", "pm25", 40), *whole_window(line, "ours", "pm25", 10))
    own, district = (result(line, START, *whose, 0.5) for whose in (("sensor", "quick"), ("district", "d")))
    assert own["status"] == "partial" and own["lo"] <= epa(40, 100) < epa(40, 0) <= own["hi"]
    assert district["lo"] <= (epa(40, 100) + 10) / 2 < (epa(40, 0) + 10) / 2 <= district["hi"]

    line.give(*whole_window(line, "quick", "humidity", 76))
    own, district = (result(line, START, *whose) for whose in (("sensor", "quick"), ("district", "d")))
    assert (own["status"], own["version"], own["mean"]) == ("exact", 2, pytest.approx(epa(40, 76 + 4)))
    assert (district["status"], district["mean"]) == ("exact", pytest.approx((epa(40, 80) + 10) / 2))

    rows = line.block_before(START).sensors
    hygrometers = rows.take(hygrometer_rows(line.layout, np.arange(len(rows.mean))))
    raw = raw_values(
        sensor_values(line.layout, rows, 0.95), line.publisher.configuration, [START // 10 - 1], hygrometers
    )
    assert raw.mean[[0, 5, 6]] == pytest.approx([10, 40, 76])


def test_a_mean_is_corrected_when_the_mean_of_its_humidity_comes(line):
    line.give(("pa", "pm25", START - 600, 40))
    assert line.block_before(START).means.sd[0] > 0
    line.give(("pa", "humidity", START - 600, 80))
    means = line.block_before(START).means
    assert means.mean == pytest.approx([epa(40, 80), 80]) and not means.sd.any()
    assert means.version.tolist() == [2, 1]
