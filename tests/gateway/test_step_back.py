"""All clocks step back into a power cut, and the nodes take that for the end of a leap at their boot."""

import time

import pytest

from tests.gateway.pole import START, Pole
from tests.gateway.test_proof import errors_s, exchange, live, settle
from vicinal.core.report import Receipt
from vicinal.core.timing import Timing

STEP_S = 900


def follow_step(pole, error_s):
    """After a boot, the clocks step back to this error. Returns the windows retracted, and what they held."""
    first = int(time.time()) // 10 - 3
    exchange(pole, pole.error_s)
    live(pole, 60, pole.error_s)
    windows, pole.error_s = (first, first + 80), error_s
    live(pole, 10, error_s + STEP_S)
    set_aside = {key: pole.published.pop(key) for key in list(pole.published) if key[1] >= first}
    live(pole, 10, error_s)
    pole.core.settle([], Receipt(time.time(), [], retracted=windows))
    pole.place_withheld()
    live(pole, 10, error_s)
    return windows, set_aside


def after_a_power_cut(folder, monkeypatch, ahead_s):
    """The clocks show the same time at the boot, however far ahead they are."""
    pole = Pole(folder, monkeypatch, Timing(10, 1))
    pole.prove()
    pole.cut_power(STEP_S + 20 - ahead_s, ahead_s)
    return pole


def test_the_readings_of_a_leap_at_the_boot_are_moved_into_the_power_cut(tmp_path, monkeypatch):
    pole = after_a_power_cut(tmp_path, monkeypatch, STEP_S)
    follow_step(pole, 0)
    assert errors_s(pole, 20, 80) == dict.fromkeys(range(20, 80, 10), 0)


@pytest.mark.xfail(strict=True, reason="the nodes restore the readings, and keep the copies that were moved")
def test_no_reading_counts_twice_once_a_wrong_step_back_has_ended(tmp_path, monkeypatch):
    pole = after_a_power_cut(tmp_path, monkeypatch, 0)
    windows, set_aside = follow_step(pole, -STEP_S)
    pole.error_s = 0
    live(pole, 10, 0)
    pole.published |= set_aside
    pole.core.settle([], Receipt(time.time(), [], restored=windows))
    settle(pole)
    means = [mean for count, mean in pole.published.values() if count == 10]
    assert len(means) == len(set(means)) >= 6 and pole.result("s001", START + STEP_S + 30)
