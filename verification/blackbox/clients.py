"""Sensors, gateways, readers and a webhook, each in a thread that writes what it sees to the record."""

import contextlib
import http.client
import http.server
import itertools
import json
import random
import socket
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any
from urllib.parse import quote

import msgspec
import numpy as np

from verification.blackbox.city import HOUR, SENSORS, WINDOW_S, City, close_s, window_at
from verification.blackbox.deployment import HOST, Deployment, StepFailed
from verification.blackbox.record import Record
from vicinal.core.sensors.roster import roster_digest

BROKEN = (OSError, http.client.HTTPException)


def serve_webhook(record: Record) -> str:
    """Its address."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            record.add("webhook", message=json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response_only(204)
            self.end_headers()

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 1024

    server = Server((HOST, 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://{HOST}:{server.server_port}/"


class Clients:
    def __init__(self, city: City, deployment: Deployment, record: Record) -> None:
        self._city = city
        self._deployment = deployment
        self._record = record
        self._stopped = threading.Event()
        first = (window_at(time.time()) // HOUR - 2) * HOUR
        self._past = range(first, first + HOUR)
        """A whole hour from before the run, of which each played gateway has a backlog."""

    def spawn(self, work: Callable[..., None], *arguments: Any) -> None:
        threading.Thread(target=work, args=arguments, daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    def _running_at(self, time_s: float) -> bool:
        return not self._stopped.wait(max(0, time_s - time.time()))

    def send_readings(self, gateways: Iterable[int]) -> None:
        """Plays the sensors of real gateways."""
        ports = {each: self._deployment.gateway_file(f"g{each}")["udp_port"] for each in gateways}
        with socket.socket(type=socket.SOCK_DGRAM) as radio:
            for second in itertools.takewhile(self._running_at, itertools.count(int(time.time()))):
                window, column = divmod(second, WINDOW_S)
                for each, port in ports.items():
                    sent = np.where(self._city.lost(each, window), np.nan, self._city.readings(each, window))
                    if not np.isnan(values := sent[:, column]).all():
                        datagram = [1, self._city.sensors(each), second, 1, values.tobytes()]
                        radio.sendto(msgspec.msgpack.encode(datagram), (HOST, port))

    def send_reports(self, gateway: int, late: bool) -> None:
        """Plays a gateway that forgets each report once it is acknowledged, so that no loss can be mended.

        A `late` one holds its reports back for 70 s at a time, and sends each twice.
        """
        file = self._deployment.gateway_file(f"g{gateway}")
        nodes = itertools.cycle([*(link["name"] for link in file["links"]), *self._deployment.nodes])
        connection, window = None, window_at(time.time())
        waiting = [each for each in self._past if not self._city.lost(gateway, each).all()]
        while self._running_at(time.time() + 0.2 if waiting else close_s(window) + 0.1):
            while close_s(window) < time.time():
                waiting += [] if self._city.lost(gateway, window).all() else [window] * (1 + late)
                window += 1
            if not waiting or (late and (window + gateway) % 23 < 7):
                continue
            if not connection:
                port = self._deployment.nodes[next(nodes)]["link_port"]
                connection = http.client.HTTPSConnection(HOST, port, timeout=2, context=self._deployment.tls)
            batch = sorted(set(waiting), reverse=True)[:64]
            outcomes = _post(connection, file, [self._report(file, gateway, each) for each in batch])
            self._record.add("reports", gateway=gateway, windows=batch, outcomes=outcomes)
            for each, outcome in zip(batch, outcomes, strict=False):
                if outcome == "stored":
                    waiting.remove(each)
            if "stored" not in outcomes:
                connection.close()
                connection = None

    def _report(self, file: dict[str, Any], gateway: int, window: int) -> bytes:
        roster, readings = file["roster"], self._city.readings(gateway, window).astype(float)
        digest = roster_digest(roster["gateway"], tuple(roster["sensors"]), tuple(roster["kinds"]))
        leqs = 10 * np.log10((10 ** (readings[2::3] / 10)).mean(axis=1))
        arrays = np.full(SENSORS, WINDOW_S, "<u2"), readings.mean(axis=1).astype("<f4"), leqs.astype("<f4")
        return msgspec.msgpack.encode([1, roster["gateway"], window, digest, *(a.tobytes() for a in arrays)])

    def read(self, node: str, path: str, purpose: str = "poll", timeout_s: float = 10) -> tuple[int, str]:
        asked = time.time()
        status, body = self._deployment.get(node, path, timeout_s)
        self._record.add("read", purpose=purpose, asked=asked, node=node, path=path, status=status, body=body)
        return status, body

    def poll(self, node: str, first: int, paths: list[str]) -> None:
        """Reads the newest districts and one of the `paths` by turns."""
        while self._running_at(time.time() + 0.4):
            self.read(node, "/v1/districts?kind=pm25&stat=avg", "newest")
            gateway = random.choice([0, self._city.gateways - 1, random.randrange(self._city.gateways)])
            newest = max(first, window_at(time.time()) - 2)
            path = random.choice(paths).format(
                gateway=gateway,
                sensor=random.choice(self._city.sensors(gateway)[:6]),
                district=f"d{self._city.district(gateway)}",
                start=max(first, newest - int(random.expovariate(0.1))) * WINDOW_S,
                past=_period(self._past),
                past_start=random.choice(self._past) * WINDOW_S,
            )
            self.read(node, path)

    def watch_deadline(self, first: int) -> None:
        """As each window closes, asks one node after another until one gives all its results."""

        def fetch(window: int) -> None:
            for node in itertools.cycle(list(nodes)):
                path = f"/v1/windows/{window * WINDOW_S}?stat=avg&wait=1"
                status, _ = self.read(node, path, "deadline", timeout_s=3)
                if status == 200 or not self._running_at(time.time() + 0.1):
                    break
            nodes.sort(key=node.__ne__)

        nodes = list(self._deployment.nodes)
        for window in itertools.count(first):
            if not self._running_at(close_s(window)):
                return
            self.spawn(fetch, window)

    def subscribe(self, first: int) -> None:
        """Follows the districts' changes, and resumes on the next node whenever the stream ends."""
        position = f"from={first * WINDOW_S}"
        for node in itertools.cycle(self._deployment.nodes):
            if not self._running_at(time.time() + 0.2):
                return
            path, cursor = f"/v1/changes?{position}", ""
            with contextlib.suppress(*BROKEN), self._deployment.request(node, path, 5) as stream:
                for line in stream:
                    name, _, value = line.decode().partition(": ")
                    if name == "id":
                        cursor = value.strip()
                    elif name == "data" and value.endswith("\n"):
                        self._record.add("change", node=node, body=value)
                        position = f"cursor={quote(cursor)}" if cursor else position

    def read_everything(self, windows: range, purpose: str) -> None:
        """Every result of each window, districts and alerts from every node, and each gateway's past hour."""
        nodes = [node for node in self._deployment.nodes if node in self._deployment.processes]
        asks = [(nodes[each % len(nodes)], f"/v1/windows/{each * WINDOW_S}") for each in windows]
        for node, district, step in itertools.product(nodes, range(self._city.districts), ("window", "hour")):
            asks.append((node, f"/v1/districts/d{district}/history?{_period(windows)}&step={step}"))
        for gateway, step in itertools.product(range(self._city.gateways), ("window", "hour")):
            path = f"/v1/sensors/{self._city.sensors(gateway)[0]}/history?{_period(self._past)}&step={step}"
            asks.append((nodes[gateway % len(nodes)], path))
        asks += [(node, "/v1/alerts?limit=1000&rule=haze") for node in nodes]
        for node, path in asks:
            while path:
                status, body = self.read(node, path, purpose, timeout_s=60)
                if status != 200:
                    raise StepFailed(f"{node} answered {path} with {status}: {body}")
                path = "/history" in path and json.loads(body)["next"]


def _period(windows: range) -> str:
    return f"from={windows.start * WINDOW_S}&to={windows.stop * WINDOW_S}"


def _post(connection: http.client.HTTPSConnection, file: dict[str, Any], reports: list[bytes]) -> list[str]:
    """The receipt's outcomes, or none if there was no receipt."""
    batch = {"gateway": file["roster"]["gateway"], "sent_s": time.time(), "reports": reports}
    headers = {"Authorization": f"Bearer {file['token']}", "Content-Type": "application/msgpack"}
    try:
        connection.request("POST", "/v1/reports", msgspec.msgpack.encode(batch), headers)
        return msgspec.msgpack.decode(connection.getresponse().read())["outcomes"]
    except (*BROKEN, msgspec.DecodeError):
        return []
