"""When confirms begin, and when reads are refused."""

import asyncio
import random
import socket
from types import SimpleNamespace

import pytest

from verification.simulation.loop import VirtualLoop
from vicinal.api.http import poller, streaming
from vicinal.api.query import coalescer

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


@pytest.mark.parametrize("looping", [False, True])
def test_the_poller_sleeps_through_scattered_reads_but_not_through_readers_in_a_loop(looping, monkeypatch):
    """Three readers, each of whom asks again at once, or a little later than the last."""
    monkeypatch.setattr(poller, "TICKS", 5)
    monkeypatch.setattr(coalescer, "RETURN_S", NEVER_S if looping else 0)
    on_ticks = []

    async def call(keys):
        return keys

    async def scene():
        rounds = coalescer.Coalescer(call, 0.06)
        port = poller.Poller(SimpleNamespace(rounds=rounds))

        async def read(number):
            ours, theirs = socket.socketpair()
            asked = asyncio.Queue()

            def feed(_):
                on_ticks.append(port._tick is not None)
                asked.put_nowait(rounds.join(number))

            with ours, theirs:
                port.add(ours.fileno(), feed, None)
                for _ in range(12):
                    theirs.send(b"x")
                    assert await (await asked.get()) == number
                    await asyncio.sleep(0 if looping else 0.002 * number)
                port.remove(ours.fileno())

        await asyncio.gather(*map(read, range(3)))
        port.close()

    asyncio.run(scene())
    assert len(on_ticks) == 36 and any(on_ticks) != looping and not all(on_ticks[6:])


def test_a_sleeping_poller_wakes_only_to_begin_a_round(monkeypatch):
    steps = []
    monkeypatch.setattr(poller.Poller, "_poll", lambda _: steps.append("look") or 0)

    async def scene():
        rounds = SimpleNamespace(gather_s=0.02, flush=lambda: steps.append("round"))
        port, (ours, theirs) = poller.Poller(SimpleNamespace(rounds=rounds)), socket.socketpair()
        with ours, theirs:
            port.add(ours.fileno(), None, None)
            rounds.on_gathered()
            while port._tick:
                await asyncio.sleep(0.01)
            port.close()

    asyncio.run(scene())
    assert steps == ["look", "round"] * poller.EMPTY_TICKS


@pytest.mark.parametrize("seed", range(20))
def test_an_answer_is_sent_in_full_pieces_however_it_is_made_up(seed, monkeypatch):
    monkeypatch.setattr(streaming, "PIECE_BYTES", 8)
    chance = random.Random(seed)
    parts = [chance.randbytes(chance.choice([0, 1, 7, 8, 9, 30])) for _ in range(12)]
    pieces = list(streaming._pieces(parts))
    assert b"".join(pieces) == b"".join(parts)
    assert {len(piece) for piece in pieces[:-1]} == {8} and len(pieces[-1]) < 8
