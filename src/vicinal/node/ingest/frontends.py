"""Starts front ends as gateways' connections grow in number, and passes the connections to them.

So TLS and HTTP use every core, and no process's limit on open files limits the node. A small site needs none.
"""

import asyncio
import logging
import socket
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from time import monotonic
from typing import Protocol

from vicinal.aio import Background
from vicinal.core.errors import Unavailable
from vicinal.core.process import core_count
from vicinal.node.ingest import frontend
from vicinal.node.ingest.http import UNKNOWN_TOKEN, Reply
from vicinal.node.ingest.server import TURNS_BETWEEN, connections_max
from vicinal.node.messages.frontend import MESSAGES, Answers, AskLoad, Drain, Load, Ready, Requests
from vicinal.rpc.child import child
from vicinal.rpc.connection import RpcConnection
from vicinal.site.auth.tokens import Access

log = logging.getLogger(__name__)
CONNECTIONS_A_CORE = 2000
"""The main process keeps so many, and each further so many are worth a process, up to one for each core."""
FULL_SHARE = 0.7
"""Of the connections that a process can hold. The rest is for those that come while another starts."""
NICENESS = 3
"""They give way to the main process, which all their requests must pass through, but not to the workers."""
POLL_S = 0.25
HUNG_S = 60.0
"""A front end that has not answered for this long is replaced."""
RESTART_S = 1.0


class Backend(Protocol):
    """See `Ingest`."""

    def identify(self, proof: str, new_connection: bool) -> tuple[str, int] | None: ...

    def take(self, gateway: str, body: bytes, reply: Reply, waited_s: float = 0.0) -> None: ...

    def flush_if_full(self) -> None: ...


class _Frontend:
    def __init__(self, channel: socket.socket, owner: "Frontends") -> None:
        self.channel = channel
        self.connection = RpcConnection("a front end", MESSAGES, partial(owner.take, self.reply))
        self.load = Load(0, {}, [])
        self._answers = Answers([])

    def reply(self, number: int, rank: int, status: int, body: bytes) -> None:
        if not self._answers.each:
            asyncio.get_running_loop().call_soon(self._send_answers)
        self._answers.each.append((number, rank, status, body))

    def _send_answers(self) -> None:
        answers, self._answers = self._answers, Answers([])
        try:
            self.connection.tell(answers)
        except Unavailable:
            self.connection.close()  # That ends the process, and so its gateways ask again.


class Frontends:
    def __init__(
        self,
        arguments: list[str],
        access: Access,
        backend: Backend,
        background: Background,
        connections_a_core: int = CONNECTIONS_A_CORE,
    ) -> None:
        """`arguments` are the site's folder and the node's name."""
        self._arguments, self._access, self._backend, self._background = (
            arguments,
            access,
            backend,
            background,
        )
        self._full = int(FULL_SHARE * connections_max())
        self._share = min(connections_a_core, self._full)
        self._cores = core_count()
        self._running: list[_Frontend] = []
        self._starting = False
        self._tokens = -1, b""
        """With the revision of the credentials."""
        self._turn = asyncio.Lock()
        self._paused_until_s = 0.0
        self.counters = Counter[str]()

    def pass_on(self, client: socket.socket, held: int) -> bool:
        """Gives a front end a copy of the connection, unless a process that has `held` so many may keep it.

        Raises `BlockingIOError` if they all have enough handshakes to do.
        """
        if held < self._share:
            return False
        running = sorted(self._running, key=lambda each: each.load.connections)
        enough = self._share if len(running) < self._cores else self._full
        if not self._starting and (not running or running[0].load.connections >= enough):
            self._starting = True
            self._background.spawn(self._run_one())
        for each in [each for each in running if each.load.connections < self._full] or running[:1]:
            with suppress(OSError):
                socket.send_fds(each.channel, [b"."], [client.fileno()])
                each.load.connections += 1
                return True
        if running:
            raise BlockingIOError
        return False

    async def take(self, reply: Callable[[int, int, int, bytes], None], requests: Requests) -> Ready:
        """Takes one front end's requests at a time, and leaves the event loop some turns in between."""
        async with self._turn:
            if (pause_s := self._paused_until_s - monotonic()) > 0:
                await asyncio.sleep(pause_s)
            identify, take, now_s = self._backend.identify, self._backend.take, monotonic()
            for number, proof, new_connection, read_s, body in requests.each:
                if caller := identify(proof, new_connection):
                    take(caller[0], body, partial(reply, number, caller[1]), now_s - read_s)
                else:
                    reply(number, 0, *UNKNOWN_TOKEN)
            self._backend.flush_if_full()
            if 2 * len(requests.each) > frontend.REQUESTS_AT_ONCE:
                for _ in range(TURNS_BETWEEN):
                    await asyncio.sleep(0)
        return Ready()

    async def drained(self) -> None:
        """Returns once they have passed on all that had reached them. One that has ended holds nothing."""
        calls = [each.connection.call(Drain(), HUNG_S, cancellable=True) for each in self._running]
        await asyncio.gather(*calls, return_exceptions=True)

    def busy(self) -> bool:
        return self._turn.locked()

    def pause(self, for_s: float) -> None:
        if self.busy():
            self._paused_until_s = monotonic() + for_s

    def problems(self) -> list[str]:
        return [problem for each in self._running for problem in each.load.problems][:1]

    async def _run_one(self) -> None:
        """If it ends, its gateways connect again, and that starts another."""
        started = False
        try:
            ours, theirs = socket.socketpair(type=socket.SOCK_DGRAM)
            with ours, theirs:
                ours.setblocking(False)
                ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 14)  # A few dozen connections.
                one, arguments = _Frontend(ours, self), [*self._arguments, str(theirs.fileno())]
                async with child(frontend.__name__, arguments, one.connection, NICENESS, [theirs.fileno()]):
                    revision = await self._poll(one, None)
                    self._running.append(one)
                    started, self._starting = True, False
                    try:
                        while True:
                            await asyncio.sleep(POLL_S)
                            revision = await self._poll(one, revision)
                    finally:
                        self._running.remove(one)
        except (Unavailable, OSError) as error:
            log.error("a front end has failed: %s", error)
        if not started:
            await asyncio.sleep(RESTART_S)
            self._starting = False

    async def _poll(self, one: _Frontend, known: int | None) -> int:
        """Learns its load, and returns the revision of the credentials that it now knows."""
        if self._tokens[0] != self._access.revision:
            self._tokens = self._access.revision, frontend.token_prefixes(self._access.all_gateway_proofs())
        revision, tokens = self._tokens
        one.load = await one.connection.call(AskLoad(None if known == revision else tokens), HUNG_S)
        self.counters.update(one.load.counters)
        return revision
