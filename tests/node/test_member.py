import asyncio
import time
from types import SimpleNamespace

import pytest

from tests.admin.deciding import decide
from tests.node.members import member_of
from tests.site.cities import grid_city
from verification.simulation.loop import VirtualLoop
from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.node.cluster.fence_file import write_acceptor
from vicinal.node.cluster.start_read import StartRead
from vicinal.node.messages.cluster import News
from vicinal.replication.clock import AgreedClock
from vicinal.replication.reconfiguration.messages import AcceptorState, AskAcceptor, Fence
from vicinal.replication.timeline import Retraction, Stretch, Timeline
from vicinal.site.auth.tokens import Access
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.site import Site
from vicinal.synth import make_city

FENCE = 180_000_000


def test_a_fenced_node_confirms_no_read_on_the_word_of_its_own_clock(tmp_path):
    site = create_site(tmp_path / "site", make_city(4, 1), loopback_addresses(3))
    write_acceptor(tmp_path, AcceptorState((1, 0), FENCE))
    before_s = site.settings.timing.start_s(FENCE) - 3600

    async def story():
        clock = AgreedClock(lambda: before_s)
        member = member_of(site, "n1", tmp_path, clock)
        for _ in range(2):
            member.chain.hear_answer(
                "n2", monotonic_s(), AcceptorState((1, 0), standing=member.chain.standing())
            )
        with pytest.raises(Unavailable, match="waits for a change of plan"):
            member.check_read(1)
        clock.hear_peer("n2", before_s, monotonic_s(), monotonic_s())
        member.check_read(1)

    asyncio.run(story())


def test_a_recut_that_cannot_be_decided_says_when_publishing_stops_and_whom_to_start(tmp_path):
    site = create_site(tmp_path / "site", make_city(4, 1), loopback_addresses(3))
    write_acceptor(tmp_path, AcceptorState((1, 0), FENCE))

    async def call(peer, _, request, timeout_s):
        if peer == "n3":
            raise Unavailable("down")
        standing = StartRead(site, peer, tmp_path).standing()
        return AcceptorState((1, 0), FENCE, standing=standing) if isinstance(request, AskAcceptor) else None

    async def story():
        mesh = SimpleNamespace(call=call, strangers=set())
        async with Background() as background:
            clock = AgreedClock(time.time)
            state = member_of(site, "n1", tmp_path, clock, Access(site.path), mesh, background)
            background.spawn(state.run())
            await asyncio.sleep(60)
            return state.problems()

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        [problem] = runner.run(story())
    assert "nothing is published from 2027-01-15T08:00:00Z" in problem
    assert "start n3, on an empty disk if need be" in problem


def test_a_fence_ends_lasting_answers_before_it_is_acknowledged(tmp_path):
    site = create_site(tmp_path / "site", make_city(4, 1), loopback_addresses(3))
    replica = SimpleNamespace(
        voting=SimpleNamespace(first=0), state=SimpleNamespace(newest_window=0, votes={}, waiting={})
    )
    cells, steady_at_votes = {cell.id: SimpleNamespace(replica=replica) for cell in site.newest.cells}, []

    async def story():
        state = member_of(site, "n1", tmp_path, AgreedClock(time.time), cells=cells)
        state.chain._on_vote = lambda: steady_at_votes.append(state.is_steady(1))
        assert state.is_steady(1) and not state.is_steady(0)
        await state.handle(Fence((1, 0), FENCE))
        assert steady_at_votes == [False]

    asyncio.run(story())


def test_a_node_with_no_cell_learns_the_time_that_its_peers_gateways_bear_out(tmp_path):
    site = create_site(tmp_path / "site", make_city(4, 1), loopback_addresses(4))
    [spare] = {node.name for node in site.settings.nodes}.difference(site.newest.cells[0].replicas)

    def wall_s():
        return 10.0 * FENCE + monotonic_s()

    async def call(peer, _, request, timeout_s):
        if isinstance(request, AskAcceptor):
            return AcceptorState((1, 0))
        return News(wall_s(), wall_s(), None, witnessed_s=wall_s())

    async def story():
        mesh, clock = SimpleNamespace(call=call, strangers=set()), AgreedClock(wall_s, made_s=wall_s() - 7200)
        async with Background() as background:
            state = member_of(site, spare, tmp_path, clock, Access(site.path, tmp_path), mesh, background)
            background.spawn(state.run())
            await asyncio.sleep(30)
            return clock.witnessed_s(monotonic_s())

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(story()) is not None


@pytest.mark.parametrize(
    ("newest", "takes"), [([], True), ([[-1]], True), ([[-1], [7]], False), ([[]], False)]
)
def test_only_a_node_with_no_window_takes_the_retractions_of_nodes_that_share_no_cell(
    tmp_path, newest, takes
):
    site, now_s = create_site(tmp_path / "site", make_city(4, 1), loopback_addresses(4)), 10 * FENCE
    theirs = Timeline((Stretch(0, now_s),), (Retraction(5, 2 * FENCE, 1000),))
    states = ([SimpleNamespace(newest_window=window) for window in each] for each in newest)
    cells = {number: SimpleNamespace(states=each, outage=lambda: None) for number, each in enumerate(states)}

    async def call(*_):
        return News(now_s, now_s, None, witnessed_s=now_s, timeline=theirs)

    async def story():
        mesh, clock = SimpleNamespace(call=call, strangers=set()), AgreedClock(lambda: now_s)
        state = member_of(site, "n1", tmp_path, clock, Access(site.path, tmp_path), mesh, cells=cells)
        await state.gossip.ask("n2")
        return clock.timeline.void_serials(FENCE), clock.restart_due

    assert asyncio.run(story()) == ((1000, True) if takes else (0, False))


@pytest.mark.parametrize(
    ("recut", "back_s", "warns"), [(True, 3600, True), (True, 0, False), (False, 3600, False)]
)
def test_a_recut_that_a_leap_dated_asks_for_apply(tmp_path, recut, back_s, warns):
    site = Site.open(create_site(tmp_path / "site", grid_city(4)).path, tmp_path / "data")
    site = decide(site, FENCE + 6, 10 * FENCE, recut)
    now_s = 10.0 * FENCE - back_s

    async def story():
        clock = AgreedClock(lambda: now_s)
        state = member_of(site, "n1", tmp_path / "data", clock)
        assert not state.warnings()
        clock.hear_peer("n2", now_s, monotonic_s(), monotonic_s())
        return state.warnings()

    assert ["run `vicinal apply`" in each for each in asyncio.run(story())] == [True] * warns


def test_a_node_knows_which_windows_have_expired_in_cells_that_it_only_forwards_to(tmp_path):
    site = create_site(tmp_path / "site", make_city(4, 1), loopback_addresses(4))

    async def story():
        holder, other = (
            member_of(site, name, tmp_path, AgreedClock(time.time), Access(site.path))
            for name in ("n1", "n4")
        )
        holder.retention.expired_before = 720
        other._hear_news("n1", monotonic_s(), holder._news(0, for_operator=False))
        return [other.retention.has_expired(window) for window in (719, 720)]

    assert asyncio.run(story()) == [True, False]
