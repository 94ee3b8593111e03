import asyncio
from types import SimpleNamespace

from verification.simulation.loop import VirtualLoop
from vicinal.aio import Background, monotonic_s
from vicinal.node.archiving.lane import IDLE_S, YIELD_S, Lane


def played(play):
    """Gives `play` a lane whose jobs take a second each. Returns when each job ended, and each stop came."""
    ended, stops = {}, []

    async def call(name):
        await asyncio.sleep(1)
        ended[name] = monotonic_s()

    async def stop():
        stops.append(monotonic_s())

    async def main():
        async with Background() as background:
            await play(Lane(SimpleNamespace(call=call, stop=stop)), background)

    loop = VirtualLoop()
    loop.run_until_complete(main())
    loop.close()
    return ended, stops


def test_a_job_that_can_wait_is_not_put_off_for_ever():
    async def play(lane, background):
        async def upload():
            while True:
                await lane.call("upload")

        for work in (upload(), upload(), lane.call("scrub", can_wait=lambda: True)):
            background.spawn(work)
        await asyncio.sleep(2 * YIELD_S)

    assert YIELD_S <= played(play)[0]["scrub"] <= YIELD_S + 3


def test_a_waiting_job_goes_first_once_it_cannot_wait_and_cancelled_ones_hold_up_none():
    async def play(lane, background):
        idle = set("abcde")
        calls = {n: background.spawn(lane.call(n, can_wait=lambda n=n: n in idle)) for n in sorted(idle)}
        await asyncio.sleep(0.5)
        idle.remove("e")
        calls["b"].cancel()
        calls["a"].cancel()
        await asyncio.sleep(10)

    assert list(played(play)[0]) == ["e", "c", "d"]


def test_no_job_that_can_wait_comes_between_those_of_one_cell():
    async def play(lane, background):
        async def upload():
            for name in ("survey", "upload", "publish"):
                await lane.call(name)
                await asyncio.sleep(0.1)

        await asyncio.gather(upload(), lane.call("scrub", can_wait=lambda: True))

    assert list(played(play)[0]) == ["survey", "upload", "publish", "scrub"]


def test_the_child_ends_when_it_is_idle_though_it_is_still_asked_to_look():
    async def play(lane, background):
        background.spawn(lane.run(lambda: True))
        await lane.call("upload")
        for _ in range(20):
            await asyncio.sleep(10)
            await lane.call("probe", is_work=False)

    idle_stop_s, _ = played(play)[1]
    assert IDLE_S < idle_stop_s <= 2 * IDLE_S + 1
