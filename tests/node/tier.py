"""Real central nodes with one-second windows, and a stand-in for their gateways."""

import http.client
import json
import socket
import subprocess
import sys
import time
import urllib.error
import urllib.request
from contextlib import closing, suppress

import msgspec
import numpy as np
import psutil

from tests.live.waiting import gone
from vicinal.core.reports.report import Batch, Outcome, Receipt
from vicinal.core.sensors.groups import pole_gateways
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.results import codec
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.storage.reader import BlockReader
from vicinal.synth import make_city

TIMING = Timing(1, 1)


def until(condition, seconds=90):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.1)
    return result


def status_of(url):
    """The status and the reason. Status 0 means that the node did not answer."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=20) as answer:
            return answer.status, ""
    except urllib.error.HTTPError as refusal:
        with refusal:
            print(url, reason := json.load(refusal)["detail"])
            return refusal.status, reason
    except OSError:
        return 0, ""


class Tier:
    def __init__(self, path, nodes=3, gateways=8, timing=TIMING, city=None, **options):
        city = city or make_city(gateways, 1)
        self.site = create_site(path, city, loopback_addresses(nodes), timing=timing, **options)
        self.files = {name: GatewayFile.load(path, name) for name in pole_gateways(city.gateway_ids)}
        self.processes = {}

    def start(self, *names):
        for name in names or [node.name for node in self.site.settings.nodes]:
            command = [sys.executable, "-m", "vicinal", "central", *self.folders(name), "--node", name]
            self.processes[name] = subprocess.Popen(command)

    def folders(self, name):
        return [self.site.path]

    def kill(self, *names):
        """Their children must end by themselves."""
        nodes = [self.processes.pop(name) for name in names or list(self.processes)]
        running = [psutil.Process(node.pid) for node in nodes if node.poll() is None]
        children = [child for node in running for child in node.children(recursive=True)]
        for process in running:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        for node in nodes:
            node.wait()
        until(lambda: gone(children))

    def report(self, gateway, window, level=20.0):
        roster = self.files[gateway].roster
        readings = np.full((len(roster.sensors), 1), level, np.float32)
        return Aggregator(roster, self.site.settings.timing, self.site.settings.kind_table).close(
            window, readings
        )

    def post(self, node, gateway, reports, token=None, skew_s=0.0):
        """The status, and the receipt or the text. Status 0 means that the node did not answer."""
        file, address = self.files[gateway], self.site.node(node)
        connection = http.client.HTTPConnection(address.host)
        try:
            plain = socket.create_connection((address.host, address.link_port), timeout=20)
            connection.sock = file.ssl_context().wrap_socket(plain, server_hostname=node)
            body = msgspec.msgpack.encode(Batch(gateway, time.time() + skew_s, reports))
            connection.request(
                "POST", "/v1/reports", body, {"Authorization": f"Bearer {token or file.token}"}
            )
            response = connection.getresponse()
            answer = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        finally:
            connection.close()
        if response.getheader("Content-Type").startswith("text/"):
            return response.status, answer.decode()
        return response.status, msgspec.msgpack.decode(answer, type=Receipt)

    def deliver(self, node, gateway, report):
        def stored():
            status, receipt = self.post(node, gateway, [report])
            return status == 200 and receipt.outcomes == [Outcome.STORED]

        until(stored)

    def block(self, node, cell, window):
        reader = BlockReader(self.site.data_dir(node), cell)
        try:
            value = reader.value(window)
        finally:
            reader.close()
        return value and codec.decode(value.summary, value.detail)

    def has_published(self, node, cell, windows):
        """Whether the node has that many blocks, however far behind the clock it is."""
        with closing(BlockReader(self.site.data_dir(node), cell)) as reader:
            return len(reader.serials(0, 1 << 40)) >= windows

    def holds(self, node, gateway, window):
        """Whether each of the node's cells that owns some of the gateway's sensors has them as exact."""
        for cell in self.site.cells_of(node):
            if gateway in cell.gateways:
                block = self.block(node, cell.id, window)
                layout = self.site.layout(cell.id, block and block.summary.configuration)
                own = layout.city.gateway[: layout.owned] == layout.city.gateway_index[gateway]
                if not block or not block.sensors.count[: layout.owned][own].all():
                    return False
        return True
