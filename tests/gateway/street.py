"""A small gateway's sensors and readings."""

import numpy as np

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kind, Kinds, Ranges
from vicinal.core.reports.report import decode_report
from vicinal.core.reports.reportcheck import RosterFacts, find_faults
from vicinal.core.sensors.roster import Roster
from vicinal.core.timing import Timing
from vicinal.site.gateway_file import GatewayFile

LEVELS = np.array([20.0, 12.0, 55.0])
TIMING = Timing()


def make_roster(size=50, seed=0):
    rng = np.random.default_rng(seed)
    return Roster(
        "g",
        tuple(f"s{i:03}" for i in range(size)),
        tuple(Kind(i % 3) for i in range(size)),
        tuple((50 + rng.uniform(0, 0.003, size)).tolist()),
        tuple((4 + rng.uniform(0, 0.004, size)).tolist()),
    )


def make_file(roster, timing=TIMING):
    return GatewayFile(
        format=1,
        site="site",
        plan=1,
        roster=roster,
        token="",
        ca_pem="",
        links=(),
        udp_host="127.0.0.1",
        udp_port=0,
        timing=timing,
        ranges=Ranges(),
        lateness_days=35,
    )


def make_readings(roster, count, seed=0, memory=0.9, shared=0.5):
    """(sensors, count): unit-variance AR(1) series, of which each kind shares a part."""
    rng = np.random.default_rng(seed)
    kinds = np.array(roster.kinds)
    steps = np.sqrt(1 - shared) * rng.normal(size=(len(kinds), count))
    steps += np.sqrt(shared) * rng.normal(size=(3, count))[kinds]
    for k in range(1, count):
        steps[:, k] = memory * steps[:, k - 1] + np.sqrt(1 - memory**2) * steps[:, k]
    return (LEVELS[kinds, None] + rng.normal(size=(len(kinds), 1)) + steps).astype(np.float32)


def check_report(body, facts, timing, kind_table):
    report = decode_report(body)
    if faults := find_faults([report], [facts], timing, kind_table):
        raise InputError(faults[0])
    return report


def unpack(body, roster, timing=TIMING):
    """The checked report, its counts and its means."""
    report = check_report(body, RosterFacts.of(roster), timing, Kinds())
    return report, np.frombuffer(report.counts, "<u2"), np.frombuffer(report.means, "<f4")
