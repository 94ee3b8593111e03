"""Who waits, and who is dropped, when readers want more than a node has."""

import asyncio
import socket
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from tests.api.connecting import answer, connect, request
from tests.api.rig import START_S, Rig, Stream, W, small_city, until
from vicinal.api.http import lane, streaming, transfers, turns
from vicinal.schema.errors import Overloaded


def test_readers_take_turns_and_those_that_pause_are_not_held_up_by_the_eager():
    queue = turns.FairQueue()
    for number in range(100):
        queue.put(f"proxy {number}", "proxy", True, 0)
        queue.put(f"other {number}", number, True, 0)
    queue.put("patient", "proxy", False, 1)
    taken, late = queue.take(5, 1)
    assert (sorted(taken), late) == (["other 0", "other 1", "other 2", "patient", "proxy 0"], [])
    assert queue.take(99, 1)[0][-3:] == ["other 99", "proxy 1", "proxy 2"]


def test_late_reads_are_refused_only_while_a_crowd_waits():
    queue = turns.FairQueue()
    for number in range(turns.CROWD + 10):
        queue.put(number, "proxy", True, 0)
    assert queue.take(2, turns.WAIT_S_MAX) == ([0, 1], [])
    assert queue.take(2, 2) == ([10, 11], list(range(2, 10)))
    assert (queue.size, queue.waited_s) == (turns.CROWD - 2, 2)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    for module in turns, transfers:
        monkeypatch.setattr(module, "time", clock)
    return clock


@pytest.mark.parametrize(("crowd", "refused_share"), [(1000, 0), (5000, 0.8)])
def test_a_crowd_that_asks_again_at_once_gets_what_the_node_can_give(clock, crowd, refused_share):
    """An answer takes 1 ms, and a refusal a tenth of that."""
    outcomes, waits_s, starts = [], [], turns.Turns()

    async def ask(eager):
        while clock.now_s < 10:
            began_s = clock.now_s
            try:
                await starts.take("all", eager)
                outcomes.append(True)
            except Overloaded:
                outcomes.append(False)
            if not eager:
                waits_s.append(clock.now_s - began_s)
            clock.now_s += 0.001 if outcomes[-1] else 0.0001
            await asyncio.sleep(0)

    async def scene():
        await asyncio.gather(*(ask(True) for _ in range(crowd)), ask(False))

    asyncio.run(scene())
    assert outcomes.count(False) <= refused_share * len(outcomes)
    assert outcomes.count(True) > 0.7 * 1000 * clock.now_s
    assert sorted(waits_s)[len(waits_s) * 9 // 10] < 0.05


def test_a_crowd_of_several_batches_is_answered_whole(rig, monkeypatch):
    monkeypatch.setattr(lane, "BATCH_MAX", 3)
    monkeypatch.setattr(turns, "STARTS_MAX", 2)
    monkeypatch.setattr(turns, "WAIT_S_MAX", 60)
    rig.publish(W)
    targets = [f"/v1/sensors/s{8 + at % 20}" + "?format=json" * (at % 3 == 0) for at in range(60)]
    with ExitStack() as stack:
        connections = [stack.enter_context(connect(rig)) for _ in targets]
        for connection, target in zip(connections, targets, strict=True):
            connection.sendall(request(target))
        got = [answer(each.makefile("rb"))[2] for each in connections]
    assert got == [rig.raw(target)[1] for target in targets]


def test_a_part_that_many_are_sent_counts_once(monkeypatch):
    monkeypatch.setattr(transfers, "SENDING_BYTES_MAX", 150)
    sending, shared, other = transfers.Transfers().sending, bytes(100), bytes(60)
    with sending([shared]), sending([shared]), pytest.raises(Overloaded), sending([other]):
        pass
    with sending([other]), sending([bytes(80)]):
        pass


def test_only_slow_transfers_make_room_and_no_more_of_them_than_it_takes(clock, monkeypatch):
    monkeypatch.setattr(transfers, "SENDING_BYTES_MAX", 350)
    sending, dropped, parts = transfers.Transfers().sending, [], {name: bytes(100) for name in "abcde"}
    with ExitStack() as stack:

        def begin(name, sent=0):
            given = [name.encode() * 2, parts[name[0]]]
            stack.enter_context(sending(given, lambda: dropped.append(name))).sent = sent

        for name in "a", "b1", "b2", "c":
            begin(name)
        begin("c!", sent=50)
        with pytest.raises(Overloaded):
            begin("d")
        clock.now_s = 1
        with pytest.raises(Overloaded), sending([bytes(300)]):
            pass
        assert dropped == []
        begin("d")
        assert dropped == ["b2", "b1"]


def test_slow_subscribers_give_way_to_a_quick_one_and_then_wait_their_turn(tmp_path, monkeypatch):
    monkeypatch.setattr(streaming, "PIECE_BYTES", 4096)
    monkeypatch.setattr(transfers, "JUDGED_AFTER_S", 0)
    monkeypatch.setattr(transfers, "SLOW_S", 0)
    monkeypatch.setattr(transfers, "TRIAL_GAP_S", 3600)
    seen, sending = [], transfers.Transfers.sending
    monkeypatch.setattr(transfers.Transfers, "sending", lambda *given: seen.append(given) or sending(*given))
    with Rig(tmp_path / "site", city=small_city(100, 20)) as rig, ExitStack() as stack:
        rig.publish(W)
        size = len(rig.raw("/v1/windows/latest?scope=sensor")[1])
        monkeypatch.setattr(transfers, "SENDING_BYTES_MAX", int(2.5 * size))
        for window in W + 1, W + 2:
            rig.publish(window)
            slow, before = stack.enter_context(socket.socket()), len(seen)
            slow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            slow.connect(("127.0.0.1", rig.site.node("n1").port))
            slow.sendall(request("/v1/changes?scope=sensor"))
            until(lambda before=before: len(seen) > before)
        rig.publish(range(W + 3, W + 9))
        with Stream(rig, "scope=sensor") as quick:
            assert len(quick.results()["results"]) == 4000
        assert seen[0][0].broken_off == 1
        monkeypatch.setattr(transfers, "SENDING_BYTES_MAX", int(1.5 * size))
        with Stream(rig, f"scope=sensor&from={START_S}") as behind:
            assert [behind.event()[0] for _ in range(2)] == ["heartbeat"] * 2
