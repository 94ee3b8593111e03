"""No sum of waits takes a window past its 15 s, whatever the site's size."""

import asyncio

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tests.replication.fleet import Fleet
from tests.replication.playing import count_builds, play
from vicinal.core.timing import DEADLINE_S
from vicinal.replication.scheduling.deadlines import READ_S, TURN_S_MIN, Turns


@given(st.floats(0, 11), st.floats(0, 15), st.floats(0, 100))
def test_each_replica_has_a_turn_of_its_own_in_time_for_a_bare_block(begun_s, waited_s, patience_s):
    turns = Turns.of(patience_s)
    second_s, third_s = (turns.comes_s(rank, begun_s, begun_s + waited_s) for rank in (1, 2))
    assert begun_s + TURN_S_MIN - 1e-9 <= second_s <= third_s - TURN_S_MIN + 1e-9
    assert third_s + turns.last_s + READ_S <= DEADLINE_S + 1e-9


@pytest.mark.parametrize("hung", [1, 2])
@pytest.mark.parametrize("patience_s", [0.0, 5.0, 25.0])
def test_crowded_replicas_take_over_from_hung_builders_in_time(patience_s, hung):
    async def story(world, *hosts):
        fleet = Fleet(world, 18)
        fleet.patience_s, fleet.crowded = lambda: patience_s, lambda: True
        await asyncio.sleep(20)
        count_builds(world, 1.0)
        for host in hosts[:hung]:
            host.build = lambda *_: asyncio.Event().wait()
        wait_s, lacking = await fleet.watch(1)
        assert wait_s < DEADLINE_S and not lacking

    play(story)
