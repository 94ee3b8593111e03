"""Takes gateways' batches as datagrams.

The sockets are emptied into a queue at once, since the kernel drops what does not fit. The queue is decrypted
and handed on in rounds, between which the event loop serves the peers. It goes by rank, so that one cell can
be built while the next is read.

Under overload some must be served in time, or none stops calling. So rounds keep half of the loop's time, a
long queue is served from its newest end, and gateways that need a challenge wait for all that do not.
"""

import asyncio
import logging
import math
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from functools import partial
from time import monotonic
from typing import NamedTuple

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
PASS_ON_S = 0.15
"""Between calls of `Ranking.pass_on`, each of which costs every cell a sync."""
_NEWCOMERS = sys.maxsize
"""The rank of the datagrams that need a challenge."""


class Ranking(NamedTuple):
    rank: Callable[[str], int] = lambda gateway: 0
    """The lowest goes first."""
    pass_on: Callable[[], None] = lambda: None
    """Called when a rank has been read and others wait, so that its reports wait for no more company."""


class DatagramServer:
    def __init__(
        self,
        keyring: Keyring,
        take_round: Callable[[list[Arrival]], None],
        window_s: float = 10,
        ranking: Ranking | None = None,
    ) -> None:
        self._ranking = ranking or Ranking()
        self._passed_on_s, self._has_read_a_rank = -math.inf, False
        self._oscore, self._take_round = OscoreServer(keyring, self._send), take_round
        self._port: udp.UdpPort | None = None
        self._queues = defaultdict[int, _Queue](_Queue)
        """By rank. None is empty."""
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
        self._queues.clear()

    async def drained(self) -> None:
        """Returns once all that had reached this machine has been handed on."""
        before = self.counters["link_datagrams"]
        while self._read() >= udp.READS_MAX and self.counters["link_datagrams"] - before < QUEUED_MAX:
            await asyncio.sleep(0)
        read_s = monotonic()
        while any(each[0][2] <= read_s for each in self._queues.values()):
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
        queues, now_s, read = self._queues, monotonic(), self._port.read() if self._port else []
        room = QUEUED_MAX - sum(map(len, queues.values()))
        # Ranks would change nothing in a short queue, and starve the last cells of a crowded node.
        is_ranked = bool(queues or len(read) > REQUESTS_AT_ONCE) and not self.crowded()
        rank, sender_of = self._ranking.rank, self._oscore.seeming_sender
        for data, source in read[:room]:
            queues[rank(sender_of(data)) if is_ranked else 0].append((data, source, now_s))
        self.counters["link_datagrams"] += len(read)
        self.counters["link_datagrams_shed"] += max(len(read) - room, 0)
        if queues and not self._next_round:
            self._round()
        return len(read)

    def _send(self, data: bytes, source: udp.Source) -> None:
        if self._port:
            self._port.send(data, source)

    def _count_down(self, turns: int) -> None:
        if turns and monotonic() - self._left_s < SLICE_S_MAX:
            self._next_round = asyncio.get_running_loop().call_soon(self._count_down, turns - 1)
        else:
            self._round()

    def _round(self) -> None:
        queues, now_s = self._queues, monotonic()
        end_s, self._next_round = now_s + min(max(now_s - self._left_s, SLICE_S), SLICE_S_MAX), None
        self._oscore.follow_keys()
        for rank, each in list(queues.items()):
            if len(each) > REQUESTS_AT_ONCE and now_s - each[0][2] > CROWDED_QUEUE_S:
                self._crowded_s = now_s
            while each and now_s - each[0][2] > STALE_S:
                each.popleft()
                self.counters["link_datagrams_shed"] += 1
            if not each:
                del queues[rank]
        self._next_round = asyncio.get_running_loop().call_soon(self._count_down, TURNS_BETWEEN)
        while queues and (now_s := monotonic()) < end_s:
            arrivals = self._hear_some(now_s)
            self.counters["link_datagrams_taken"] += len(arrivals)
            self._take_round(arrivals)
            if self._port:
                self._port.send_some()
            if self._has_read_a_rank and now_s > self._passed_on_s + PASS_ON_S:
                self._passed_on_s, self._has_read_a_rank = now_s, False
                self._ranking.pass_on()
        self._left_s = monotonic() if queues else math.inf
        if self._next_round and not queues:
            self._next_round.cancel()
            self._next_round = None
        self._progress.fire()

    def _hear_some(self, now_s: float) -> list[Arrival]:
        queue, hear, answer, arrivals = (
            self._queues[rank := min(self._queues)],
            self._oscore.hear,
            self._reply,
            [],
        )
        take = queue.pop if now_s - queue[0][2] > NEWEST_FIRST_S else queue.popleft
        postpone = None if rank == _NEWCOMERS else self._postpone
        some = [take() for _ in range(min(len(queue), REQUESTS_AT_ONCE if postpone else CHALLENGES_AT_ONCE))]
        if not queue:
            del self._queues[rank]
            self._has_read_a_rank = bool(self._queues) and not self.crowded()
        for data, sender, read_s in some:
            if each := hear(data, sender, read_s, postpone):
                reply, waited_s = partial(answer, each), now_s - read_s
                arrivals.append(
                    Arrival(each.gateway, each.body, reply, waited_s, each.echo_age_s, each.returned)
                )
        return arrivals

    def _postpone(self, data: bytes, sender: udp.Source, read_s: float) -> None:
        """It keeps the newcomers' order, and they wait as long."""
        newcomers = self._queues[_NEWCOMERS]
        newcomers.append((data, sender, max(read_s, newcomers[-1][2]) if newcomers else read_s))

    def _reply(self, request: Request[udp.Source], status: int, body: bytes) -> None:
        if len(body) > request.room:
            body = coap.compressed(body)
        self._oscore.answer(request, coap.code_of(status), body, now_s := monotonic())
        self._hedges.note_receipt(now_s - request.session.heard_s, now_s)
