"""Nodes, gateways, hubs, a broker and a store, each of which can fail or be cut off by itself."""

import contextlib
import itertools
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from verification.blackbox.deployment import HOST, Deployment, Release, StepFailed, until
from verification.blackbox.record import Record
from verification.ledger.town import GATEWAYS, PERIOD_S, RULE, WINDOW_S, Sensors, write_list

NODES = ["n1", "n2", "n3"]
HUB_PORTS = {"h1": 8441, "h2": 8451}
BROKER_PORT, STORE_PORT, FIRST_GATEWAY_PORT = 1883, 9000, 7000
TOKEN = "made-up-token-0123456789"
GROUPS = {name: 4000 + index for index, name in enumerate([*NODES, *HUB_PORTS, *GATEWAYS])}
"""Each party runs in a Unix group of its own, by which the firewall knows its packets."""
POLE_INPUTS = f"""[http]
token = "{TOKEN}"
stamped_by = "sensor"
[mqtt]
url = "mqtt://{HOST}:{BROKER_PORT}/city/{{gateway}}/#"
stamped_by = "sensor"
"""
HUB_INPUTS = f"""[http]
token = "{TOKEN}"
format = "json"
fields.pm25.unit = "µg/m³"
[mqtt]
url = "mqtt://{HOST}:{BROKER_PORT}/air/#"
format = "json"
fields.pm25.unit = "µg/m³"
"""
ARCHIVE = f"""
[archive]
url = "s3://history/site"
endpoint = "http://{HOST}:{STORE_PORT}"
durable = true
quiet_s = 10
hot_days = 0
"""


def enter_namespaces() -> None:
    """Runs this program again, with a loopback, mounts and processes of its own, which all end with it."""
    if not os.environ.get("LEDGER_INSIDE"):
        inside = 'ip link set lo up && LEDGER_INSIDE=1 "$@"'
        unshare = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*unshare, "sh", "-c", inside, "sh", *sys.orig_argv])


def installed(checkout: Path) -> Release:
    environment = {name: text for name, text in os.environ.items() if not name.lower().endswith("_proxy")}
    environment |= {"AWS_EC2_METADATA_DISABLED": "true", "COLUMNS": "300"}
    return Release([str(checkout.resolve() / ".venv/bin/vicinal")], environment)


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


class Site(Deployment):
    def __init__(self, folder: Path, record: Record, release: Release) -> None:
        super().__init__(folder, record, release)
        self.releases: dict[str, Release] = {}
        """Of the parties that do not run the operator's release."""
        self.hubs: list[str] = []
        self._tables = itertools.count()

    def make(self, sensors: Sensors, webhook: str, *options: object) -> None:
        ports = f"{FIRST_GATEWAY_PORT}-{FIRST_GATEWAY_PORT + len(GATEWAYS) - 1}"
        timing = ("--window", WINDOW_S, "--period", PERIOD_S)
        listed = write_list(self.folder / "sensors.csv", sensors)
        self.init(listed, len(NODES), 8400, "--gateway-port", ports, *timing, *options)
        (self.site / "alerts.toml").write_text(f'webhooks = ["{webhook}"]\ndefault_rules = false\n{RULE}')
        with (self.site / "site.toml").open("a") as file:
            file.write(ARCHIVE)
        keys = f"[default]\naws_access_key_id = madeup\naws_secret_access_key = {TOKEN}\n"
        (self.site / "archive.keys").write_text(keys)
        self.make_bundles()
        for gateway in GATEWAYS:
            (self.bundle(gateway) / "inputs.toml").write_text(POLE_INPUTS)
        self.gateway_ports = {gateway: self.gateway_file(gateway)["udp_port"] for gateway in GATEWAYS}
        for node in NODES:
            self.disk(node).mkdir(parents=True)
            shell(f"mount -t tmpfs -o size=1g none {self.disk(node)}")
        self._start_servers()
        shell("nft add table inet marks")
        shell("nft 'add chain inet marks out { type filter hook output priority 0; }'")
        for group in GROUPS.values():
            shell(f"nft add rule inet marks out meta skgid {group} meta mark set {group}")

    def _start_servers(self) -> None:
        settings = self.folder / "broker.conf"
        settings.write_text(f"listener {BROKER_PORT} {HOST}\nallow_anonymous true\nmax_queued_messages 0\n")
        self._spawn("broker", ["mosquitto", "-c", str(settings)], dict(os.environ))
        (self.folder / "store" / "history").mkdir(parents=True)
        store = {"MINIO_ROOT_USER": "madeup", "MINIO_ROOT_PASSWORD": TOKEN, "MINIO_UPDATE": "off"}
        command = f"minio server --quiet --address {HOST}:{STORE_PORT} --certs-dir {self.folder}/certs"
        self._spawn("store", [*command.split(), str(self.folder / "store")], os.environ | store)

    def start_hubs(self) -> None:
        for hub in HUB_PORTS:
            self.run("bundle", self.site, "--hub", hub, "--out", self.bundle(hub))
            (self.bundle(hub) / "inputs.toml").write_text(HUB_INPUTS)
        self.start(*HUB_PORTS)
        self.await_safe(*HUB_PORTS)
        self.hubs = list(HUB_PORTS)

    def disk(self, name: str) -> Path:
        return self.folder / "disks" / name

    def data(self, name: str) -> Path:
        return self.disk(name) / "data"

    def copy_data(self, name: str, to: Path) -> None:
        def sockets(folder: str, names: list[str]) -> list[str]:
            return [each for each in names if Path(folder, each).is_socket()]

        shutil.rmtree(to, ignore_errors=True)
        shutil.copytree(self.data(name), to, ignore=sockets)

    def command_of(self, name: str) -> list[str]:
        verb, *rest = super().command_of(name)
        return ["hub" if name in HUB_PORTS else verb, *rest]

    def start(self, *names: str) -> None:
        for name in names:
            release = self.releases.get(name, self.release)
            self._spawn(name, [*release.command, *self.command_of(name)], release.environment)

    def _spawn(self, name: str, command: list[str], environment: dict[str, str]) -> None:
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                command,
                env=environment,
                stdout=log,
                stderr=log,
                start_new_session=True,
                group=GROUPS.get(name),
            )

    def attempt(self, *words: object) -> str | None:
        """What a command printed, if it exited 0."""
        with contextlib.suppress(StepFailed):
            return self.run(*words)
        return None

    def insist(self, *words: object, limit_s: float = 180) -> str:
        """Runs a command until it exits 0, as an operator would while nodes fail."""
        deadline = time.monotonic() + limit_s
        while time.monotonic() < deadline:
            if (printed := self.attempt(*words)) is not None:
                return printed
            time.sleep(2)
        return self.run(*words)

    def port(self, name: str) -> int:
        return HUB_PORTS.get(name) or self.nodes[name]["port"]

    def link_ports(self, names: Iterable[str]) -> list[int]:
        return [
            HUB_PORTS[name] + 1000 if name in HUB_PORTS else self.nodes[name]["link_port"] for name in names
        ]

    def is_safe(self, name: str) -> bool:
        probe = ["curl", "-sf", "-m", "3", "--noproxy", "*", f"http://{HOST}:{self.port(name)}/safe-to-stop"]
        return not subprocess.run(probe, capture_output=True).returncode

    def await_safe(self, *names: str) -> None:
        until(f"{names} are safe to stop", lambda: all(map(self.is_safe, names)), 180)

    @contextlib.contextmanager
    def firewall(self, *rules: str) -> Iterator[None]:
        table = f"inet cut{next(self._tables)}"
        shell(
            f"nft 'table {table} {{ chain c {{ type filter hook input priority 0; {'; '.join(rules)}; }}; }}'"
        )
        try:
            yield
        finally:
            shell(f"nft delete table {table}")


def one_of(numbers: Iterable[int]) -> str:
    return "{" + ",".join(map(str, numbers)) + "}"


def dropping(senders: Iterable[str], ports: Iterable[int]) -> str:
    return f"meta mark {one_of(GROUPS[name] for name in senders)} th dport {one_of(ports)} drop"
