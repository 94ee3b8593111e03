"""The rig of `vicinal chaos`, with the servers' routes behind its proxies, and a meter on the nodes."""

import asyncio
import contextlib
import os
import socket
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec
import psutil
from vicinal.replication.tasks import Background
from vicinal.site.ports import loopback_addresses

from experiments.jetstream.log import Log
from experiments.jetstream.replica import REPORTS
from experiments.jetstream.server import WIRING, Wiring
from vicinal.chaos.record import load_sent
from vicinal.chaos.rig import MOST, Rig
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import Outcome
from vicinal.live.deployment import in_groups
from vicinal.replication.messages import Share
from vicinal.site import paths

OWN_PROCESS_MAX = 100
GATEWAYS_PER_HOST = 100
ROLES = {"nats-server": "nats-server", "central.worker": "worker", "central.reader": "reads", "api.": "reads"}


class OurRig(Rig):
    def __init__(self, *arguments: object) -> None:
        super().__init__(*arguments)
        self.facts: dict[str, object] = {}
        self._held = contextlib.ExitStack()

    def close(self) -> None:
        super().close()
        self._held.close()

    def leader(self) -> str:
        """The node whose loss hurts most."""
        return self.nodes[0]

    def start_sensors(self, gateways: Sequence[str]) -> None:
        """A large city's gateways share processes, and reach the nodes without proxies."""
        if len(gateways) <= OWN_PROCESS_MAX:
            super().start_sensors(gateways)
            return
        self._own = gateways
        # Real gateways have disks of their own. Their syncs should not queue in front of the nodes'.
        spools = self._held.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        (self.data / paths.GATEWAYS).symlink_to(spools)
        data = {gateway: str(self.gateway_data(gateway)) for gateway in gateways}
        dials = dict.fromkeys(gateways, self.dial_file(MOST))
        self.start("radio", "vicinal.chaos.city:feed", str(self.site.path), self.story, data, dials)
        self._tasks.append("radio")
        spared = sorted(set(gateways) - set(self.story.dark))
        self.start_gateways([*in_groups(spared, GATEWAYS_PER_HOST), list(self.story.dark)])

    def usage(self) -> dict[str, Counter]:
        """Totals over the three nodes."""
        used = {name: Counter() for name in ("cpu_s", "pss_mb", "disk_bytes")}
        for node in self.nodes:
            for process in self.processes(node):
                with contextlib.suppress(psutil.Error):
                    command = " ".join(process.cmdline())
                    role = next((role for word, role in ROLES.items() if word in command), "replica")
                    used["cpu_s"][role] += sum(process.cpu_times()[:2])
                    used["pss_mb"][role] += process.memory_full_info().pss / 1e6
            for path in self.node_data(node).rglob("*"):
                with contextlib.suppress(OSError):
                    part = next((each for each in ("$G", "$SYS", "history") if each in path.parts), "other")
                    used["disk_bytes"][part] += path.stat().st_size if path.is_file() else 0
        return used

    def meter(self, seconds: float) -> None:
        before, began_s = self.usage(), time.time()
        time.sleep(seconds)
        after = self.usage()
        self.facts["calm"] = {"from_s": began_s, "to_s": time.time(), "before": before, "after": after}
        self.facts["load"] = os.getloadavg()[0]

    def finish(self, *arguments: object) -> None:
        super().finish(*arguments)
        self.facts["disk_bytes"] = self.usage()["disk_bytes"]


class JetStreamRig(OurRig):
    def __init__(self, site_path: Path, _: object) -> None:
        super().__init__(site_path, (sys.executable, "-m", "experiments.jetstream.node"))
        ports = [int(address.rpartition(":")[2]) for address in loopback_addresses(6)]
        self._clients = dict(zip(self.nodes, ports[:3], strict=True))
        clusters = dict(zip(self.nodes, ports[3:], strict=True))
        self._deaf = self._held.enter_context(socket.socket())
        self._deaf.bind(("127.0.0.1", 0))
        for node in self.nodes:
            routes = [self.network.route((node, peer), clusters[peer]) for peer in self.others(node)]
            wiring = Wiring(self._clients[node], clusters[node], routes, self._deaf.getsockname()[1])
            (self._sites[node] / WIRING).write_bytes(msgspec.json.encode(wiring))

    def leader(self) -> str:
        async def ask(log: Log) -> str:
            return (await log.cluster()).get("leader") or self.nodes[0]

        return self._with_log(ask) or self.nodes[0]

    def finish(self, *arguments: object) -> None:
        """Looks for each acknowledged report in the stream itself, so that no loss is our own code's."""
        super().finish(*arguments)
        held, sizes = set(), Counter()

        async def note(_: int, entry: bytes) -> None:
            sizes[entry[:1].decode()] += len(entry)
            if entry[:1] == REPORTS:
                held.update(each.body for each in msgspec.msgpack.decode(entry[1:], type=Share).reports)

        async def scan(log: Log) -> bool:
            following, end = asyncio.create_task(log.follow(note)), await log.append(b"", "", 10)
            while log.applied < end:
                await asyncio.sleep(0.1)
            following.cancel()
            return True

        if self._with_log(scan):
            stored = [each for each in load_sent([self.records]) if each.outcome is Outcome.STORED]
            lost = sum(each.report not in held for each in stored)
            self.facts["stream"] = {"acknowledged": len(stored), "missing": lost, "entry_bytes": sizes}

    def _with_log(self, work):
        async def run():
            log = Log(self.cells[0].id, 0, Background())
            try:
                async with asyncio.timeout(30):
                    await log.connect(self._clients[self.nodes[1]])
                    return await work(log)
            except (Unavailable, TimeoutError):
                return None
            finally:
                await log.close()

        return asyncio.run(run())
