"""Nodes that were all restored must not publish without an edit that only gateways know of."""

import asyncio
import shutil
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.admin.editing import decide
from tests.node.changing import city_of, rows_of
from tests.site.cities import grid_city
from vicinal.aio import Background
from vicinal.core.configuration import Correction
from vicinal.core.errors import Unavailable
from vicinal.node.cluster import edit_check
from vicinal.node.cluster.config_state import ConfigState
from vicinal.node.cluster.edit_check import EditCheck
from vicinal.node.ingest.schedules import Changes
from vicinal.node.messages.cluster import AskNews, Learn
from vicinal.replication.clock import AgreedClock
from vicinal.site import paths
from vicinal.site.auth.tokens import Access
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.site import Site
from vicinal.storage.maintenance.restoration import note_restoration


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(edit_check, "monotonic_s", lambda: clock.now_s)
    return clock


@pytest.fixture
def site(tmp_path):
    return create_site(tmp_path / "site", grid_city(4), loopback_addresses(3))


@pytest.fixture
def bundle(site, tmp_path):
    shutil.copytree(site.path, tmp_path / "bundle", ignore=shutil.ignore_patterns("ca.key"))
    return Site.open(tmp_path / "bundle")


def started(bundle, name, restored=True):
    (data := bundle.path / name).mkdir(exist_ok=True)
    if restored:
        note_restoration(data, time.time())
    return EditCheck(bundle, name, data, lambda: False)


def hear(bundle, check, number, gateways=4):
    for gateway in bundle.plans[0].city.gateway_ids[:gateways]:
        check.hear_gateway(gateway, number)


def may_act(check):
    try:
        check.require()
    except Unavailable:
        return False
    return True


@pytest.mark.parametrize("edit", ["list", "calibration"])
def test_it_waits_for_an_edit_that_gateways_know_of_however_late_they_come(site, bundle, clock, edit):
    city = site.newest.city
    decide(site, 5, city)  # The first edit counts whatever it changes, so the backup has that one.
    bundle.extend([site.newest])
    check = started(bundle, "n1")
    if edit == "list":
        decide(site, 9, city_of(dict(list(rows_of(city).items())[1:])))
    else:
        decide(site, 9, city, corrections=(Correction(city.sensor_ids[0], int(city.kind[0]), 0, 1, 2),))
    for wait_s, number in (1000, 2), (3, Changes.of(site).number):
        clock.now_s += wait_s
        assert not may_act(check)
        hear(bundle, check, number)
    clock.now_s += 1000
    check.hear_peer("n2", 2)
    assert not may_act(check) and "change 3" in check.problem()
    bundle.extend([site.newest])
    assert may_act(check)


def test_a_peer_that_hears_gateways_confirms_it(bundle, clock):
    check, peer = started(bundle, "n1"), started(bundle, "n2", restored=False)
    for heard in False, True:
        clock.now_s += 10
        check.hear_peer("n2", peer.confirmed())
        assert may_act(check) == heard
        hear(bundle, peer, 1)


def bundle_of(tmp_path, nodes, sensors_max):
    site = create_site(tmp_path / "site", grid_city(8), loopback_addresses(nodes), sensors_max=sensors_max)
    (site.path / paths.AUTHORITY_KEY).unlink(missing_ok=True)
    return site


def test_a_node_of_other_cells_counts_only_as_one_gateway_does(tmp_path, clock):
    site = bundle_of(tmp_path, 6, len(grid_city(8).sensor_ids) // 2)
    own, other = (cell.replicas for cell in site.newest.cells)
    assert not set(own) & set(other)
    check = started(site, own[0])
    for _ in range(60):
        check.hear_peer(other[0], 1)
        assert not may_act(check)
        clock.now_s += 1
    assert may_act(check)


def test_peers_that_hold_all_its_cells_between_them_confirm_it(tmp_path, clock):
    site = bundle_of(tmp_path, 4, len(grid_city(8).sensor_ids) // 4)
    check = started(site, "n1")
    for peer in "n2", "n3":
        assert not may_act(check)
        check.hear_peer(peer, 1)
    assert may_act(check)


def test_most_gateways_of_one_cell_do_not_speak_for_its_other_cells(tmp_path, clock):
    site = bundle_of(tmp_path, 4, len(grid_city(8).sensor_ids) // 4)
    check = started(site, "n1")
    *others, last = (cell for cell in site.newest.cells if "n1" in cell.replicas)
    early = [gateway for cell in others for gateway in cell.gateways] + [last.gateways[0]]
    assert len(set(early)) > len(last.gateways) > 1
    for gateways, wait_s, sure in (early, 20, False), (last.gateways, 4, True):
        for gateway in gateways:
            check.hear_gateway(gateway, 1)
        clock.now_s += wait_s
        assert may_act(check) == bool(check.confirmed()) == sure


@pytest.mark.parametrize("word", ["peer", "gateways"])
def test_it_goes_by_its_cells_in_a_plan_that_it_fetches_after_its_start(tmp_path, clock, word):
    site = bundle_of(tmp_path, 6, len(grid_city(8).sensor_ids) // 2)
    own, other = site.newest.cells
    fetched = SimpleNamespace(path=site.path, newest=site.newest)
    check = started(fetched, own.replicas[0])
    check.hear_gateway(other.gateways[0], 2)
    moved = replace(other, replicas=(own.replicas[0], *other.replicas[1:]))
    fetched.newest = SimpleNamespace(number=2, cells=[moved])
    assert not may_act(check)
    if word == "peer":
        check.hear_peer(other.replicas[1], 2)
    else:
        for gateway in other.gateways[1 : len(other.gateways) // 2 + 1]:
            check.hear_gateway(gateway, 2)
        clock.now_s += 4
    assert may_act(check)


def test_the_operators_word_outweighs_the_gateways_and_outlasts_a_restart(bundle, clock):
    hear(bundle, started(bundle, "n1"), 9)
    check = started(bundle, "n1", restored=False)
    assert not may_act(check)
    check.confirm()
    check = started(bundle, "n1", restored=False)
    hear(bundle, check, 9)
    assert may_act(check)


def test_a_node_in_the_operators_own_folder_does_not_wait(site, clock):
    assert may_act(started(site, "n1"))


@pytest.mark.xfail(strict=True, reason="it looks like a first start, which no gateway's bare word may stop")
def test_a_node_on_an_empty_disk_waits_too(bundle, clock):
    check = started(bundle, "n1", restored=False)
    hear(bundle, check, 2)
    assert not may_act(check)


def test_a_gateway_that_missed_the_edit_does_not_end_the_wait(bundle, clock):
    check = started(bundle, "n1")
    hear(bundle, check, 1, gateways=1)
    clock.now_s += 20
    assert not may_act(check)


@pytest.mark.parametrize("restored", [True, False])
def test_nor_does_it_through_a_peer_and_nor_do_half_of_the_gateways(bundle, clock, restored):
    check, peer = started(bundle, "n1"), started(bundle, "n2", restored)
    for _ in range(19):
        for node in check, peer:
            hear(bundle, node, 1, gateways=2)
        clock.now_s += 3
        check.hear_peer("n2", peer.confirmed())
        assert not may_act(check)
    hear(bundle, check, 2)
    clock.now_s += 1000
    assert not may_act(check)


@pytest.mark.parametrize(("gateways", "wait_s"), [(3, 4), (1, 60)])
def test_it_comes_back_soon_with_most_gateways_and_in_a_minute_with_one(bundle, clock, gateways, wait_s):
    check = started(bundle, "n1")
    for _ in range(wait_s):
        hear(bundle, check, 1, gateways)
        assert not may_act(check)
        clock.now_s += 1
    assert may_act(check)


@pytest.mark.parametrize("word", ["operator", "gateways", "peers"])
def test_it_stores_nothing_and_confirms_no_read_while_it_waits(bundle, clock, word):
    """So the backup's last window is not the latest, and `/readyz` fails."""

    def node(name, restored):
        started(bundle, name, restored)
        data, mesh = bundle.path / name, SimpleNamespace(call=call)
        parts = Access(bundle.path, data), mesh, AgreedClock(time.time), Background()
        return ConfigState(bundle, name, data, *parts, {}, None)

    async def call(peer, _, request, timeout_s):
        return await peers[peer].handle(AskNews(request.revision))

    peers = {}

    async def story():
        state = node("n1", restored=True)
        state.booted_s -= 60
        for name in "n2", "n3":
            peers[name] = node(name, restored=False)
            await state._ask_news(name)  # They are on empty disks, and have heard no gateway.
        for act in state.admit, state.check_read:
            with pytest.raises(Unavailable, match=r"was restored.*`vicinal apply`"):
                act(1)
        if word == "operator":
            await state.handle(Learn((1, 0), b""))
        for gateway in bundle.newest.city.gateway_ids if word != "operator" else ():
            (state if word == "gateways" else peers["n2"]).hear_gateway(gateway, 1, b"")
        clock.now_s += 4
        if word == "peers":
            await state._ask_news("n2")
        state.admit(1)
        state.check_read(1)

    asyncio.run(story())


@pytest.mark.xfail(strict=True, reason="they look like dead gateways, without which a site must come back")
def test_it_waits_for_gateways_that_come_over_a_minute_after_one_that_missed_the_edit(bundle, clock):
    check = started(bundle, "n1")
    hear(bundle, check, 1, gateways=1)
    clock.now_s += 90
    assert not may_act(check)
