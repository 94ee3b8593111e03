"""A standard trial with stand-ins for the gateways, so cheap that they can share the nodes' own six cores.

    python benchmarks/scale/bare.py TRIAL DIR [--transport https]

It is for profiling nodes, and for timing a change against the one before. The stand-ins send datagrams or
keep two TLS connections. They hedge and fail over, but have no spool or clock check, and no answer is
checked. Use `rows.py` for results. DIR keeps the site and its reports for later runs.
"""

import contextlib
import gc
import heapq
import itertools
import os
import pickle
import select
import shutil
import socket
import ssl
import time
from collections import Counter
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import numpy as np
import typer
from rows import TRIALS

from vicinal.core.bounds.estimates import Reason
from vicinal.core.process import usable_cores
from vicinal.core.quantities.channels import has_leq
from vicinal.core.reports import coap
from vicinal.core.reports.report import FORMAT, PLAIN_FORMAT, Batch, Outcome, Receipt, Report
from vicinal.gateway.uplink.http import CONNECT_S_MAX
from vicinal.gateway.uplink.oscore_client import OscoreClient
from vicinal.live.harness import prepare
from vicinal.live.scenario import Scene, Story
from vicinal.results import codec
from vicinal.site import paths
from vicinal.site.auth.bearer import sender_id, token_proof
from vicinal.site.auth.node_key import NodeKey
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.site import Site
from vicinal.storage.reader import BlockReader
from vicinal.testing.bench.city import MeasuredCity
from vicinal.testing.bench.costs import Costs
from vicinal.testing.bench.fault import Fault, Transport
from vicinal.testing.bench.light import ACKS
from vicinal.testing.bench.outcome import Records, gather_stored
from vicinal.testing.bench.run import LOSS, plan_fault, share_cores

GATEWAYS_A_PROCESS = 5000
LEAD_IN_S, MINUTES = 40, 1.2
HEDGE_S, RETRY_S, LOSSY_DELAY_S = 3.0, 1.0, 0.1
DATAGRAM_HEDGE_S, RESEND_S, REFUSED_S, SOCKETS = 1.5, 0.7, 15.0, 64
SOCKET_S = 0.002
"""The pause after each pass over the sockets, which makes the next one longer and so cheaper."""
HEAD = b"POST /v1/reports HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %b\r\nContent-Length: %d\r\n\r\n%b"
_IP_BIND_ADDRESS_NO_PORT = 24
encode, decode_receipt = msgspec.msgpack.encode, msgspec.msgpack.Decoder(Receipt).decode


def record(site: Site, story: Story) -> None:
    """Writes, for each process, its gateways' credentials and the arrays of their reports."""
    city = site.plans[0].city
    scene, order, made = Scene(story, city, 0, 0), np.concatenate(city.members), []
    owner, loud = city.gateway[order], has_leq(site.shared.kinds)[city.kind[order]]

    def cut(values: np.ndarray, sizes: np.ndarray) -> list[bytes]:
        data, ends = values.tobytes(), np.r_[0, np.cumsum(sizes).astype(int) * values.itemsize].tolist()
        return [data[first:end] for first, end in itertools.pairwise(ends)]

    for number in story.played:
        frame = scene.frame(story.measured.start + number)
        truth, count = frame.truth[order], (~frame.dropped[order]).sum(axis=1).clip(1).astype("<u2")
        part, leq = count < story.timing.readings, 10 * np.log10((10 ** (truth[loud] / 10)).mean(axis=1))
        sizes = np.bincount(owner * 3 + city.kind[order], part, 3 * len(city.gateway_ids)).astype(int)
        triangles = [(np.eye(n)[np.tril_indices(n)] / 100).astype("<f4").tobytes() for n in range(60)]
        columns = (
            cut(count, np.bincount(owner)),
            cut(truth.mean(axis=1).astype("<f4"), np.bincount(owner)),
            cut(leq.astype("<f4"), np.bincount(owner, loud)),
            [b""] * len(city.gateway_ids),
            [b"".join(map(triangles.__getitem__, each)) for each in sizes.reshape(-1, 3).tolist()],
            cut(np.full((part & loud).sum(), 0.5, "<f4"), np.bincount(owner, part & loud)),
        )
        made.append(list(map(encode, zip(*columns, strict=True))))
    keys = {node.name: NodeKey(paths.node_key(site.path, node.name)) for node in site.settings.nodes}

    def secrets_by_port(file: GatewayFile) -> dict[int, bytes]:
        return {link.port: keys[link.name].secret(token_proof(file.token)).value for link in file.links}

    files = (GatewayFile.load(site.path, name, site.settings) for name in city.gateway_ids)
    gateways = [
        (f.roster.gateway, f.roster.digest(), f.token.encode(), secrets_by_port(f), arrays)
        for f, arrays in zip(files, zip(*made, strict=True), strict=True)
    ]
    for number in range(processes := -(-len(gateways) // GATEWAYS_A_PROCESS)):
        (site.path / f"bare{number}.pickle").write_bytes(pickle.dumps(gateways[number::processes]))


class StandIn:
    def __init__(self, name: str, digest: int, token: bytes, secrets: dict, arrays: list[bytes]) -> None:
        self.name, self.digest, self.token, self.secrets, self.arrays = name, digest, token, secrets, arrays
        self.ports = list(secrets)
        self.lines: dict[int, Line] = {}
        self.unsent: dict[int, bytes] = {}
        self.schedule, self.acknowledged, self.turn = 0, None, 0


class Line:
    """One connection. `windows` are those of the request that is under way."""

    def __init__(self, gateway: StandIn, port: int) -> None:
        self.gateway, self.port, self.socket = gateway, port, socket.socket()
        self.windows, self.secure = None, False
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.bind((f"127.1.{os.getpid() >> 8 & 255}.{os.getpid() & 255}", 0))
        self.socket.connect_ex(("127.0.0.1", port))

    def is_shaking_hands(self) -> bool:
        return isinstance(self.socket, ssl.SSLSocket) and not self.secure


class Fleet:
    def __init__(self, story: Story, gateways: list[StandIn]) -> None:
        self.story, self.gateways, self.acks, self.events = story, gateways, {}, Counter()
        self.dark, self.late, self.live = set(story.dark), set(story.late), 0
        self.poll, self.lines, self.timers, self.order = select.epoll(), {}, [], itertools.count()
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.check_hostname, self.tls.verify_mode = False, ssl.CERT_NONE
        self.tls.minimum_version = ssl.TLSVersion.TLSv1_3
        self.tls.set_ecdh_curve("X25519")

    def at(self, due_s: float, *call: object) -> None:
        heapq.heappush(self.timers, (due_s, next(self.order), call))

    def run_until(self, end_s: float) -> None:
        while (now_s := time.time()) < end_s:
            while self.timers and self.timers[0][0] <= now_s:
                call, *arguments = heapq.heappop(self.timers)[2]
                call(*arguments)
            next_s = min(self.timers[0][0], end_s) if self.timers else end_s
            for descriptor, _ in self.poll.poll(max(next_s - time.time(), 0)):
                if line := self.lines.get(descriptor):
                    self.attempt(line, self.advance)
            time.sleep(SOCKET_S)

    def play(self, number: int) -> None:
        story, close_s = self.story, self.story.at_s(number + 1)
        self.run_until(close_s - 3)
        print(number, dict(self.events), flush=True)
        window, self.events = story.measured.start + number, Counter()
        for gateway in self.gateways:
            if gateway.name in self.dark and number in range(*story.dark_span):
                self.hang_up(gateway)
                continue
            arrays = msgspec.msgpack.decode(gateway.arrays[number + story.lead_in])
            gateway.unsent[window] = encode(
                Report(PLAIN_FORMAT, gateway.name, window, gateway.digest, *arrays)
            )
            if not (gateway.name in self.late and number in range(*story.late_span)):
                self.at(close_s + LOSSY_DELAY_S * bool(arrays[4]), self.deliver, gateway, window, 0)
            if story.reconnect_s and story.timing.window_at(story.reconnect_s) == window:
                self.at(story.reconnect_s, self.hang_up, gateway)
            elif len(gateway.unsent) == 1 and (gateway.digest + number) % 3 == 0:
                for port in [port for port in gateway.ports[:2] if port not in gateway.lines][:1]:
                    self.at(close_s + 3 + gateway.digest % 500 / 100, self.probe, gateway, port)
        self.run_until(close_s)
        self.live = window

    def deliver(self, gateway: StandIn, window: int, turn: int) -> None:
        if window in gateway.unsent and window >= self.live:
            ports, gateway.turn = sorted(gateway.ports, key=lambda port: port not in gateway.lines), turn
            if turn > 3 or not any(line.is_shaking_hands() for line in gateway.lines.values()):
                self.ask(gateway, ports[turn % len(ports)], [window])
            elif not turn:
                self.ask(gateway, ports[0], [window])
            self.at(time.time() + HEDGE_S, self.deliver, gateway, window, turn + 1)

    def probe(self, gateway: StandIn, port: int) -> None:
        if self.live not in gateway.unsent:
            self.ask(gateway, port, [])

    def drain(self, gateway: StandIn, port: int) -> None:
        if backlog := [window for window in gateway.unsent if window < self.live]:
            self.ask(gateway, port, backlog)

    def ask(self, gateway: StandIn, port: int, windows: list[int]) -> None:
        if (line := gateway.lines.get(port)) is None:
            line = gateway.lines[port] = Line(gateway, port)
            self.lines[line.socket.fileno()] = line
            self.poll.register(line.socket, select.EPOLLOUT)
            self.at(time.time() + CONNECT_S_MAX, self.give_up, line)
            self.events["dials"] += 1
        if line.windows is None:
            line.windows = windows
            if line.secure:
                self.attempt(line, self.post)

    def give_up(self, line: Line) -> None:
        if not isinstance(line.socket, ssl.SSLSocket) and line.socket.fileno() >= 0:
            self.close(line)

    def post(self, line: Line) -> None:
        body = self.batch(line)
        line.socket.write(HEAD % (line.gateway.token, len(body), body))

    def batch(self, line: Line, **more: float) -> bytes:
        gateway = line.gateway
        line.windows = [window for window in line.windows if window in gateway.unsent]
        reports = [gateway.unsent[window] for window in line.windows]
        known = {"schedule": gateway.schedule, "steady": True, "acknowledged": gateway.acknowledged}
        return encode(Batch(gateway.name, time.time(), reports, plan=1, format=FORMAT, **known, **more))

    def attempt(self, line: Line, step) -> None:
        try:
            step(line)
        except ssl.SSLWantReadError:
            pass
        except OSError as error:
            self.events[repr(error)] += 1
            self.close(line)
            self.fail_over(line, line.windows)

    def advance(self, line: Line) -> None:
        if line.secure:
            if not (answer := line.socket.read(1 << 14)):
                raise ConnectionResetError
            return self.settle(line, answer.partition(b"\r\n\r\n")[2])
        if not isinstance(line.socket, ssl.SSLSocket):
            line.socket.getpeername()
            line.socket = self.tls.wrap_socket(line.socket, do_handshake_on_connect=False)
            self.poll.modify(line.socket, select.EPOLLIN)
        line.socket.do_handshake()
        line.secure = True
        self.events["handshakes"] += 1
        return None if line.windows is None else self.post(line)

    def settle(self, line: Line, answer: bytes) -> None:
        gateway, windows, line.windows = line.gateway, line.windows, None
        receipt = None if answer[:1].isascii() else decode_receipt(answer)
        self.events[(receipt.detail or "receipts") if receipt else answer] += 1
        if not receipt or Outcome.RETRY in receipt.outcomes:
            self.at(time.time() + 3 * RETRY_S, self.drain, gateway, line.port)
            return self.fail_over(line, windows)
        gateway.schedule = receipt.schedule.number if receipt.schedule else gateway.schedule
        for window in windows:
            if gateway.unsent.pop(window, None) and gateway.name not in self.late:
                self.acks.setdefault(window, []).append(time.time() - self.story.timing.close_s(window))
            gateway.acknowledged = window, receipt.now_s
        for other in [each for each in gateway.lines.values() if not each.secure]:
            self.close(other)
        return self.at(time.time() + RETRY_S, self.drain, gateway, line.port) if gateway.unsent else None

    def fail_over(self, line: Line, windows: list[int] | None) -> None:
        gateway = line.gateway
        if windows == [self.live] and gateway.turn < len(gateway.ports):
            gateway.turn += 1
            self.ask(gateway, next(p for p in [*gateway.lines, *gateway.ports] if p != line.port), windows)

    def hang_up(self, gateway: StandIn) -> None:
        for line in list(gateway.lines.values()):
            self.close(line)

    def close(self, line: Line) -> None:
        self.lines.pop(line.socket.fileno(), None)
        del line.gateway.lines[line.port]
        line.socket.close()


class DatagramLine:
    """A security context. `windows` are those of the request that is under way."""

    secure = True

    def __init__(self, gateway: StandIn, port: int) -> None:
        self.gateway, self.port, self.windows, self.answered_s = gateway, port, None, 0.0
        self.client = OscoreClient(gateway.secrets[port], sender_id(token_proof(gateway.token.decode())))
        self.request = self.body = self.blocks = b""


class DatagramFleet(Fleet):
    """Its gateways share sockets, and tell their answers apart by CoAP's token."""

    def __init__(self, story: Story, gateways: list[StandIn]) -> None:
        super().__init__(story, gateways)
        self.sockets, self.waiting, self.refused_s = {}, {}, Counter()

    def deliver(self, gateway: StandIn, window: int, turn: int) -> None:
        if window in gateway.unsent and window >= self.live:
            ports = sorted(gateway.ports, key=lambda port: time.time() - self.refused_s[port] < REFUSED_S)
            gateway.turn = turn
            self.ask(gateway, ports[turn % len(ports)], [window])
            self.at(time.time() + DATAGRAM_HEDGE_S, self.deliver, gateway, window, turn + 1)

    def ask(self, gateway: StandIn, port: int, windows: list[int]) -> None:
        line = gateway.lines.get(port) or gateway.lines.setdefault(port, DatagramLine(gateway, port))
        if line.windows != [self.live] or windows == [self.live]:
            line.windows = windows[-max(1, 800 // len(gateway.arrays[0]) // 2) :]
            self.post(line)

    def post(self, line: DatagramLine, block: bytes = b"") -> None:
        if not block:
            line.body, line.blocks = self.batch(line, echo_held_s=time.time() - line.answered_s), b""
        self.waiting.pop(line.request[2:8], None)
        line.request = line.client.request(line.body, block)
        self.waiting[line.request[2:8]] = line
        self.transmit(line, line.request, RESEND_S)

    def transmit(self, line: DatagramLine, request: bytes, gap_s: float) -> None:
        if request[2:8] not in self.waiting or gap_s > 4 * RESEND_S:
            return
        if (udp := self.sockets.get(key := (line.port, line.gateway.digest % SOCKETS))) is None:
            udp = self.sockets[key] = socket.socket(type=socket.SOCK_DGRAM)
            udp.setblocking(False)
            udp.connect(("127.0.0.1", line.port))
            self.lines[udp.fileno()] = udp
            self.poll.register(udp, select.EPOLLIN)
        self.events["datagrams"] += 1
        self.attempt(udp, lambda udp: udp.send(request))
        self.at(time.time() + gap_s, self.transmit, line, request, 2 * gap_s)

    def attempt(self, udp: socket.socket, step) -> None:
        try:
            step(udp)
        except BlockingIOError:
            pass
        except ConnectionRefusedError:
            self.refused_s[udp.getpeername()[1]] = time.time()

    def advance(self, udp: socket.socket) -> None:
        while data := udp.recv(2000):
            if (line := self.waiting.pop(data[2:8], None)) and (answer := line.client.hear(data)):
                line.answered_s, line.blocks = time.time(), line.blocks + answer.body
                if answer.code == coap.UNAUTHORIZED or answer.next_block:
                    self.post(line, answer.next_block)
                else:
                    self.settle(line, coap.expanded(line.blocks))

    def hang_up(self, gateway: StandIn) -> None:
        """A context outlasts the network."""


def send(site: str, story: Story, folder: str, name: str) -> None:
    gc.disable()
    fleet = (Fleet if story.https else DatagramFleet)(
        story, [StandIn(*each) for each in pickle.loads(Path(site, f"{name}.pickle").read_bytes())]
    )
    fleet.gateways.sort(key=lambda gateway: gateway.digest)
    for number in story.played:
        fleet.at(
            story.at_s(number) + 5.5, lambda: Path(folder, f"{name}.{ACKS}").write_bytes(encode(fleet.acks))
        )
        fleet.play(number)
    fleet.run_until(story.end_s + 3600)


def overloaded(live: MeasuredCity, window: int) -> int:
    """How many sensors' results of the window are unknown for want of time, on the last node's disk."""
    count = 0
    for cell in live.cells:
        with contextlib.closing(BlockReader(live.node_data(live.nodes[-1]), cell.id)) as reader:
            if value := reader.value(window):
                count += (codec.decode(value.summary, value.detail).sensors.reason == Reason.OVERLOADED).sum()
    return int(count)


def main(name: str, folder: Path, transport: Transport = Transport.AUTO, gateways: int = 0) -> None:
    trial, os.environ["PYTHONPATH"] = (
        TRIALS[name],
        f"{os.environ.get('PYTHONPATH', '')}:{Path(__file__).parent}",
    )
    if not folder.exists():
        options = {"sensors_per_gateway": trial.sensors_per_gateway, "lead_in_s": LEAD_IN_S, "light": True}
        story = prepare(folder, gateways or trial.gateways, MINUTES, history=0, loss=LOSS, **options)
        record(Site.open(folder), story.starting(time.time()))
    ways = {"reconnect": trial.fault == Fault.RECONNECT, "https": transport == Transport.HTTPS}
    msgspec.structs.replace(Story.load(folder), **ways).save(folder)
    shutil.rmtree(folder / "data", ignore_errors=True)
    with MeasuredCity(folder) as live:
        story, unknown = live.story, []
        for file in folder.glob("bare*.pickle"):
            live.start(file.stem, "bare:send", str(folder), story, str(live.records), file.stem)
        live.start_nodes(live.nodes, share_cores(live.nodes, trial.cores, usable_cores())[0])
        live.start_clients(trial.reads)
        plan_fault(live, trial.fault, live.nodes[0])
        for window in story.measured:
            live.agenda.add(
                story.timing.close_s(window) + 9, lambda w=window: unknown.append(overloaded(live, w))
            )
        with Costs(live, live.nodes) as costs:
            live.play()
        waits = sorted((wait.window, wait.sensor_s or np.inf) for wait in Records.load(live.records).waits)
        waits_s, central = np.reshape([wait_s for _, wait_s in waits], (story.windows, -1)), costs.central()
        print("stored", gather_stored(live.records, story), "overloaded", unknown)
        print("median waits", np.median(waits_s, axis=1).round(2), "worst", waits_s.max(axis=1).round(2))
        print(f"{central.core_s_per_window:.2f} core-s a window, {central.memory_mb / 3e3:.2f} GB a node")


if __name__ == "__main__":
    typer.run(main)
