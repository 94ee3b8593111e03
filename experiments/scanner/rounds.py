"""Times the scanner beside msgspec and `find_faults`, by the size of a round. It takes a folder from `city.py`."""

import gc
import statistics
import sys
import time
from pathlib import Path

import numpy as np
from vicinal.core.reports.report import decode_report
from vicinal.core.reports.reportcheck import RosterFacts, find_faults
from vicinal.site.site import Site

from columns import Scanner, Table, check

folder = Path(sys.argv[1])
table, site = Table(folder), Site.open(folder)
gateways = np.random.default_rng(0).permutation(len(table.names))[:6000]
bodies = [table.report(each, 180_000_000) for each in gateways.tolist()]
facts = [
    RosterFacts(table.names[g], int(table.digest[g]), table.rosters[g], table.site) for g in gateways.tolist()
]


def scanner_of(some):
    ends = (sizes := np.fromiter(map(len, some), int, len(some))).cumsum()
    return Scanner(b"".join(some), ends - sizes, ends)


timing, kinds = site.settings.timing, site.shared.kinds
gc.freeze(), gc.set_threshold(50_000, 20, 100)
for n in (8, 48, 192, 1000):
    ways = {
        "scan": lambda a: check(table, gateways[a : a + n], scanner_of(bodies[a : a + n])),
        "decode": lambda a: list(map(decode_report, bodies[a : a + n])),
        "decode+find_faults": lambda a: find_faults(
            list(map(decode_report, bodies[a : a + n])), facts[a : a + n], timing, kinds
        ),
    }
    t = {k: [] for k in ways}
    for _ in range(7):
        for k, way in ways.items():
            b = time.thread_time()
            for a in range(0, 6000, n):
                way(a)
            t[k].append((time.thread_time() - b) / 6000 * 1e6)
    print(n, {k: round(statistics.median(v), 2) for k, v in t.items()})
