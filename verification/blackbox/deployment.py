"""A site on one machine, run as the manual says: each node and gateway on its own bundle and data folder."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from verification.blackbox.record import Record

HOST = "127.0.0.1"


@dataclass(frozen=True)
class Release:
    command: list[str]
    environment: dict[str, str]


CURRENT = Release([sys.executable, "-Pm", "vicinal"], dict(os.environ))


class StepFailed(Exception):
    pass


def until(what: str, condition: Callable[[], Any], limit_s: float = 120) -> None:
    deadline = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > deadline:
            raise StepFailed(f"not within {limit_s} s: {what}")
        time.sleep(0.5)


class Deployment:
    def __init__(self, folder: Path, record: Record, release: Release) -> None:
        self.folder = folder
        self.site = folder / "site"
        self.release = release
        """What is installed, and so runs each later command and process."""
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._record = record

    def run(self, *words: object, check: bool = True, release: Release | None = None) -> str:
        release = release or self.release
        command = [*release.command, *map(str, words)]
        done = subprocess.run(command, env=release.environment, capture_output=True, text=True)
        line = " ".join(map(str, words))
        self._record.add("command", line=line, code=done.returncode, output=done.stdout + done.stderr)
        if check and done.returncode:
            raise StepFailed(f"vicinal {line} exited {done.returncode}:\n{done.stdout}{done.stderr}")
        return done.stdout

    def init(self, sensors: Path, nodes: int, first_port: int, *options: object) -> None:
        addresses = ",".join(f"{HOST}:{first_port + index}" for index in range(nodes))
        self.run("init", self.site, "--sensors", sensors, "--nodes", addresses, *options)
        self.read_settings()

    def read_settings(self) -> None:
        settings = tomllib.loads((self.site / "site.toml").read_text())
        self.nodes = {node["name"]: node for node in settings["nodes"]}
        self._reader_tls = settings["reader_tls"]
        self._token = (self.site / "readers" / "default.token").read_text().strip()
        tls = ssl.create_default_context(cafile=self.site / "ca.pem")
        tls.check_hostname = False
        self.tls = tls

    def bundle(self, name: str) -> Path:
        return self.folder / "bundles" / name

    def data(self, name: str) -> Path:
        return self.folder / "data" / name

    def renew_bundle(self, node: str) -> None:
        fresh = self.folder / "fresh-bundle"
        self.run("bundle", self.site, "--node", node, "--out", fresh)
        shutil.copytree(fresh, self.bundle(node), dirs_exist_ok=True)
        shutil.rmtree(fresh)

    def make_bundles(self) -> None:
        self.run("bundle", self.site, "--all-gateways", "--out", self.folder / "bundles")
        for node in self.nodes:
            self.renew_bundle(node)

    def gateway_file(self, gateway: str) -> dict[str, Any]:
        return json.loads((self.site / "gateways" / f"{gateway}.json").read_text())

    def command_of(self, name: str) -> list[str]:
        verb, option = ("central", "--node") if name in self.nodes else ("gateway", "--id")
        return [verb, str(self.bundle(name)), option, name, "--data", str(self.data(name))]

    def start(self, *names: str) -> None:
        for name in names:
            with (self.folder / f"{name}.log").open("a") as log:
                self.processes[name] = subprocess.Popen(
                    [*self.release.command, *self.command_of(name)],
                    env=self.release.environment,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def await_ready(self, *nodes: str) -> None:
        until(f"{nodes} are ready", lambda: all(self.get(node, "/readyz")[0] == 200 for node in nodes))

    def healthy(self) -> bool:
        return json.loads(self.run("status", self.site, "--json", check=False) or "{}").get("healthy", False)

    def signal(self, number: int, *names: str) -> None:
        """Sends it to all their processes."""
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.processes[name].pid, number)

    def kill(self, *names: str) -> None:
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()

    def stop(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait()

    def back_up(self, node: str, to: Path) -> None:
        self.run("backup", self.bundle(node), "--node", node, "--data", self.data(node), "--out", to)

    def wipe(self, node: str) -> None:
        shutil.rmtree(self.data(node))

    def restore(self, node: str, backup: Path) -> None:
        self.wipe(node)
        self.run("restore", self.bundle(node), backup, "--node", node, "--data", self.data(node))

    def request(self, node: str, path: str, timeout_s: float) -> http.client.HTTPResponse:
        port = self.nodes[node]["port"]
        if self._reader_tls:
            connection = http.client.HTTPSConnection(HOST, port, timeout=timeout_s, context=self.tls)
        else:
            connection = http.client.HTTPConnection(HOST, port, timeout=timeout_s)
        headers = {"Authorization": f"Bearer {self._token}", "Connection": "close"}
        connection.request("GET", path, headers=headers)
        return connection.getresponse()

    def get(self, node: str, path: str, timeout_s: float = 10) -> tuple[int, str]:
        """The status and the body. The status is 0 if no answer came."""
        try:
            with self.request(node, path, timeout_s) as response:
                return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

    def close(self) -> None:
        self.kill(*self.processes)
