"""When a node is safe to stop, given what its peers say."""

import pytest
from msgspec.structs import replace

from vicinal.node.messages.restarts import CellFitness, Fitness
from vicinal.node.restarts.safety import obstacles

SIX = tuple(f"n{number}" for number in range(1, 7))
THREE = SIX[:3]
FIT = Fitness("1.0", (1,), 4, SIX, {"c": CellFitness(100)})
DOWN = replace(FIT, lack="does not answer")


def reasons(registrars=(), **views):
    return obstacles("n1", {"c": THREE}, registrars, dict.fromkeys(SIX, FIT) | views)


def test_only_the_peers_that_it_shares_something_with_matter():
    assert not reasons(THREE, n4=DOWN, n5=DOWN)


def test_a_node_that_has_not_caught_up_may_itself_be_stopped():
    assert not reasons(THREE, n1=replace(FIT, cells={"c": CellFitness(-1, "has yet to catch up")}))


def test_the_commit_of_the_newest_window_may_be_on_its_way():
    assert not reasons(n2=replace(FIT, cells={"c": CellFitness(99)}))


@pytest.mark.parametrize(
    ("peer", "reason"),
    [
        (DOWN, "n2 does not answer"),
        (replace(FIT, cells={"c": CellFitness(100, "has yet to catch up")}), "n2 has yet to catch up"),
        (replace(FIT, cells={"c": CellFitness(98)}), "n2 has yet to catch up"),
        (replace(FIT, cells={}), "n2 is starting"),
        (replace(FIT, configuration=3), "n2 has yet to fetch change 4"),
    ],
)
def test_a_cell_needs_both_other_replicas(peer, reason):
    assert reasons(n2=peer) == [f"{reason}, so cell c would have no majority"]


def test_peers_that_reach_each_other_only_through_it_are_no_majority():
    apart = replace(FIT, hears=("n1",))
    assert "n2 cannot hear n3" in reasons(n2=apart, n3=apart)[0]


def test_six_registrars_can_spare_two():
    assert not reasons(SIX, n6=DOWN)
    assert reasons(SIX, n5=DOWN, n6=DOWN)[0].endswith("so the vote on changes would have no majority")


def test_a_lone_node_is_never_safe_to_stop():
    assert obstacles("n1", {"c": ("n1",)}, ("n1",), {"n1": FIT})[0].startswith("n1 has no peer")


def test_one_peer_must_know_which_gateways_to_wait_for():
    fresh = replace(FIT, cells={"c": CellFitness(100, may_lead=False)})
    assert not reasons(n2=fresh)
    assert "yet to learn" in reasons(n2=fresh, n3=fresh)[0]
