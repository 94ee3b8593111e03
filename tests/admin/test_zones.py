import pytest

from tests.admin.editing import decide, proposed, settle
from tests.admin.zoned import make, zones_of_cells
from vicinal.core.errors import InputError
from vicinal.site.site import Site

ADDED = ("added.invalid:8400",)


def test_a_site_gets_zones_with_one_apply_and_keeps_them(tmp_path):
    site = make(tmp_path)
    assert decide(site, 100, zones=tuple("aabbcc")).recut_because == ""
    settle(site)
    assert zones_of_cells(site) == {"abc"}
    assert proposed(site, zones=tuple("aabbcc")).lines == []
    decide(site, 200, sensors_max=200)
    assert zones_of_cells(Site.open(tmp_path)) == {"abc"}


def test_cells_that_are_already_apart_stay_as_they_are(tmp_path):
    change = decide(site := make(tmp_path), 100, zones=tuple("abcabc"))
    assert (change.recut_because, zones_of_cells(site)) == ("", {"abc"})
    assert change.lines[0].startswith("Nodes given a zone: 6 (n1 in a, n2 in b")


def test_an_added_node_needs_a_zone(tmp_path):
    site = make(tmp_path, zones=list("aabbcc"))
    with pytest.raises(InputError, match="give one for n7 with --zones"):
        proposed(site, add_nodes=ADDED)
    decide(site, 100, add_nodes=ADDED, zones=("b",))
    settle(site)
    assert site.cells_of("n7")
    assert zones_of_cells(site) == {"abc"}
    assert proposed(site, add_nodes=ADDED, zones=("b",)).lines == []


def test_the_last_node_of_a_third_zone_cannot_be_retired(tmp_path):
    with pytest.raises(InputError, match="two zones, a and b"):
        proposed(make(tmp_path, zones=list("aabbbc")), retire_nodes=("n6",))


def test_history_is_handed_over_within_its_zone(tmp_path):
    site = make(tmp_path, zones=list("aabbcc"))
    decide(site, 100, retire_nodes=("n6",), recut=True)
    decide(site, 200, hand_over="n6")
    settle(site)
    assert (site.cells_of("n6"), zones_of_cells(site, 0)) == ([], {"abc"})


def test_a_recut_gives_the_spares_no_cells(tmp_path):
    change = proposed(make(tmp_path, 4, spares=1), sensors_max=20, recut=True)
    assert {node for cell in change.cells for node in cell.replicas} == {"n1", "n2", "n3"}


def test_zones_wait_for_the_upgrade_to_be_finished(tmp_path):
    with pytest.raises(InputError, match="vicinal upgrade"):
        proposed(make(tmp_path, level=1), zones=tuple("aabbcc"))
