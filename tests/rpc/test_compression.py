import asyncio
import socket
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
import zstandard

from tests.rpc.pairs import ANY, joined
from vicinal.node.rpc.peers import may_compress
from vicinal.rpc.compression import BYTES_MAX, compressed, expanded
from vicinal.rpc.connection import RpcConnection
from vicinal.site.auth.tls import PEER_PROTOCOLS

NAMES = [f"gateway {number}" for number in range(5000)]


@pytest.mark.parametrize("message", [40, NAMES[:20], Random(0).randbytes(9000), bytes(BYTES_MAX)], ids=type)
def test_what_is_small_or_huge_or_does_not_shrink_goes_as_it_is(message):
    data = msgspec.msgpack.encode(message)
    assert compressed(data) == data == expanded(bytearray(data))


@pytest.mark.parametrize(
    "frame",
    [
        zstandard.compress(bytes(BYTES_MAX + 1)),
        zstandard.ZstdCompressor(write_content_size=False).compress(bytes(9000)),
        zstandard.compress(bytes(9000))[:-2],
        zstandard.FRAME_HEADER,
    ],
    ids=["too large", "of no stated size", "cut", "empty"],
)
def test_a_bad_frame_is_an_unreadable_message(frame):
    with pytest.raises(msgspec.DecodeError):
        expanded(bytearray(frame))


@pytest.mark.parametrize(("level", "spoken", "allowed"), [(4, 4, True), (3, 4, False), (4, 3, False)])
def test_a_node_compresses_only_what_the_site_and_its_peer_allow(level, spoken, allowed):
    secure = SimpleNamespace(selected_alpn_protocol=lambda: PEER_PROTOCOLS[-spoken])
    transport = SimpleNamespace(get_extra_info=lambda _: secure)
    assert may_compress(SimpleNamespace(level=level), transport) == allowed


def test_each_end_compresses_from_when_it_may_and_always_reads():
    class Counting(RpcConnection):
        received = 0

        def data_received(self, data):
            self.received += len(data)
            super().data_received(data)

    async def story():
        async def echo(request):
            return request

        ours, theirs = socket.socketpair()
        allowed, sizes = set(), []
        caller = await joined(Counting("the server", ANY, compresses=lambda _: "calls" in allowed), ours)
        server = await joined(
            Counting("the caller", ANY, echo, compresses=lambda _: "replies" in allowed), theirs
        )
        for step in ("nothing", "calls", "replies"):
            allowed.add(step)
            caller.received = server.received = 0
            assert await caller.call(NAMES, 30) == NAMES
            sizes.append([end.received < 20_000 for end in (server, caller)])
        assert sizes == [[False, False], [True, False], [True, True]]
        caller.close()

    asyncio.run(story())
