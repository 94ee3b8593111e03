"""When a gateway counts as silent."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.gateway import pole as poles
from vicinal.core.sensors.traits import Traits
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.arrivals import Arrivals


@pytest.mark.parametrize(
    ("others_heard", "age_s", "minutes"), [(True, 0, 15), (True, 3600, 15), (False, 0, 75), (False, 9000, 15)]
)
def test_one_reading_keeps_a_gateway_in_touch_for_over_an_hour_only_if_all_may_be_hourly(
    others_heard, age_s, minutes
):
    arrivals = Arrivals(2, Timing(60, 60))
    for window in range(5):
        now_s = 60 * window + 1
        if others_heard and window < 3:
            arrivals.note(0, now_s, now_s, now_s)
        if window == 4:
            arrivals.note(1, now_s - age_s, now_s - age_s, now_s)
        arrivals.close(window, None, now_s + 59)
    assert arrivals.in_touch_end() == 5 + minutes


@pytest.mark.parametrize(
    ("silent_s", "ages_s", "reports"),
    [(100, [], True), (200, [], False), (200, [190], False), (200, [0], True), (200, [190, 190], True)],
)
def test_overdue_sensors_stay_overdue_through_a_restart(tmp_path, monkeypatch, silent_s, ages_s, reports):
    monkeypatch.setattr(poles, "ROSTER", replace(poles.ROSTER, traits=(Traits(60).packed(),) * 6))
    pole = poles.Pole(tmp_path, monkeypatch, Timing(10))
    pole.run(silent_s)
    pole.start()
    for age_s in ages_s:
        pole.post([("s001", pole.true_s - age_s, 5)])
        pole.run(20)
    pole.run(60)
    pole.true_s += 11
    assert bool(pole.core.step(pole.true_s)[0]) == reports


@pytest.mark.parametrize(("later_s", "in_touch"), [(0, False), (60, True)])
def test_a_repeat_of_its_last_reading_brings_no_overdue_sensor_back(later_s, in_touch):
    arrivals, start_s = Arrivals(1, Timing(10), [Traits(60).packed()]), 1_800_000_000.3
    stamps_s = {0: start_s, 40: start_s + later_s}
    for window in range(42):
        if stamp_s := stamps_s.get(window):
            arrivals.note(0, stamp_s, stamp_s, start_s + 10 * window + 0.7)
        arrivals.close(window, None, start_s + 10 * window + 9)
    assert arrivals.any_in_touch(41) == in_touch


def test_a_pollers_repeats_neither_keep_a_sensor_in_touch_nor_make_it_late():
    polled, plain = (Arrivals(2, Timing(10), [Traits(60).packed()] * 2) for _ in range(2))
    for each in polled, plain:
        each.note(0, 2, 2, 2)
        each.note(slice(None), 2, 2, 2)
        for now_s in range(3, 400):
            for rows in (0, slice(None), np.array([1])) if each is polled else ():
                each.note(rows, 2, 2, now_s)
            if now_s % 10 == 0:
                each.close(now_s // 10 - 1, None, now_s)
    assert polled.in_touch_end() == plain.in_touch_end() == 16 and polled.all_prompt


def test_nor_do_repeats_of_its_last_few_readings(tmp_path, monkeypatch):
    monkeypatch.setattr(poles, "ROSTER", replace(poles.ROSTER, traits=(Traits(60).packed(),) * 6))
    pole, stamps_s = poles.Pole(tmp_path, monkeypatch, Timing(10)), []
    for turn in range(8):
        stamps_s += [pole.true_s] * (turn < 3)
        for stamp_s in stamps_s:
            pole.post([("s001", stamp_s, 5)])
        pole.run(60)
    pole.true_s += 11
    assert not pole.core.step(pole.true_s)[0]
