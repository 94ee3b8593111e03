"""When confirms begin, and when reads are refused."""

import asyncio

import pytest

from verification.simulation.loop import VirtualLoop
from vicinal.api.http import admission
from vicinal.api.query import coalescer
from vicinal.schema.errors import Overloaded

NEVER_S = 3600.0


def pace(scene):
    """Runs `scene(join)` on rounds that would gather for an hour. Each call's size, and if any waited."""
    sizes = []

    async def call(keys):
        sizes.append(len(keys))
        return keys

    async def run():
        async with asyncio.timeout(2 * NEVER_S):
            await scene(coalescer.Coalescer(call, NEVER_S).join)

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        began_s = runner.get_loop().time()
        runner.run(run())
        return sizes, runner.get_loop().time() - began_s >= NEVER_S


def test_a_lone_reader_never_waits_for_others():
    async def scene(join):
        for key in range(5):
            assert await join(key) == key
            await asyncio.sleep(key * coalescer.RETURN_S)

    assert pace(scene) == ([1] * 5, False)


def test_readers_in_a_loop_never_wait_for_others(monkeypatch):
    monkeypatch.setattr(coalescer, "RETURN_S", NEVER_S)

    async def scene(join):
        for _ in range(5):
            await asyncio.gather(*map(join, range(3)))

    assert pace(scene) == ([3] * 5, False)


def test_scattered_readers_share_a_call(monkeypatch):
    monkeypatch.setattr(coalescer, "ALONE_S", NEVER_S)

    async def scene(join):
        await asyncio.gather(*map(join, range(3)))
        waiting = []
        for key in range(20):
            await asyncio.sleep(2 * coalescer.RETURN_S)
            waiting.append(join(key))
        await asyncio.gather(*waiting)

    assert pace(scene) == ([3, 20], True)


def test_a_long_queue_is_refused_only_while_the_loop_has_no_time_to_spare():
    node = admission.Limits()
    node.requests.inside = admission.BUSY_REQUESTS_MAX
    node.admit("reader")
    node.busy_share = 1.0
    with pytest.raises(Overloaded):
        node.admit("reader")
    node.waiters.inside = 1
    node.admit("reader")
