import asyncio
import socket
import struct

import msgspec
import pytest

from tests.rpc.pairs import ANY, joined
from vicinal.core.errors import Unavailable
from vicinal.rpc import connection
from vicinal.rpc.connection import RpcConnection


def test_a_frame_over_the_limit_ends_the_connection_and_is_never_handled():
    async def story():
        handled = []

        async def handle(request):
            handled.append(request)

        ours, theirs = socket.socketpair()
        channel = await joined(RpcConnection("a peer", ANY, handle, frame_bytes_max=4), ours)
        payload = msgspec.msgpack.encode("far too long")
        with theirs:
            theirs.sendall(struct.pack("<IQB", len(payload), 1, 0) + payload)
            await asyncio.wait_for(channel.closed.wait(), 30)
        assert handled == []

    asyncio.run(story())


def test_a_reply_over_the_limit_is_a_refusal_and_the_connection_lives_on(monkeypatch):
    monkeypatch.setattr(connection, "FRAME_BYTES_MAX", 200)

    async def story():
        async def handle(size):
            return bytes(size)

        ours, theirs = socket.socketpair()
        caller = await joined(RpcConnection("the server", ANY), ours)
        server = await joined(RpcConnection("the caller", ANY, handle), theirs)
        with pytest.raises(Unavailable, match="too large"):
            await caller.call(1000, 30)
        assert await caller.call(3, 30) == bytes(3)
        caller.close()
        await server.closed.wait()

    asyncio.run(story())


@pytest.mark.parametrize("leave", ["cancel", "time out", "hang up"])
def test_a_cancellable_call_stops_its_handler_when_the_caller_leaves(leave):
    async def story():
        begun, stopped = asyncio.Event(), asyncio.Event()

        async def handle(_):
            begun.set()
            try:
                await asyncio.Event().wait()
            finally:
                stopped.set()

        ours, theirs = socket.socketpair()
        caller = await joined(RpcConnection("the server", ANY), ours)
        await joined(RpcConnection("the caller", ANY, handle), theirs)
        call = asyncio.create_task(caller.call("work", 0.05 if leave == "time out" else 60, cancellable=True))
        await begun.wait()
        {"cancel": call.cancel, "hang up": caller.close}.get(leave, bool)()
        await asyncio.wait_for(stopped.wait(), 30)
        await asyncio.gather(call, return_exceptions=True)
        caller.close()

    asyncio.run(story())


class Ask(msgspec.Struct, array_like=True, tag="Ask"):
    number: int


class LongerAsk(Ask, tag="Ask"):
    added: str = "by a later release"


class Novel(msgspec.Struct, array_like=True, tag="Novel"):
    pass


def test_what_a_later_release_adds_fails_only_its_own_call():
    async def story():
        async def handle(ask):
            return Novel() if ask.number == 0 else LongerAsk(ask.number + 1)

        ours, theirs = socket.socketpair()
        known = msgspec.msgpack.Decoder(Ask)
        caller = await joined(RpcConnection("the server", known), ours)
        await joined(RpcConnection("the caller", known, handle), theirs)
        for cancellable in (False, True):
            with pytest.raises(Unavailable, match="does not know that call"):
                await caller.call(Novel(), 30, cancellable)
        with pytest.raises(Unavailable, match="an answer of another release"):
            await caller.call(Ask(0), 30)
        assert await caller.call(LongerAsk(1), 30) == Ask(2)
        caller.close()

    asyncio.run(story())
