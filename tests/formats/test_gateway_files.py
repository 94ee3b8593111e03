"""A gateway takes up the small files of each release. `released/make_gateway.py` tells their story."""

import json
import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.gateway.pole import ROSTER, START, Pole
from tests.gateway.proving import errors_s, exchange, live, settle
from vicinal.core.sensors.roster import Roster
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import PayloadSettings

SAMPLES = Path(__file__).parent / "released"
EARLIER = "a3f2484", "0.3.2", "c7dd648"
"""Their files say too little to correct a drift by."""
LATER = "4dece0a", "ec1130d2", "2aa65bc0"


@pytest.fixture(params=[*EARLIER, *LATER])
def pole(request, tmp_path, monkeypatch):
    pole = Pole(tmp_path / "before", monkeypatch, Timing(10, 1))
    pole.folder = tmp_path / "data"
    shutil.unpack_archive(SAMPLES / f"{request.param}-gateway.tar.xz", pole.folder)
    pole.true_s, pole._booted_s, pole._boots = json.loads((pole.folder / "machine.json").read_text())
    pole.start()
    pole.start()  # This one reads what the first has written.
    exchange(pole)
    assert "memo" not in pole.core.notices.current()
    return pole


@pytest.mark.parametrize("pole", LATER, indirect=True)
def test_a_confirmed_message_in_its_log_counts_once(pole):
    settle(pole)
    assert pole.result("s005", START - 7200) == (10, 47)


@pytest.mark.parametrize("pole", LATER, indirect=True)
def test_the_drifted_backlog_is_dated_or_withheld(pole):
    settle(pole)
    assert max(map(abs, errors_s(pole, 100, 500).values())) <= 2
    pole.core.clock_check.release({each.name: 0.0 for each in pole.core.clock_check.periods().values()})
    settle(pole)
    assert all(pole.result("s001", START + at_s) for at_s in range(110, 490, 10))


@pytest.mark.parametrize("pole", EARLIER, indirect=True)
def test_the_drifted_backlog_is_withheld(pole):
    settle(pole)
    assert set(errors_s(pole, 100, 500).values()) <= {0} and pole.core.withheld() > 30
    period, live = sorted(pole.core.clock_check.periods().values(), key=lambda each: each.start_s)
    assert live.reports <= 3 and live.ahead_s is None, "live readings of the 20 s that both clocks showed"
    assert period.needs_shift and period.ahead_s == pytest.approx(20, abs=0.1)
    pole.core.clock_check.release({period.name: 0.0})
    settle(pole)
    assert all(pole.result("s001", START + at_s) for at_s in range(110, 490, 10))


def test_a_stamp_of_the_wrong_clock_is_withheld(pole):
    pole.post([("s004", START - 3570.5, 20), ("s004", START - 3000.5, 20)])
    live(pole, 12, 0)
    assert pole.result("s004", START - 3000.5) and not pole.result("s004", START - 3570.5)


def test_the_unknown_sensors_count_once_they_are_listed(pole):
    roster = Roster("g", ("mqtt", "udp"), (0, 0), ROSTER.lat[:2], ROSTER.lon[:2])
    pole.file = replace(pole.file, roster=roster, previous=ROSTER, first_window=START // 10 + 30)
    pole.core.filing.follow(pole.file, time.time())
    receiver = Receiver(pole.intake, PayloadSettings())
    while receiver.take_held(time.time()) or pole.intake.take_held(time.time()):
        pass
    pole.run(1)
    pole.core.clock_check.release(
        {each.name: 0.0 for each in pole.core.clock_check.periods().values()}
    )  # The drifted clock showed that time.
    pole.place_withheld()
    pole.run(15)
    assert [pole.result(name, START + 300) for name in ("udp", "mqtt")] == [(1, 21), (1, 22)]
