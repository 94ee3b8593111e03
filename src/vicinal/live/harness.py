"""A synthetic city, live: all of it on this machine, or this machine's part of it.

prepare(path, gateways=40, minutes=1)
with LiveCity(path) as live:
    live.start_all()
    live.agenda.add(live.story.at_s(3), live.kill_node, "n1")
    live.play()
"""

import contextlib
import math
import socket
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, TypedDict, Unpack

import msgspec

from vicinal.core import levels
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.process import raise_file_limit, usable_cores
from vicinal.core.timing import Timing
from vicinal.live import fleet, warm
from vicinal.live.deployment import Deployment, in_groups
from vicinal.live.field import sensor_feed
from vicinal.live.scenario import STALL_S, Story, substation
from vicinal.live.schedule import Agenda, sleep_until
from vicinal.site.cells import CELL_SENSORS
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.settings import write_settings
from vicinal.site.site import Site
from vicinal.synth.city import SENSORS_PER_GATEWAY, make_city
from vicinal.synth.stage import SUBSTATION_SHARE

HISTORY = 60
LEAD_IN_S = 20
BOOT_S = 6
"""Nodes start this long before the first live window, or as soon as the last warm one has begun."""
GATEWAY_START_S = 3.0
FORK_S, FORK_CORE_S = 0.005, 0.06
"""What starting a gateway's process takes: at least, and in processor time."""
OWN_PROCESS_GATEWAYS_MAX = 1000
GATEWAYS_PER_HOST = 100


class PoolOptions(TypedDict, total=False):
    """As `create_site` takes them."""

    zones: Sequence[str]
    spares: int
    replace_after_s: int


def prepare(
    path: Path,
    gateways: int,
    minutes: float,
    seed: int = 0,
    *,
    nodes: Sequence[str] | int = 3,
    timing: Timing | None = None,
    history: int = HISTORY,
    lead_in_s: float = LEAD_IN_S,
    cell_sensors: int = CELL_SENSORS,
    open_reads: bool = False,
    dead_share: float = SUBSTATION_SHARE,
    loss: float = 0.0,
    stall: bool = False,
    reconnect: bool = False,
    flap: float = 0.0,
    https: bool = False,
    aged: bool = False,
    sensors_per_gateway: int = SENSORS_PER_GATEWAY,
    light: bool = False,
    level: int = levels.NEWEST,
    mixed: bool = False,
    **pool: Unpack[PoolOptions],
) -> Story:
    """Writes a site and its substation story. Readers need TLS and a token, unless `open_reads`.

    `nodes` are HOST:PORT, or how many to put on this machine. `light` gateways need no ports.
    """
    timing = timing or Timing()
    city = make_city(gateways, seed, sensors_per_gateway)
    windows, lead_in = round(60 * minutes / timing.window_s), math.ceil(lead_in_s / timing.window_s)
    story = substation(city, seed, timing, windows, history, lead_in, dead_share)
    story = msgspec.structs.replace(
        story, loss=loss, stall=stall, reconnect=reconnect, mixed=mixed, flap=flap, https=https, aged=aged
    )
    if stall and (windows - windows // 3 - 2) * timing.window_s < STALL_S:
        raise InputError(f"the run is too short to recover from a stall of {STALL_S} s")
    addresses = loopback_addresses(nodes) if isinstance(nodes, int) else nodes
    site = create_site(
        path,
        fleet.mixed(city, seed, timing, story.dark) if mixed else city,
        addresses,
        sensors_max=cell_sensors,
        timing=timing,
        simulated=True,
        listening=not light,
        level=level,
        **pool,
    )
    settings = msgspec.structs.replace(site.settings, reader_tls=not open_reads, public_reads=open_reads)
    write_settings(path, settings)
    story.save(path)
    return story


class LiveCity(Deployment):
    """`start_s` is when the story starts. By default it is as soon as this machine can have warmed up."""

    def __init__(self, site_path: Path, start_s: float | None = None, data: Path | None = None) -> None:
        site, story = Site.open(site_path), Story.load(site_path)
        self.cells = site.plans[0].cells
        self.gateways = sorted({gateway for cell in self.cells for gateway in cell.gateways})
        self._forks_s = 0.0
        if start_s is None:
            warm_s = warm.time_needed_s(site, story, len(usable_cores()))
            forks = min(len(self.gateways), OWN_PROCESS_GATEWAYS_MAX)
            self._forks_s = forks * max(FORK_S, FORK_CORE_S / len(usable_cores()))
            warm_s += self._forks_s
            start_s = time.time() + warm_s + BOOT_S + story.lead_in * story.timing.window_s
        super().__init__(site, data)
        self.story, self.https = story.starting(start_s), story.https
        self.agenda = Agenda()
        """What `play` will do. It already holds the story's outage."""
        self.records = self.data / "records"
        self.records.mkdir(exist_ok=True)
        self.nodes = [node.name for node in site.settings.nodes]
        self.boot_s = self.story.live_s - min(BOOT_S, story.timing.window_s)
        self._tasks: list[str] = []
        self._reserved = contextlib.ExitStack()

    def close(self) -> None:
        self._reserved.close()
        super().close()

    def reserve_ports(self, gateways: Sequence[str]) -> None:
        """Keeps other sites on this machine from choosing these gateways' ports before `start_field`."""
        files_max = raise_file_limit()
        for gateway in gateways[: files_max // 2]:
            file = GatewayFile.load(self.site.path, gateway, self.site.settings)
            place = self._reserved.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
            try:
                place.bind((file.udp_host, file.udp_port))
            except OSError as error:
                raise Unavailable(f"UDP port {file.udp_port}, of gateway {gateway}: {error}") from None

    def start_all(
        self, node_cores: Mapping[str, Sequence[int]] | None = None, load_cores: Sequence[int] = ()
    ) -> None:
        """Warms the nodes, starts them, the gateways and their sensors, and waits until it is all ready."""
        self.reserve_ports(self.gateways)
        self.warm(self.nodes)
        self.start_field(self.gateways, cores=load_cores)
        self.start_nodes(self.nodes, node_cores)
        self.wait_ready(self.nodes)

    def warm(self, nodes: Sequence[str]) -> dict[str, int]:
        """Gives these nodes the story's history. Returns how many of its windows each cell had time for.

        Machines may round differently, so a cell's blocks are written only where its first replica is.
        Replicas elsewhere get the model, and fetch the blocks when they start.
        """
        if not self.story.history:
            return {}
        if time.time() > self.boot_s:
            raise InputError("the start time leaves no time to warm up; choose a later one")
        cells = [cell for cell in self.cells if not set(nodes).isdisjoint(cell.replicas)]
        rounds, records = math.ceil(len(cells) / len(usable_cores())), {}
        for number in range(rounds):  # A process for every cell at once would not fit in memory.
            left_s = self.boot_s - self._forks_s - 1.0 - time.time()
            jobs, deadline_s = [], time.time() + left_s / (rounds - number)
            for cell in cells[number::rounds]:
                folders = [str(self.node_data(node)) for node in cell.replicas if node in nodes]
                stores = folders if cell.replicas[0] in nodes else []
                jobs.append(f"warm-{cell.id}")
                records[cell.id] = warm.record(Path(folders[0]), cell.id)
                self._call(jobs[-1], "vicinal.live.warm:warm_cell", cell.id, stores, folders, deadline_s)
            self.join(jobs)
        return {cell: int(record.read_text()) for cell, record in records.items()}

    def start_nodes(self, nodes: Sequence[str], cores: Mapping[str, Sequence[int]] | None = None) -> None:
        sleep_until(self.boot_s + 0.1 if self.story.history else 0)
        for node in nodes:
            self.start_node(node, (cores or {}).get(node, ()))

    def start_field(
        self, gateways: Sequence[str], per_process: int | None = None, cores: Sequence[int] = ()
    ) -> None:
        """Starts these gateways and their sensors, and puts their part in the outage on the agenda."""
        story = self.story
        if per_process is None:
            per_process = 1 if len(gateways) <= OWN_PROCESS_GATEWAYS_MAX else GATEWAYS_PER_HOST
        for number, group in enumerate(in_groups(gateways, sensor_feed.GATEWAYS_MAX)):
            data = {gateway: str(self.gateway_data(gateway)) for gateway in group}
            self._call(
                f"radio{number}",
                "vicinal.live.field.sensor_feed:feed",
                str(self.records),
                data,
                f"radio{number}",
                cores=cores,
            )
            self._tasks.append(f"radio{number}")
        self._reserved.close()
        dark = sorted(set(gateways) & set(story.dark))
        spared = sorted(set(gateways) - set(dark))
        self.start_gateways([*in_groups(spared, per_process), *in_groups(dark, per_process)], cores)
        if dark:
            # They die late in their first dark window, when the one before it has surely been reported.
            first_s, end_s = map(story.at_s, story.dark_span)
            self.agenda.add(first_s + 0.7 * story.timing.window_s, self.kill_gateways, dark)
            self.agenda.add(end_s - GATEWAY_START_S, self.restart_gateways, dark)

    def play(self) -> None:
        """Carries out the agenda, and returns once the sensors and the clients have finished."""
        for second in range(int(time.time()), self.story.end_s):
            self.agenda.run(second)
            sleep_until(second)
            self._unfinished(self._tasks)
            if second < self.story.start_s and (ended := self.unasked_endings()):
                raise Unavailable(f"the city could not start: {ended[0]}")
        self.agenda.run()
        self.join(self._tasks)

    def join(self, jobs: Sequence[str]) -> None:
        while self._unfinished(jobs):
            time.sleep(0.1)

    def _unfinished(self, jobs: Sequence[str]) -> bool:
        exits = self.supervisor.job_states().exits
        for job in jobs:
            if exits.get(job):
                raise Unavailable(f"{job} failed: {self.last_words(job)}")
        return any(job not in exits for job in jobs)

    def _call(self, name: str, function: str, *arguments: object, **options: Any) -> None:
        self.start(name, function, str(self.site.path), self.story, *arguments, **options)
