"""Sample reports for the publisher."""

import numpy as np

from tests.gateway.mutants import ROSTER
from tests.gateway.street import make_file, make_readings, unpack
from tests.publisher.town import report
from vicinal.gateway import datagram
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool, read_spool
from vicinal.results import codec
from vicinal.results.table import district_values, sensor_values


def in_view(layout, built, view):
    block = codec.decode(*built)
    parts = (
        sensor_values(layout, block.view(view), 0.9, likely=True),
        district_values(layout, block.summary.view(view), 0.9, likely=True),
    )
    return np.hstack([[x.version, x.reason, x.mean, x.lo, x.hi, x.likely_lo, x.likely_hi] for x in parts])


WINDOW = 180_000_000
VALUES = make_readings(ROSTER, 10) + np.repeat([20, 0], [4, 6])


def reports_of(folder, *rounds, roster=ROSTER):
    """One spool's reports, after it has been given each round of seconds."""
    now_s, notices = 10 * WINDOW + 60, Notices("g")
    core = GatewayCore(make_file(roster), Spool(folder, notices), notices, now_s)
    core.spool.trust(core.clock.origin)
    for seconds in rounds:
        for second in seconds:
            core.hear(
                datagram.encode(
                    ROSTER.sensors, 10 * WINDOW + second + 0.4, VALUES[:, int(second)] + second % 1
                ),
                now_s,
            )
        core.filing.flush(now_s)
    return [entry.report for entry in read_spool(folder) if unpack(entry.report, roster)]


def random_reports(layout, readings, rng):
    """Pairs of a report and the count of each sensor in it. Some gateways send several, and some none."""
    made = []
    for gateway, members in enumerate(layout.city.members):
        for _ in range(rng.integers(4)):
            held = readings.copy()
            held[rng.random(held.shape) < rng.choice([0, 0, 0.05, 0.5])] = np.nan
            held[rng.random(len(held)) < rng.choice([0, 0.4])] = np.nan
            if body := report(layout, gateway, held):
                made.append((body, {int(s): int(np.isfinite(held[s]).sum()) for s in members}))
    return made
