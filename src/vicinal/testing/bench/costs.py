"""What this machine's nodes and gateways cost over a story's measured windows."""

import socket
import statistics
import threading
import time
from collections.abc import Sequence

import msgspec

from vicinal.gateway.spool.spool import read_spool
from vicinal.live.harness import LiveCity
from vicinal.node.ingest import frontend
from vicinal.site.settings import is_loopback
from vicinal.site.site import Site
from vicinal.testing.bench.meter import Meter, Usage
from vicinal.testing.bench.traffic import Traffic

GATEWAYS = "all gateways"
MEMORY_EVERY = 6
INTAKE = "vicinal", frontend.__name__
"""What a node's main process and its front ends run."""


class CentralCost(msgspec.Struct, frozen=True):
    """Totals are over all the nodes here, each with its child processes."""

    core_s_per_window: float
    memory_mb: float
    bytes_per_window: dict[str, int]
    """At the `link` ports, for gateways and peers, and the `read` ports. Empty without `ss`."""
    nodes: dict[str, Usage]
    intake_core_s_per_window: float = 0.0
    """Of the main processes and the front ends."""


class GatewayCost(msgspec.Struct, frozen=True):
    gateways: int
    processes: int
    memory_mb: float
    """All together."""
    core_share: float
    """Of one core, for the average gateway."""
    report_bytes: float
    """The median."""


def _other_zones(site: Site, nodes: Sequence[str]) -> set[str]:
    """The IP addresses of the nodes outside these nodes' zones. On loopback, those tell nothing."""
    zones = site.newest.pool.zones
    here = {zones.get(node) for node in nodes}
    hosts = [n.host for n in site.settings.nodes if zones.get(n.name) not in here and not is_loopback(n.host)]
    return {str(address[0]) for host in hosts for *_, address in socket.getaddrinfo(host, None)}


class Costs(threading.Thread):
    """Samples in the middle of each window, away from the peak that follows its close."""

    def __init__(self, live: LiveCity, nodes: Sequence[str]) -> None:
        super().__init__(daemon=True)
        self._live, self._nodes = live, nodes
        self._meter = Meter()
        places = [live.site.node(node) for node in nodes]
        ports = {n.port: "read" for n in places} | {n.link_port: "link" for n in places}
        self._traffic = Traffic(ports, _other_zones(live.site, nodes))
        self._cancelled = threading.Event()
        self._gateways: dict[str, int] = {}

    def __enter__(self) -> "Costs":
        self.start()
        return self

    def __exit__(self, error: type[BaseException] | None, *_: object) -> None:
        if error:
            self._cancelled.set()
        self.join()

    def run(self) -> None:
        story = self._live.story
        for number in range(story.windows + 1):
            if self._cancelled.wait(story.at_s(number) + story.timing.window_s / 2 - time.time()):
                return
            pids = self._live.pids()
            self._gateways |= pids.gateways
            groups = {node: [pid] for node, pid in pids.nodes.items()}
            groups[GATEWAYS] = list(set(pids.gateways.values()))
            sized = groups.keys() - (() if (story.windows - number) % MEMORY_EVERY == 0 else (GATEWAYS,))
            self._meter.sample(groups, sized)
            self._traffic.sample()

    def central(self) -> CentralCost:
        windows, usage = self._live.story.windows, self._meter.usage()
        nodes = {node: usage.get(node, Usage()) for node in self._nodes}
        return CentralCost(
            sum(each.core_s for each in nodes.values()) / windows,
            sum(each.memory_mb_max for each in nodes.values()),
            {way: count // windows for way, count in sorted(self._traffic.bytes.items())},
            nodes,
            sum(each.core_s_by_module.get(name, 0.0) for each in nodes.values() for name in INTAKE) / windows,
        )

    def gateways(self) -> GatewayCost:
        story, usage, names = self._live.story, self._meter.usage()[GATEWAYS], list(self._gateways)
        sample = names[:: max(1, len(names) // 40)]
        sizes = [len(entry.report) for name in sample for entry in read_spool(self._live.gateway_data(name))]
        return GatewayCost(
            len(names),
            len(set(self._gateways.values())),
            usage.memory_mb_max,
            usage.core_s / (story.end_s - story.start_s) / len(names),
            statistics.median(sizes or [0]),
        )
