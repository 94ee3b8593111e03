"""How long late data and SQL wait, where busy cores leave little to a child of the lowest priority."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from tests.admin.copies import edit
from tests.archive import keeper
from tests.archive.keeper import CELL, Keeper, window_at
from tests.archive.lone import block
from vicinal.aio import Background
from vicinal.core.timing import SPAN
from vicinal.node.cell import replica_config
from vicinal.replication.interfaces import NodeServices
from vicinal.replication.replica import Replica
from vicinal.replication.store import NotOnDisk
from vicinal.storage.store import SqliteStore

OLD = window_at(3)


def starve(monkeypatch, job_s, seed):
    """From now on, a job at the lowest priority takes about this long."""
    call, chance = keeper._Child.call, Random(seed)

    async def slowly(child, *job):
        if child.niceness == 19:
            await asyncio.sleep(chance.uniform(0.5, 1.5) * job_s)
        return await call(child, *job)

    monkeypatch.setattr(keeper._Child, "call", slowly)


def seconds_until(site, condition, limit_s=300):
    for waited_s in range(limit_s):
        if condition():
            return waited_s
        site.settle(1)
    return limit_s


def may_revise(site, window):
    """Asks what a proposer asks before it builds on late data."""
    try:
        return site.held_before() <= window and site.run(site.store.value(window))
    except NotOnDisk:
        return False


@pytest.mark.parametrize("seed", range(3))
def test_late_data_waits_for_no_other_work_on_the_archive(tmp_path, monkeypatch, seed):
    with Keeper(tmp_path, monkeypatch, (3, 6)) as site:
        starve(monkeypatch, 20, seed)
        site.settle(30)
        assert not site.store.has_blocks(OLD // SPAN)
        assert seconds_until(site, lambda: may_revise(site, OLD)) <= 1


def test_nor_does_it_after_a_restore(tmp_path, monkeypatch):
    with Keeper(tmp_path, monkeypatch, (3, 6)) as site:
        data, _ = site.back_up("backup")
        starve(monkeypatch, 20, 0)
        site.restore(data)
        assert not site.store.has_blocks(OLD // SPAN)
        assert seconds_until(site, lambda: may_revise(site, OLD)) <= 4


def seconds_until_sql_has_a_revision(site):
    assert seconds_until(site, lambda: may_revise(site, OLD)) < 300
    archiver = site.archiving._archivers[CELL]
    number = archiver.progress.current[OLD // SPAN]
    site.revise(OLD)
    return seconds_until(site, lambda: archiver.progress.current[OLD // SPAN] > number)


def test_sql_does_not_wait_for_a_backlog_of_evictions(tmp_path, monkeypatch):
    with Keeper(tmp_path, monkeypatch, [3 + hours / 24 for hours in range(20)], hot_days=9) as site:
        starve(monkeypatch, 1, 0)
        site.change(0, hot_days=1)
        seconds_until(site, lambda: site.store.pointers)
        assert seconds_until_sql_has_a_revision(site) <= site.site.archive.quiet_s + 20
        assert len(site.store.pointers) < 20


async def tend_other_cell(site, cell, background):
    """It has ended, and has only its last window."""
    config = replica_config(site.site, cell, "n1")
    store = await SqliteStore.open(site.data, cell)
    builder = SimpleNamespace(committed=lambda _: None)
    replica = Replica(config, NodeServices(), store, None, builder, site.clock, Random(1))
    await replica.load()
    await replica.state.commit([block(config.end_window - 1)])
    background.spawn(site.archiving.tend(store, replica, replica.confirm))
    return store


@pytest.mark.parametrize("seed", range(2))
def test_sql_does_not_wait_for_the_scrubs_of_other_cells(tmp_path, monkeypatch, seed):
    with Keeper(tmp_path, monkeypatch, (3,)) as site:
        for number in range(12):
            edit(site.first, hot_days=1 + (number + 1) / 100)
            site.apply(site.first, recut=True)
            site.wait(0.1)
        site.settle(1)
        background, cells = Background(), [plan.cells[0].id for plan in site.site.plans[1:-1]]
        others = [site.run(tend_other_cell(site, cell, background)) for cell in cells]
        site.settle(30)
        assert sum(bool(each.progress.spans) for each in site.archiving._archivers.values()) == 12
        starve(monkeypatch, 1, seed)
        site.settle(20)
        waited_s = seconds_until_sql_has_a_revision(site)
        site.run(background.stop())
        for store in others:
            site.run(store.close())
        assert waited_s <= site.site.archive.quiet_s + 20
