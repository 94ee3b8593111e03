"""Nodes that were all restored must not publish without an edit that only gateways know of."""

import shutil
import time
from types import SimpleNamespace

import pytest

from tests.admin.editing import decide
from tests.node.changing import city_of, rows_of
from tests.site.cities import grid_city
from vicinal.core.configuration import Correction
from vicinal.core.errors import Unavailable
from vicinal.node.cluster import edit_check
from vicinal.node.cluster.edit_check import EditCheck
from vicinal.node.ingest.schedules import Changes
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.storage.maintenance.restoration import note_restoration


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(edit_check, "monotonic_s", lambda: clock.now_s)
    return clock


@pytest.fixture
def site(tmp_path):
    return create_site(tmp_path / "site", grid_city(4))


@pytest.fixture
def bundle(site, tmp_path):
    shutil.copytree(site.path, tmp_path / "bundle", ignore=shutil.ignore_patterns("ca.key"))
    return Site.open(tmp_path / "bundle")


def started(bundle, name, restored=True):
    (data := bundle.path / name).mkdir(exist_ok=True)
    if restored:
        note_restoration(data, time.time())
    return EditCheck(bundle, data)


def may_act(check):
    try:
        check.require()
    except Unavailable:
        return False
    return True


@pytest.mark.parametrize("edit", ["list", "calibration"])
def test_it_waits_for_an_edit_that_gateways_know_of_however_late_they_come(site, bundle, clock, edit):
    city, check = site.newest.city, started(bundle, "n1")
    if edit == "list":
        decide(site, 9, city_of(dict(list(rows_of(city).items())[1:])))
    else:
        decide(site, 9, city, corrections=(Correction(city.sensor_ids[0], int(city.kind[0]), 0, 1, 2),))
    for number in 1, Changes.of(site).number:
        clock.now_s += 3 if number > 1 else 1000
        assert not may_act(check)
        check.hear_gateway(number)
    clock.now_s += 1000
    check.hear_peer(1)
    assert not may_act(check) and "change 2" in check.problem()
    bundle.extend([site.newest])
    assert may_act(check)


def test_a_peer_that_hears_gateways_confirms_it(bundle, clock):
    check, peer = started(bundle, "n1"), started(bundle, "n2", restored=False)
    for heard in False, True:
        clock.now_s += 10
        check.hear_peer(peer.confirmed())
        assert may_act(check) == heard
        peer.hear_gateway(1)


def test_the_operators_word_outweighs_the_gateways_and_outlasts_a_restart(bundle, clock):
    started(bundle, "n1").hear_gateway(9)
    check = started(bundle, "n1", restored=False)
    assert not may_act(check)
    check.confirm()
    check = started(bundle, "n1", restored=False)
    check.hear_gateway(9)
    assert may_act(check)


def test_a_node_in_the_operators_own_folder_does_not_wait(site, clock):
    assert may_act(started(site, "n1"))


@pytest.mark.xfail(strict=True, reason="it looks like a first start, which no gateway's bare word may stop")
def test_a_node_on_an_empty_disk_waits_too(bundle, clock):
    check = started(bundle, "n1", restored=False)
    check.hear_gateway(2)
    assert not may_act(check)


@pytest.mark.xfail(strict=True, reason="the first gateway that is heard may itself have missed the edit")
def test_a_gateway_that_missed_the_edit_does_not_end_the_wait(bundle, clock):
    check = started(bundle, "n1")
    check.hear_gateway(1)
    clock.now_s += 20
    assert not may_act(check)
