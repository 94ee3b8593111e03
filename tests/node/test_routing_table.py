"""What a node tells the operator about a gateway's release."""

from tests.admin.editing import decide, proposed
from tests.node.changing import city_of, rows_of
from tests.site.cities import grid_city
from vicinal.aio import Background
from vicinal.core.report import FORMAT, Batch
from vicinal.node.ingest.routing_table import Routes
from vicinal.site.provisioning.create import create_site


def test_only_an_old_gateway_with_a_new_kind_is_told_to_upgrade_and_is_not_sent_it(tmp_path):
    site = create_site(tmp_path / "site", grid_city())
    listed, ozone = rows_of(site.newest.city), proposed(site).settings.kinds.named("ozone").code
    decide(site, 1, city_of(listed | {"new": ["g0", listed["s0"][1], ozone, 50.0, 4.0]}))
    routes = Routes(site, Background())
    old, upgraded, other = (
        Batch(gateway, 0.0, [], plan=1, format=version)
        for gateway, version in (("g0", 1), ("g0", FORMAT), ("g1", 1))
    )
    assert "upgrade this gateway" in routes.trouble(old) and routes.assignment(old) is None
    assert not routes.trouble(upgraded) and "new" in routes.assignment(upgraded).roster.sensors
    assert not routes.trouble(other)
