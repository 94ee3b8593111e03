"""A reassignment, with real cells in virtual time."""

import asyncio
from functools import cache, partial

import pytest

from verification.simulation.changes import run as changes
from vicinal.admin.request import Request
from vicinal.core.levels import NEWEST


@pytest.mark.parametrize(
    ("level", "heir_lives_s"),
    [(NEWEST, 10), (NEWEST, 4), (NEWEST, 0), (1, 10), (1, 0)],
)
def test_the_two_replicas_that_stay_are_trusted_with_their_history_if_the_heir_dies(
    monkeypatch, level, heir_lives_s
):
    trusted = []

    async def story(world):
        [cell] = world.operator.newest.cells
        retired, *staying = cell.replicas
        [heir] = world.hosts.keys() - set(cell.replicas)
        await asyncio.sleep(10)
        await world.propose(Request(retire_nodes=(retired,), recut=True), 3)
        await asyncio.sleep(30)
        await world.propose(Request(hand_over=retired), 0)
        await asyncio.sleep(heir_lives_s)
        await world.hosts[heir].crash()
        await asyncio.sleep(30)
        trusted.extend(world.hosts[name].cells[cell.id].status().caught_up for name in staying)

    monkeypatch.setattr(changes, "_storm", story)
    monkeypatch.setattr(changes, "_template", cache(changes._template.__wrapped__))
    monkeypatch.setattr(changes, "create_site", partial(changes.create_site, level=level))
    verdict = changes.run(1)
    assert (verdict.violations, verdict.reassignments) == ((), 1)
    assert trusted == [True, True]
