import time
from types import SimpleNamespace

from vicinal.gateway.uplink.http import SURPLUS_S, Link
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.create import create_site
from vicinal.synth import make_city


def test_only_connections_that_are_in_use_or_needed_for_a_failover_stay_open(tmp_path):
    site = create_site(tmp_path / "site", make_city(4))
    link, closed = Link(GatewayFile.read(site.path, "g00")), []
    for name, replica, old in (
        ("backlog", 0, 1),
        ("live", 0, 0),
        ("standby", 1, 1),
        ("third", 2, 1),
        ("hedge", 2, 0),
    ):
        used_s = time.monotonic() - 2 * SURPLUS_S * old
        link._idle[replica].append(
            SimpleNamespace(used_s=used_s, abort=lambda name=name: closed.append(name))
        )
    link.trim([0, 1])
    assert closed == ["backlog", "third"]
