"""A gateway whose clock is set at random, on virtual time. Each value is the true time of its reading."""

import heapq
import itertools
import random
import time
from dataclasses import dataclass, field, replace

import numpy as np
import pytest

from tests.gateway.street import make_file, make_roster, unpack
from vicinal.core.reports.report import SKEW_S_MAX, Outcome, Receipt
from vicinal.gateway import clock, datagram
from vicinal.gateway.clock import DOUBT_S, JUMP_S, Clock
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.notices import Notices
from vicinal.gateway.recovery import place_withheld
from vicinal.gateway.spool.spool import Spool
from vicinal.gateway.stamper import Stamper
from vicinal.gateway.windowing.open_windows import OpenWindows

ROSTER = make_roster(6)
START, UPTIME_S = 1_800_000_000, 500
LEVEL, SLOPE = 20.0, 0.01
TOLERANCE_S = SKEW_S_MAX + DOUBT_S
ERRORS_S = (1, 2, 3, 3, 4.4, 7, 12, 25, 61.5, 130, 3600, 86_400, 40 * 86_400)


@dataclass
class Plot:
    """Times are seconds from the start."""

    seconds: int = 240
    errors: list = field(default_factory=list)
    """(from, until, how far ahead)."""
    shared: tuple = (True, True, True, False, False, False)
    declared: bool = True
    """Whether the inputs say which clock stamps them."""
    delays_s: tuple = (0.05,) * 6
    backlogs: list = field(default_factory=list)
    """(row, from, until): the sensor stores these readings, and then hands them over."""
    stalls: list = field(default_factory=list)
    """(from, until): the gateway gets no CPU."""
    restarts: tuple = ()
    reboots: tuple = ()
    journeys_s: tuple = ((0.01,), (0.01,))
    """To draw from, for the way out and the way back."""

    def error_s(self, at_s):
        return next((error_s for first, end, error_s in self.errors if first <= at_s < end), 0.0)


def draw(seed):
    chance, plot, at_s = random.Random(seed), Plot(), 0.0
    for _ in range(chance.randint(1, 3)):
        at_s += chance.choice((0, chance.uniform(1, 40), chance.uniform(1, 40)))
        end_s = min(at_s + chance.choice((2, 5, 12, 45, 90)), 170)
        plot.errors.append((at_s, end_s, chance.choice(ERRORS_S) * chance.choice((1, -1))))
        at_s = end_s
    edges = [edge for error in plot.errors for edge in error[:2]]

    def around_a_jump(longest_s):
        first_s = chance.choice(edges) - chance.uniform(-3, longest_s / 2)
        return first_s, first_s + chance.uniform(1, longest_s)

    plot.shared = tuple(chance.random() < 0.5 for _ in range(6))
    plot.delays_s = tuple(chance.choice((0.05, 0.05, 0.05, 0.6, 3.1, 7.1, 25.1)) for _ in range(6))
    plot.backlogs = [(row, *around_a_jump(60)) for row in chance.sample(range(6), 3)]
    # An error that comes and goes while the gateway stands still cannot be seen by it.
    stall = around_a_jump(9)
    plot.stalls = [stall] * (sum(stall[0] - 1 <= edge <= stall[1] + 1 for edge in set(edges)) < 2)
    plot.restarts = tuple(around_a_jump(20)[1] for _ in range(chance.choice((0, 0, 1, 2))))
    plot.journeys_s = tuple(chance.sample((0.01, 0.4, 1.2, 2.2, 4, 8), 3) for _ in "ab")
    return plot


class Pole:
    """Plays a plot. `sent` has each reading of each report that was sent: its row, stamp and true time."""

    def __init__(self, plot, path, monkeypatch, seed=0):
        self.plot, self.path, self.chance, self.at_s = plot, path, random.Random(seed), 0.0
        self.booted_s = -UPTIME_S
        monkeypatch.setattr(time, "time", lambda: START + self.at_s + plot.error_s(self.at_s))
        monkeypatch.setattr(time, "monotonic", lambda: self.at_s - self.booted_s)
        monkeypatch.setattr(clock, "_raw_s", lambda: self.at_s)
        monkeypatch.setattr(clock, "_boot_id", lambda: f"{self.booted_s:.3f}")
        monkeypatch.setattr(clock, "_suspended_s", lambda: 0.0)
        self.events, self.serial, self.sent, self.exact, self.readings = [], itertools.count(), [], set(), {}
        self.note_readings(monkeypatch)
        self.core = self.start()
        for second in range(plot.seconds):
            for row in range(6):
                self.read(row, second + 0.3)
        for second in range(plot.seconds + 12):
            self.later(second + 0.01, self.work)
        for at_s in plot.restarts:
            self.later(max(at_s, 0), self.restart)
        for at_s in plot.reboots:
            self.later(max(at_s, 0), self.restart, True)
        while self.events:
            self.at_s, _, action, arguments = heapq.heappop(self.events)
            action(*arguments)
        self.core.filing.flush(time.time())
        self.place()
        self.deliver()

    def note_readings(self, monkeypatch):
        """A report holds only means, so its readings are noted as it is made."""
        file = OpenWindows._file

        def noting(windows, window, report, stored):
            if sheet := windows.buffer.sheets.get(window):
                self.readings[windows._clock.origin, report] = [
                    (row, 10 * window - START + stamp / 1000, (value - LEVEL) / SLOPE)
                    for row in range(6)
                    for stamp, value in sheet.readings(row)
                ]
            file(windows, window, report, stored)

        monkeypatch.setattr(OpenWindows, "_file", noting)

    def start(self):
        notices = Notices("g")
        return GatewayCore(make_file(ROSTER), Spool(self.path, notices), notices, time.time())

    def restart(self, reboot=False):
        self.core.step(time.time())
        self.core.filing.flush(time.time())
        self.booted_s = self.at_s - 0.5 if reboot else self.booted_s
        self.core = self.start()

    def later(self, at_s, action, *arguments):
        for first_s, end_s in sorted(self.plot.stalls):
            at_s = end_s if first_s <= at_s < end_s else at_s
        heapq.heappush(self.events, (at_s, next(self.serial), action, arguments))

    def read(self, row, at_s):
        plot = self.plot
        sent_s = max([at_s, *(end for r, first, end in plot.backlogs if r == row and first <= at_s < end)])
        stamp_s = START + at_s + plot.error_s(at_s) * plot.shared[row]
        data = datagram.encode([ROSTER.sensors[row]], stamp_s, [LEVEL + SLOPE * at_s])
        self.later(sent_s + plot.delays_s[row], self.hear, data, plot.shared[row])

    def hear(self, data, shared):
        readings = self.core.decode(data)
        if self.plot.declared:
            readings.stamper = Stamper.GATEWAY if shared else Stamper.SENSOR
        self.core.take(self.core.filing.job_of(readings, len(data), time.time()), time.time())

    def work(self):
        while self.core.step(time.time())[1] <= time.time():
            pass
        there_s, back_s = map(self.chance.choice, self.plot.journeys_s)
        sent = self.core, self.core.clock, time.time(), self.at_s, START + self.at_s + there_s
        self.later(self.at_s + there_s + back_s, self.answered, *sent)
        if int(self.at_s) % 7 == 0:
            self.place()
        self.deliver()

    def answered(self, core, asked_under, sent_s, began_s, central_s):
        if core is self.core:
            core.clock_check.judge(
                asked_under.origin, asked_under.judge(sent_s, self.at_s - began_s, central_s)
            )

    def place(self):
        if self.core.clock_check.verified:
            for entries in place_withheld(self.core):
                self.core.spool.drop_refiled(entries)

    def deliver(self):
        entries = self.core.outbox.due(1000, time.time(), set()) if self.core.clock_check.verified else []
        self.core.outbox.settle(entries, Receipt(START + self.at_s, [Outcome.STORED] * len(entries)))
        for entry in entries:
            window = entry.window - START // 10
            self.exact |= {(window, row) for row in np.flatnonzero(unpack(entry.report, ROSTER)[1] == 10)}
            self.sent += self.readings.get((entry.origin, entry.report), [])

    def lost(self):
        """The rightly stamped readings that were neither sent nor are withheld, as rows and seconds."""
        kept = [
            self.readings.get((record.origin, record.report), []) for _, record in self.core.spool.withheld()
        ]
        found = {(row, round(true_s - 0.3)) for row, _, true_s in itertools.chain(self.sent, *kept)}
        rows = [row for row, shared in enumerate(self.plot.shared) if not shared]
        return set(itertools.product(rows, range(self.plot.seconds))) - found

    def misplaced(self):
        """Every stamp must be exactly right, but for an error within the tolerance or a step below a jump."""
        errors_s = {error_s for *_, error_s in self.plot.errors}
        taken_s = [each for each in errors_s if abs(each) <= TOLERANCE_S]
        taken_s += [each for each in errors_s if any(0 < abs(each - t) <= JUMP_S for t in taken_s)]
        unseen_s = {abs(a - b) for a in errors_s for b in errors_s if abs(a - b) <= JUMP_S}
        slack_s = 0.01 + sum(map(abs, set(taken_s))) + max(unseen_s, default=0)
        return [
            (row, stamp_s, true_s) for row, stamp_s, true_s in self.sent if abs(stamp_s - true_s) > slack_s
        ]


@pytest.mark.parametrize("seed", [*range(40), 740, 1419, 1949, 3741])
@pytest.mark.parametrize("declared", [False, True])
def test_no_value_is_reported_under_a_wrong_time(tmp_path, monkeypatch, seed, declared):
    plot = replace(draw(seed), declared=declared)
    wrong = Pole(plot, tmp_path, monkeypatch, seed).misplaced()
    assert not wrong, (sorted(set(wrong))[:4], plot)


def with_reboots(seed):
    """A machine with no clock chip boots with a wrong time, so reboots come where the error changes too."""
    plot, chance = draw(seed), random.Random(-seed)
    edges = [edge for error in plot.errors for edge in error[:2]]
    plot.reboots = tuple(chance.choice((*edges, chance.uniform(1, 170))) for _ in range(chance.randint(1, 2)))
    return plot


@pytest.mark.parametrize("seed", [*range(40), 154, 198, 220, 227])
@pytest.mark.parametrize("declared", [False, True])
def test_reboots_misdate_and_lose_nothing(tmp_path, monkeypatch, seed, declared):
    plot = replace(with_reboots(seed), declared=declared)
    pole = Pole(plot, tmp_path, monkeypatch, seed)
    assert not pole.misplaced(), (sorted(set(pole.misplaced()))[:4], plot)
    assert not pole.lost(), (sorted(pole.lost())[:9], len(pole.lost()), plot, pole.core.counters)


@pytest.mark.parametrize("error_s", [3, -3, 7, -7, 25, -25, 3600, -3600])
def test_prompt_sensors_lose_nothing_to_a_lasting_error(tmp_path, monkeypatch, error_s):
    pole = Pole(Plot(errors=[(24, 114, error_s)]), tmp_path, monkeypatch)
    assert not pole.misplaced() and len(pole.exact) == 24 * 6 and not pole.core.withheld()


@pytest.mark.parametrize("journeys_s", [((2.4,), (2.4,)), ((9, 9, 2), (0.01,)), ((0.1, 9), (0.1, 9))])
def test_a_right_clock_gets_its_reports_through_slow_journeys(tmp_path, monkeypatch, journeys_s):
    pole = Pole(Plot(journeys_s=journeys_s, stalls=[(0, 8)], restarts=(55,)), tmp_path, monkeypatch)
    assert not pole.misplaced() and len(pole.exact) == 24 * 6


@pytest.mark.xfail(strict=True, reason="such a link would hide an error of over 2.5 s")
def test_a_right_clock_gets_its_reports_through_a_link_that_is_always_slow(tmp_path, monkeypatch):
    assert Pole(Plot(seconds=60, journeys_s=((3,), (3,))), tmp_path, monkeypatch).exact


def test_the_clock_is_judged_with_allowance_for_the_journey():
    assert Clock().judge(100, 2.5, 102.4) == Clock().judge(100, 0.1, 98.5) == 0
    assert Clock().judge(100, 0.1, 97) == 3 and Clock().judge(100, 1, 106) == -5
    assert Clock().judge(100, 9, 108) is None


def test_a_process_that_is_held_up_between_its_two_clocks_reads_them_again(monkeypatch):
    ticks_s = itertools.chain((100.0, 100.002), itertools.repeat(100.002))
    monkeypatch.setattr(time, "monotonic", lambda: next(ticks_s))
    monkeypatch.setattr(time, "time", lambda: 1100.002)
    assert Clock().basis.origin_s == pytest.approx(1000, abs=1e-6)


def test_the_quickest_journeys_out_and_back_may_be_in_different_exchanges():
    slow = Clock()
    assert [slow.judge(100, 9, 108), slow.judge(200, 9, 201)] == [None, 0]


@pytest.mark.parametrize("there_s", [0.01, 0.6, 1.2, 2.4])
@pytest.mark.parametrize("back_s", [0.01, 0.6, 1.2, 2.4])
def test_no_journey_hides_three_seconds_or_rejects_a_right_clock(there_s, back_s):
    verdicts = [Clock().judge(100 + off_s, there_s + back_s, 100 + there_s) for off_s in (-3, 0, 3)]
    assert [verdict == 0 for verdict in verdicts] == [False, True, False]
