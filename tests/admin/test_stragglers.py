"""`--hand-over` names the gateways that would lose their last way to the site."""

import asyncio
from types import SimpleNamespace

import pytest

from tests.admin.editing import decide, settle
from tests.site.cities import grid_city
from vicinal.admin import moves, stragglers
from vicinal.admin.request import Request
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning import enrolment
from vicinal.site.provisioning.create import create_site

HOSTS = tuple(f"host{number}.invalid:8400" for number in range(6))


def moved(tmp_path, nodes, retired):
    site = create_site(tmp_path / "site", grid_city(), HOSTS[:nodes])
    decide(site, 180_000_010, add_nodes=HOSTS[3:], retire_nodes=retired, recut=True)
    return site


@pytest.mark.parametrize(("silent", "named"), [({"g1"}, ": g1. "), (None, " and 6 more. "), (set(), "")])
def test_it_names_the_silent_gateways_of_a_site_that_had_one_node(tmp_path, monkeypatch, silent, named):
    monkeypatch.setattr(stragglers, "_silent", lambda _: silent)
    advice = stragglers.advice_on(moved(tmp_path, 1, ("n1",)), "n1")
    assert named in advice and ("renew their bundles" in advice) == bool(named)


def test_it_names_them_only_as_the_last_of_their_three_nodes_goes(tmp_path, monkeypatch):
    monkeypatch.setattr(stragglers, "_silent", lambda _: {"g1"})
    site, named = moved(tmp_path, 3, ("n1", "n2", "n3")), []
    for at, node in enumerate(("n1", "n2", "n3")):
        decide(site, 180_000_020 + at, hand_over=node)
        settle(site)
        named.append("g1" in stragglers.advice_on(site, node))
    assert named == [False, False, True]


@pytest.mark.parametrize("renewed", [True, False])
def test_a_gateway_that_missed_the_move_has_a_node_left_to_call_only_on_a_new_bundle(
    tmp_path, monkeypatch, renewed
):
    """Nothing can reach it, so `--hand-over` names it."""
    monkeypatch.setattr(stragglers, "_silent", lambda _: {"g0"})
    site = moved(tmp_path, 1, ("n1",))
    for at in range(2):
        decide(site, 180_000_020 + at, hand_over="n1")
        settle(site)
    if renewed:
        enrolment.update_gateways(site)
    assert bool({link.name for link in GatewayFile.load(site.path, "g0").links} - site.gone) == renewed
    assert "no node that would be left: g0. Keep n1 running" in stragglers.advice_on(site, "n1")


def test_it_names_them_as_soon_as_their_nodes_or_those_nodes_heirs_are_retired(tmp_path, monkeypatch):
    monkeypatch.setattr(stragglers, "_silent", lambda _: {"g1"})
    site = create_site(tmp_path / "site", grid_city(), HOSTS[:3])

    async def call_all(_, names):
        return {name: None for name in names if name in request.retire_nodes}

    for at, added in enumerate([HOSTS[3:], tuple(f"later-{host}" for host in HOSTS[:3])]):
        request, said = Request(retire_nodes=site.membership.nodes), []
        decide(site, 180_000_010 + at, add_nodes=added, retire_nodes=request.retire_nodes)
        asyncio.run(moves.follow(SimpleNamespace(site=site, call_all=call_all), request, said.append))
        assert "would be left: g1." in " ".join(said)
        settle(site)
