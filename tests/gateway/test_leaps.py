"""A gateway that jumps is one wrong clock, whoever jumps with it. Only the operator retracts windows."""

import random
import sys
import time
from collections import Counter

import numpy as np
import pytest

from tests.gateway.pole import START, Pole
from tests.gateway.proving import DAY_S, errors_s, exchange, live, settle
from vicinal.core.reports.report import decode_report
from vicinal.core.timing import Timing
from vicinal.gateway import clock_sets
from vicinal.gateway.windowing.open_windows import OpenWindows
from vicinal.gateway.windowing.sheet import Sheet

SETTINGS = [("gateway", True), ("sensor", False), (None, True), (None, False)]
"""Each `stamped_by`, and whether the sensor shares the gateway's clock."""


@pytest.fixture
def pole(tmp_path, monkeypatch):
    pole = Pole(tmp_path, monkeypatch, Timing(10, 1))
    pole.prove()
    return pole


def retract(pole, first_s, end_s, number=2):
    """The nodes have the gateway's time, and take back these seconds of the story."""
    first, end = (START + first_s) // 10, (START + end_s) // 10
    pole.published = {key: each for key, each in pole.published.items() if not first <= key[1] < end}
    for _ in range(2):  # The first may only notice a jump.
        exchange(pole, pole.error_s, retractions=((number, first, end),))


def release_all(pole, shared):
    periods = pole.core.clock_check.periods().values()
    pole.core.clock_check.release({each.name: -(each.ahead_s or 0) if shared else 0.0 for each in periods})
    settle(pole)


@pytest.mark.parametrize(("stamped_by", "shared"), SETTINGS)
@pytest.mark.parametrize("online", [True, False])
@pytest.mark.parametrize("leap_s", [20, -20, 90, 3605, DAY_S, -3600])
def test_the_readings_of_a_jump_get_their_true_time_once_the_clock_returns(
    pole, leap_s, online, stamped_by, shared
):
    """The nodes keep their time. Without the setting, some stamps can be either clock's, and wait."""
    pole.declare(stamped_by)
    live(pole, 20, 0, shared=shared)
    pole.error_s = leap_s
    live(pole, 150, 0 if online else None, shared=shared)
    assert max(window for _, window in pole.published) <= START // 10 + 2
    pole.error_s = 0
    exchange(pole)
    settle(pole)
    assert set(errors_s(pole, -4000, 4000).values()) == {0}
    assert not pole.core.withheld() or (not stamped_by and (leap_s < 0 if shared else 0 < leap_s < 150))
    release_all(pole, shared)
    assert errors_s(pole, -4000, 180) == dict.fromkeys(range(0, 180, 10), 0) and not pole.core.withheld()


@pytest.mark.parametrize(("stamped_by", "shared"), SETTINGS)
@pytest.mark.parametrize("lost_receipts", [False, True])
@pytest.mark.parametrize("leap_s", [90, 3600, DAY_S])
def test_all_that_a_retracted_boot_dated_gets_its_true_time(pole, leap_s, lost_receipts, stamped_by, shared):
    """All machines boot ahead, and are then set. The operator accepts that, and retracts their windows."""
    pole.declare(stamped_by)
    pole.cut_power(20, leap_s)
    live(pole, 100, leap_s, shared=shared)
    pole.receipts_lost = lost_receipts
    live(pole, 50, leap_s, shared=shared)
    pole.error_s, pole.receipts_lost = 0, False
    live(pole, 30, leap_s, shared=shared)
    retract(pole, leap_s, leap_s + 210)
    settle(pole)
    assert set(errors_s(pole, 0, leap_s + 300).values()) == {0}
    assert not (stamped_by and pole.core.withheld())
    live(pole, 60, 0, shared=shared)
    release_all(pole, shared)
    pole.true_s += leap_s + 100
    pole.run(1)
    assert errors_s(pole, 20, leap_s + 400) == dict.fromkeys(range(20, 300, 10), 0)
    assert not pole.core.withheld()


@pytest.mark.parametrize("leaps_s", [[3600], [95], [3600, DAY_S], [DAY_S, 3600]])
def test_the_readings_of_a_boot_that_lay_wholly_within_a_shared_leap_are_kept_and_named(pole, leaps_s):
    """No clock ran through the error, so only the operator can say where they belong."""
    pole.declare("gateway")
    for leap_s in leaps_s:
        pole.cut_power(10, leap_s)
        live(pole, 70, leap_s)
        pole.run(10)
        pole.stop()
    pole.cut_power(10)
    retract(pole, min(leaps_s) // 10 * 10, max(leaps_s) + 200)
    pole.place_withheld()
    pole.core.clock_check.release()
    pole.place_withheld()
    pole.run(1)
    pole.core.tell_troubles(time.time())
    periods = sorted(pole.core.clock_check.periods().values(), key=lambda each: each.start_s)
    assert not pole.published and "withheld" in pole.core.notices.current()
    assert [(each.ahead_s, each.needs_shift) for each in periods] == [(None, True)] * len(leaps_s)
    pole.core.clock_check.release(
        {each.name: -leap_s for each, leap_s in zip(periods, sorted(leaps_s), strict=True)}
    )
    pole.place_withheld()
    pole.run(1)
    errors = errors_s(pole, 0, 200)
    assert set(errors.values()) == {0} and len(errors) == 7 * len(leaps_s) and not pole.core.withheld()


@pytest.mark.parametrize("jumps", [False, True])
def test_rightly_dated_reports_are_sent_again_if_their_windows_are_retracted(pole, jumps):
    pole.declare("gateway")
    live(pole, 60, 0)
    if jumps:
        pole.error_s = 3600
        live(pole, 20, 0)
        pole.error_s = 0
    live(pole, 2, 0)
    retract(pole, 30, 4000)
    settle(pole)
    assert errors_s(pole, 0, 80) == dict.fromkeys(range(0, 80, 10), 0)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("leap_s", [30, 90])
def test_windows_that_a_leap_has_filed_take_their_real_readings(pole, leap_s, restarts):
    """The nodes took the wrong time too, and verified it. Its undelivered reports must not go later."""
    live(pole, 20, 0)
    pole.error_s = leap_s
    for _ in range(54):
        exchange(pole, leap_s)
        live(pole, 1)
    if restarts:
        pole.stop()
    pole.error_s = 0
    if restarts:
        pole.start()
    exchange(pole)
    live(pole, 130, 0)
    errors = errors_s(pole, 80, 200)
    assert set(errors.values()) == {0} and pole.core.withheld()
    # After a restart it cannot know that the sensor has none of the wrong clock's stamps left to hand over.
    assert errors.keys() >= set(range(140 if restarts else 80, 200, 10))
    sheets = [Sheet.from_bytes(record.sheet, (6, 10)) for _, record in pole.core.spool.withheld()]
    kept = {value for sheet in sheets for _, value in sheet.readings(1)}
    for at_s in set(range(80, 200, 10)) - errors.keys():
        sent = (pole.result("s001", START + at_s) or [0])[0]
        assert sent + len(kept & set(range(at_s, at_s + 10))) == 10


@pytest.mark.parametrize("step_s", [-3600, DAY_S])
def test_a_step_of_the_whole_site_withholds_nothing_of_a_gateway_that_was_in_touch(pole, step_s):
    live(pole, 200, 0)
    live(pole, 5)
    pole.stop()
    pole.true_s, pole.error_s = pole.true_s + 4000, step_s
    pole.start()
    live(pole, 30, step_s)
    assert pole.result("s001", START + 200) and not pole.core.withheld()


def test_a_retraction_is_followed_once_and_takes_nothing_that_came_after_it(pole):
    retract(pole, 0, 4000)
    live(pole, 30, 0)
    pole.stop()
    pole.cut_power()
    exchange(pole, retractions=((2, START // 10, START // 10 + 400),))
    assert not pole.core.withheld()


def test_a_clock_that_the_nodes_do_not_agree_with_follows_no_retraction(pole):
    live(pole, 30, 0)
    pole.stop()
    pole.cut_power(error_s=500)
    exchange(pole, retractions=((2, START // 10, START // 10 + 400),))
    assert not pole.core.withheld()


@pytest.mark.parametrize("stamped_by", [None, "gateway"])
def test_no_reading_counts_twice_once_a_wrong_step_back_has_ended(pole, stamped_by):
    """All clocks step back into a power cut. The nodes keep their time, so nothing is moved there."""
    pole.declare(stamped_by)
    pole.cut_power(920)
    live(pole, 60, 0)
    pole.error_s = -900
    live(pole, 30, 0)
    pole.error_s = 0
    exchange(pole)
    settle(pole)
    release_all(pole, shared=True)
    assert errors_s(pole, 0, 1010) == dict.fromkeys(range(920, 1010, 10), 0)


@pytest.mark.parametrize("seed", range(100))
def test_over_shared_wrong_times_no_reading_counts_twice_or_is_lost(tmp_path, monkeypatch, seed):
    """The operator accepts a wrong time and later the right one, and may retract. Each value is unique."""
    pole, chance, sent = Pole(tmp_path, monkeypatch, Timing(10, 10)), random.Random(seed), set()
    leap_s, length = chance.choice([20, 40, 90, 100, 3600, -20, -40, -100]), chance.choice([3, 8, 15, 25])
    pole.declare(chance.choice([None, "gateway"]))
    values, retractions, file = {}, (), OpenWindows._file

    def noting(windows, window, report, stored):
        """A report holds only means, so its readings are noted as it is made."""
        if sheet := windows.buffer.sheets.get(window):
            mean = np.frombuffer(decode_report(report).means, "<f4").item(1)
            values[window, mean] = [value for _, value in sheet.readings(1)]
        file(windows, window, report, stored)

    monkeypatch.setattr(OpenWindows, "_file", noting)

    def window(online=True):
        pole.run((5 - pole.true_s) % 10, online=False)
        sent.add(value := (pole.true_s - START) // 10)
        pole.post([("s001", time.time() + value / 1000, value)])
        for _ in range(2 * online):
            exchange(pole, pole.error_s, retractions=retractions)
        if online:
            pole.place_withheld()
        pole.run(6, online)
        pole.tidy()

    for _ in range(15):
        window()
    began_s, pole.error_s, cut_off_from = pole.true_s, leap_s, chance.choice([length, 2, length - 2])
    for number in range(length):
        pole.receipts_lost = chance.random() < 0.2
        window(online=number < cut_off_from)
        if chance.random() < 0.08:
            pole.stop()
            pole.cut_power(4, leap_s) if chance.random() < 0.4 else pole.start()
    pole.error_s, pole.receipts_lost = 0, False
    if chance.random() < 0.7:
        first, end = int(began_s + leap_s) // 10, int(pole.true_s + leap_s) // 10 + 1
        pole.published = {key: each for key, each in pole.published.items() if not first <= key[1] < end}
        retractions = ((2, first, end),)
    for _ in range(15):
        window()
    pole.true_s += max(leap_s, 0)
    window()
    counted = Counter(value for (_, at), (_, mean) in pole.published.items() for value in values[at, mean])
    sheets = [Sheet.from_bytes(record.sheet, (6, 1)) for _, record in pole.core.spool.withheld()]
    withheld = {value for sheet in sheets for _, value in sheet.readings(1)}
    assert set(counted.values()) == {1}
    if retractions:  # Otherwise the operator has let misdated results stand in the way of others.
        assert sent == counted.keys() | withheld
        assert not {
            (at - START // 10, value)
            for (_, at), (_, mean) in pole.published.items()
            for value in values[at, mean]
            if at != START // 10 + value
        }


def stall(pole, errors_s):
    """The sensor goes on while the gateway is paused. Its clock has one of these errors each second."""
    queued = []
    for error_s in errors_s:
        pole.true_s = round(pole.true_s) + 0.3
        queued.append((pole.true_s + error_s, [round(pole.true_s) - START]))
        pole.true_s += 0.7
    pole.error_s = errors_s[-1]
    for stamp_s, values in queued:
        pole.send("s001", stamp_s, values)


@pytest.mark.parametrize("leap_s", [-25, -25.5, 25, -3600, 3600])
def test_the_readings_of_a_jump_that_began_and_ended_in_a_stall_are_withheld(pole, leap_s):
    pole.declare("gateway")
    live(pole, 40, 0)
    before = dict(pole.published)
    stall(pole, [0] * 2 + [leap_s] * 16 + [0] * 2)
    live(pole, 42, 0)
    assert {key: pole.published[key] for key in before} == before
    assert errors_s(pole, -4000, 4000) == dict.fromkeys([*range(0, 40, 10), *range(60, 100, 10)], 0)
    [period] = pole.core.clock_check.periods().values()
    assert period.needs_shift and not pole.core.dropped()
    pole.core.clock_check.release({period.name: -leap_s})
    settle(pole)
    assert errors_s(pole, -4000, 120) == dict.fromkeys(range(0, 120, 10), 0)


@pytest.mark.parametrize("stamped_by", ["gateway", None])
@pytest.mark.parametrize(
    "errors",
    [
        [0] * 24 + [-15] * 14 + [0] * 2,
        [0] * 2 + [-3600] * 16 + [0] * 22,
        [-25] * 11 + [0],
        [0] + [-25] * 4 + [0],
    ],
    ids=["within", "far", "short", "brief"],
)
def test_what_waited_is_withheld_if_the_kernel_says_that_the_clock_was_set(
    pole, monkeypatch, stamped_by, errors
):
    pole.declare(stamped_by)
    live(pole, 40, 0)
    sets = clock_sets.count()
    monkeypatch.setattr(clock_sets, "count", lambda: sets + 1)
    stall(pole, errors)
    live(pole, 82 - len(errors), 0)
    found = errors_s(pole, -4000, 4000)
    assert set(found.values()) == {0} and found.keys() >= {*range(0, 40, 10), *range(80, 120, 10)}
    assert pole.core.withheld() and pole.result("s001", START + 80)[0] == 10


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells")
def test_the_kernel_is_asked_and_says_that_a_steady_clock_was_not_set():
    assert clock_sets._timer() >= 0 and clock_sets.count() == clock_sets.count()


def test_a_jump_that_came_and_went_while_the_gateway_was_stopped_looks_like_a_backlog(pole):
    """A limit: nothing recorded that clock."""
    pole.declare("gateway")
    live(pole, 20, 0)
    pole.stop()
    pole.true_s += 60
    pole.start()
    pole.send("s002", START + 30 - 3600, [50.0] * 10)
    settle(pole)
    assert pole.result("s002", START + 30 - 3600) == (10, 50.0) and not pole.core.withheld()


@pytest.mark.parametrize("stamped_by", ["gateway", "sensor", None])
def test_a_stall_alone_withholds_nothing(pole, stamped_by):
    pole.declare(stamped_by)
    live(pole, 20, 0)
    stall(pole, [0] * 40)
    live(pole, 20, 0)
    pole.send("s002", START, [50.0] * 10)
    settle(pole)
    assert errors_s(pole, 0, 80) == dict.fromkeys(range(0, 80, 10), 0)
    assert pole.result("s002", START) == (10, 50.0) and not pole.core.withheld()


@pytest.mark.parametrize("stamped_by", ["gateway", None])
def test_a_reading_that_is_handed_over_after_its_jump_is_not_named_as_dropped(pole, stamped_by):
    pole.declare(stamped_by)
    live(pole, 20, 0)
    pole.error_s = 3600
    live(pole, 17, 0)
    stall(pole, [3600, 3600, 0])
    settle(pole)
    assert errors_s(pole, 0, 50) == dict.fromkeys(range(0, 50, 10), 0)
    assert not pole.core.dropped() and not pole.core.counters["too_early"]
