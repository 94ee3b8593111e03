"""A setting acts from its date, and what retention has deleted stays deleted."""

import asyncio
import math
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.admin.editing import proposed, write
from tests.site.cities import grid_city
from vicinal.core.timing import DAY_S, SPAN
from vicinal.node.cell import replica_config
from vicinal.node.retention import Retention
from vicinal.replication.recovery.voting_floor import VotingFloor
from vicinal.site.provisioning.create import create_site
from vicinal.site.settings import write_settings
from vicinal.site.site import Site

NOW_S = 20_000 * DAY_S + 1234


@pytest.fixture
def site(tmp_path):
    site = create_site(tmp_path / "site", grid_city(2))
    assert site.founding.retention_days is None
    return site


@pytest.fixture
def clock():
    clock = SimpleNamespace(
        at_s=NOW_S, timeline=SimpleNamespace(run_back_s=lambda now_s, for_s: now_s - for_s)
    )
    clock.witnessed_s = lambda _: clock.at_s
    return clock


def sure():
    return True


def keep(site, retention_days, from_s, lateness_days=1, dated=True):
    """Release 0.2.0 did not date its changes."""
    write_settings(
        site.path, replace(site.settings, lateness_days=lateness_days, retention_days=retention_days)
    )
    write(site, from_s // 10, proposed(site), made_s=min(from_s, NOW_S) * dated)


def ask(retention, deleting=False):
    async def run():
        return await retention.note_deletion() if deleting else retention.first_kept()

    return asyncio.run(run())


def voting_floor(site, data_dir, clock):
    """The oldest window that a replica on this disk fetches, fills in or votes on."""

    async def run():
        config = replica_config(site, site.plans[0].cells[0].id, "n1")
        return VotingFloor(config, clock, 0.0, Retention(site, data_dir, clock, sure)).floor()

    return asyncio.run(run())


def test_whole_spans_go_from_the_date_of_a_shorter_retention(site, clock, tmp_path):
    keep(site, 2, NOW_S + DAY_S)
    retention = Retention(site, tmp_path, clock, sure)
    assert (ask(retention, deleting=True), site.lateness_days(NOW_S)) == (0, 35)
    clock.at_s += DAY_S
    floor = ask(retention, deleting=True)
    assert floor % SPAN == 0 and 0 <= clock.at_s - 2 * DAY_S - 10 * floor < 10 * SPAN
    assert site.lateness_days(clock.at_s) == 1


@pytest.mark.parametrize("days", [2, 5])
def test_a_replaced_replica_fetches_from_the_start_of_the_oldest_span_that_its_peers_keep(
    site, clock, tmp_path, days
):
    keep(site, days, NOW_S - 60)
    floor = voting_floor(site, tmp_path / "empty", clock)
    assert floor == ask(Retention(site, tmp_path, clock, sure), deleting=True)
    assert floor % SPAN == 0 and 0 <= NOW_S - days * DAY_S - 10 * floor < 10 * SPAN


@pytest.mark.parametrize("days", [60, None])
def test_the_floor_outlasts_a_longer_retention_a_restart_and_a_lost_disk(site, clock, tmp_path, days):
    keep(site, 2, NOW_S - 60)
    floor = ask(Retention(site, tmp_path, clock, sure), deleting=True)
    keep(site, days, NOW_S, lateness_days=35)
    assert voting_floor(site, tmp_path, clock) == floor > 0
    wiped = Retention(site, tmp_path / "empty", clock, sure)
    wiped.hear("n2", floor, math.inf)
    assert ask(wiped) == floor


def test_a_retention_that_is_undone_before_it_deletes_loses_nothing(site, clock, tmp_path):
    keep(site, 2, NOW_S - 60)
    retention = Retention(site, tmp_path, clock, sure)
    assert ask(retention) > 0
    keep(site, None, NOW_S)
    assert ask(retention, deleting=True) == 0


def test_a_floor_that_wrong_clocks_put_in_the_future_stops_nothing(site, clock, tmp_path):
    retention = Retention(site, tmp_path, clock, sure)
    retention.hear("n2", (NOW_S + DAY_S) // 10, math.inf)
    assert ask(retention, deleting=True) == 0
    clock.at_s += 2 * DAY_S
    assert ask(retention, deleting=True) == 0


def test_a_node_that_may_have_missed_a_longer_retention_deletes_nothing(site, clock, tmp_path):
    keep(site, 2, NOW_S - 60)
    assert ask(Retention(site, tmp_path, clock, lambda: False), deleting=True) == 0


def test_until_the_first_apply_one_nodes_own_retention_deletes_nothing_that_a_peer_keeps(
    site, clock, tmp_path
):
    write_settings(site.path, replace(site.settings, lateness_days=1, retention_days=2))
    retention = Retention(Site.open(site.path), tmp_path, clock, sure)
    retention.hear("n2", 0, math.inf)
    assert ask(retention, deleting=True) == 0
    retention.hear("n2", 0, 2)
    assert ask(retention, deleting=True) > 0


def test_what_an_earlier_release_deleted_with_no_note_stays_closed(site, clock, tmp_path):
    keep(site, 2, NOW_S - 9 * DAY_S, dated=False)
    keep(site, None, NOW_S - DAY_S, lateness_days=35, dated=False)
    retention, floor = Retention(site, tmp_path, clock, sure), voting_floor(site, tmp_path, clock)
    assert 0 <= NOW_S - 3 * DAY_S - 10 * floor < 10 * SPAN
    assert ask(retention, deleting=True) == 0


def test_a_node_that_keeps_all_history_takes_the_floor_of_a_peer_that_has_deleted(site, tmp_path, clock):
    retention = Retention(site, tmp_path, clock, sure)
    retention.hear("n2", 7 * SPAN, math.inf)
    assert ask(retention) == 7 * SPAN
