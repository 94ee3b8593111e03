"""What every run shares: a deployment under load, from its start to the last reading of its results."""

import contextlib
import json
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from verification.blackbox.city import RULE, City, close_s, window_at
from verification.blackbox.clients import Clients, serve_webhook
from verification.blackbox.deployment import Deployment, Release, StepFailed, until
from verification.blackbox.record import Record

PATHS = [
    "/v1/alerts",
    "/v1/windows/{start}?scope=district",
    "/v1/districts/{district}/history?from={start}",
    "/v1/districts/{district}/history?from={start}&step=hour",
    "/v1/sensors/{sensor}/history?from={start}",
    "/v1/sensors/{sensor}/history?from={start}&confidence=0.8",
    "/v1/sensors/{sensor}/history?from={start}&step=hour",
    "/v1/sensors/{sensor}/history?{past}&step=hour",
    "/v1/sensors/{sensor}?at={past_start}",
]
"""Reads that every release answers."""
SETTLE_S = 100
"""Longer than any gateway holds a report back, or waits to offer one again."""


class Trial:
    """As a context, it ends all processes, and turns a step that failed into a note in the record."""

    def __init__(self, folder: Path, city: City, release: Release) -> None:
        folder.mkdir(parents=True)
        self.city = city
        self.record = Record(folder / "record.jsonl.gz")
        self.record.add("city", gateways=city.gateways, districts=city.districts)
        self.deployment = Deployment(folder, self.record, release)
        self.clients = Clients(city, self.deployment, self.record)
        self.webhook = serve_webhook(self.record)
        self.first = 0
        """The first window for which every gateway was running."""

    def __enter__(self) -> "Trial":
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> bool:
        if isinstance(error, StepFailed):
            self.record.add("failure", text=str(error))
            self.record.say(f"{error}\n{self.deployment.run('status', self.deployment.site, check=False)}")
        self.clients.stop()
        self.deployment.close()
        self.record.close()
        return isinstance(error, StepFailed)

    def init(self, nodes: int, first_port: int, *options: object) -> None:
        sensors = self.deployment.folder / "sensors.csv"
        self.city.write_sensors(sensors)
        self.deployment.init(sensors, nodes, first_port, *options)
        (self.deployment.site / "alerts.toml").write_text(f'webhooks = ["{self.webhook}"]\n{RULE}')

    def start(self, real: Sequence[int], paths: list[str]) -> None:
        """The `real` gateways are processes of the release. The others are played by `Clients`."""
        deployment, clients = self.deployment, self.clients
        deployment.start(*deployment.nodes, *(f"g{each}" for each in real))
        clients.spawn(clients.send_readings, real)
        played = [each for each in range(self.city.gateways) if each not in real]
        for each in played:
            clients.spawn(clients.send_reports, each, self.city.district(each) == 1 and each % 2 == 1)
        until("every gateway is heard", self._all_heard, 400)
        self.first = window_at(time.time())
        clients.spawn(clients.watch_deadline, self.first)
        clients.spawn(clients.subscribe, self.first)
        for node in deployment.nodes:
            clients.spawn(clients.poll, node, self.first, paths)
        self.record.say("Every gateway is heard")

    def _all_heard(self) -> bool:
        status, body = self.deployment.get("n1", "/v1/districts")
        unsteady = ("d1", f"d{self.city.districts - 1}")
        return status == 200 and all(
            row["observed"] > 0.97 or row["id"] in unsteady for row in json.loads(body)["results"]
        )

    @contextlib.contextmanager
    def without_majority(self) -> Iterator[None]:
        since = time.time()
        yield
        self.record.add("no majority", since=since)

    def finish(self) -> None:
        stop = window_at(time.time())
        self.record.say("Waiting for late data, and reading every result")
        time.sleep(close_s(stop - 1) + SETTLE_S - time.time())
        self.clients.read_everything(range(self.first, stop), "final")
        self.record.add("end", first=self.first, stop=stop)
