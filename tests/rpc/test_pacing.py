"""A paced connection shares a link, whose queue has no end, with one that is not."""

import asyncio
import random
from types import SimpleNamespace

import msgspec
import pytest

from verification.simulation.loop import VirtualLoop
from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.rpc.connection import RpcConnection

ANY = msgspec.msgpack.Decoder()
PACKET_BYTES, DELAY_S = 1400, 0.02


class Link:
    """Each end answers a number with so many bytes, and bytes with themselves."""

    def __init__(self, bytes_per_s, packet_bytes=PACKET_BYTES):
        self.bytes_per_s, self.packet_bytes = bytes_per_s, packet_bytes
        self.free_s, self.carried, self.handled, self.is_cut = [0.0, 0.0], 0, [], False

    async def _handle(self, request):
        self.handled.append(request)
        return bytes(request)

    def connect(self, paced, may_pace=True):
        ends = (
            RpcConnection("the server", ANY),
            RpcConnection("the caller", ANY, self._handle, may_pace=may_pace),
        )
        for way, end in enumerate(ends):
            end.connection_made(
                SimpleNamespace(
                    write=lambda data, way=way: self._carry(way, data, ends[1 - way]),
                    is_closing=lambda: False,
                    get_write_buffer_size=lambda: 0,
                    abort=lambda: [each.connection_lost(None) for each in ends],
                )
            )
        if paced:
            ends[0].pace()
        return ends[0]

    def _carry(self, way, data, receiver):
        for at in range(0, len(data) * (not self.is_cut), self.packet_bytes):
            packet = data[at : at + self.packet_bytes]
            self.carried += len(packet)
            self.free_s[way] = max(self.free_s[way], monotonic_s()) + len(packet) / self.bytes_per_s
            asyncio.get_running_loop().call_at(self.free_s[way] + DELAY_S, receiver.data_received, packet)


def run(story):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(story())


@pytest.mark.parametrize("bytes_per_s", [32e3, 250e3, 5e6])
@pytest.mark.parametrize("upload", [False, True])
def test_it_fills_the_link_and_keeps_its_queue_short(bytes_per_s, upload):
    async def story():
        link, trips_s = Link(bytes_per_s, max(PACKET_BYTES, int(bytes_per_s / 200))), []
        bulk, quick, size = link.connect(paced=True), link.connect(paced=False), int(30 * bytes_per_s)
        size = min(size, 30 << 20)
        transfer = asyncio.create_task(bulk.call(bytes(size // 2) if upload else size, 5))
        while not transfer.done():
            asked_s = monotonic_s()
            await quick.call(1, 30)
            trips_s.append((asked_s, monotonic_s() - asked_s))
        assert len(transfer.result()) == size // (1 + upload)
        assert monotonic_s() < 1.1 * size / bytes_per_s + 1
        assert max(trip_s for at_s, trip_s in trips_s) < 1.2
        settled = [trip_s for at_s, trip_s in trips_s if 2 < at_s < 0.45 * monotonic_s()]
        assert max(settled) < 0.25
        if upload:
            assert bulk.pacer.bytes_per_s == pytest.approx(bytes_per_s, rel=0.15)

    run(story)


@pytest.mark.parametrize("request_", [1 << 23, bytes(1 << 23)], ids=["reply", "call"])
def test_a_transfer_stops_when_its_caller_gives_up_and_the_connection_goes_on(request_):
    async def story():
        bulk = (link := Link(250e3)).connect(paced=True)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(bulk.call(request_, 5), 3)
        await asyncio.sleep(60)
        assert link.carried < 3.3 * link.bytes_per_s and not bulk._pieces
        assert await bulk.call(b"next", 5) == b"next" and len(link.handled) == 1 + (request_ == 1 << 23)

    run(story)


def test_a_call_times_out_once_its_bytes_have_stopped_moving():
    async def story():
        bulk = (link := Link(250e3)).connect(paced=True)
        asyncio.get_running_loop().call_later(12, setattr, link, "is_cut", True)
        with pytest.raises(Unavailable, match="did not answer"):
            await bulk.call(1 << 23, 5)
        assert 17 <= monotonic_s() < 19

    run(story)


def test_calls_arrive_whole_and_in_order_and_no_reply_waits_for_a_larger_one():
    async def story():
        bulk, chance = (link := Link(250e3)).connect(paced=True), random.Random(0)
        model = asyncio.create_task(bulk.call(1 << 23, 5))
        sent = [chance.randbytes(int(2 ** chance.uniform(0, 16))) for _ in range(40)]
        assert await asyncio.gather(*(bulk.call(each, 5) for each in sent)) == sent
        assert link.handled[1:] == sent and not model.done()
        assert len(await model) == 1 << 23

    run(story)


def test_a_stranger_cannot_have_pieces_kept_for_it():
    async def story():
        with pytest.raises(Unavailable, match="was lost"):
            await (link := Link(250e3)).connect(paced=True, may_pace=False).call(1, 5)
        assert not link.handled

    run(story)


def test_on_a_narrow_link_it_gives_way_to_a_live_message_and_then_goes_on():
    async def story():
        bulk, quick = (link := Link(250e3)).connect(paced=True), link.connect(paced=False)
        transfer = asyncio.create_task(bulk.call(bytes(1 << 21), 5))
        await asyncio.sleep(3)
        queued = bulk.pacer.queued_bytes
        with bulk.pacer.giving_way():
            await quick.call(1, 5)
            await asyncio.sleep(1)
        assert queued - bulk.pacer.queued_bytes < 0.25 * link.bytes_per_s
        assert len(await transfer) == 1 << 21 and monotonic_s() < 19

    run(story)
