"""Takes gateways' batches as datagrams.

The sockets are emptied into a queue at once, since the kernel drops what does not fit. The queue is decrypted
and handed on in rounds, between which the event loop serves the peers.
"""

import asyncio
import logging
import math
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from time import monotonic

from vicinal.aio import Signal
from vicinal.core import coap
from vicinal.core.hedging import HEDGE_S_MAX, datagram_hedge_s
from vicinal.node.ingest import udp
from vicinal.node.ingest.frontend import REQUESTS_AT_ONCE, STALE_S
from vicinal.node.ingest.oscore_server import Keyring, OscoreServer, Request
from vicinal.node.ingest.server import SLICE_S, TURNS_BETWEEN
from vicinal.node.ingest.submission import Arrival

log = logging.getLogger(__name__)
QUEUED_MAX = 100_000
CROWDED_QUEUE_S, CROWDED_S = 2.5, 12.0
WAITS_S = 40.0
"""The waits for receipts are added up over spans of this length."""


class DatagramServer:
    def __init__(self, keyring: Keyring, take_round: Callable[[list[Arrival]], None]) -> None:
        self._oscore, self._take_round = OscoreServer(keyring, udp.send), take_round
        self._port: udp.UdpPort | None = None
        self._queue: deque[tuple[bytes, udp.Source, float]] = deque()
        """Each with the time at which it was read."""
        self._passed = 0
        """How many have left the queue."""
        self._next_round: asyncio.Handle | None = None
        self._progress = Signal()
        self._waits = self._earlier_waits = 0, 0.0
        """How many were answered in this span and in the last, and their waits in all."""
        self._waits_since_s = self._crowded_s = -math.inf
        self.warnings: list[str] = []
        self.counters = Counter(link_datagrams=0, link_datagrams_taken=0, link_datagrams_shed=0)

    @property
    def listening(self) -> bool:
        return self._port is not None

    def hedge_s(self, patience_s: float) -> float:
        """After how long gateways whose datagrams got no answer try elsewhere. Zero if none sends any."""
        (count, total_s), (earlier_count, earlier_s) = self._waits, self._earlier_waits
        if not count or monotonic() - self._waits_since_s > 3 * WAITS_S:
            return 0.0
        return datagram_hedge_s(patience_s, (total_s + earlier_s) / (count + earlier_count))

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
            asyncio.get_running_loop().add_reader(self._port.fileno(), self._read)

    def close(self) -> None:
        if self._next_round:
            self._next_round.cancel()
        if self._port:
            asyncio.get_running_loop().remove_reader(self._port.fileno())
            self._port.close()
        self._port = self._next_round = None
        self._passed += len(self._queue)
        self._queue.clear()

    async def drained(self) -> None:
        """Returns once all that had reached this machine has been handed on."""
        before = self.counters["link_datagrams"]
        while self._read() >= udp.READS_MAX and self.counters["link_datagrams"] - before < QUEUED_MAX:
            await asyncio.sleep(0)
        last = self._passed + len(self._queue)
        while self._passed < last:
            await self._progress.wait(STALE_S)

    def busy(self) -> bool:
        """Whether a round has left datagrams waiting."""
        return self._next_round is not None

    def pause(self, for_s: float) -> None:
        """Hands nothing on for this long, if datagrams are queueing."""
        if self._next_round:
            self._next_round.cancel()
            self._next_round = asyncio.get_running_loop().call_later(for_s, self._round)

    def _read(self) -> int:
        """Returns how many there were."""
        now_s, room = monotonic(), QUEUED_MAX - len(self._queue)
        read = [(data, source, now_s) for data, source in self._port.read()] if self._port else []
        self._queue += read[:room]
        self.counters["link_datagrams"] += len(read)
        self.counters["link_datagrams_shed"] += max(len(read) - room, 0)
        if self._queue and not self._next_round:
            self._round()
        return len(read)

    def _count_down(self, turns: int) -> None:
        if turns:
            self._next_round = asyncio.get_running_loop().call_soon(self._count_down, turns - 1)
        else:
            self._round()

    def _round(self) -> None:
        queue, hear, now_s = self._queue, self._oscore.hear, monotonic()
        arrivals: list[Arrival] = []
        self._next_round = None
        self._oscore.follow_keys()
        if len(queue) > REQUESTS_AT_ONCE and now_s - queue[0][2] > CROWDED_QUEUE_S:
            self._crowded_s = now_s
        while queue and len(arrivals) < REQUESTS_AT_ONCE and monotonic() < now_s + SLICE_S:
            data, source, read_s = queue.popleft()
            self._passed += 1
            if now_s - read_s > STALE_S:
                self.counters["link_datagrams_shed"] += 1
            elif each := hear(data, source, read_s):
                reply = partial(self._reply, each)
                arrivals.append(
                    Arrival(each.gateway, each.body, reply, now_s - read_s, each.echo_age_s, each.returned)
                )
        if queue:
            self._count_down(TURNS_BETWEEN)
        self.counters["link_datagrams_taken"] += len(arrivals)
        self._take_round(arrivals)
        self._progress.fire()

    def _reply(self, request: Request[udp.Source], status: int, body: bytes) -> None:
        if len(body) > request.room:
            body = coap.compressed(body)
        self._oscore.answer(request, coap.code_of(status), body, now_s := monotonic())
        if now_s - self._waits_since_s > WAITS_S:
            self._earlier_waits, self._waits, self._waits_since_s = self._waits, (0, 0.0), now_s
        count, total_s = self._waits
        self._waits = count + 1, total_s + min(now_s - request.session.heard_s, HEDGE_S_MAX)
