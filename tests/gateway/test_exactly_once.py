"""Whatever befalls a gateway, each confirmed reading counts once in its own window, or is withheld."""

import random
import time
from collections import defaultdict

import msgspec
import numpy as np
import pytest

from tests.gateway.pole import ROSTER, START, Pole
from vicinal.core.reports.report import decode_report
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.schedule import Schedule, Term
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.sheet import Sheet

ERRORS_S = [0, 0, 0, 37, -37, 1000, -1000, 86_400, -86_400]
SHARING = {"s001", "s003"}
"""These sensors stamp by the gateway's clock, and the others by a right one of their own."""


class Story:
    def __init__(self, pole, seed):
        self.pole, self.random, self.timing = pole, random.Random(seed), pole.file.timing
        self.sent, self.confirmed = {}, {}
        """Values, each of them unique, by sensor and true time."""
        self.online, self.unsent = True, []

    def read(self):
        """In the middle of the next period, each sensor posts its reading or keeps it for later."""
        pole, period_s = self.pole, self.timing.period_s
        true_s = (pole.true_s // period_s + 1.5) * period_s - period_s * (
            pole.true_s % period_s < period_s / 2
        )
        pole.run(true_s - pole.true_s, self.online)
        for sensor in pole.file.term_at(self.timing.window_at(true_s)).roster.sensors:
            self.sent[sensor, true_s] = 10 + len(self.sent) / 64
            if sensor == "s000" and self.random.random() < 0.5:
                self.unsent.append((sensor, true_s))
            else:
                self.post([(sensor, true_s)], pole.error_s * (sensor in SHARING))

    def post(self, keys, error_s=0):
        term_at, window_at = self.pole.file.term_at, self.timing.window_at
        keys = [key for key in keys if key[0] in term_at(window_at(key[1] + error_s)).roster.sensors]
        if (
            keys
            and not self.pole.post([(*key[:1], key[1] + error_s, self.sent[key]) for key in keys]).job.drops
        ):
            self.confirmed |= {key: self.sent[key] for key in keys}

    def hand_over(self):
        """With some that were sent before."""
        again = [key for key in self.confirmed if key[0] == "s000"]
        self.post(self.unsent + self.random.sample(again, min(len(again), 2)))
        self.unsent = []

    def crash(self):
        self.pole.start()

    def restart(self):
        self.pole.stop()
        self.pole.start()

    def cut_power(self):
        self.pole.cut_power(self.random.choice([4, 20, 200]), self.random.choice(ERRORS_S))

    def set_clock(self):
        self.pole.error_s = self.random.choice(ERRORS_S)

    def switch_link(self):
        self.online = not self.online

    def reach_a_node(self):
        if self.online:
            self.pole.prove()
        if self.pole.core.clock_check.verified:
            self.pole.place_withheld()

    def tidy(self):
        self.pole.tidy()

    def change_sensors(self):
        pole, rows = self.pole, sorted([0, 1, *self.random.sample(range(2, 6), 2)])
        columns = ROSTER.sensors, ROSTER.kinds, ROSTER.lat, ROSTER.lon
        roster = Roster("g", *(tuple(column[row] for row in rows) for column in columns))
        first = max(self.timing.window_at(pole.true_s) + 1, pole.file.terms[-1].first_window + 1)
        terms = *pole.file.terms, Term(first, roster, pole.file.kind_table, 35)
        pole.file = msgspec.structs.replace(pole.file, schedule=Schedule(len(terms), terms))
        pole.core.filing.follow(pole.file, time.time())

    def play(self, steps):
        faults = [
            self.crash,
            self.restart,
            self.cut_power,
            self.set_clock,
            self.switch_link,
            self.change_sensors,
        ]
        usual = [self.read] * 4 + [self.reach_a_node] * 3 + [self.tidy, self.tidy, self.hand_over]
        for act in self.random.choices(faults + 2 * usual, k=steps):
            act()
        self.pole.error_s, self.online = 0, True
        for act in (
            self.reach_a_node,
            self.hand_over,
            self.read,
            self.read,
            self.reach_a_node,
            self.hand_over,
        ):
            act()
        self.pole.run(3 * self.timing.window_s + 15)

    def withheld(self):
        values = set()
        for _, record in self.pole.core.spool.withheld():
            if record.sheet:
                shape = len(decode_report(record.report).counts) // 2, self.timing.readings
                sheet = Sheet.from_bytes(record.sheet, shape)
                values.update(value for row in range(shape[0]) for _, value in sheet.readings(row))
        return values


@pytest.mark.parametrize("timing", [Timing(10, 10), Timing(20, 10)], ids=["one period", "two periods"])
@pytest.mark.parametrize("seed", [*range(40), 62, 77, 103, 259, 335, 406, 1142])
def test_over_crashes_clock_errors_and_changes_of_sensors(tmp_path, monkeypatch, timing, seed):
    pole = Pole(tmp_path, monkeypatch, timing)
    story = Story(pole, seed)
    story.play(80)
    withheld, sent, owed = story.withheld(), defaultdict(list), defaultdict(list)
    for (sensor, true_s), value in story.sent.items():
        sent[sensor, timing.window_at(true_s)].append(value)
        if (sensor, true_s) in story.confirmed and value not in withheld:
            owed[sensor, timing.window_at(true_s)].append(value)
    for key, (count, mean) in pole.published.items():
        assert count <= len(sent[key]), f"{key} has a reading twice, or another window's"
        assert count < timing.readings or mean == pytest.approx(np.mean(sent[key]), abs=1e-4), key
    lost = {key: values for key, values in owed.items() if pole.published.get(key, (0,))[0] < len(values)}
    assert not lost and owed
    pole.core.tell_troubles(time.time())
    assert not withheld or "withheld" in pole.core.notices.current()
    assert min(window for _, window in pole.published) >= timing.window_at(START)
