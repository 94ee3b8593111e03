"""Replicas that wait for each other on narrow links still get everything done."""

import asyncio

import pytest

from tests.replication.playing import play, tell_the_time
from verification.simulation.schedule import run
from verification.simulation.world import TIMING, true_s
from vicinal.replication.interfaces import Traffic
from vicinal.replication.messages import Decided, Nack, Prepare
from vicinal.replication.pack import packed
from vicinal.replication.scheduling.backfill import OVERDUE_S
from vicinal.replication.store import StoredReport


@pytest.fixture
def narrow(monkeypatch):
    monkeypatch.setattr(Traffic, "is_narrow", lambda *_: True)


def test_no_schedule_breaks_a_promise(narrow):
    verdicts = [run(seed) for seed in range(12)]
    assert [(verdict.seed, verdict.violations) for verdict in verdicts if verdict.violations] == []
    assert all(verdict.commits and verdict.acknowledged for verdict in verdicts)


def test_a_late_proposer_is_sent_the_decided_block_only_on_a_wide_link(monkeypatch):
    async def story(world, first, *_):
        await asyncio.sleep(10)
        late = Prepare(max(first.platter.values), 1, (1, "late"))
        assert isinstance(await first.replica.handle(late), Decided)
        monkeypatch.setattr(Traffic, "is_narrow", lambda *_: True)
        assert isinstance(await first.replica.handle(late), Nack)

    play(story)


def test_a_report_that_the_first_replica_lacks_counts_in_the_end_though_its_links_stay_full(monkeypatch):
    async def story(world, first, *others):
        telling = asyncio.create_task(tell_the_time(world))
        await asyncio.sleep(20)
        monkeypatch.setattr(Traffic, "is_full", lambda *_: True)
        report = StoredReport.of(window := TIMING.window_at(true_s()) - 3, b"late")
        for host in others:
            await host.replica.state.add_reports(packed([report]))
        await asyncio.sleep(OVERDUE_S / 2)
        assert report.id not in first.platter.values[window].used
        await asyncio.sleep(OVERDUE_S / 2 + 20)
        assert report.id in first.platter.values[window].used
        telling.cancel()

    play(story)
