"""Real nodes order real gateways to send what they withhold, and what a restore has lost."""

import shutil
import time

import numpy as np
import pytest

from tests.node.changing import ChangingTier, exact_throughout, level
from tests.node.tier import TIMING, until
from tests.site.cities import vicinal
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.gateway.windowing.quarantine import UNDATED

pytestmark = pytest.mark.live


@pytest.fixture
def tier(tmp_path):
    tier = ChangingTier(tmp_path, gateways=4)
    try:
        tier.start()
        yield tier
    finally:
        tier.close()


def test_the_operator_releases_from_the_centre_what_an_earlier_boot_filed(tier):
    (name, file), other, *_ = tier.files.items()
    tier.start_gateways([other[0]])
    tier.ready()
    sensors, first = file.roster.sensors, int(time.time())
    spool, closer = (
        Spool(tier.root / "gateways" / name, Notices(name)),
        Aggregator(file.roster, TIMING, file.kind_table),
    )
    for window in range(first, first + 3):
        report = closer.close(window, np.array([[level(s, window)] for s in sensors], "f4"))
        spool.add(window, UNDATED if window == first + 1 else 7, report, b"")
    exact_throughout(tier.client(), other[1].roster.sensors[0], first + 3, first + 4)
    tier.start_gateways([name])
    command = "release", tier.site.path, "--gateway", name
    printed = vicinal(*command, code=1)
    assert "released 2 reports" in printed and "no time" in printed and "--shift 0" in printed
    assert "released 1 reports" in vicinal(*command, "--shift", 0)
    exact_throughout(tier.client(), sensors[0], first, first + 3)


def test_one_command_releases_every_gateway_and_leaves_what_is_in_doubt(tier):
    *holders, other = tier.files.items()
    tier.start_gateways([other[0]])
    tier.ready()
    first = int(time.time())
    for number, (name, file) in enumerate(holders):
        spool = Spool(tier.root / "gateways" / name, Notices(name))
        values = np.array([[level(s, first)] for s in file.roster.sensors], "f4")
        report = Aggregator(file.roster, TIMING, file.kind_table).close(first, values)
        spool.add(first, 7 if number else UNDATED, report, b"")
    exact_throughout(tier.client(), other[1].roster.sensors[0], first + 1, first + 2)
    tier.start_gateways([name for name, _ in holders])
    later = int(time.time()) + 3
    for _, file in holders:
        exact_throughout(tier.client(), file.roster.sensors[0], later, later + 2)
    command = "release", tier.site.path, "--all"
    assert "--gateway" in vicinal(*command, "--shift", 5, code=2)
    assert "no gateway withholds" in vicinal(*command, "--period", "typo", "--discard", code=2)
    printed = vicinal(*command, code=1)
    assert printed.count("released 1 reports") == 2 and f"{holders[0][0]}  not released" in printed
    assert f"{holders[0][0]} released 1 reports" in vicinal(*command, "--shift", 0)
    for _, file in holders:
        exact_throughout(tier.client(), file.roster.sensors[0], first, first + 1)


def test_after_all_three_nodes_are_restored_gateways_send_what_the_backup_lacks(tier):
    tier.start_gateways(tier.files)
    tier.ready()
    sensor, first, backup = next(iter(tier.rows)), int(time.time()) + 1, tier.root / "backup"
    exact_throughout(tier.client(), sensor, first, first + 2)
    vicinal("backup", tier.root / "n1", "--node", "n1", "--data", tier.data("n1"), "--out", backup)
    end = int(time.time()) + 5
    exact_throughout(tier.client(), sensor, first, end)
    tier.kill()
    for node in ("n1", "n2", "n3"):
        shutil.rmtree(tier.data(node))
        vicinal("restore", tier.root / node, backup, "--node", node, "--data", tier.data(node))
    tier.start()
    # No node kept its disk, so they wait for the operator.
    until(
        lambda: all(any("vicinal apply" in each for each in tier.problems(name)) for name in tier.processes)
    )
    vicinal("apply", tier.site.path)
    tier.ready()
    exact_throughout(tier.client(), sensor, first, end)
