"""The CPU that one 50-sensor gateway spends on a window: hearing its datagrams, closing it and spooling it.

python -m benchmarks.gateway.hearing
"""

import tempfile
import time
from pathlib import Path

import numpy as np

from tests.gateway.street import make_file, make_readings, make_roster
from vicinal.gateway import datagram
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool

START, WINDOWS = 1_800_000_000, 300


def run(whole_list, loss):
    """Microseconds a window for hearing and for closing, and the mean wait after the close."""
    roster = make_roster()
    values = make_readings(roster, 10 * WINDOWS)
    values[np.random.default_rng(0).random(values.shape) < loss] = np.nan
    spent_s, waited_s = np.zeros(2), 0.0
    with tempfile.TemporaryDirectory() as folder:
        core = GatewayCore(make_file(roster), Spool(Path(folder), Notices("g")), Notices("g"), START)
        core.spool.trust(core.clock.origin)
        for first in range(0, 10 * WINDOWS, 10):
            heard = []
            for k in range(first, first + 10):
                singles = [([s], [v]) for s, v in zip(roster.sensors, values[:, k], strict=True) if v == v]
                parts = [(roster.sensors, values[:, k])] if whole_list else singles
                heard += [(datagram.encode(names, START + k, part), START + k + 0.3) for names, part in parts]
            began_s = time.process_time()
            for data, now_s in heard:
                core.hear(data, now_s)
            heard_s, now_s = time.process_time(), START + first + 10
            while not (stepped := core.step(now_s))[0]:
                now_s = stepped[1]
            spent_s += heard_s - began_s, time.process_time() - heard_s
            waited_s += now_s - (START + first + 10)
    return *(spent_s / WINDOWS * 1e6), waited_s / WINDOWS * 1e3


if __name__ == "__main__":
    for whole_list in (True, False):
        for loss in (0, 0.02):
            name = "a datagram a second " if whole_list else "a datagram a reading"
            print(
                name,
                "{:.0%} lost: hear {:.0f} µs, close {:.0f} µs, wait {:.0f} ms".format(
                    loss, *run(whole_list, loss)
                ),
            )
