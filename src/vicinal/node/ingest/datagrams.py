"""Takes gateways' batches as datagrams.

The sockets are emptied into a queue at once, since the kernel drops what does not fit. The queue is decrypted
and handed on in rounds, between which the event loop serves the peers.

Under overload some must be served in time, or none stops calling. So rounds keep half of the loop's time, a
long queue is served from its newest end, and gateways that need a challenge wait for all that do not.
"""

import asyncio
import logging
import math
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from time import monotonic

from vicinal.aio import Signal
from vicinal.core.reports import coap
from vicinal.node.ingest import udp
from vicinal.node.ingest.frontend import REQUESTS_AT_ONCE, STALE_S
from vicinal.node.ingest.hedges import Hedges
from vicinal.node.ingest.oscore_server import Keyring, OscoreServer, Request
from vicinal.node.ingest.server import SLICE_S, TURNS_BETWEEN
from vicinal.node.ingest.submission import Arrival

log = logging.getLogger(__name__)
QUEUED_MAX = 100_000
LOOK_S = 0.004
"""Between looks at the sockets while datagrams keep coming, as waking for one costs more than taking it."""
SLICE_S_MAX, CHALLENGES_AT_ONCE = 0.04, 32
NEWEST_FIRST_S = 3.0
_Queue = deque[tuple[bytes, udp.Source, float]]
"""Datagrams, each with the time at which it was read, oldest first."""
CROWDED_QUEUE_S, CROWDED_S = 2.5, 12.0


class DatagramServer:
    def __init__(
        self, keyring: Keyring, take_round: Callable[[list[Arrival]], None], window_s: float = 10
    ) -> None:
        self._oscore, self._take_round = OscoreServer(keyring, self._send), take_round
        self._port: udp.UdpPort | None = None
        self._queue, self._newcomers = _Queue(), _Queue()
        self._left_s = math.inf
        """When the last round left some waiting."""
        self._next_round: asyncio.Handle | None = None
        self._next_look: asyncio.Handle | None = None
        self._progress = Signal()
        self._hedges, self._crowded_s = Hedges(window_s), -math.inf
        self.warnings: list[str] = []
        self.counters = Counter(link_datagrams=0, link_datagrams_taken=0, link_datagrams_shed=0)

    @property
    def listening(self) -> bool:
        return self._port is not None

    def tell_hedge_s(self, patience_s: float) -> float:
        return self._hedges.tell_s(patience_s, monotonic())

    def hedge_s(self, patience_s: float) -> float:
        """After how long gateways whose datagrams got no answer try elsewhere. Zero if none sends any."""
        return self._hedges.longest_s(patience_s, monotonic())

    def crowded(self) -> bool:
        """Whether datagrams have lately queued for so long that gateways' hedges would add to the queue."""
        return monotonic() - self._crowded_s < CROWDED_S

    def listen(self, host: str, port: int) -> None:
        try:
            self._port = udp.UdpPort(host, port)
        except OSError as error:
            self.warnings = [
                f"gateways must use HTTPS with a node that cannot listen on UDP port {port} of {host} "
                f"({error.strerror}); free the port, and restart the node"
            ]
            log.warning("%s", *self.warnings)
        else:
            asyncio.get_running_loop().add_reader(self._port.fileno(), self._wake, self._port)

    def close(self) -> None:
        for handle in filter(None, (self._next_round, self._next_look)):
            handle.cancel()
        if self._port:
            asyncio.get_running_loop().remove_reader(self._port.fileno())
            self._port.close()
        self._port = self._next_round = None
        self._queue.clear()
        self._newcomers.clear()

    async def drained(self) -> None:
        """Returns once all that had reached this machine has been handed on."""
        before = self.counters["link_datagrams"]
        while self._read() >= udp.READS_MAX and self.counters["link_datagrams"] - before < QUEUED_MAX:
            await asyncio.sleep(0)
        read_s = monotonic()
        while any(each and each[0][2] <= read_s for each in (self._queue, self._newcomers)):
            await self._progress.wait(STALE_S)

    def busy(self) -> bool:
        """Whether a round has left datagrams waiting."""
        return self._next_round is not None

    def _wake(self, port: udp.UdpPort) -> None:
        asyncio.get_running_loop().remove_reader(port.fileno())
        self._look(port)

    def _look(self, port: udp.UdpPort) -> None:
        loop, count = asyncio.get_running_loop(), 0
        try:
            count = self._read()
        finally:
            if count:
                self._next_look = loop.call_later(LOOK_S if count < REQUESTS_AT_ONCE else 0, self._look, port)
            else:
                loop.add_reader(port.fileno(), self._wake, port)

    def _read(self) -> int:
        """Returns how many there were."""
        now_s, room = monotonic(), QUEUED_MAX - len(self._queue) - len(self._newcomers)
        read = [(data, source, now_s) for data, source in self._port.read()] if self._port else []
        self._queue += read[:room]
        self.counters["link_datagrams"] += len(read)
        self.counters["link_datagrams_shed"] += max(len(read) - room, 0)
        if self._queue and not self._next_round:
            self._round()
        return len(read)

    def _send(self, data: bytes, source: udp.Source) -> None:
        if self._port:
            self._port.send(data, source)

    def _count_down(self, turns: int) -> None:
        if turns and monotonic() - self._left_s < SLICE_S:
            self._next_round = asyncio.get_running_loop().call_soon(self._count_down, turns - 1)
        else:
            self._round()

    def _round(self) -> None:
        queue, newcomers, now_s = self._queue, self._newcomers, monotonic()
        end_s, self._next_round = now_s + min(max(now_s - self._left_s, SLICE_S), SLICE_S_MAX), None
        self._oscore.follow_keys()
        for each in queue, newcomers:
            if len(each) > REQUESTS_AT_ONCE and now_s - each[0][2] > CROWDED_QUEUE_S:
                self._crowded_s = now_s
            while each and now_s - each[0][2] > STALE_S:
                each.popleft()
                self.counters["link_datagrams_shed"] += 1
        self._next_round = asyncio.get_running_loop().call_soon(self._count_down, TURNS_BETWEEN)
        while (queue or newcomers) and (now_s := monotonic()) < end_s:
            arrivals = self._hear_some(now_s)
            self.counters["link_datagrams_taken"] += len(arrivals)
            self._take_round(arrivals)
        self._left_s = monotonic() if queue or newcomers else math.inf
        if self._next_round and not (queue or newcomers):
            self._next_round.cancel()
            self._next_round = None
        self._progress.fire()

    def _hear_some(self, now_s: float) -> list[Arrival]:
        queue, hear, answer, arrivals = self._queue or self._newcomers, self._oscore.hear, self._reply, []
        take = queue.pop if now_s - queue[0][2] > NEWEST_FIRST_S else queue.popleft
        postpone = self._postpone if queue is self._queue else None
        for _ in range(min(len(queue), REQUESTS_AT_ONCE if postpone else CHALLENGES_AT_ONCE)):
            data, sender, read_s = take()
            if each := hear(data, sender, read_s, postpone):
                reply, waited_s = partial(answer, each), now_s - read_s
                arrivals.append(
                    Arrival(each.gateway, each.body, reply, waited_s, each.echo_age_s, each.returned)
                )
        return arrivals

    def _postpone(self, data: bytes, sender: udp.Source, read_s: float) -> None:
        """It keeps the newcomers' order, and they wait as long."""
        self._newcomers.append(
            (data, sender, max(read_s, self._newcomers[-1][2]) if self._newcomers else read_s)
        )

    def _reply(self, request: Request[udp.Source], status: int, body: bytes) -> None:
        if len(body) > request.room:
            body = coap.compressed(body)
        self._oscore.answer(request, coap.code_of(status), body, now_s := monotonic())
        self._hedges.note_receipt(now_s - request.session.heard_s, now_s)
