"""Replicas move between real nodes, which run on bundles without the authority's key."""

import shutil

import pytest

from tests.node.changing import exact_throughout, holders, links, now
from tests.node.tier import until
from tests.site.cities import vicinal
from vicinal.core.timing import time_text
from vicinal.site.provisioning.port_allocation import loopback_addresses

pytestmark = pytest.mark.live


def test_a_spare_replaces_a_dead_node_which_comes_back_as_the_spare(make_tier):
    tier = make_tier(nodes=4, gateways=4, spares=1, replace_after_s=15)
    began, sensor = now() + 1, next(iter(tier.rows))
    until(tier.is_whole)
    exact_throughout(tier.client("n1"), sensor, began, began + 2)
    tier.kill("n1")
    until(lambda: holders(tier, "n2") == links(tier) == {"n2", "n3", "n4"})
    until(lambda: tier.status()["under_replicated"] == 0)

    tier.start("n1")
    until(lambda: not (tier.data("n1") / "cells" / "p1-c1").exists())
    until(lambda: "up, spare" in vicinal("status", tier.site.path, code=None))
    tier.kill("n2")
    shutil.rmtree(tier.data("n2"))
    exact_throughout(tier.client("n4"), sensor, began, now() + 2)
    tier.kill("n1", "n3")
    assert "only 1 of the registrars" in vicinal("apply", tier.site.path, code=None)


def test_a_dead_node_of_three_is_retired_and_a_new_one_takes_its_history(make_tier):
    tier = make_tier(gateways=4)
    began, sensor = now() + 1, next(iter(tier.rows))
    exact_throughout(tier.client("n1"), sensor, began, began + 2)
    tier.kill("n1")
    until(lambda: tier.status()["under_replicated"] == 1)
    command = "apply", tier.site.path, "--add-node", *loopback_addresses(1), "--retire-node", "n1"
    assert "They wait for n4 to run" in vicinal(*command)
    tier.start("n4")
    until(tier.is_whole)
    assert "n1 is no longer needed" in vicinal(*command)
    until(lambda: holders(tier, "n4") == links(tier) == {"n2", "n3", "n4"})
    tier.kill("n2")
    exact_throughout(tier.client("n4"), sensor, began, now() + 2)


def test_a_retraction_beside_a_dead_node_leaves_the_rest_of_the_history_readable(make_tier):
    tier = make_tier(nodes=4, gateways=4, spares=1)
    until(tier.is_whole)
    began, sensor = now() + 1, next(iter(tier.rows))
    exact_throughout(tier.client("n2"), sensor, began, began + 8)
    tier.kill("n1")
    first, end = (time_text(tier.site.timing.start_s(began + windows)) for windows in (6, 8))
    vicinal("time", "accept", tier.site.path, "--retract-from", first, "--retract-until", end)
    until(lambda: all((tier.data(node) / "cells/p1-c1/retracted").exists() for node in ("n2", "n3")))
    exact_throughout(tier.client("n2"), sensor, began, began + 2)
