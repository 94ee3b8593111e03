"""What a gateway has confirmed outlasts crashes, power cuts and full disks, and counts once."""

import asyncio
import errno
import json
import os
import time

import msgspec
import numpy as np
import pytest

from tests.gateway.pole import KINDS, ROSTER, START, Pole
from vicinal.core.timing import Timing
from vicinal.gateway import intake
from vicinal.gateway.inputs.frames import Frame
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.spool.message_log import Readings
from vicinal.gateway.windowing import fair_queue
from vicinal.site.files import wrap


@pytest.fixture
def make_pole(tmp_path, monkeypatch):
    def make(window_s=60, period_s=60, proved=True):
        pole = Pole(tmp_path, monkeypatch, Timing(window_s, period_s))
        if proved:
            pole.prove()
        return pole

    return make


def backlog(count, sensor="s000", before_s=START):
    return [(sensor, before_s - 10 * k - 5, 20 + k % 7) for k in range(count)]


def counted(pole, readings):
    return sum(pole.result(sensor, time_s) == (1, value) for sensor, time_s, value in readings)


@pytest.mark.parametrize("fault", [Pole.start, Pole.cut_power])
@pytest.mark.parametrize("window_s", [10, 60])
def test_a_confirmed_reading_outlasts_any_number_of_crashes(make_pole, fault, window_s):
    pole = make_pole(window_s, window_s)
    pole.post([("s000", START, 21)])
    for _ in range(3):
        fault(pole)
        pole.tidy()
    pole.prove()
    pole.run(70)
    assert pole.published == {("s000", START // window_s): (1, 21)}


@pytest.mark.parametrize("fault", [Pole.start, Pole.cut_power])
def test_a_confirmed_backlog_outlasts_a_crash_in_its_midst_and_then_leaves_the_log(make_pole, fault):
    pole, readings = make_pole(10, 10), backlog(600)
    pole.post(readings)
    pole.run(0.2)
    pole.tidy()
    pole.tidy()
    assert counted(pole, readings) < 600
    fault(pole)
    pole.prove()
    pole.run(5)
    assert counted(pole, readings) == len(pole.published) == 600
    pole.tidy()
    assert not pole.log_bytes()


def test_a_backlog_that_waited_gives_a_report_for_each_window_and_not_for_each_turn(make_pole):
    pole = make_pole(300, 1)
    pole.post([(sensor, START - 1800 + k, 20) for sensor in KINDS for k in range(1800)])
    pole.true_s += 5
    pole.run(5)
    assert set(pole.published.values()) == {(300, 20)} and pole.core.counters["reports"] <= 7


def test_a_stop_that_runs_out_of_time_leaves_the_rest_to_the_next_start(make_pole):
    pole, readings = make_pole(10, 10), backlog(300)
    pole.send("s001", START - 3000, np.full(300, 20.0), 10.0)
    pole.post(readings)
    pole.core.filing.flush(time.time(), for_s=0)
    pole.tidy()
    pole.start()
    pole.prove()
    pole.run(5)
    assert counted(pole, readings) == 300 and len(pole.published) == 600


def test_datagrams_cost_the_log_nothing_unless_their_window_is_long(make_pole):
    pole = make_pole(10, 1)
    pole.send("s000", START, [20.0])
    pole.tidy()
    assert not pole.log_bytes()


@pytest.mark.parametrize("boot_error_s", [0, -1000, 1000])
def test_a_power_cut_in_the_first_long_window_keeps_its_readings_whatever_the_next_clock(
    make_pole, boot_error_s
):
    pole = make_pole(proved=False)
    pole.send("s000", START, [21.0])
    pole.tidy()
    pole.prove()
    pole.tidy()
    pole.cut_power(error_s=boot_error_s)
    pole.prove()
    pole.run(10)
    pole.error_s = 0.0
    pole.prove()
    pole.run(70)
    assert pole.result("s000", START) == (1, 21)


def test_a_boot_that_shows_the_time_of_logged_readings_casts_no_doubt_on_them(make_pole):
    pole = make_pole()
    pole.run(30)
    pole.post([("s000", START + 30, 21)])
    pole.cut_power(for_s=600, error_s=-610)
    pole.run(40)
    pole.error_s = 0.0
    pole.prove()
    pole.run(70)
    assert pole.result("s000", START) == (1, 21)


def test_what_an_unproved_clock_took_before_a_power_cut_is_withheld_and_shown(make_pole):
    pole = make_pole(proved=False)
    pole.post([("s000", START, 21)])
    pole.cut_power()
    pole.prove()
    pole.run(70)
    assert not pole.published and pole.core.withheld() == 1
    pole.core.clock_check.release()
    pole.place_withheld()
    pole.run(1)
    assert pole.result("s000", START) == (1, 21)


def test_two_values_under_one_stamp_are_still_not_exact_after_a_crash(make_pole):
    pole = make_pole(60, 30)
    for time_s, value in ((START, 20.0), (START, 25.0), (START + 30, 20.0)):
        pole.send("s000", time_s, [value])
    pole.tidy()
    pole.start()
    pole.prove()
    pole.run(70)
    assert pole.core.counters["conflicts"] == 1


def test_a_backlog_is_held_back_and_never_shed_while_other_senders_go_on(make_pole, monkeypatch):
    for name, size in (("BYTES_MAX", 20_000), ("KEPT_BYTES_MAX", 10_000), ("KEPT_BYTES_SPARE", 5000)):
        monkeypatch.setattr(fair_queue, name, size)
    pole, readings = make_pole(10, 10), []
    for k in range(40):
        pole.send("s000", START - 100_000 - 500 * k, np.full(500, 20.0))
    while pole.core.filing.has_room("s000") and len(readings) < 2000:
        readings += (pack := backlog(100, before_s=START - 10 * len(readings)))
        pole.post(pack)
    assert pole.core.filing.has_room("s001")
    assert pole.core.counters["flood"]
    pole.run(10)
    assert counted(pole, readings) == len(readings) > 300 and pole.core.filing.has_room("s000")


def test_a_full_disk_confirms_nothing_and_still_publishes_live_readings(make_pole):
    pole = make_pole(10, 5)
    pole.disk_full = True
    with pytest.raises(OSError, match="No space"):
        pole.post([("s000", START, 20)])
    pole.run(100)
    assert pole.result("s000", START)[0] == 1 and "cannot log" in pole.core.notices.current()["log"]
    pole.send("s000", START + 5, [22.0])
    pole.run(5)
    assert pole.result("s000", START) == (2, 21)


def test_on_a_full_disk_spare_files_take_messages_for_as_long_as_the_nodes_take_reports(
    make_pole, monkeypatch
):
    monkeypatch.setattr("vicinal.gateway.spool.message_log.SPARE_BYTES", 4000)
    pole, readings = make_pole(10, 10), []
    pole.intake.keep_spares()
    monkeypatch.setattr("vicinal.gateway.spool.message_log.write_atomic", lambda *_: None)
    pole.disk_full = True
    for second in range(0, 600, 10):
        pole.run(START + second + 1 - pole.true_s)
        pole.tidy()
        for sensor in KINDS:
            readings.append((sensor, START + second, 20))
            pole.post(readings[-1:])
    pole.start()
    pole.prove()
    pole.run(20)
    assert counted(pole, readings) == len(readings) and "damage" not in pole.core.notices.current()


def test_a_confirmed_reading_whose_report_a_full_disk_dropped_is_filed_again(make_pole, monkeypatch):
    monkeypatch.setattr("vicinal.gateway.spool.unsaved.UNSAVED_BYTES_MAX", 1000)
    pole, readings = make_pole(10, 10), backlog(100)
    pole.post(readings)
    pole.disk_full = True
    for _ in range(4):
        pole.run(10, online=False)
        pole.tidy()
    assert pole.core.spool.losses
    pole.disk_full = False
    for _ in range(3):
        pole.core.spool.save_unsaved()
        pole.tidy()
        pole.run(10)
    assert counted(pole, readings) == 100


def test_messages_that_wait_together_share_a_sync_and_its_failure(make_pole, monkeypatch):
    pole = make_pole()

    async def confirm_all():
        messages = [Readings.of(START, [(sensor, kind, START, 20)]) for sensor, kind in KINDS.items()] * 10
        confirmations = [pole.intake.confirm([pole.intake.take(each, START, kept=True)]) for each in messages]
        return await asyncio.gather(*confirmations, return_exceptions=True)

    pole.post([("s000", START, 20)])
    before = pole.syncs
    assert asyncio.run(confirm_all()) == [None] * 60 and pole.syncs - before == 2
    failures = [OSError(errno.EIO, "Input/output error")]

    def fails_once(_):
        if failures:
            raise failures.pop()

    monkeypatch.setattr(os, "fsync", fails_once)
    pole.start()
    assert all(isinstance(each, OSError) for each in asyncio.run(confirm_all()))


def test_a_long_window_does_not_grow_the_log_without_end(make_pole, monkeypatch):
    monkeypatch.setattr(intake, "OPEN_BYTES_MAX", 1000)
    pole = make_pole(300, 1)
    for second in range(300):
        pole.post([("s000", START + second, 20)])
        pole.run(0.999)
        if second % 10 == 0:
            pole.tidy()
            assert pole.log_bytes() < 3000
        if second == 200:
            pole.start()
            pole.prove()
    pole.run(10)
    assert pole.result("s000", START) == (300, 20)


def test_a_torn_log_gives_its_intact_messages_and_another_sites_gives_none(make_pole, tmp_path):
    pole = make_pole()
    for sensor in ("s000", "s001"):
        pole.post([(sensor, START, 21)])
    [path] = tmp_path.glob("messages/*")
    os.truncate(path, path.stat().st_size - 3)
    pole.start()
    assert pole.core.counters["readings"] == 1 and "damaged" in pole.core.notices.current()["damage"]
    pole.file = msgspec.structs.replace(pole.file, site="real")
    pole.start()
    assert not pole.core.counters["readings"] and any(tmp_path.glob("spool-of-site/*.log"))


def test_a_frame_is_known_again_after_a_power_cut(make_pole):
    pole = make_pole()
    frame = Frame(("s000",), 17, "AQI=")
    pole.intake.frames.date(frame, START, START, 1)
    pole.post([("s000", START, 21)])
    pole.cut_power()
    assert pole.intake.frames.date(frame, START + 100, START + 100, 1)[0] == START


@pytest.mark.parametrize("fault", [Pole.start, Pole.cut_power])
def test_a_published_frame_that_nobody_confirmed_is_known_again(make_pole, fault):
    def hear():
        frame = {"deviceInfo": {"deviceName": "s000"}, "fCnt": 17, "fPort": 1, "data": "AQI="}
        payload = json.dumps(frame | {"time": time.time(), "object": {KINDS["s000"]: 21}}).encode()
        receiver = Receiver(pole.intake, PayloadSettings(format="chirpstack"))
        receiver.take(receiver.parse(Message(payload, time.time())), time.time(), kept=False)
        pole.run(20)

    pole = make_pole(5, 5)
    hear()
    fault(pole)
    pole.prove()
    hear()
    assert [each for each in pole.published.values() if each[0]] == [(1, 21)]


@pytest.mark.parametrize("period_s", [60, 30])
def test_the_draft_of_the_last_release_is_taken_up_unless_its_timing_differs(make_pole, tmp_path, period_s):
    pole = make_pole()
    sheet = [np.full(6, 21, "<f4").tobytes(), np.full(6, 7000, "<i4").tobytes(), {}, [1], False, b"", b""]
    sheets = [[ROSTER.digest(), START // 60, msgspec.msgpack.encode(sheet)]]
    draft = msgspec.msgpack.encode(
        ["site", round(pole.core.clock.basis.origin_s), Timing(60, period_s), sheets]
    )
    (tmp_path / "open-windows").write_bytes(wrap(b"VICIOPEN", 1, draft))
    pole.start()
    pole.start()
    pole.prove()
    pole.run(70)
    expected = ((1, 21), 1) if period_s == 60 else (None, 0)
    assert (pole.result("s000", START), pole.core.counters["conflicts"]) == expected
    assert not (tmp_path / "open-windows").exists()
