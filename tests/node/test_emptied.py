"""A node on an empty disk and one that missed an edit are a majority. Real cells, in virtual time."""

import asyncio
from types import SimpleNamespace

import pytest

from verification.simulation.changes import run as changes
from verification.simulation.changes.machine import FakeWorker, named_by
from verification.simulation.world import TIMING, true_s
from vicinal.node.cluster import edit_check

TOO_LATE = pytest.mark.xfail(strict=True, reason="a peer that has long been running looks up to date")


@pytest.fixture
def play(monkeypatch):
    """The nodes run as on bundles. The story is given the replicas, and the spare node is off."""

    def play(story):
        async def told(world):
            await world.hosts["n4"].crash()
            await story(world, *(world.hosts[name] for name in ("n1", "n2", "n3")))

        monkeypatch.setattr(edit_check, "paths", SimpleNamespace(AUTHORITY_KEY="absent"))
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


async def publishes(world, wait_s):
    since = TIMING.window_at(true_s())
    await asyncio.sleep(wait_s)
    return any(window > since for judge in world.judges.values() for window in judge.first_commit_s)


@pytest.mark.parametrize("gateways_late_s", [0, 2, pytest.param(10, marks=TOO_LATE)])
def test_they_publish_nothing_until_the_node_that_has_the_edit_is_back(play, gateways_late_s):
    """With late gateways, the third node was only cut off, and so says at once that it lacks nothing."""

    async def story(world, first, second, third):
        await asyncio.sleep(70)
        if not gateways_late_s:
            await third.crash()
        else:
            world.cut.update(pair for name in world.hosts for pair in ((name, "n3"), ("n3", name)))
            third.registry.hear_gateway = lambda *_: None
        await edit(world, first)
        assert third.site.newest.number == 1
        await second.crash()
        await empty(first)
        world.cut.clear()
        if not gateways_late_s:
            third.boot()
        else:
            first.registry.hear_gateway = lambda *_: None
            await asyncio.sleep(gateways_late_s)
            del first.registry.hear_gateway, third.registry.hear_gateway
        seen.extend([await publishes(world, 90), "know of change 2" in str(first.registry.problems())])
        second.boot()
        seen.append(await publishes(world, 15))

    seen = []
    play(story)
    assert seen == [False, True, True]


def test_a_block_that_was_built_before_the_edit_was_fetched_is_not_published(play, monkeypatch):
    build, named = FakeWorker.build, set()

    async def slow_build(*arguments):
        built = await build(*arguments)
        await asyncio.sleep(1)
        return built

    async def story(world, first, second, third):
        await asyncio.sleep(10)
        await third.crash()
        await edit(world, first)
        await second.crash()
        await empty(first)
        third.boot()
        monkeypatch.setattr(FakeWorker, "build", slow_build)
        await asyncio.sleep(20)
        second.boot()
        await asyncio.sleep(40)
        monkeypatch.setattr(FakeWorker, "build", build)
        first_window = second.site.newest.first_window
        for platter in second.platters.values():
            named.update(named_by(v.summary) for w, v in platter.values.items() if w >= first_window)

    play(story)
    assert named == {2}


def test_with_no_edit_they_publish_without_the_third_node(play):
    async def story(world, first, second, _):
        await asyncio.sleep(70)
        await second.crash()
        await empty(first)
        assert await publishes(world, 15)

    play(story)


def test_a_gateway_that_names_a_false_edit_does_not_hold_one_that_has_heard_both_peers(play):
    async def story(world, *hosts):
        await asyncio.sleep(10)
        await empty(hosts[0])
        for host in hosts:
            host.registry.hear_gateway("g1", 9, b"")
        await asyncio.sleep(1)
        await hosts[1].crash()
        assert await publishes(world, 15)

    play(story)
