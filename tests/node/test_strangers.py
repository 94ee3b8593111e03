"""What a node takes from a certificate that its credentials lack: a newer one, or a revoked one."""

import asyncio
import json

import pytest
from msgspec.structs import replace

from tests.node.rejoining import bundled, n2_calls_n1
from tests.site.cities import grid_city
from vicinal.aio import Background
from vicinal.core.errors import Unavailable
from vicinal.node.messages.cluster import AskNews, Grants, Propose, Stranger
from vicinal.node.rpc.listener import STRANGER_BYTES_MAX
from vicinal.node.rpc.peers import Mesh
from vicinal.replication.messages import Hello
from vicinal.replication.reconfiguration.messages import AskAcceptor, AskPlan, Fence
from vicinal.site.auth import credentials, tls
from vicinal.site.auth import tokens as access_module
from vicinal.site.auth.tokens import Access, Role
from vicinal.site.provisioning.create import create_site


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(access_module, "RELOAD_S", 0.0)
    return create_site(tmp_path / "site", grid_city(4))


def grants_of(site):
    return (site.path / "credentials.json").read_bytes()


def altered(data, **fields):
    return json.dumps(json.loads(data) | fields, separators=(",", ":")).encode()


def unsigned(data):
    return altered(data, format=1, signature="")


def test_a_newer_certificate_brings_the_credentials_that_admit_it(site):
    stale = bundled(site, "n1")
    credentials.rotate(site, Role.NODE, "n2", 0)

    async def story():
        async with n2_calls_n1(stale, bundled(site, "n2")) as (call, access, reached):
            assert await call(AskNews(0)) == Stranger(access.revision)
            await call(Grants(grants_of(site)))
            with pytest.raises(Unavailable, match="was lost"):
                await call(Hello())
            await call(Hello())
            assert reached == [Hello()]
            assert Access(stale.path, stale.path / "data").data == grants_of(site)

    asyncio.run(story())


def test_a_revoked_certificate_changes_nothing_and_learns_nothing(site, tmp_path):
    revoked = bundled(site, "n2")
    credentials.revoke(site, Role.NODE, "n2")
    old, later = grants_of(revoked), Access(site.path).revision + 1
    other_site = create_site(tmp_path / "other", grid_city(4))
    offers = [
        old,
        altered(old, revision=later),
        unsigned(altered(old, revision=later)),
        b"noise",
        grants_of(other_site),
    ]
    requests = [AskAcceptor(True), AskPlan(1), Fence((1, 0), 5), Propose((1, 0), b""), Hello()]

    async def story():
        async with n2_calls_n1(bundled(site, "n1"), revoked) as (call, access, reached):
            for offer in offers:
                await call(Grants(offer))
            for request in [*requests, Grants(bytes(STRANGER_BYTES_MAX))]:
                with pytest.raises(Unavailable):
                    await call(request)
            assert await call(AskNews(0)) == Stranger(later - 1)
            assert (access.data, reached) == (grants_of(site), [])

    asyncio.run(story())


def test_an_open_connection_to_a_node_ends_with_its_certificate(site):
    async def story():
        async with n2_calls_n1(bundled(site, "n1"), site) as (call, _, reached):
            await call(Hello())
            credentials.revoke(site, Role.NODE, "n1")
            with pytest.raises(Unavailable, match="revoked"):
                await call(Hello())
            assert len(reached) == 1

    asyncio.run(story())


def test_only_credentials_that_the_authority_signed_are_taken(site):
    node = bundled(site, "n1")
    credentials.rotate(site, Role.GATEWAY, "g1", 0)
    newer = grants_of(site)
    access = Access(node.path)
    for forged in (unsigned(newer), altered(newer, grants=json.loads(grants_of(node))["grants"])):
        access.adopt(forged)
        assert access.data == grants_of(node)
    access.adopt(altered(newer))
    assert access.data == newer


@pytest.mark.parametrize("older", ["link_server_context", "peer_context"])
def test_nodes_of_different_releases_refuse_each_other(site, monkeypatch, older):
    make = getattr(tls, older)

    def make_older(*arguments):
        context = make(*arguments)
        context.set_alpn_protocols([tls.PEER_MARK])
        return context

    monkeypatch.setattr(tls, older, make_older)

    async def story():
        async with n2_calls_n1(bundled(site, "n1"), bundled(site, "n2")) as (call, _, reached):
            with pytest.raises(Unavailable, match="cannot reach n1: it runs another release"):
                await call(Hello())
            assert not reached

    asyncio.run(story())


def test_a_peer_is_dialled_where_it_says_that_it_has_moved_to(site):
    listed = site.node("n1")
    relayed = replace(listed, link_port=1)
    site.settings = replace(site.settings, nodes=[relayed, *site.settings.nodes[1:]])
    mesh = Mesh(site, "n2", Access(site.path), Background())
    mesh.callers["n1"] = listed
    assert mesh._address_of("n1") == relayed
    mesh.callers["n1"] = moved = replace(listed, host="127.0.0.2")
    assert mesh._address_of("n1") == moved
