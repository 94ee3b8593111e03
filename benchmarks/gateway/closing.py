"""CPU time to close a window and to check its report, for a 50-sensor gateway."""

import time

import numpy as np

from vicinal.core.quantities.kinds import Kinds
from vicinal.core.reports.report import decode_report
from vicinal.core.reports.reportcheck import RosterFacts, find_faults
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.synth.scenarios import build

WINDOWS = 180


def main():
    scenario, timing, kind_table = build("calm", 10, WINDOWS // 6, seed=7), Timing(), Kinds()
    city, rng = scenario.city, np.random.default_rng(0)
    truth = scenario.world.readings(np.arange(len(city)), scenario.start_s, WINDOWS * 10)
    for share in (0, 0.002, 0.02, 0.15, 0.5):
        readings = np.where(rng.random(truth.shape) < share, np.nan, truth)
        close_s = check_s = size = 0
        for gateway, rows in enumerate(city.members):
            roster = city.roster(gateway)
            closer, facts = Aggregator(roster, timing, kind_table), RosterFacts.of(roster)
            windows = [readings[rows, 10 * w : 10 * w + 10] for w in range(WINDOWS)]
            began_s = time.process_time()
            reports = [closer.close(w, values) for w, values in enumerate(windows)]
            closed_s = time.process_time()
            assert not find_faults(
                list(map(decode_report, reports)), [facts] * len(reports), timing, kind_table
            )
            size += sum(map(len, reports))
            close_s, check_s = close_s + closed_s - began_s, check_s + time.process_time() - closed_s
        count = WINDOWS * len(city.members)
        close_us, check_us = close_s / count * 1e6, check_s / count * 1e6
        print(f"{share:6.1%} lost: close {close_us:.0f} µs, check {check_us:.0f} µs, {size / count:.0f} B")


if __name__ == "__main__":
    main()
