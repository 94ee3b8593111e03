"""Only the operator can make a plan. A node can pass one on, unless it is revoked."""

import asyncio
import shutil
import time

import msgspec
import pytest

from tests.node.changing import exact_throughout, now
from tests.node.members import member_of
from tests.node.rejoining import bundled, n2_calls_n1, problems
from tests.node.tier import until
from tests.site.cities import grid_city, vicinal
from vicinal.core.errors import InputError, Unavailable
from vicinal.node.messages.cluster import Propose
from vicinal.replication.clock import AgreedClock
from vicinal.replication.reconfiguration.messages import Poll
from vicinal.site.auth.ca import Authority
from vicinal.site.cells import cut_cells
from vicinal.site.plan import Header, checked_header, pack_configuration, write_configuration
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.site import Site


def second_header(site):
    cells = cut_cells(site.plans[0].city, [node.name for node in site.settings.nodes], 2)
    return Header(site.id, site.settings.timing, 2, now() + 3600, cells, tuple(site.settings.nodes))


def second_plan(site, signer=None, city=None):
    sign = Authority.load((signer or site).path).sign
    return pack_configuration(second_header(site), city or site.plans[0].city, sign)


def lone_member(site):
    return member_of(site, "n1", site.path / "data", AgreedClock(float))


@pytest.fixture
def site(tmp_path):
    return create_site(tmp_path / "site", grid_city(4))


def test_a_plan_must_be_whole_and_signed_by_its_own_site(site, tmp_path):
    first, genuine = site.plans[0], second_plan(site)
    header = checked_header(genuine, first, site.path)
    other_sensors = msgspec.msgpack.decode(second_plan(site, city=grid_city(4, seed=1)))[1]
    forgeries = [
        pack_configuration(second_header(site), first.city, None),
        second_plan(site, signer=create_site(tmp_path / "other", grid_city(4))),
        pack_configuration(msgspec.structs.replace(header, first_window=5), first.city, None),
        pack_configuration(msgspec.structs.replace(header, proof=header.proof[:-1]), first.city, None),
        msgspec.msgpack.encode([msgspec.msgpack.decode(genuine)[0], other_sensors]),
    ]
    for packed in forgeries:
        with pytest.raises(InputError, match="did not sign"):
            checked_header(packed, first, site.path)
    for packed in (b"", genuine[:-9], genuine[:-9] + bytes(9), first.packed()):
        with pytest.raises(InputError, match=r"cannot be read|does not follow"):
            checked_header(packed, first, site.path)


def test_a_node_may_not_propose_even_the_operators_plan(site):
    async def story():
        async with n2_calls_n1(bundled(site, "n1"), site) as (call, _, reached):
            with pytest.raises(Unavailable, match="only the operator may propose"):
                await call(Propose((1, 0), second_plan(site)))
            assert not reached

    asyncio.run(story())


def test_no_vote_is_cast_for_an_unsigned_plan(tmp_path):
    site = create_site(tmp_path / "site", grid_city(4), loopback_addresses(1))
    forged = pack_configuration(second_header(site), site.plans[0].city, None)

    async def story():
        for request in (Propose((1, 0), forged), Poll((1, 0), (1, "n2"), forged)):
            with pytest.raises(InputError, match="did not sign"):
                await lone_member(site).handle(request)

    asyncio.run(story())


@pytest.mark.live
@pytest.mark.parametrize("revoked", [True, False], ids=["revoked", "in good standing"])
def test_nobody_takes_a_plan_that_a_node_made_up(make_tier, revoked):
    tier = make_tier()
    shutil.copytree(tier.site.path, backup := tier.root / "backup")
    if revoked:
        vicinal("credentials", "revoke", tier.site.path, "--node", "n3")
    tier.kill("n3")
    write_configuration(tier.data("n3") / "site", second_header(tier.site), tier.site.plans[0].city)
    tier.start("n3")
    until(lambda: problems(tier, "n3") != "no answer")
    time.sleep(3)
    refusal = "n3 is revoked" if revoked else "authority did not sign"
    until(lambda: all(refusal in problems(tier, name) for name in ("n1", "n2")))
    for folder in (tier.site.path, backup):
        printed = " ".join(vicinal("apply", folder, code=None).split())
        assert len(Site.open(folder).plans) == 1
        assert ("certificate of n3 is revoked" if revoked else "authority did not sign") in printed
    for name in ("n1", "n2"):
        assert len(Site.open(tier.root / name, tier.data(name)).plans) == 1
        assert refusal in problems(tier, name)
    exact_throughout(tier.client("n1"), next(iter(tier.rows)), now(), now() + 3)
