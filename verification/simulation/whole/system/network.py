"""TCP and UDP between simulated machines.

A program's socket is one end of a real socket pair, so TLS and selectors work on it as they are. The network
holds the other end, and carries bytes from there when the seed and the faults say. All machines share one
range of ports, and no packet leaves the process.
"""

import errno
import itertools
import socket
from collections import deque
from contextlib import suppress
from socket import _socket

LATENCY_S = 3e-4
RETRANSMIT_S = 0.2
FULL_BUFFER_S = 0.01
PORT_BYTES = 4
"""A datagram crosses its socket pair behind its sender's port."""
SIZE_STEP = 4096
"""Bandwidth is charged in such steps, since the length of a TLS handshake is not the seed's to decide."""


class Network:
    """Its faults are set as those of `vicinal.testing.chaos.network`, with the same `Condition`s."""

    def __init__(self, kernel):
        self.kernel = kernel
        self.bound = {}
        self.ports = itertools.count(40_000)
        self.latency_s = LATENCY_S * kernel.random.choice((1, 1, 5, 30))
        self.conditions = {}
        self.flows = {}
        self.link_datagrams = 0
        """How many were sent between gateways and nodes."""

    def set_conditions(self, conditions, reset=False):
        """`reset` ends the connections that the old conditions struck."""
        for flow in list(self.flows):
            if reset and flow.way in self.conditions:
                flow.reset()
        self.conditions = conditions
        for flow in self.flows:
            flow.send_next()

    def power_on(self, machine):
        machine.powered = True
        self.set_conditions(self.conditions)

    def blocks(self, sender, receiver, opened):
        """`opened` is the way in which the connection was made."""
        if not (sender.powered and receiver.powered):
            return True
        this, first = self.conditions.get((sender.party, receiver.party)), self.conditions.get(opened)
        return bool((this and this.cut) or (first and first.barred))

    def delay_s(self, way, size):
        """None if the connection is to be reset."""
        chance = self.kernel.random.random
        delay_s = self.latency_s * (0.5 + chance())
        if condition := self.conditions.get(way):
            if chance() < condition.loss / 10:
                return None
            delay_s += condition.delay_s * (0.5 + chance())
            delay_s += size // SIZE_STEP * SIZE_STEP / condition.bytes_per_s
            timeout_s = RETRANSMIT_S
            while chance() < condition.loss:
                delay_s, timeout_s = delay_s + timeout_s, 2 * timeout_s
        return delay_s

    def connect(self, client, port, then):
        if not client.is_open():
            return
        listener = self.bound.get((socket.SOCK_STREAM, port))
        here = client.process.machine
        there = listener.process.machine if listener else here
        way = here.party, there.party
        if self.blocks(here, there, way) or self.blocks(there, here, way):
            self.kernel.after(RETRANSMIT_S, self.connect, client, port, then)
            return
        if accepted := bool(listener and listener.is_open() and listener.queue is not None):
            server = listener.enqueue(client)
            out, back = _Flow(self, client, server, way), _Flow(self, server, client, way)
            out.opposite, back.opposite = back, out
        self.kernel.after(self.delay_s(way[::-1], 0) or RETRANSMIT_S, then, accepted)

    def send_datagram(self, sender, data, port):
        """A gateway's socket to a node is connected. Others are radios, which no fault of links strikes."""
        if not (receiver := self.bound.get((socket.SOCK_DGRAM, port))) or not (
            sender._peer or receiver._peer
        ):
            self.kernel.after(LATENCY_S, self.deliver_datagram, data, 0, port)
            return
        self.link_datagrams += 1
        here, chance = sender.process.machine, self.kernel.random.random
        way, delays_s = (here.party, receiver.process.machine.party), [0.0]
        if condition := self.conditions.get(way):
            delays_s = condition.datagram_delays_s(len(data), chance)
            if sender._peer and chance() < condition.rebind:
                del self.bound[socket.SOCK_DGRAM, sender._address[1]]
                sender.bind(("127.0.0.1", next(self.ports)))
        route = here, receiver.process.machine, way if sender._peer else way[::-1]
        for delay_s in delays_s:
            delay_s += self.latency_s * (0.5 + chance())
            self.kernel.after(delay_s, self.deliver_datagram, data, sender._address[1], port, route)

    def deliver_datagram(self, data, from_port, port, route=None):
        receiver = self.bound.get((socket.SOCK_DGRAM, port))
        if receiver and receiver.is_open() and not (route and self.blocks(*route)):
            with suppress(OSError):
                receiver.far_end.send(from_port.to_bytes(PORT_BYTES) + data)


class _Flow:
    """One direction of a connection. An empty chunk is the end of the stream."""

    def __init__(self, network, sender, receiver, opened):
        self._network, self._opened = network, opened
        self._source, self._sink = sender.far_end, receiver.far_end
        self._machines = sender.process.machine, receiver.process.machine
        self.way = tuple(machine.party for machine in self._machines)
        self._boots = [machine.booted_s for machine in self._machines]
        self.opposite = None
        self._chunks, self._travelling, self._ended = deque(), False, False
        network.flows[self] = None
        network.kernel.watch(self._source.fileno(), self._take)

    def reset(self):
        for flow in self, self.opposite:
            if self._network.flows.pop(flow, False) is None:
                self._network.kernel.unwatch(flow._source.fileno())
                flow._source.close()
                flow._chunks.clear()

    def send_next(self):
        if self._chunks and not self._travelling:
            self._travelling = True
            delay_s = self._network.delay_s(self.way, len(self._chunks[0]))
            self._network.kernel.after(delay_s or 0.0, self.reset if delay_s is None else self._arrive)

    def _take(self):
        chunks = self._chunks
        while not self._ended:
            try:
                data = self._source.recv(1 << 16)
            except BlockingIOError:
                break
            except OSError:
                data = b""
            self._ended = not data
            if data and len(chunks) > self._travelling:
                chunks[-1] += data
            else:
                chunks.append(data)
        self.send_next()

    def _arrive(self):
        self._travelling = False
        if not self._chunks or self._network.blocks(*self._machines, self._opened):
            return
        data = self._chunks.popleft()
        try:
            if self._boots != [machine.booted_s for machine in self._machines]:
                raise ConnectionResetError
            if data:
                data = data[self._sink.send(data) :]
            else:
                self._sink.shutdown(socket.SHUT_WR)
        except BlockingIOError:
            pass
        except OSError:
            self.reset()
            return
        if data:
            self._chunks.appendleft(data)
            self._travelling = True
            self._network.kernel.after(FULL_BUFFER_S, self._arrive)
        elif self._ended and self.opposite._ended and not (self._chunks or self.opposite._chunks):
            self.reset()
        self.send_next()


class Socket(socket.socket):
    """In place of `socket.socket`. One that is made around a descriptor is left as it is."""

    network = None

    def __new__(cls, family=socket.AF_INET, type=socket.SOCK_STREAM, proto=0, fileno=None, process=None):
        return super().__new__(cls) if fileno is None else cls.__base__(fileno=fileno)

    def __init__(self, family=socket.AF_INET, type=socket.SOCK_STREAM, proto=0, fileno=None, process=None):
        near, self.far_end = _socket.socketpair(socket.AF_UNIX, type)
        super().__init__(family, type, 0, near.detach())
        self.far_end.setblocking(False)
        self.process = process or self.network.kernel.process
        self._hang_up = _HangUp(self.far_end)
        self.process.at_exit[self._hang_up] = None
        self.queue = None
        self._address, self._peer = ("127.0.0.1", next(self.network.ports)), None

    def is_open(self):
        return self.fileno() >= 0 and self._hang_up in self.process.at_exit

    def close(self):
        self.process.at_exit.pop(self._hang_up, None)
        while self.queue:
            self.queue.pop().close()
        super().close()

    def bind(self, address):
        self._address = address[0], address[1] or self._address[1]
        key = self.type, self._address[1]
        if key in self.network.bound and self.network.bound[key].is_open():
            raise OSError(errno.EADDRINUSE, "Address already in use")
        self.network.bound[key] = self

    def listen(self, backlog=0):
        self.queue = self.queue or deque()

    def enqueue(self, client):
        server = Socket(process=self.process)
        server._address, server._peer = self._address, client._address
        self.queue.append(server)
        if len(self.queue) == 1:
            self.far_end.send(b".")
        return server

    def accept(self):
        if len(self.queue) <= 1:
            self.recv(1)
        server = self.queue.popleft()
        return server, server._peer

    def dial(self, address, then):
        """Calls `then` with whether the connection was accepted."""
        self._peer, network = address, self.network
        network.kernel.after(network.latency_s, network.connect, self, address[1], then)

    def connect(self, address):
        if self.type != socket.SOCK_DGRAM:
            raise NotImplementedError("only an event loop can open a simulated connection")
        self._peer = address
        self.bind(self._address)

    def send(self, data, *flags):
        return self.sendto(data, self._peer) if self.type == socket.SOCK_DGRAM else super().send(data, *flags)

    def sendto(self, data, address):
        self.network.send_datagram(self, bytes(data), address[1])
        return len(data)

    def recv(self, size, *flags):
        return self.recvfrom(size)[0] if self.type == socket.SOCK_DGRAM else super().recv(size, *flags)

    def recvfrom(self, size):
        data = super().recv(PORT_BYTES + size)
        return data[PORT_BYTES:], ("127.0.0.1", int.from_bytes(data[:PORT_BYTES]))

    def getsockname(self):
        return self._address

    def getpeername(self):
        if self._peer is None:
            raise OSError(errno.ENOTCONN, "Transport endpoint is not connected")
        return self._peer

    def setsockopt(self, *_):
        pass


class _HangUp:
    """Ends a dead process's connection. It does not keep the socket from being collected."""

    def __init__(self, far_end):
        self._far_end = far_end

    def __call__(self):
        with suppress(OSError):
            self._far_end.shutdown(socket.SHUT_RDWR)
