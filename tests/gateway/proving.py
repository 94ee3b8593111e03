"""Runs a gateway's clock against the nodes'."""

import math
import time

from tests.gateway.pole import START
from vicinal.core.reports.report import Receipt

DAY_S = 86_400
WRAP_S = 9000
"""Values repeat after this, to stay within their range."""


def exchange(pole, nodes_error_s=0.0, node=0, nodes=1, retractions=()):
    clock, nodes_s = pole.core.clock, pole.true_s + nodes_error_s
    ahead_s = clock.judge(time.time(), 0.01, nodes_s)
    pole.core.clock_check.follow_retractions(Receipt(nodes_s, [], retractions=retractions), clock, ahead_s)
    pole.core.clock_check.judge(clock.origin, ahead_s, node, nodes)


def live(pole, seconds, nodes_error_s=None, drift=0.0, shared=True):
    """One sensor sends each second's true time. The gateway is offline unless the nodes' error is given."""
    for _ in range(seconds):
        pole.true_s = round(pole.true_s) + 0.3
        pole.send("s001", time.time() if shared else pole.true_s, [(round(pole.true_s) - START) % WRAP_S])
        if nodes_error_s is not None:
            exchange(pole, nodes_error_s)
        pole.run(0.7, online=nodes_error_s is not None and abs(pole.error_s - nodes_error_s) < 30)
        pole.error_s += drift
        pole._booted_s -= drift


def errors_s(pole, first, end):
    """By how much the readings of each complete window are misdated."""
    results = {at_s: pole.result("s001", START + at_s) for at_s in range(first, end, 10)}
    return {
        at_s: round(math.remainder(each[1] - at_s - 4.5, WRAP_S), 2)
        for at_s, each in results.items()
        if each and each[0] == 10
    }


def settle(pole):
    live(pole, 10, 0)
    pole.place_withheld()
    live(pole, 10, 0)


def drift_offline(pole, drift, shared=True):
    live(pole, 20, 0, shared=shared)
    live(pole, 400, None, drift, shared)
