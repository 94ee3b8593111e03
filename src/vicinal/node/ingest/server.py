"""Serves thousands of gateways' TLS connections from a selector of its own, a few milliseconds at a time.

Every gateway posts in the same instant, and after a power cut all shake hands at once. On the event loop's
own selector, that would hold up the peers for seconds. Here the loop is given back after each slice,
handshakes run on another thread, and a replica can ask whether reports still wait unread.
"""

import asyncio
import resource
import selectors
import socket
import ssl
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from operator import attrgetter
from time import monotonic, sleep
from typing import Protocol, cast

from vicinal.aio import Signal
from vicinal.node.ingest.ranked_selector import RankedSelector
from vicinal.rpc.acceptor import has_left
from vicinal.site.auth.tls import PEER_MARK

BACKLOG, HELLOS_MAX = 4096, 16_384
"""A few seconds' worth. Others wait outside, at no cost. Inside, each would time out and call again.

Callers that the kernel turns away come back in bursts, between which a short backlog leaves the node idle.
"""
SLICE_S = 0.005
TURNS_BETWEEN = 12
"""Turns of the event loop between two slices. Storing a report takes about as many, a vote thrice that."""
HANDSHAKES_A_JOB = 48
"""OpenSSL lets go of the interpreter, so handshakes run on a thread, and can use a second core."""
CROWD, CROWDED_MEMORY_S = 500, 2.0
"""With this many handshakes waiting, the rest of the node does less."""
HELLO_S = 18.0
"""A client whose handshake has waited this long is about to give up."""
FIRST_REQUEST_S = 0.1
"""Allowed for a gateway to send its report after a handshake."""
UNPROVEN_S = 15.0
"""A connection must show a token within this. In a crowd it may not, as its gateway has used another."""
IDLE_S = 600.0
SWEEP_S = 2.0
READ_BYTES = 1 << 14
UNSENT_BYTES_MAX = 4 << 20
"""More than any receipt, with its schedule."""
FILES_SPARE = 1024
"""Kept for the stores, the peers and the children."""
IN_USE_S = 15.0
SHORTAGE_MEMORY_S = 120.0
_NOT_YET = (ssl.SSLWantReadError, ssl.SSLWantWriteError, BlockingIOError)


class Receiver(Protocol):
    def data_received(self, data: bytes) -> None: ...


class Stream:
    """One client's connection."""

    __slots__ = ("closing", "rank", "receiver", "server", "socket", "unsent", "used_s")

    def __init__(self, server: "GatewayServer", client: socket.socket) -> None:
        self.server = server
        self.socket = client
        self.receiver: Receiver | None = None
        """None until the handshake has ended."""
        self.rank = 0
        self.used_s = monotonic()
        self.unsent = b""
        self.closing = False

    def prove(self, rank: int) -> None:
        """Notes that the client has shown a token. When many wait to be read, lower ranks go first."""
        self.used_s = monotonic()
        self.server.keep(self)
        if rank != self.rank:
            self.server.watch(self, rank)

    def write(self, data: bytes) -> None:
        if not self.closing:
            was_waiting, self.unsent = bool(self.unsent), self.unsent + data
            self.flush(was_waiting)

    def flush(self, was_waiting: bool) -> None:
        try:
            while self.unsent:
                self.unsent = self.unsent[self.socket.send(self.unsent) :]
            if self.closing:
                self.socket.shutdown(socket.SHUT_WR)
        except _NOT_YET:
            pass
        except OSError:
            self.abort()
            return
        if len(self.unsent) > UNSENT_BYTES_MAX:
            self.abort()
        elif was_waiting != bool(self.unsent):
            self.server.watch(self, self.rank)

    def close(self) -> None:
        """What the client still sends is read and dropped, so that a reset does not destroy the answer."""
        if not self.closing:
            self.closing = True
            self.server.distrust(self)
            self.flush(bool(self.unsent))

    def abort(self) -> None:
        self.closing, self.unsent = True, b""
        self.server.drop(self)


class Listener(Protocol):
    def fileno(self) -> int: ...

    def accept(self) -> tuple[socket.socket, object]: ...

    def close(self) -> None: ...


def listen(host: str, port: int) -> list[socket.socket]:
    """A listening socket for each of the host's addresses. Raises `OSError`."""
    sockets = [
        socket.create_server(address, family=family, backlog=BACKLOG)
        for family, *_, address in set(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    ]
    for each in sockets:
        each.setblocking(False)
        each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # Its connections inherit it.
    return sockets


PassOn = Callable[[socket.socket, int], bool]
"""See `Frontends.pass_on`."""


def keep_all(*_: object) -> bool:
    return False


def connections_max() -> int:
    """How many connections a process can hold."""
    files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return files_max - min(FILES_SPARE, files_max // 2)


class GatewayServer:
    """Accepts connections from its creation until `close`.

    A client whose hello has the peers' mark goes to `on_peer` at once, with the hello unread. Any other is
    first offered to `pass_on`.
    """

    def __init__(
        self,
        listening: Sequence[Listener],
        context: ssl.SSLContext,
        receiver: Callable[[Stream], Receiver],
        on_peer: Callable[[socket.socket], None],
        pass_on: PassOn = keep_all,
        hellos_max: int = HELLOS_MAX,
        gather_s: float = 0.0,
    ) -> None:
        """With `gather_s`, the whole event loop sleeps so that it reads no more often than that."""
        self._gather_s = gather_s
        self._context, self._receiver, self._on_peer = context, receiver, on_peer
        self._pass_on, self._hellos_max = pass_on, min(hellos_max, connections_max() * 7 // 8)
        self._pass_again: asyncio.Handle | None = None
        self._loop = asyncio.get_running_loop()
        self._listening = listening
        self._selector = RankedSelector[Stream]()
        self._unproven = OrderedDict[Stream, None]()
        self._proven = OrderedDict[Stream, None]()
        """Both have the least recently used first."""
        self._hellos: deque[Stream] = deque()
        """Waiting for their handshakes, and so not in the selector. The newest goes first."""
        self._thread = ThreadPoolExecutor(1, "handshakes")
        self._answering = 0
        """Jobs that the thread has: one in progress, and the next."""
        self._readable: list[Stream] = []
        """Those of one rank. The next is last."""
        self._shook_s = self._crowded_s = float("-inf")
        self._progress = Signal()
        self._next_slice: asyncio.Handle | None = None
        self._paused = False
        self._files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._streams_max = connections_max()
        self._short_s = float("-inf")
        self.counters = Counter(link_connections=0, link_handshakes=0, link_evictions=0)
        self._sweeper = self._loop.call_later(SWEEP_S, self._sweep)
        self._accepting = False
        self._set_accepting(True)
        self._loop.add_reader(self._selector.fileno(), self._wake)

    @property
    def connections(self) -> int:
        return len(self._unproven) + len(self._proven)

    async def drained(self) -> None:
        """Returns once all that had reached this machine has been read, handshakes included."""
        since_s = monotonic()
        while self._hellos and self._hellos[0].used_s < since_s:
            await asyncio.sleep(FIRST_REQUEST_S)
        if (left_s := self._shook_s + FIRST_REQUEST_S - monotonic()) > 0:
            await asyncio.sleep(left_s)
        since_s = monotonic()
        while self._selector.served_until_s < since_s:
            self._schedule()
            await self._progress.wait(FIRST_REQUEST_S)

    def busy(self) -> bool:
        """Whether a slice has left requests unread, or handshakes are queueing."""
        return self._next_slice is not None or self.crowded()

    def pause(self, for_s: float) -> None:
        """Serves no gateway for this long, if they are queueing. Otherwise they cost too little to matter."""
        if self._listening and (self._next_slice or self._hellos):
            if self._next_slice:
                self._next_slice.cancel()
            self._loop.remove_reader(self._selector.fileno())
            self._next_slice, self._paused = self._loop.call_later(for_s, self._resume), True

    def _resume(self) -> None:
        self._next_slice, self._paused = None, False
        self._loop.add_reader(self._selector.fileno(), self._wake)
        self._slice()

    def crowded(self) -> bool:
        return monotonic() - self._crowded_s < CROWDED_MEMORY_S

    def problems(self) -> list[str]:
        if monotonic() - self._short_s > SHORTAGE_MEMORY_S:
            return []
        return [
            f"gateways' connections are being closed, as this process may open only {self._files_max} files; "
            "raise the hard limit (`ulimit -Hn`, or LimitNOFILE under systemd) to twice their number"
        ]

    def close(self) -> None:
        for handle in (self._sweeper, self._next_slice, self._pass_again):
            if handle:
                handle.cancel()
        for listening in self._listening:
            self._loop.remove_reader(listening.fileno())
            listening.close()
        for stream in [*self._hellos, *self._unproven, *self._proven]:
            stream.abort()
        self._listening, self._hellos = [], deque()
        self._thread.shutdown(wait=False)
        self._loop.remove_reader(self._selector.fileno())
        self._selector.close()

    def keep(self, stream: Stream) -> None:
        if stream in self._proven:
            self._proven.move_to_end(stream)
        elif self._unproven.pop(stream, False) is None:
            self._proven[stream] = None

    def distrust(self, stream: Stream) -> None:
        if self._proven.pop(stream, False) is None:
            self._admit(stream)

    def watch(self, stream: Stream, rank: int) -> None:
        events = selectors.EVENT_READ | (selectors.EVENT_WRITE if stream.unsent else 0)
        self._selector.unregister(stream.rank, stream.socket.fileno())
        self._selector.register(rank, stream.socket.fileno(), events, stream)
        stream.rank = rank

    def drop(self, stream: Stream) -> None:
        self._forget(stream)
        stream.receiver = None
        stream.socket.close()

    def _forget(self, stream: Stream) -> None:
        if self._proven.pop(stream, False) is None or self._unproven.pop(stream, False) is None:
            self._selector.unregister(stream.rank, stream.socket.fileno())

    def _admit(self, stream: Stream) -> None:
        stream.used_s = monotonic()
        self._unproven[stream] = None

    def _set_accepting(self, accepting: bool) -> None:
        for listening in self._listening if accepting != self._accepting else ():
            if accepting:
                self._loop.add_reader(listening.fileno(), self._accept, listening)
            else:
                self._loop.remove_reader(listening.fileno())
        self._accepting = accepting

    def _has_room(self) -> bool:
        """While many handshakes wait, no connection is closed for the sake of another that would wait too."""
        full = len(self._hellos) + self.connections >= self._streams_max
        return len(self._hellos) < (min(HANDSHAKES_A_JOB, self._hellos_max) if full else self._hellos_max)

    def _accept(self, listening: Listener) -> None:
        end_s = monotonic() + SLICE_S
        while monotonic() < end_s and self._has_room():
            try:
                client = listening.accept()[0]
            except BlockingIOError:
                break
            except OSError:
                self._evict()
                break
            if len(self._hellos) + self.connections >= self._streams_max:
                self._evict()
            self.counters["link_connections"] += 1
            client.setblocking(False)
            stream = Stream(self, client)
            if not self._sort_hello(stream):
                self._await_data(stream)
        self._answer_hellos()

    def _await_data(self, stream: Stream) -> None:
        self._selector.register(stream.rank, stream.socket.fileno(), selectors.EVENT_READ, stream)
        self._admit(stream)

    def _evict(self) -> None:
        """Closes the idlest connection. That is a gateway's spare one, to its second or third node."""
        self.counters["link_evictions"] += 1
        oldest = [next(iter(streams)) for streams in (self._unproven, self._proven) if streams]
        if stream := min(oldest, key=attrgetter("used_s"), default=None):
            if stream in self._proven and monotonic() - stream.used_s < IN_USE_S:
                self._short_s = monotonic()
            stream.abort()

    def _wake(self) -> None:
        if self._next_slice is None:
            if (left_s := self._selector.served_until_s + self._gather_s - monotonic()) > 0:
                sleep(left_s)
            self._slice()

    def _schedule(self, turns: int = 1) -> None:
        if self._listening and self._next_slice is None:
            self._next_slice = self._loop.call_soon(self._count_down, turns)

    def _count_down(self, turns: int) -> None:
        self._next_slice = None
        if turns > 1:
            self._schedule(turns - 1)
        else:
            self._slice()

    def _slice(self) -> None:
        end_s, readable = monotonic() + SLICE_S, self._readable
        while monotonic() < end_s:
            if not readable:
                readable += self._selector.next_rank()[::-1]
                self._progress.fire()
                if not readable:
                    break
            self._serve(readable.pop())
        else:
            self._schedule(TURNS_BETWEEN)
        self._answer_hellos()

    def _serve(self, stream: Stream) -> None:
        try:
            if stream.unsent:
                stream.flush(was_waiting=True)
            if (receiver := stream.receiver) is not None:
                if not (data := stream.socket.recv(READ_BYTES)):
                    stream.abort()
                elif not stream.closing:
                    receiver.data_received(data)
            elif isinstance(stream.socket, ssl.SSLSocket):
                self._shake_hands(stream, stream.socket)
            else:
                self._sort_hello(stream)
        except _NOT_YET:
            pass
        except (OSError, ValueError):  # The second is from a socket that was closed meanwhile.
            stream.abort()

    def _sort_hello(self, stream: Stream) -> bool:
        """Returns false if the client has yet to send anything."""
        try:
            hello = stream.socket.recv(2048, socket.MSG_PEEK)
        except BlockingIOError:
            return False
        except OSError:
            hello = b""
        self._forget(stream)
        if not hello or has_left(stream.socket):
            stream.abort()
        elif PEER_MARK.encode() in hello:
            self._on_peer(stream.socket)
        else:
            self._hellos.append(stream)
        return True

    def _answer_hellos(self) -> None:
        """Starts handshakes while reading keeps up. One is wasted if the request after it is not served."""
        if len(self._hellos) > CROWD:
            self._crowded_s = monotonic()
        while (
            not self._paused and self._pass_hellos_on() and self._answering < 2 and self._selector.keeps_up()
        ):
            streams = [self._hellos.pop() for _ in range(min(len(self._hellos), HANDSHAKES_A_JOB))]
            streams = list(filter(self._wrap, streams))
            self._answering, self._shook_s = self._answering + 1, monotonic()
            job = self._loop.run_in_executor(self._thread, _answer, streams)
            job.add_done_callback(partial(self._answered, streams))
        self._set_accepting(self._has_room())

    def _pass_hellos_on(self) -> bool:
        """Returns whether any are left for this process to answer."""
        try:
            while not self._pass_again and self._hellos:
                client = self._hellos[-1].socket
                if not (has_left(client) or self._pass_on(client, self.connections)):
                    return True
                self._hellos.pop().socket.close()
                self._shook_s = monotonic()
        except BlockingIOError:
            self._pass_again = self._loop.call_later(SLICE_S, self._retry_passing)
        return False

    def _retry_passing(self) -> None:
        self._pass_again = None
        self._answer_hellos()

    def _wrap(self, stream: Stream) -> bool:
        try:
            if has_left(stream.socket):
                raise ConnectionResetError
            stream.socket = self._context.wrap_socket(stream.socket, True, do_handshake_on_connect=False)
        except OSError:
            stream.abort()
        return not stream.closing

    def _answered(self, streams: list[Stream], _: object) -> None:
        self._answering, self._shook_s = self._answering - 1, monotonic()
        for stream in streams:
            if stream.closing or not self._listening:
                stream.abort()
            else:
                self._await_data(stream)
        self._answer_hellos()

    def _shake_hands(self, stream: Stream, secure: ssl.SSLSocket) -> None:
        if stream.closing:
            return
        secure.do_handshake()
        self.counters["link_handshakes"] += 1
        stream.receiver = self._receiver(stream)

    def _sweep(self) -> None:
        self._sweeper, now_s = self._loop.call_later(SWEEP_S, self._sweep), monotonic()
        while self._hellos and now_s - self._hellos[0].used_s > HELLO_S:
            self._hellos.popleft().abort()
        self._answer_hellos()
        if self.crowded():
            return
        if now_s - self._selector.served_until_s > SWEEP_S and (self._readable or self._selector.any_ready()):
            return  # This process was held up, so the silence may be its own.
        for streams, limit_s in ((self._unproven, UNPROVEN_S), (self._proven, IDLE_S)):
            while streams and now_s - (oldest := next(iter(streams))).used_s > limit_s:
                oldest.abort()


def _answer(streams: list[Stream]) -> None:
    """Makes the costly first step of each handshake, on another thread."""
    for stream in streams:
        try:
            cast(ssl.SSLSocket, stream.socket).do_handshake()
        except _NOT_YET:
            pass
        except OSError:
            stream.closing = True
