"""No task of a `Background` fails in silence."""

import asyncio

import pytest

from vicinal.aio import Background, surviving, together
from vicinal.core.errors import Damaged, InputError, Unavailable


async def fail(error):
    raise error


async def for_ever():
    await asyncio.Event().wait()


@pytest.mark.parametrize("error", [InputError("unreadable"), Unavailable("away"), KeyError("bug")])
def test_a_vital_task_that_fails_interrupts_its_owner_and_stops_the_others(error, caplog):
    async def story():
        with pytest.raises(type(error)):
            async with asyncio.timeout(5), Background() as background:
                other = background.spawn(for_ever())
                background.spawn(fail(error))
                await for_ever()
        assert other.cancelled()
        assert not asyncio.current_task().cancelling()

    asyncio.run(story())
    assert [record.exc_info[1] for record in caplog.records] == [error]


def test_an_owner_with_no_block_learns_of_a_failure_from_crash():
    async def story():
        background = Background()
        background.spawn(fail(Damaged("flipped")))
        await asyncio.wait_for(background.crash(), 5)

    with pytest.raises(Damaged):
        asyncio.run(story())


def test_an_owner_that_is_cancelled_as_a_vital_task_fails_stays_cancelled():
    async def own():
        owner = asyncio.current_task()
        async with Background() as background:
            background.spawn(fail(Damaged("flipped"))).add_done_callback(lambda _: owner.cancel())
            await for_ever()

    async def story():
        owner = asyncio.create_task(own())
        await asyncio.wait([owner])
        return owner.cancelled()

    assert asyncio.run(story())


def test_an_attempt_fails_only_for_whoever_awaits_it_and_only_a_bug_is_logged(caplog):
    async def story():
        async with Background() as background:
            attempts = [background.attempt(fail(each)) for each in (Unavailable("away"), KeyError("bug"))]
            return await asyncio.gather(*attempts, return_exceptions=True)

    away, bug = asyncio.run(story())
    assert isinstance(away, Unavailable)
    assert [record.exc_info[1] for record in caplog.records] == [bug]


def test_together_raises_the_error_of_a_loop_that_fails_as_another_ends():
    async def end():
        pass

    for _ in range(20):  # The ended tasks come as a set.
        with pytest.raises(Damaged):
            asyncio.run(together(end(), fail(Damaged("flipped")), end()))


def test_a_loop_survives_and_logs_all_but_a_bug(caplog):
    for error in Unavailable("away"), InputError("unsigned"), OSError("full"):
        with surviving("take news"):
            raise error
    assert caplog.messages == ["cannot take news: unsigned", "cannot take news: full"]
    with pytest.raises(KeyError), surviving("take news"):
        raise KeyError
