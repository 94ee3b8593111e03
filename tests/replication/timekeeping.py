"""A node that keeps only its clock."""

from vicinal.core.process import KernelClock
from vicinal.core.settings.configuration import TimeEntry
from vicinal.replication.acceptance import refused_step
from vicinal.replication.clock import AgreedClock
from vicinal.replication.timeline import Stretch, Timeline

TRUE_S = 1_800_000_000.0
HOUR_S, DAY_S = 3600, 86_400


class Node:
    """One node's clock, with what it hears. Errors are in seconds from the true time."""

    def __init__(self, *stretches, made_s=TRUE_S - 100 * DAY_S, gateways=1, start_s=TRUE_S):
        self.at_s = self.error_s = 0.0
        self.start_s = start_s
        timeline = Timeline(tuple(Stretch(int(TRUE_S + a), int(TRUE_S + b)) for a, b in stretches))
        self.kernel = KernelClock()
        self.clock = AgreedClock(
            lambda: start_s + self.at_s + self.error_s,
            timeline=timeline,
            made_s=made_s,
            kernel=lambda: self.kernel,
            has_one_gateway=lambda: gateways == 1,
        )
        self.clock.hear_timeline("n0", timeline)

    def hear(self, own, *peers, gateways=(), kept=None, seconds=1, steady=False, gained_s=0, jumped_s=0):
        """Returns the error of the time that it would publish by, if any."""
        for _ in range(seconds):
            self.at_s, self.error_s = self.at_s + 1, own
            true_s = self.start_s + self.at_s
            for number, error_s in enumerate(gateways):
                self.clock.hear_gateway(f"g{number}", true_s + error_s, self.at_s, steady, gained_s, jumped_s)
            for number, error_s in enumerate(peers):
                witnessed_s = None if kept is None or number else true_s + kept
                self.clock.hear_peer(f"n{number}", true_s + error_s, self.at_s, self.at_s, witnessed_s)
        now_s = self.clock.witnessed_s(self.at_s)
        return now_s if now_s is None else round(now_s - true_s, 2)

    def step(self):
        return refused_step(self.clock, self.at_s)

    def accept(self):
        self.clock.accept(self.clock.timeline.entry + 1, TimeEntry(*self.step()[:2]))
