"""A street whose windows may be incomplete."""

import numpy as np

from tests.gateway.street import make_file, make_roster, unpack
from vicinal.core.reports.report import part_filled, received_counts
from vicinal.core.timing import Timing
from vicinal.gateway import datagram
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool

ROSTER = make_roster(3)
START = 1_800_000_000


class Street:
    """One sensor's readings go in, and out come its results as the nodes would keep them."""

    def __init__(self, path, window_s=10, period_s=1, row=1):
        self.path, self.timing, self.row, self.now_s = path, Timing(window_s, period_s), row, 0.0
        self.exact, self.partial, self.sds, self.ranks = {}, {}, {}, {}
        self.start()

    def start(self, verified=True):
        notices = Notices("g")
        file, spool = make_file(ROSTER, self.timing), Spool(self.path, notices)
        self.core = GatewayCore(file, spool, notices, START + self.now_s)
        if verified:
            spool.trust(self.core.clock.origin)

    def restart(self, verified=True):
        self.core.filing.flush(START + self.now_s)
        self.start(verified)

    def play(self, readings, until_s, rows=None):
        """`readings` are (arrival, stamp, value), in seconds from the start."""
        for came_s, stamp_s, value in sorted(readings):
            self._run_to(came_s)
            names = [ROSTER.sensors[row] for row in rows or [self.row]]
            self.core.hear(datagram.encode(names, START + stamp_s, [value] * len(names)), START + came_s)
        self._run_to(until_s)

    def _run_to(self, time_s):
        while self.now_s <= time_s:
            entries, again_s = self.core.step(START + self.now_s)
            self.deliver(entries)
            self.now_s = max(again_s - START, self.now_s + 1e-6)
        self.now_s = time_s

    def deliver(self, entries):
        for entry in entries:
            report, counts, means = unpack(entry.report, ROSTER, self.timing)
            window = report.window - START // self.timing.window_s
            whole = not part_filled([report], counts, self.timing.readings)[self.row]
            rank = received_counts([report])[self.row], counts[self.row], whole
            if not counts[self.row] or rank <= self.ranks.get(window, (0,)):
                continue
            self.ranks[window] = rank
            (self.partial if whole else self.exact).pop(window, None)
            (self.exact if whole else self.partial)[window] = float(means[self.row])
            if not whole:
                self.sds[window] = np.sqrt(np.frombuffer(report.covariance, "<f4")[0])
