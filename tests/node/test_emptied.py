"""One node is away during an edit, and another then loses its disk. Real cells, in virtual time."""

import asyncio

import pytest

from verification.simulation.changes import run as changes
from verification.simulation.changes.machine import FakeWorker, named_by
from verification.simulation.world import TIMING, true_s


@pytest.fixture
def play(monkeypatch):
    """The story is given the replicas, and the spare node is off."""

    def play(story):
        async def told(world):
            await world.hosts["n4"].crash()
            await story(world, *(world.hosts[name] for name in ("n1", "n2", "n3")))

        monkeypatch.setattr(changes, "_storm", told)
        assert changes.run(1).violations == ()

    return play


async def empty(host):
    await host.crash()
    host.lose_disk(restore=False)
    host.boot()


async def edit(world, host):
    while host.site.newest.number == 1:
        await world.propose(world.an_edit(), 2)
        await asyncio.sleep(1)
    await asyncio.sleep(20)


async def published(world, wait_s):
    """The configurations that the windows of the coming time are published under."""
    since = TIMING.window_at(true_s())
    await asyncio.sleep(wait_s)
    values = [value for judge in world.judges.values() for value in judge.committed.values()]
    return {named_by(value.summary) for value in values if value.window > since}


def test_an_edit_that_a_node_has_missed_is_not_confirmed(play):
    async def story(world, first, _, third):
        await third.crash()
        await edit(world, first)
        assert not await world.confirm()
        third.boot()
        await asyncio.sleep(2)
        assert await world.confirm()

    play(story)


@pytest.mark.parametrize("third_was", ["down", "cut off"])
def test_they_publish_under_a_confirmed_edit_at_once_and_with_no_gateways_word(play, third_was):
    async def story(world, first, second, third):
        await asyncio.sleep(70)
        await edit(world, first)
        assert await world.confirm()
        if third_was == "down":
            await third.crash()
        else:
            world.cut.update(pair for name in world.hosts for pair in ((name, "n3"), ("n3", name)))
        await asyncio.sleep(20)
        await second.crash()
        await empty(first)
        world.cut.clear()
        if third_was == "down":
            third.boot()
        first.member.witnesses.hear_gateway = third.member.witnesses.hear_gateway = lambda _: None
        assert await published(world, 15) == {2}

    play(story)


def test_a_block_that_was_built_before_the_edit_was_fetched_is_not_published(play, monkeypatch):
    build = FakeWorker.build

    async def slow_build(worker, *arguments):
        built = await build(worker, *arguments)
        if worker._site.newest.number == 1:
            building.set()
            await asyncio.sleep(1)
        return built

    async def story(world, first, *_):
        await asyncio.sleep(10)
        monkeypatch.setattr(FakeWorker, "build", slow_build)
        await building.wait()
        await world.propose(world.an_edit(), -1)
        await asyncio.sleep(20)
        first_window = first.site.newest.first_window
        for platter in first.platters.values():
            named.update(named_by(v.summary) for w, v in platter.values.items() if w >= first_window)

    building, named = asyncio.Event(), set()
    play(story)
    assert named == {2}


def test_with_no_edit_they_publish_without_the_third_node(play):
    async def story(world, first, second, _):
        await asyncio.sleep(70)
        await second.crash()
        await empty(first)
        assert await published(world, 15)

    play(story)
