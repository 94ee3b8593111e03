"""Who decides changes, where replicas go, and what the nodes may sign by themselves."""

from collections import Counter
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from tests.admin.editing import decide, proposed, settle
from tests.admin.zoned import make, zones_of_cells
from vicinal.admin.apply import _check_heirs
from vicinal.admin.dating import check_plan_begun
from vicinal.admin.moves import awaited
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quorums import Quorum
from vicinal.node.messages.cluster import News
from vicinal.site.auth.endorsements import endorse
from vicinal.site.plan import Contents, Step, checked_header, endorsed_message, pack_configuration
from vicinal.site.site import Site

NINE = {"nodes": 9, "zones": list("aabbccabc"), "spares": 3}


def addresses(count):
    return tuple(f"added{number}.invalid:8400" for number in range(count))


def seats(site, rank=slice(None)):
    return Counter(node for cell in site.newest.cells for node in cell.replicas[rank])


@pytest.mark.parametrize(
    ("options", "count"),
    [
        ({"nodes": 3}, 3),
        ({"nodes": 6}, 3),
        ({"nodes": 4, "zones": list("abca")}, 3),
        ({"nodes": 4, "spares": 1}, 4),
        ({"nodes": 9, "zones": list("aaabbbccc")}, 6),
        (NINE, 6),
    ],
)
def test_a_site_has_more_than_three_registrars_only_to_heal_or_to_outlast_a_zone(tmp_path, options, count):
    site = make(tmp_path, **options)
    assert len(site.registrars) == count
    assert max(Counter(site.newest.pool.zones.get(node, node) for node in site.registrars).values()) <= 2


def test_a_spare_of_its_zone_takes_every_seat_of_a_dead_node_and_its_vote(tmp_path):
    site = make(tmp_path, **NINE)
    decide(site, 100, sensors_max=200)
    held = [cell.id for cell in site.cells_of("n3")]
    settle(site, dead={"n3"})
    for each in site, Site.open(tmp_path):
        assert [cell.id for cell in each.cells_of("n8")] == held
        assert "n3" not in {
            node for one in each.configurations for cell in one.cells for node in cell.replicas
        }
        assert sorted(each.registrars) == ["n1", "n2", "n4", "n5", "n6", "n8"]
    assert (sorted(site.newest.pool.spares), site.newest.pool.out) == (["n3", "n7", "n9"], ("n3",))


@pytest.mark.parametrize("added", [1, 2, 3, 6])
def test_added_nodes_take_an_even_share_of_the_cells_and_their_leads_with_no_recut(tmp_path, added):
    site = make(tmp_path, 3)
    decide(site, 100, add_nodes=addresses(added))
    settle(site)
    shares, leads = seats(site), seats(site, slice(1))
    assert (len(site.plans), len(shares)) == (1, 3 + added)
    assert max(shares.values()) - min(shares.values()) <= 1
    assert max(leads.values()) - min(leads[node] for node in shares) <= 2


def test_a_site_moves_to_three_other_nodes_one_replica_at_a_time(tmp_path):
    site = make(tmp_path, 3)
    decide(site, 100, add_nodes=addresses(3), retire_nodes=("n1", "n2", "n3"))
    settle(site)
    assert (site.gone, set(site.registrars)) == ({"n1", "n2", "n3"}, {"n4", "n5", "n6"})
    assert sum("p1-c1" in each.reassigned for each in site.configurations) == 3
    assert len(set(seats(site, slice(1)).values())) == 1 < len(seats(site, slice(1)))


def test_a_retired_node_is_succeeded_by_a_spare_of_its_zone(tmp_path):
    site = make(tmp_path, **NINE)
    share = seats(site)["n5"]
    decide(site, 100, retire_nodes=("n5",))
    settle(site)
    assert (seats(site)["n9"], site.newest.pool.spares, zones_of_cells(site)) == (
        share,
        ("n7", "n8"),
        {"abc"},
    )


def test_a_site_of_three_heals_once_it_is_given_a_spare(tmp_path):
    site = make(tmp_path, 3)
    decide(site, 100, add_spares=addresses(1), replace_after_s=60)
    settle(site)
    assert (len(site.registrars), site.cells_of("n4"), site.newest.pool.replace_after_s) == (4, [], 60)


@pytest.mark.parametrize(("options", "writers"), [({"nodes": 4}, 2), ({"nodes": 4, "spares": 1}, 3)])
def test_retiring_a_dead_registrar_lowers_its_quorum_only_if_that_needs_every_node(
    tmp_path, options, writers
):
    site = make(tmp_path, **options)
    dead, *others = site.registrars
    decide(site, 100, retire_nodes=(dead,), absent=frozenset([dead]))
    assert site.newest.pool.outgoing == (Quorum(tuple(others), writers),)
    assert len(site.registrars) == 3 and dead not in site.registrars


@pytest.mark.parametrize(
    ("asked", "complaint"),
    [
        ({"lost": ("n1",)}, "n1 answers"),
        ({"add_spares": ("host0.invalid:8400",)}, "n1 holds cells"),
        ({"retire_nodes": ("n1", "n2")}, "would leave 2 nodes"),
    ],
)
def test_a_change_of_nodes_that_cannot_work_is_refused(tmp_path, asked, complaint):
    with pytest.raises(InputError, match=complaint):
        proposed(make(tmp_path, 4, spares=1), **asked)


def test_at_level_1_a_change_of_nodes_is_a_recut_and_spares_are_refused(tmp_path):
    site = make(tmp_path, 4, level=1)
    change = proposed(site, retire_nodes=("n1",))
    assert change.recut_because and change.pool is None
    with pytest.raises(InputError, match="vicinal upgrade"):
        proposed(site, add_spares=addresses(1))


@pytest.mark.parametrize("level", [1, 2])
def test_only_at_level_1_must_a_hand_over_wait_for_the_cells_to_end(tmp_path, level):
    site = make(tmp_path, 4, level=level)
    decide(site, 100, retire_nodes=("n1",), recut=True)
    change = proposed(site, hand_over="n1")
    with pytest.raises(InputError, match="only begins at") if level == 1 else nullcontext():
        check_plan_begun(site, change, now_s=0.0)
    assert bool(change.reassigned) == (level == 1) != bool(change.pool)


@pytest.mark.parametrize(
    ("dead", "named"), [({"n6"}, []), ({"n6", "n1"}, ["n1"]), ({"n6", "n5"}, ["n5", "n6"])]
)
def test_apply_names_the_nodes_that_hold_up_a_move(tmp_path, dead, named):
    site = make(tmp_path, 6)
    decide(site, 100, retire_nodes=("n6",), add_nodes=addresses(1), absent=frozenset(dead))
    assert awaited(site.membership, site.membership.needed() - dead) == named


def test_at_level_1_nothing_is_handed_over_until_the_heir_runs_and_the_others_have_caught_up(tmp_path):
    site = make(tmp_path, 4, level=1)
    decide(site, 100, retire_nodes=("n1",), recut=True)
    change = proposed(site, hand_over="n1")
    behind, whole = News(0.0, 0.0, None), News(0.0, 0.0, None, caught_up=tuple(change.reassigned))
    _check_heirs(site, change, dict.fromkeys(("n2", "n3", "n4"), whole))
    with pytest.raises(Unavailable, match="n4 must run"):
        _check_heirs(site, change, {"n2": whole, "n3": whole})
    with pytest.raises(Unavailable, match="n3 must run and have caught up"):
        _check_heirs(site, change, {"n2": whole, "n3": behind, "n4": whole})


def test_a_step_needs_a_write_quorum_of_this_sites_registrars_and_can_change_only_replicas(tmp_path):
    site, other = make(tmp_path / "site", **NINE), make(tmp_path / "other", **NINE)
    first = site.newest
    header = Step(2, 100, 1000.0, {"p1-c1": ("n7", "n3", "n5")}, first.pool).header(first)

    def passes(signers, folder=site.path, contents=None, **changes):
        message = endorsed_message(replace(header, **changes), first)
        signed = replace(header, endorsements=tuple(endorse(folder, n, message) for n in signers), **changes)
        return accepted(signed, contents or Contents())

    def accepted(signed, contents):
        try:
            return bool(checked_header(pack_configuration(signed, contents, None), first, site.path))
        except InputError:
            return False

    four = site.registrars[:4]
    assert passes(four)
    assert not any(map(passes, [four[:3], (*four[:3], four[0]), (*four[:3], "n7")]))
    assert not passes(four, other.path)
    assert not passes(four, settings=site.shared)
    assert not passes(four, nodes=first.nodes[1:])
    assert not passes(four, pool=replace(first.pool, replace_after_s=1))
    assert not passes(four, contents=Contents(districts={}))
    of_another = tuple(endorse(site.path, node, endorsed_message(header, first)) for node in four)
    assert not accepted(replace(header, reassigned={}, endorsements=(*of_another, b"junk")), Contents())
