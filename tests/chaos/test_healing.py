import itertools

import pytest

from vicinal.core.errors import InputError
from vicinal.testing.chaos import run
from vicinal.testing.chaos.checkers.reads import live_nodes_serve
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.history import Fault
from vicinal.testing.readers.log import Ask, Read


@pytest.mark.parametrize(
    ("node", "after_s", "status", "broken"),
    [
        ("n2", 4, 503, False),
        ("n2", 6, 503, True),
        ("n2", 6, 0, True),
        ("n2", 6, 200, False),
        ("n1", 6, 0, False),
    ],
)
def test_a_live_node_may_refuse_only_just_after_a_zone_is_lost(node, after_s, status, broken):
    findings, read = Findings(), Read(Ask.NEWEST, node, "/v1/districts", 101, 100 + after_s, status)
    live_nodes_serve([read], [Fault("zone", 100, 120, ("n1",), others_serve=True)], findings)
    assert (Promise.SERVES in findings.counts) == broken


def test_the_faults_bring_the_zones_and_spares_that_they_need():
    pool = run.Trial(kinds=["zone", "replace"], nodes=6).pool()
    assert ("".join(pool["zones"]), pool["spares"]) == ("abcabcabc", 3)
    assert run.Trial(kinds=["replaced-returns"]).pool()["spares"] == 1
    with pytest.raises(InputError, match="equally many spares"):
        run.Trial(zones=True, spares=2)


def test_they_are_dealt_only_to_a_site_that_has_those():
    def dealt(**options):
        return set(itertools.islice(run._kinds(run.Trial(**options)), 200))

    of_spares = {"replace", "replaced-returns", "replace-unwritable", "no-disk-writes"}
    assert dealt(zones=True, spares=3) - dealt() == {"zone", *of_spares}
    assert dealt(spares=2) - dealt() == {"heir-fails", *of_spares}
