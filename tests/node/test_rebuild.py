"""Two of a cell's three replicas are destroyed, after they have published what the third never saw."""

import shutil

import pytest

from tests.node.changing import exact_throughout, history, now
from tests.node.test_healing import holders, links
from tests.node.tier import until
from tests.site.cities import vicinal
from vicinal.admin.rebuild import SERIAL_GAP
from vicinal.site.provisioning.port_allocation import loopback_addresses

pytestmark = pytest.mark.live


def test_one_command_rebuilds_the_cell_and_gateways_bring_back_what_the_survivor_missed(make_tier):
    tier = make_tier(gateways=4)
    began, sensor = now() + 1, next(iter(tier.rows))
    exact_throughout(tier.client("n3"), sensor, began, began + 2)
    command = "rebuild", tier.site.path, "--lost", "n1", "--lost", "n2"
    assert "n1 answers, so it is not lost" in vicinal(*command, code=2)
    tier.kill("n3")
    missed = now() + 1
    exact_throughout(tier.client("n1"), sensor, missed, missed + 2)
    tier.kill("n1", "n2")
    for name in ("n1", "n2"):
        shutil.rmtree(tier.data(name))
    tier.start("n3")
    until(lambda: "add others too" in vicinal(*command, code=2))

    command += tuple(word for address in loopback_addresses(2) for word in ("--add-node", address))
    said = vicinal(*command)
    assert "is rebuilt from n3, on n4 and n5" in said and "may be gone" in said
    tier.start("n4", "n5")
    exact_throughout(tier.client("n4"), sensor, began, now() + 2)
    assert (
        min(row["version"] for row in history(tier.client("n5"), sensor, missed, missed + 2).values())
        > SERIAL_GAP
    )
    until(lambda: holders(tier, "n3") == links(tier) == {"n3", "n4", "n5"})
    until(tier.is_whole)
    assert "Nothing to change" in vicinal(*command)
    tier.kill("n3")
    exact_throughout(tier.client("n4"), sensor, began, now() + 2)
