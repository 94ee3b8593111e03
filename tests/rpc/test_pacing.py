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

    def __init__(self, bytes_per_s, packet_bytes=PACKET_BYTES, delay_s=DELAY_S, busy_s=0):
        """An end that is busy reads only every `busy_s`, all that has come."""
        self.bytes_per_s, self.packet_bytes, self.delay_s, self.busy_s = (
            bytes_per_s,
            packet_bytes,
            delay_s,
            busy_s,
        )
        self.ends, self._unread = [], {}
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
                    get_extra_info=lambda _: None,
                    is_closing=lambda: False,
                    get_write_buffer_size=lambda: 0,
                    abort=lambda: [each.connection_lost(None) for each in ends],
                )
            )
        self.ends += ends
        if paced:
            ends[0].pace()
        return ends[0]

    def _carry(self, way, data, receiver):
        for at in range(0, len(data) * (not self.is_cut), self.packet_bytes):
            packet = data[at : at + self.packet_bytes]
            self.carried += len(packet)
            self.free_s[way] = max(self.free_s[way], monotonic_s()) + len(packet) / self.bytes_per_s
            asyncio.get_running_loop().call_at(
                self.free_s[way] + self.delay_s, self._arrive, receiver, packet
            )

    def _arrive(self, receiver, packet):
        if receiver not in self._unread:
            read_s = self.busy_s and self.busy_s - monotonic_s() % self.busy_s
            asyncio.get_running_loop().call_later(
                read_s, lambda: receiver.data_received(self._unread.pop(receiver))
            )
        self._unread[receiver] = self._unread.get(receiver, b"") + packet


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


def test_an_urgent_call_overtakes_the_others_at_the_links_full_rate():
    async def story():
        bulk = (link := Link(250e3)).connect(paced=True)
        transfer = asyncio.create_task(bulk.call(bytes(1 << 21), 5))
        await asyncio.sleep(3)
        await bulk.call(bytes(250_000), 5, urgent=True)
        assert len(link.handled) == 1 and monotonic_s() < 3 + 2 * 1.3
        assert len(await transfer) == 1 << 21

    run(story)


@pytest.mark.parametrize(
    ("bytes_per_s", "delay_s", "busy_s", "is_narrow"),
    [
        (32e3, 0.015, 0, True),
        (250e3, 0.015, 0, True),
        (125e3, 0.001, 0, True),
        (32e3, 0.15, 0, True),
        (1e8, 0.001, 0, False),
        (1e8, 0.15, 0, False),
        (1e8, 0.001, 0.2, False),
        (1e8, 0.15, 0.2, False),
    ],
)
def test_a_probe_shows_both_ends_a_narrow_link_but_distance_and_a_busy_process_do_not(
    bytes_per_s, delay_s, busy_s, is_narrow
):
    async def story():
        bulk = (link := Link(bytes_per_s, delay_s=delay_s, busy_s=busy_s)).connect(paced=True)
        bulk.probe()
        assert await bulk.call(b"next", 5) == b"next"
        assert [each.narrow_s > each.wide_s for each in link.ends] == [is_narrow] * 2

    run(story)


@pytest.mark.parametrize(("delay_s", "busy_s"), [(0.001, 0), (0.3, 0), (0.001, 0.3)])
def test_a_link_that_was_narrow_is_soon_found_wide_even_if_it_is_then_far_or_busy(delay_s, busy_s):
    async def story():
        bulk = (link := Link(32e3)).connect(paced=True)
        await bulk.call(bytes(50_000), 5)
        assert bulk.narrow_s > bulk.wide_s
        link.bytes_per_s, link.delay_s, link.busy_s, began_s = 1e8, delay_s, busy_s, monotonic_s()
        await bulk.call(bytes(400_000), 5)
        assert bulk.wide_s > bulk.narrow_s and monotonic_s() - began_s < 0.1 + 22 * 2 * (delay_s + busy_s)

    run(story)
