"""The steps of docs/deploy.md and maintenance.md, on real nodes that each run from their own bundle."""

import json
import shutil
import subprocess
import sys
import time
import urllib.error
import urllib.request
from contextlib import ExitStack, suppress

import msgspec
import numpy as np
import pytest

from tests.site.cities import grid_city, vicinal
from vicinal.core.reports.report import CONTENT_TYPE, Batch
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.site.auth.tls import client_context
from vicinal.site.auth.tokens import reader_token
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.create import create_site
from vicinal.site.settings import write_settings
from vicinal.site.site import Site

TIMING = Timing(2, 1)
NODES = ("n1", "n2", "n3")


def eventually(attempt, timeout_s=90):
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        with suppress(OSError):
            if result := attempt():
                return result
        time.sleep(0.2)
    raise AssertionError(f"not within {timeout_s} s")


class Machines:
    def __init__(self, root, stack):
        self.root, self.stack, self.processes = root, stack, {}
        made = create_site(root / "site", grid_city(1), timing=TIMING)
        write_settings(made.path, msgspec.structs.replace(made.settings, reader_tls=True, public_reads=False))
        self.site = Site.open(made.path)

    def install(self, node):
        vicinal("bundle", self.site.path, "--node", node, "--out", self.root / node)

    def start(self, node):
        command = [sys.executable, "-m", "vicinal", "central", str(self.root / node), "--node", node]
        self.processes[node] = self.stack.enter_context(subprocess.Popen(command))
        self.stack.callback(self.processes[node].kill)

    def destroy(self, node):
        self.processes[node].kill()
        self.processes[node].wait()
        shutil.move(self.root / node, self.root / f"lost-{node}")

    def copy(self, name, nodes):
        for node in nodes:
            shutil.copy(self.site.path / name, self.root / node / name)

    def ask(self, port, path, token, body=None):
        headers = {"Authorization": f"Bearer {token}", "Content-Type": CONTENT_TYPE}
        request = urllib.request.Request(f"https://127.0.0.1:{port}{path}", body, headers)
        tls = urllib.request.HTTPSHandler(context=client_context(self.site.path))
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(
                request, timeout=20
            ) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()

    def report(self, node, file, window, value=20.0):
        body = Aggregator(file.roster, TIMING, file.kind_table).close(
            window, np.full((6, 2), value, np.float32)
        )
        batch = msgspec.msgpack.encode(Batch("g0", time.time(), [body]))
        return self.ask(self.site.node(node).link_port, "/v1/reports", file.token, batch)[0]

    def means(self, node, window):
        path = f"/v1/windows/{TIMING.start_s(window)}?scope=sensor&stat=avg"
        status, body = self.ask(self.site.node(node).port, path, reader_token(self.site.path))
        return {row["mean"] for row in json.loads(body)["results"]} if status == 200 else None

    def publish(self, node, file, value):
        window = TIMING.window_at(time.time())
        eventually(
            lambda: time.time() > TIMING.close_s(window) and self.report(node, file, window, value) == 200
        )
        eventually(lambda: self.means(node, window) == {value})
        return window


@pytest.mark.live
def test_deploy_rotate_back_up_replace_and_restore(tmp_path):
    with ExitStack() as stack:
        machines = Machines(tmp_path, stack)
        site = machines.site.path
        for node in NODES:
            machines.install(node)
            machines.start(node)
        old = GatewayFile.load(site, "g0")
        first = machines.publish("n1", old, 21.0)
        vicinal("backup", tmp_path / "n1", "--node", "n1", "--out", tmp_path / "backup")

        vicinal("credentials", "rotate", site, "--gateway", "g0")
        vicinal("credentials", "rotate", site, "--node", "n2")
        machines.copy("credentials.json", NODES)
        for name in ("nodes/n2.pem", "nodes/n2.token"):
            machines.copy(name, ["n2"])
        new = GatewayFile.load(site, "g0")
        assert eventually(lambda: machines.report("n1", old, first, 21.0) == 200)
        vicinal("credentials", "revoke", site, "--gateway", "g0", "--old")
        vicinal("credentials", "revoke", site, "--node", "n2", "--old")
        machines.copy("credentials.json", NODES)
        eventually(lambda: machines.report("n1", old, first, 21.0) == 401)
        second = machines.publish("n2", new, 22.0)

        machines.destroy("n3")
        vicinal("credentials", "rotate", site, "--node", "n3", "--overlap-hours", 0)
        machines.copy("credentials.json", ["n1", "n2"])
        machines.install("n3")
        vicinal("restore", tmp_path / "n3", tmp_path / "backup", "--node", "n3")
        machines.start("n3")
        eventually(lambda: machines.means("n3", first) == {21.0})
        eventually(lambda: machines.means("n3", second) == {22.0})
        machines.publish("n3", new, 23.0)
