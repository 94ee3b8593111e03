"""A gateway drops nothing that it confirmed. What it cannot date waits, by name, for the operator."""

import asyncio
import json
import time

import numpy as np
import pytest
from msgspec.structs import replace

from tests.gateway.pole import ROSTER, START, Pole
from tests.gateway.proving import errors_s, exchange, live, settle
from vicinal.admin.release import choose
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.reports.report import Outcome, Withheld, decode_report
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import PayloadSettings, read_inputs
from vicinal.gateway.spool.message_log import Readings
from vicinal.gateway.spool.records import UNNAMED_MAGIC, OutcomeRecord, ReportRecord, VerifiedRecord, pack
from vicinal.gateway.spool.spool import read_spool
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.gateway.windowing.sheet import Sheet


@pytest.fixture
def pole(tmp_path, monkeypatch):
    pole = Pole(tmp_path, monkeypatch, Timing(10, 1))
    pole.prove()
    return pole


def publish(pole, records, settings=None, **flags):
    """Takes a SenML message as MQTT does, and returns once it may be acknowledged."""
    receiver = Receiver(pole.intake, settings or PayloadSettings())
    parsed = receiver.parse(Message(json.dumps(records).encode(), time.time(), "city/up", **flags))
    if parsed.readings or parsed.undated:
        asyncio.run(pole.intake.confirm([receiver.take(parsed, time.time(), kept=True)]))


def test_a_message_of_unknown_age_is_withheld_through_a_power_cut_until_it_is_given_a_time(pole):
    pole.true_s += 65
    publish(pole, [{"n": "s001", "v": 33}, {"n": "s004", "t": START + 5, "v": 9}], replayed=True)
    publish(pole, [{"n": "s004", "v": 44}], replayed=True, retained=True)
    pole.cut_power()
    settle(pole)
    pole.core.clock_check.release()
    settle(pole)
    [period] = pole.core.clock_check.periods().values()
    assert (period.start_s, period.reports, period.needs_shift) == (START + 60, 1, True)
    assert pole.result("s004", START) == (1, 9) and not pole.result("s001", START + 60)
    pole.core.clock_check.release({period.name: -30.0})
    settle(pole)
    assert pole.result("s001", START + 30) == (1, 33) and not pole.core.withheld()
    assert not (pole.result("s004", START + 30) or pole.result("s004", START + 60))


@pytest.mark.parametrize("replayed", [False, True])
def test_no_message_is_dropped_for_coming_in_the_same_instant_as_another(pole, replayed):
    """As those do that waited at the broker, or in the socket of a paused gateway."""
    pole.true_s += 6
    receiver = Receiver(pole.intake, PayloadSettings())
    for value in 10, 20, 60:
        parsed = receiver.parse(Message(b'[{"n": "s004", "v": %d}]' % value, START + 6.0, "up", replayed))
        asyncio.run(pole.intake.confirm([receiver.take(parsed, time.time(), kept=True)]))
    settle(pole)
    pole.core.clock_check.release({each.name: 0.0 for each in pole.core.clock_check.periods().values()})
    settle(pole)
    assert not pole.core.dropped()
    sheet = Sheet.from_bytes(pole.core.spool.newest(START // 10, pole.core.clock.origin).sheet, (6, 10))
    assert [value for _, value in sheet.readings(4)] == [10, 20, 60]


def test_the_operator_can_discard_a_period(pole):
    publish(pole, [{"n": "s004", "v": 33}], replayed=True)
    pole.run(12)
    pole.tidy()
    pole.core.clock_check.release({each.name: None for each in pole.core.clock_check.periods().values()})
    pole.place_withheld()
    pole.start()
    settle(pole)
    assert not pole.core.withheld() and not pole.result("s004", START)


@pytest.mark.parametrize("error_s", [-17, 17, -START + 1000])
def test_what_the_gateway_dated_by_its_arrival_is_moved_with_no_setting(pole, error_s):
    pole.cut_power(20, error_s)
    for second in range(20, 60):
        pole.true_s = START + second + 0.3
        publish(pole, [{"n": "s001", "v": second}])
        pole.run(0.5, online=False)
    pole.error_s = 0
    exchange(pole)
    settle(pole)
    assert errors_s(pole, -100, 60) == dict.fromkeys(range(20, 60, 10), 0)


def test_a_plain_release_sends_no_period_whose_clock_was_measured_wrong(pole):
    live(pole, 20, 0)
    pole.error_s = -17
    live(pole, 60, 0)
    pole.stop()
    pole.cut_power(20)
    exchange(pole)
    pole.core.clock_check.release()
    settle(pole)
    [period] = pole.core.clock_check.periods().values()
    assert period.needs_shift and period.ahead_s == pytest.approx(-17, abs=0.1)
    assert errors_s(pole, 0, 80) == {0: 0, 10: 0}
    pole.core.clock_check.release(choose([period], (), "measured"))
    settle(pole)
    assert errors_s(pole, 0, 80) == dict.fromkeys(range(0, 80, 10), 0)


def test_a_shift_moves_no_reading_that_has_already_been_placed(pole):
    """One window holds a sensor's own stamps, and stamps that may be the gateway's."""
    pole.cut_power(20)
    for second in range(20, 30):
        pole.true_s = START + second + 0.3
        pole.send("s001", time.time(), [second])
        publish(pole, [{"n": "s004", "t": time.time(), "v": 5}], PayloadSettings(stamped_by="sensor"))
    pole.run(2, online=False)
    pole.cut_power(60)
    settle(pole)
    assert pole.result("s004", START + 20) == (10, 5) and not pole.result("s001", START + 20)
    pole.core.clock_check.release({each.name: 20.0 for each in pole.core.clock_check.periods().values()})
    settle(pole)
    assert pole.result("s001", START + 40) == (10, 24.5) and not pole.result("s004", START + 40)


@pytest.mark.parametrize("wrong_s", [-80.0, -100.0, 25.0])
def test_a_mean_stays_withheld_unless_it_is_moved_by_whole_periods(tmp_path, monkeypatch, wrong_s):
    traits = (Traits(60, ReadingType.MEAN_END).packed(),) * 6
    monkeypatch.setattr("tests.gateway.pole.ROSTER", replace(ROSTER, traits=traits))
    (pole := Pole(tmp_path, monkeypatch, Timing(10, 1))).prove()
    pole.cut_power(180)
    pole.post([("s001", START + 180, 7)])
    pole.run(12, online=False)
    pole.cut_power(60)
    for shift_s, ends_s in (wrong_s, []), (-121.0, [START + 60]):
        settle(pole)
        pole.core.clock_check.release(
            {each.name: shift_s for each in pole.core.clock_check.periods().values()}
        )
        settle(pole)
        assert [10 * key[1] + 10 for key, (_, mean) in pole.published.items() if mean == 7] == ends_s


PERIODS = [
    Withheld("a", 0, 10, 1, "", None, False),
    Withheld("b", 0, 10, 1, "", 17.0, True),
    Withheld("c", 0, 10, 1, "", None, True),
]


@pytest.mark.parametrize(
    ("names", "shift", "order"),
    [
        ((), None, {"a": 0}),
        ((), 0.0, {"a": 0, "b": 0, "c": 0}),
        ((), "measured", {"b": -17}),
        (("c",), -5.0, {"c": -5}),
        (("b", "c"), "discard", {"b": None, "c": None}),
        ((), 5.0, "--period"),
        (("d",), None, "no period 'd'"),
    ],
)
def test_what_each_option_of_the_command_orders(names, shift, order):
    if isinstance(order, str):
        with pytest.raises(InputError, match=order):
            choose(PERIODS, names, shift)
    else:
        assert choose(PERIODS, names, shift) == order


def test_a_full_spool_confirms_nothing_more_and_deletes_nothing(pole):
    pole.core.spool._bytes_max = 2000
    for hour in range(12):
        pole.true_s = START + 900 * hour
        pole.post([("s001", time.time(), 20)])
        pole.run(11, online=False)
    pole.core.spool.tidy()
    with pytest.raises(OSError, match="full"):
        pole.post([("s001", time.time(), 21)])
    with pytest.raises(OSError, match="full"):
        asyncio.run(pole.intake.keep(Readings.of(time.time(), [("s004", "pm25", time.time(), 1)]), True))
    pole.send("s004", time.time(), [22])
    assert "full" in pole.core.notices.current() and "full" in " ".join(pole.core.dropped())
    pole.run(12)
    pole.core.spool.tidy()
    assert all(pole.result("s001", START + 900 * hour) == (1, 20) for hour in range(12))
    assert not any(sensor == "s004" for sensor, _ in pole.published)
    pole.post([("s001", time.time(), 23)])


def test_a_spool_that_names_no_site_waits_for_the_operator(pole):
    window = START // 10 - 500
    report = Aggregator(ROSTER, pole.file.timing, Kinds()).close(window, np.full((6, 10), 50, "f4"))
    records = ReportRecord(window, 7, True, report, b""), VerifiedRecord(7)
    assert not decode_report(report).site
    (pole.folder / f"spool/{window // 360}.spool").write_bytes(
        b"".join(UNNAMED_MAGIC + pack(each)[4:] for each in records)
    )
    pole.start()
    pole.place_withheld()
    pole.run(1)
    assert not pole.published and pole.core.withheld() == len(read_spool(pole.folder)) == 1
    pole.core.clock_check.release()
    pole.place_withheld()
    pole.start()
    pole.run(1)
    assert pole.result("s001", 10 * window) == (10, 50)


@pytest.mark.parametrize("stored", [False, True])
@pytest.mark.parametrize("proved_first", [False, True])
def test_the_rest_of_a_window_joins_the_part_that_such_a_spool_has(pole, stored, proved_first):
    """As after any upgrade, since the window that was open is saved in part."""
    pole.cut_power()
    window, values = START // 10 - 5, np.full((6, 10), np.nan, "<f4")
    values[:, :6] = 50
    report = Aggregator(ROSTER, pole.file.timing, Kinds()).close(window, values)
    records = [ReportRecord(window, 7, True, report, values.tobytes() + bytes(60))]
    records += [OutcomeRecord(0, Outcome.STORED, START - 40.0)] * stored
    (pole.folder / f"spool/{window // 360}.spool").write_bytes(
        b"".join(UNNAMED_MAGIC + pack(each)[4:] for each in records)
    )
    pole.start()
    if proved_first:
        pole.prove()
    pole.post([("s001", 10 * window + second + 0.5, 100) for second in range(6, 10)])
    pole.run(1)
    settle(pole)
    pole.core.clock_check.release()
    settle(pole)
    assert pole.result("s001", 10 * window) == (10, 70) and not pole.core.withheld()


@pytest.mark.parametrize(
    ("settings", "suspect"),
    [("", True), ('stamped_by = "sensor"', True), ("delay_s = 20", False), ('stamped_by = "gateway"', False)],
)
def test_a_sensor_that_is_steadily_late_is_suspect_unless_its_input_allows_that(pole, settings, suspect):
    (pole.folder / "inputs.toml").write_text(f'[mqtt]\nurl = "mqtt://localhost/a"\n{settings}\n')
    mqtt = read_inputs(pole.folder).mqtt
    for _ in range(60):
        lags_s = {"s000": 0, "s001": 20, "s003": 0}
        publish(pole, [{"n": n, "t": time.time() - lag_s, "v": 20} for n, lag_s in lags_s.items()], mqtt)
        pole.run(1)
    reports = [decode_report(entry.report) for entry in read_spool(pole.folder)]
    exact = [each for each in reports if np.frombuffer(each.counts, "<u2")[1] == 10]
    assert len(exact) >= 4 and {each.suspects for each in exact} == {b"\1\0" if suspect else b""}


def test_a_reading_whose_stamp_a_clock_showed_twice_is_kept_for_the_operator(pole):
    """A backlog from before a step back, and a live reading after it."""
    live(pole, 40, 0)
    pole.error_s = -25
    pole.run(1, online=False)
    pole.post([("s004", START + 16, 11)])
    pole.post([("s004", START + 16, 22)])
    assert (pole.folder / "uncounted.csv").read_text().splitlines()[1:] == [f"{START + 16}.000,s004,pm25,22"]
    assert pole.core.dropped()


@pytest.mark.parametrize("wrong_s", [0.0, 36_000.0, -4e6])
def test_a_release_gives_up_no_reading_that_it_cannot_place(tmp_path, monkeypatch, wrong_s):
    pole = Pole(tmp_path, monkeypatch, Timing())
    pole.cut_power(for_s=0, error_s=3600)
    pole.run(10, online=False)
    pole.send("s001", START + 3600.5, [20.0] * 10)
    pole.stop()
    pole.cut_power()
    pole.prove()
    [period] = pole.core.clock_check.periods().values()
    for shift_s in (wrong_s, -3600.0):
        pole.core.clock_check.release({period.name: shift_s})
        pole.place_withheld()
    pole.run(5)
    assert pole.published == {("s001", START // 10): (10, 20)} and period.needs_shift


def test_a_slightly_fast_sensors_stamps_are_not_moved_by_its_gateways_error(tmp_path, monkeypatch):
    pole = Pole(tmp_path, monkeypatch, Timing())
    pole.prove()
    pole.error_s = 40
    for _ in range(60):
        pole.run(1)
        pole.send("s001", pole.true_s + 6, [pole.true_s + 6 - START])
    pole.error_s = 0
    pole.prove()
    pole.run(20)
    pole.place_withheld()
    pole.run(5)
    assert all(abs(10 * window + 5 - START - mean) < 10 for (_, window), (_, mean) in pole.published.items())
    assert pole.core.withheld()
