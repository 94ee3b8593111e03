"""The edit that `vicinal rebuild` makes, and the moves that follow from it."""

import asyncio
import time

import pytest

from tests.admin.editing import decide, proposed, settle
from tests.admin.zoned import make, zones_of_cells
from vicinal.admin import rebuild
from vicinal.admin.imposing import lacks_quorum
from vicinal.admin.nodes import chosen_nodes
from vicinal.admin.request import Request
from vicinal.core.errors import InputError, Unavailable
from vicinal.node.cluster.failure_detector import FailureDetector
from vicinal.node.cluster.healing_status import healing_warnings
from vicinal.node.messages.cluster import News
from vicinal.site.auth.ca import Authority
from vicinal.site.floors import SERIAL_GAP
from vicinal.site.plan import Configuration, Contents, pack_configuration, write_packed

NOW_S = 1.8e9


def lose(site, *lost, added=0):
    loss = rebuild.Loss(lost, tuple(f"{name}-heir.invalid:8400" for name in lost[:added]))
    nodes = chosen_nodes(site, Request(lost=lost, add_nodes=loss.added))
    news = {name: News(NOW_S, NOW_S, None) for name in site.membership.nodes if name not in lost}
    rebuild._check(site, loss, list(news))
    header = rebuild._header(site, loss, nodes, news)
    packed = pack_configuration(header, Contents(), Authority.load(site.path).sign)
    site.extend([Configuration.read(write_packed(site.path, packed), site.newest)])
    for quorum in site.membership.quorums():
        assert quorum.is_met_by([node.name for node in nodes])
    settle(site)
    assert site.gone >= set(lost) and not site.newest.pool.moving()
    return header


def test_spares_of_the_lost_nodes_zones_take_their_places(tmp_path):
    site = make(tmp_path, 9, zones=list("aabbccabc"), spares=3)
    assert not lacks_quorum(site, ("n1", "n3"))
    header = lose(site, "n1", "n3")
    assert {frozenset(nodes) for nodes in header.reassigned.values()} == {frozenset({"n5", "n7", "n8"})}
    assert (zones_of_cells(site), site.newest.pool.spares) == ({"abc"}, ("n9",))


def test_added_nodes_take_the_zones_and_a_cell_that_lost_one_replica_only_moves(tmp_path):
    site = make(tmp_path, zones=list("aabbcc"))
    header = lose(site, "n1", "n3", "n6", added=3)
    assert zones_of_cells(site) == {"abc"}
    for cell in site.newest.cells:
        floors = [site.serial_floor(cell.id, site.timing.window_at(NOW_S + after_s)) for after_s in (0, 60)]
        assert floors == [SERIAL_GAP * ("n5" in cell.replicas), 0]
        assert (cell.id in header.reassigned) == ("n5" in cell.replicas)


def test_a_second_rebuild_outranks_all_that_followed_the_first(tmp_path):
    site = make(tmp_path, 4, spares=1)
    lose(site, "n1", "n2", added=1)
    lose(site, "n3", "n4", added=2)
    assert set(site.registrars) == {"n5", "n6", "n7"}
    assert site.serial_floor("p1-c1", site.timing.window_at(NOW_S)) > 2 * SERIAL_GAP


def test_it_needs_a_survivor(tmp_path):
    with pytest.raises(InputError, match="no replica of cell p1-c1 is left"):
        lose(make(tmp_path), "n1", "n2", "n3")


def test_without_the_registrars_it_needs_every_other_node(tmp_path):
    site = make(tmp_path)
    with pytest.raises(Unavailable, match="n6 did not"):
        rebuild._check(site, rebuild.Loss(("n1", "n2")), ["n3", "n4", "n5"])


def test_it_leaves_two_zones_only_for_a_cell_that_has_stopped_and_the_site_then_takes_changes(tmp_path):
    async def warnings():
        return str(healing_warnings(site.membership, FailureDetector("n1")))

    site = make(tmp_path, zones=list("aabbcc"))
    with pytest.raises(InputError, match="two zones"):
        lose(site, "n5", "n6")
    lose(site, "n3", "n5", "n6")
    assert proposed(site).lines == [] and "two replicas in one zone" in asyncio.run(warnings())


@pytest.mark.parametrize("wrong", ["operator", "survivor"])
def test_one_slow_clock_leaves_no_published_window_without_a_floor(tmp_path, monkeypatch, wrong):
    site, loss = make(tmp_path, 5, spares=2), rebuild.Loss(("n1", "n2"), ("a.invalid:1", "b.invalid:1"))
    monkeypatch.setattr(time, "time", lambda: NOW_S - 3600 * (wrong == "operator"))
    news = {"n3": News(NOW_S - 3600 * (wrong == "survivor"), None, None)}
    nodes = chosen_nodes(site, Request(lost=loss.nodes, add_nodes=loss.added))
    assert rebuild._header(site, loss, nodes, news).pool.rebuilds[-1].until_s > NOW_S


def test_a_retired_registrar_that_then_dies_can_still_be_given_up(tmp_path):
    site, added, absent = make(tmp_path, 3), ("heir.invalid:8400",), frozenset({"n1"})
    decide(site, 100, add_nodes=added, retire_nodes=("n1",))
    assert not rebuild._is_under_way(site, rebuild.Loss(("n1",)))
    assert proposed(site, add_nodes=added, retire_nodes=("n1",), absent=absent).lines
    assert decide(site, 101, lost=("n1",), absent=absent).lines
    assert "n1" not in site.registrars and not proposed(site, lost=("n1",), absent=absent).lines
    assert rebuild._is_under_way(site, rebuild.Loss(("n1",)))


def test_giving_up_a_cells_second_copy_is_left_to_a_rebuild(tmp_path):
    site = make(tmp_path, 5, spares=2)
    decide(site, 100, lost=("n1",), absent=frozenset({"n1"}))
    with pytest.raises(InputError, match="vicinal rebuild --lost n2"):
        proposed(site, lost=("n2",), absent=frozenset({"n1", "n2"}))
