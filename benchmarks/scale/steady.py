"""Times a report's steady intake on three real nodes, Paxos included, in CPU microseconds on all three.

    python benchmarks/scale/steady.py DIR [--https] [--gateways N]

The nodes have their sockets, front ends, peers and disks, but no workers or read process, and blocks of
1 kB. Stand-ins send real reports within half a second of each close, and count the receipts. DIR keeps the
site for later runs. A site has the level of the release that made it, so give each release a DIR of its own.
"""

import asyncio
import contextlib
import gc
import os
import pickle
import select
import shutil
import signal
import socket
import ssl
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import psutil
import typer
import uvloop

from vicinal.core.process import raise_file_limit, usable_cores
from vicinal.core.reports.report import FORMAT, Batch, Outcome, Receipt, decode_report
from vicinal.live.harness import prepare
from vicinal.node import node as central
from vicinal.node.reads import ReadProcess
from vicinal.node.workers.inheritance import InheritingBuilder
from vicinal.site.auth.bearer import token_proof
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.site import Site
from vicinal.testing.bench import tape

SPREAD_S, STEPS, RECEIPTS_S = 0.5, 100, 4.0
GATEWAYS_A_PROCESS, GATEWAYS_A_SOCKET, DIALS_AT_ONCE = 12_500, 100, 64
HEAD = b"POST /v1/reports HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %b\r\nContent-Length: %d\r\n\r\n%b"
encode, decode_receipt = msgspec.msgpack.encode, msgspec.msgpack.Decoder(Receipt).decode


def make_site(folder: Path, gateways: int, sensors_each: int) -> None:
    """One gateway in a hundred makes reports, with 2% of readings lost. Those with its kinds borrow them."""
    options = {"sensors_per_gateway": sensors_each, "history": 0, "lead_in_s": 0, "light": True, "loss": 0.02}
    story = prepare(folder, gateways, 2, **options).starting(time.time())
    site, alike, made = Site.open(folder), defaultdict(list), defaultdict(list)
    files = [GatewayFile.load(folder, name, site.settings) for name in site.plans[0].city.gateway_ids]
    for file in files:
        alike[file.roster.kinds].append(file)
    lenders = {each.roster.gateway: each for some in alike.values() for each in some[: 1 + len(some) // 100]}
    for window in list(tape._make(story, list(lenders.values())))[-6:]:
        for one in window:
            made[lenders[one.gateway].roster.kinds].append(one.report)
    rows = [
        (f.roster.gateway, f.roster.digest(), f.token, f.links[0].name, f.links[0].port, made[f.roster.kinds])
        for f in files
    ]
    (folder / "steady.pickle").write_bytes(pickle.dumps(sorted(rows, key=lambda row: row[1])))


def run_node(folder: Path, name: str) -> None:
    async def wait(*_: object) -> None:
        await asyncio.Event().wait()

    async def build(*_: object) -> tuple[bytes, bytes]:
        return bytes(500), bytes(500)

    async def run() -> None:
        (data := (site := Site.open(folder)).data_dir(name)).mkdir(parents=True)
        node = central.Node(site, name, data)
        gc.freeze()
        gc.set_threshold(*central.GC_THRESHOLDS)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, lambda: print(node._ingest.counters))
        await node.run()

    ReadProcess.run = InheritingBuilder.run = central.Notifier.run = wait
    InheritingBuilder.build, InheritingBuilder.ready, central.Notifier.committed = build, True, Mock()
    sys.setswitchinterval(central.SWITCH_INTERVAL_S)
    uvloop.run(run())


class StandIn:
    def __init__(
        self, name: str, digest: int, token: str, node: str, port: int, reports: list[bytes]
    ) -> None:
        self.name, self.digest, self.token, self.node, self.port = name, digest, token, node, port
        self.reports, self.known, self.answered_s = reports, {"schedule": 1}, 0.0

    def batch(self, window: int, sent_s: float, **fields: float) -> bytes:
        lent = decode_report(self.reports[(self.digest + window) % len(self.reports)])
        report = encode(msgspec.structs.replace(lent, gateway=self.name, roster=self.digest, window=window))
        return encode(
            Batch(self.name, sent_s, [report], plan=1, format=FORMAT, steady=True, **self.known, **fields)
        )

    def settle(self, window: int, answer: bytes) -> bool:
        if answer[:1].isascii():
            return False
        receipt = decode_receipt(answer)
        self.known["schedule"] = receipt.schedule_number
        if stored := receipt.outcomes == [Outcome.STORED]:
            self.known["acknowledged"] = window, receipt.now_s
        return stored


class Https:
    def __init__(self, _: Path, gateways: list[StandIn]) -> None:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        source = f"127.1.{os.getpid() >> 8 & 255}.{os.getpid() & 255}", 0

        def connect(each: StandIn) -> ssl.SSLSocket:
            plain = socket.create_connection(("127.0.0.1", each.port), None, source)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            each.socket = tls.wrap_socket(plain)
            body = encode(Batch(each.name, time.time(), []))
            each.socket.write(HEAD % (each.token.encode(), len(body), body))
            each.socket.read(1 << 14)
            each.socket.setblocking(False)
            return each.socket

        with ThreadPoolExecutor(DIALS_AT_ONCE) as pool:
            self.sockets = list(pool.map(connect, gateways))
        self._owners = {each.socket: each for each in gateways}

    def request(self, gateway: StandIn, window: int, sent_s: float) -> bytes:
        body = gateway.batch(window, sent_s)
        return HEAD % (gateway.token.encode(), len(body), body)

    def opened(self, source: socket.socket, data: bytes) -> tuple[StandIn, bytes]:
        return self._owners[source], data.partition(b"\r\n\r\n")[2]


class Datagrams:
    def __init__(self, folder: Path, gateways: list[StandIn]) -> None:
        from vicinal.gateway.uplink.oscore_client import OscoreClient
        from vicinal.site import paths
        from vicinal.site.auth.bearer import sender_id
        from vicinal.site.auth.node_key import NodeKey

        self.sockets, self._asking = [], {}
        for node in {each.node for each in gateways}:
            key = NodeKey(paths.node_key(folder, node))
            for number, each in enumerate(each for each in gateways if each.node == node):
                if number % GATEWAYS_A_SOCKET == 0:
                    self.sockets.append(socket.socket(type=socket.SOCK_DGRAM))
                    self.sockets[-1].connect(("127.0.0.1", each.port))
                each.socket, proof = self.sockets[-1], token_proof(each.token)
                each.client = OscoreClient(key.secret(proof).value, sender_id(proof))
                each.socket.send(each.client.request(b""))
                each.client.hear(each.socket.recv(1 << 11))
        for each in self.sockets:
            each.setblocking(False)

    def request(self, gateway: StandIn, window: int, sent_s: float) -> bytes:
        data = gateway.client.request(gateway.batch(window, sent_s, echo_held_s=sent_s - gateway.answered_s))
        self._asking[data[2:8]] = gateway
        return data

    def opened(self, _: socket.socket, data: bytes) -> tuple[StandIn, bytes]:
        gateway = self._asking.pop(data[2:8])
        answer = gateway.client.hear(data)
        return gateway, answer.body if answer else b"too late"


def run_fleet(folder: Path, wire_name: str, share: str, shares: str) -> None:
    """For each window that it is given, prints how many reports were stored, and when the last was."""
    rows = pickle.loads((folder / "steady.pickle").read_bytes())[int(share) :: int(shares)]
    gateways, poll = [StandIn(*row) for row in rows], select.epoll()
    wire, timing = globals()[wire_name](folder, gateways), Site.open(folder).settings.timing
    sockets = {each.fileno(): each for each in wire.sockets}
    for descriptor in sockets:
        poll.register(descriptor, select.EPOLLIN)
    gc.disable()
    print("ready", flush=True)
    for window in map(int, sys.stdin):
        close_s, answers = timing.close_s(window), []

        def read_until(end_s: float, answers: list = answers) -> None:
            while (left_s := end_s - time.time()) > 0:
                for descriptor, _ in poll.poll(0):
                    with contextlib.suppress(BlockingIOError, ssl.SSLWantReadError):
                        while data := sockets[descriptor].recv(1 << 14):
                            answers.append((sockets[descriptor], data, time.time()))
                time.sleep(min(left_s, 0.005))

        steps = {close_s + SPREAD_S * step / STEPS: gateways[step::STEPS] for step in range(STEPS)}
        made = {
            at_s: [(g.socket, wire.request(g, window, at_s)) for g in some] for at_s, some in steps.items()
        }
        time.sleep(max(close_s - time.time(), 0))
        for at_s, requests in made.items():
            read_until(at_s)
            for line, data in requests:
                line.send(data)
        read_until(close_s + RECEIPTS_S)
        stored = 0
        for source, data, at_s in answers:
            gateway, answer = wire.opened(source, data)
            stored, gateway.answered_s = stored + gateway.settle(window, answer), at_s
        print(stored, answers[-1][2] - close_s if answers else 0, flush=True)


def main(
    folder: Path, gateways: int = 50_000, sensors_each: int = 8, https: bool = False, windows: int = 5
) -> None:
    if not folder.exists():
        make_site(folder, gateways, sensors_each)
    shutil.rmtree(folder / "data", ignore_errors=True)
    site, cores, started = Site.open(folder), list(usable_cores()), []
    gateways, timing = len(site.plans[0].city.gateway_ids), site.settings.timing

    def start(on: list[int], *arguments: object, **pipes: int) -> subprocess.Popen:
        command = [
            "taskset",
            "-c",
            ",".join(map(str, on)),
            sys.executable,
            "-u",
            __file__,
            *map(str, arguments),
        ]
        started.append(subprocess.Popen(command, text=True, start_new_session=True, **pipes))
        return started[-1]

    def cpu_s() -> list[float]:
        mains = [psutil.Process(node.pid) for node in nodes]
        groups = mains, [child for each in mains for child in each.children()]
        return [sum(sum(each.cpu_times()[:2]) for each in group) for group in groups]

    try:
        nodes = [
            start(cores[2 * at :][:2], "node", folder, each.name)
            for at, each in enumerate(site.settings.nodes)
        ]
        print("nodes", *(node.pid for node in nodes), flush=True)
        time.sleep(8)
        shares, pipes = (
            -(-gateways // GATEWAYS_A_PROCESS),
            {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE},
        )
        wire = "Https" if https else "Datagrams"
        fleets = [
            start(cores[6:] or cores, "fleet", folder, wire, at, shares, **pipes) for at in range(shares)
        ]
        assert all(fleet.stdout.readline() for fleet in fleets)
        first, costs_us, before_s = timing.window_at(time.time() + 3), [], cpu_s()
        for number in range(-3, windows):
            for fleet in fleets:
                print(first + 3 + number, file=fleet.stdin, flush=True)
            stored, last_s = zip(
                *(map(float, fleet.stdout.readline().split()) for fleet in fleets), strict=True
            )
            now_s = cpu_s()
            main_us, front_us = ((s - was) / gateways * 1e6 for s, was in zip(now_s, before_s, strict=True))
            print(
                f"{sum(stored):.0f} stored by {max(last_s):.2f} s; {main_us:.1f} + {front_us:.1f} µs",
                flush=True,
            )
            costs_us, before_s = [*costs_us, main_us + front_us], now_s
        nodes[0].send_signal(signal.SIGUSR1)
        time.sleep(0.2)
        print(f"{statistics.median(costs_us[-windows:]):.1f} µs a report, in main processes and front ends")
    finally:
        for each in started:
            os.killpg(each.pid, signal.SIGKILL)


if __name__ == "__main__":
    raise_file_limit()
    if role := {"node": run_node, "fleet": run_fleet}.get(sys.argv[1]):
        role(Path(sys.argv[2]), *sys.argv[3:])
    else:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        typer.run(main)
