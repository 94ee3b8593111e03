"""When a site's only node may act on its plan."""

from types import SimpleNamespace

import pytest

from tests.site.cities import grid_city
from vicinal.core.errors import Unavailable
from vicinal.node.cluster.plan_check import GATEWAY_WAIT_S, PlanCheck
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.site import Site

WAITS = pytest.mark.xfail(strict=True, raises=Unavailable, reason="the lost disk may have held a newer plan")


@pytest.mark.parametrize("disk", ["kept", pytest.param("new", marks=WAITS)])
def test_a_gateway_is_enough_for_a_lone_node_on_a_bundle(tmp_path, disk):
    def start(disk, known):
        (tmp_path / disk).mkdir(exist_ok=True)
        check = PlanCheck(Site.open(site.path), "n1", tmp_path / disk, alone)
        check.hear_gateway(1, b"", known)
        check.require(GATEWAY_WAIT_S)
        return check.vouched_disk()

    site = create_site(tmp_path / "site", grid_city(4), loopback_addresses(1))
    (site.path / "ca.key").unlink()
    alone = SimpleNamespace(rumoured_plan=0, has_heard_peers=bool)
    assert start(disk, start("kept", ""))
