"""A front end: a child process that holds gateways' connections, and does their TLS and HTTP.

It keeps nothing, and decides nothing: the main process checks every token, and makes every answer.
"""

import asyncio
import gc
import itertools
import socket
from array import array
from bisect import bisect_left
from collections import deque
from collections.abc import Iterable
from functools import partial
from http import HTTPStatus
from pathlib import Path
from time import monotonic
from types import SimpleNamespace

from vicinal.aio import Signal, together
from vicinal.core.process import start_logging
from vicinal.node.ingest.http import Inlet, Reply
from vicinal.node.ingest.server import HANDSHAKES_A_JOB, GatewayServer
from vicinal.node.messages.frontend import MESSAGES, Answers, AskLoad, Drain, Load, Ready, Requests
from vicinal.rpc.child import join_parent, run_child
from vicinal.rpc.connection import RpcConnection
from vicinal.site.auth import tls

REQUESTS_AT_ONCE, BYTES_AT_ONCE = 192, 1 << 19
"""The main process needs about 10 ms for so many, and serves its peers before the next."""
LINGER_S = 0.02
"""A request waits this long for others, since each hand-over has a fixed cost of several reports."""
GATHER_S = 0.008
"""Between looks at the sockets, since waking for a request costs more than reading it."""
BEHIND_S = 1.0
"""While requests wait this long, no handshake is begun, since its request would only join them."""
STALE_S = 6.0
"""A request that has waited this long is refused. Its gateway would soon hang up, and shake hands again."""
GC_THRESHOLDS = 50_000, 20, 100


def token_prefixes(proofs: Iterable[str]) -> bytes:
    """Enough of each token's proof for a front end to refuse a stranger before reading its body."""
    return array("Q", sorted(map(_prefix, proofs))).tobytes()


def _prefix(proof: str) -> int:
    return int(proof[:16] or "0", 16)


class PassedSockets:
    """Stands in for a listening socket. Its connections are those that the main process passes on."""

    def __init__(self, channel: socket.socket) -> None:
        channel.setblocking(False)
        self._channel = channel

    def fileno(self) -> int:
        return self._channel.fileno()

    def accept(self) -> tuple[socket.socket, None]:
        if not (files := socket.recv_fds(self._channel, 1, 1)[1]):
            raise OSError("no room for another open file")
        return socket.socket(fileno=files[0]), None

    def close(self) -> None:
        self._channel.close()


class Relay:
    """Queues requests, and passes them on no faster than the main process takes them."""

    def __init__(self) -> None:
        self.tokens = array("Q")
        self._ranks: dict[str, int] = {}
        """By the token's proof."""
        self._connected: set[str] = set()
        self._queue: deque[tuple[float, tuple[int, str, bool, float, bytes]]] = deque()
        """Each with the time at which it joined."""
        self._replies: dict[int, tuple[str, Reply]] = {}
        self._numbers = itertools.count(1)
        self._passed = self._taken = 0
        """The numbers of the last request that has left the queue for good, and of the last to join it."""
        self._queued, self._progress = asyncio.Event(), Signal()

    def identify(self, proof: str, new_connection: bool) -> tuple[str, int] | None:
        if new_connection or proof not in self._ranks:
            at = bisect_left(self.tokens, prefix := _prefix(proof))
            if prefix not in self.tokens[at : at + 1]:
                return None
            self._connected.add(proof)
        return proof, self._ranks.get(proof, 0)

    def take(self, proof: str, body: bytes, reply: Reply, waited_s: float = 0.0, /) -> None:
        self._taken = number = next(self._numbers)
        self._replies[number] = proof, reply
        self._queue.append(
            (monotonic(), (number, proof, proof in self._connected, monotonic() - waited_s, body))
        )
        self._connected.discard(proof)
        self._queued.set()

    def hold_back(self, *_: object) -> bool:
        """A `PassOn` that passes no connection on, but has them wait while it is behind."""
        if self._queue and monotonic() - self._queue[0][0] > BEHIND_S:
            raise BlockingIOError
        return False

    def answer(self, message: object) -> Ready | None:
        if not isinstance(message, Answers):
            return None
        for number, rank, status, body in message.each:
            proof, reply = self._replies.pop(number)
            self._ranks[proof] = rank
            reply(status, body)
        return Ready()

    async def drained(self) -> None:
        last = self._taken
        while self._passed < last:
            await self._progress.wait(STALE_S)

    async def run(self, parent: RpcConnection) -> None:
        while True:
            if not self._queue:
                self._queued.clear()
                await self._queued.wait()
                await asyncio.sleep(LINGER_S)
            requests, last = self._next_requests()
            await parent.ask_now(requests)
            self._passed = last
            self._progress.fire()

    def _next_requests(self) -> tuple[Requests, int]:
        requests, size, number, stale_s = Requests([]), 0, 0, monotonic() - STALE_S
        while self._queue and len(requests.each) < REQUESTS_AT_ONCE and size < BYTES_AT_ONCE:
            read_s, request = self._queue.popleft()
            number, *_, body = request
            if read_s < stale_s:
                self._replies.pop(number)[1](HTTPStatus.SERVICE_UNAVAILABLE, b"this node is overloaded")
            else:
                requests.each.append(request)
                size += len(body)
        return requests, number


async def main(link: socket.socket, site_path: str, node: str, channel: str) -> None:
    start_logging(f"{node} front end")
    relay = Relay()
    server = GatewayServer(
        [PassedSockets(socket.socket(fileno=int(channel)))],
        tls.gateway_server_context(SimpleNamespace(path=Path(site_path)), node),
        partial(Inlet, relay),
        socket.socket.close,
        relay.hold_back,
        hellos_max=HANDSHAKES_A_JOB,
        gather_s=GATHER_S,
    )

    async def handle(request: AskLoad | Drain) -> Load | Ready:
        if isinstance(request, Drain):
            await server.drained()
            await relay.drained()
            return Ready()
        if request.tokens is not None:
            relay.tokens = array("Q", request.tokens)
        counters = {name: server.counters.pop(name, 0) for name in ("link_handshakes", "link_evictions")}
        return Load(server.connections, counters, server.problems())

    parent = RpcConnection("the main process", MESSAGES, handle, at_once=relay.answer)
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    await together(join_parent(link, parent), relay.run(parent))


if __name__ == "__main__":
    run_child(main)
