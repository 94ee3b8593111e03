"""A live city whose links, clocks and disks can be tampered with."""

import asyncio
import contextlib
import math
import random
import resource
import shutil
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import msgspec
import psutil

from vicinal.live.deployment import in_groups
from vicinal.live.harness import LiveCity
from vicinal.live.schedule import sleep_until
from vicinal.live.supervisor import Job
from vicinal.site import paths
from vicinal.site.files import write_atomic
from vicinal.site.settings import Node, write_settings
from vicinal.site.site import Site
from vicinal.testing.chaos import fault_shim, health
from vicinal.testing.chaos.history import JOINED, STARTS, load_joined, load_starts, save_sent
from vicinal.testing.chaos.network import Network, Way
from vicinal.testing.chaos.packets import PacketLinks
from vicinal.testing.readers.http import node_urls, open_session

VICINAL = (sys.executable, "-P", "-m", "vicinal")
NODE_COMMAND = (*VICINAL, "central")
SIDES = ("east", "west")
FEW_SHARE = 0.1
FEW, MOST = "few", "most"
GATEWAY_PROCESSES = 16
"""With one for each gateway, they would take the nodes' share of the cores, as they cannot in the field."""


class Field(LiveCity):
    """The gateways, their sensors and the readers. It needs no control over the nodes."""

    def __init__(self, site_path: Path, start_s: float | None = None, data: Path | None = None) -> None:
        super().__init__(site_path, start_s, data)
        self.story.save(self.records)
        spared = sorted(set(self.gateways) - {*self.story.dark, *self.story.late})
        random.Random(self.story.seed).shuffle(spared)
        self.steady = spared
        """The gateways that the story leaves alone."""
        self.few = spared[: math.ceil(FEW_SHARE * len(self.gateways))]
        """The gateways that are killed, or that have a wrong clock when the rest do not."""
        self.dials = {name: fault_shim.open_dial(self.dial_file(name)) for name in (FEW, MOST, *self.nodes)}
        self._own: Sequence[str] = ()

    def dial_file(self, name: str) -> str:
        return str(self.data / f"{name}.dial")

    def gateway_site(self, gateway: str) -> Path:
        return self.site.path

    def start_sensors(self, gateways: Sequence[str]) -> None:
        """Starts these gateways and their sensors."""
        self._own, few = gateways, set(self.few)
        data = {gateway: str(self.gateway_data(gateway)) for gateway in gateways}
        dial = {gateway: self.dial_file(FEW if gateway in few else MOST) for gateway in gateways}
        self.start("radio", "vicinal.testing.chaos.city:feed", str(self.site.path), self.story, data, dial)
        self._tasks.append("radio")
        if self.story.mixed:
            posting = str(self.site.path), self.story, list(gateways), str(self.records)
            self.start("partner", "vicinal.testing.chaos.partners:post", *posting)
            self._tasks.append("partner")
        alike, jobs = defaultdict(list), []
        for gateway in gateways:
            alike[str(self.gateway_site(gateway)), dial[gateway], gateway in self.story.dark].append(gateway)
        for (site, dial_file, _), members in alike.items():
            for group in in_groups(members, math.ceil(len(gateways) / GATEWAY_PROCESSES)):
                name, arguments = f"gateways from {group[0]}", (site, {g: data[g] for g in group}, dial_file)
                jobs.append(
                    Job(name, "vicinal.testing.chaos.gateways:run", arguments, str(self.log("gateways")))
                )
                self._hosts.update(dict.fromkeys(group, name))
        self._reserved.close()
        self._start(jobs)

    def start_readers(self, reads_per_s: float) -> None:
        arguments = (str(self.site.path), self.story, str(self.records), reads_per_s)
        self.start("recorder", "vicinal.testing.chaos.client:record", *arguments)
        self._tasks.append("recorder")

    def kill_dark(self) -> None:
        """Late in the first window, when the one before it has surely been reported."""
        sleep_until(self.story.start_s + 0.7 * self.story.timing.window_s)
        self.kill_gateways(set(self.story.dark) & set(self._own))

    def check_jobs(self, others: Sequence[str] = ()) -> None:
        """Raises if the sensors, the readers or these other jobs have failed."""
        self._unfinished([*self._tasks, *others])

    def finish(self, name: str = "gateways", linger_s: float = 0.0) -> None:
        """Waits for the sensors and the readers, and records what the gateways sent."""
        self.join(self._tasks)
        sleep_until(self.story.end_s + linger_s)
        if self._own:
            save_sent(self.records, name, {gateway: self.gateway_data(gateway) for gateway in self._own})


class Cluster(Field):
    """Nodes and gateways under faults. Each has a copy of the site whose addresses are proxies."""

    def __init__(
        self,
        site_path: Path,
        command: Sequence[str] = NODE_COMMAND,
        old_release: Sequence[str] = (),
        shaped: bool = False,
        start_s: float | None = None,
    ) -> None:
        """`command` is given SITE --node NAME --data DIR. `old_release` is a `vicinal` to begin with.

        If the links are to be `shaped`, call `packets.enter_own_network` first.
        """
        super().__init__(site_path, start_s)
        self.packets = PacketLinks(self.story.seed) if shaped else None
        files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        with contextlib.suppress(ValueError, OSError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
        self._command, self._old_command = command, (*old_release, "central")
        self.outdated = set(self.nodes if old_release else ())
        """The nodes that start on the old release."""
        self.unproxied: set[str] = set()
        """Nodes that have run since before another was added, and so reach it at its real address."""
        self._addresses: dict[str, list[Node]] = {}
        self.side = {gateway: SIDES[number % 2] for number, gateway in enumerate(self.gateways)}
        self.network = self._new_network()
        self._sites = {party: self._copy_site(party) for party in (*self.nodes, *SIDES)}
        fault_shim.write_hook(self.data / "hook")

    def _new_network(self) -> Network:
        return Network(self.story.seed)

    def close(self) -> None:
        super().close()
        self.network.close()
        if self.packets:
            self.packets.close()

    def _copy_site(self, party: str) -> Path:
        """What `vicinal apply` rewrites is copied, so that each party has to learn of a change.

        The authority's key stays out, as it does of a bundle.
        """
        folder = self.data / "sites" / party
        folder.mkdir(parents=True)
        for path in self.site.path.iterdir():
            if path.name == (paths.GATEWAYS if party in SIDES else paths.PLANS):
                shutil.copytree(path, folder / path.name)
            elif path.name == paths.GRANTS:
                shutil.copy(path, folder)
            elif path.name not in (paths.SETTINGS, paths.DATA, paths.AUTHORITY_KEY):
                (folder / path.name).symlink_to(path.resolve())
        self._write_addresses(party, folder)
        return folder

    def _write_addresses(self, party: str, folder: Path) -> None:
        known = self._addresses.setdefault(party, [])
        known += [
            node
            if node.name == party
            else msgspec.structs.replace(
                node,
                port=self.network.route((party, node.name), node.port),
                link_port=self.network.route((party, node.name), node.link_port),
            )
            for node in self.site.settings.nodes[len(known) :]
        ]
        if self.packets and party not in SIDES:
            known = [node if node.name == party else self.packets.route(party, node) for node in known]
        write_settings(folder, msgspec.structs.replace(self.site.settings, nodes=known))

    def follow_site(self) -> None:
        """After `vicinal apply`: starts the nodes that it has added, and tells the readers of them."""
        self.site = Site.open(self.site.path)
        if not (new := [node.name for node in self.site.settings.nodes if node.name not in self.nodes]):
            return
        for node in self.nodes:
            self._write_addresses(node, self._sites[node])
        self.unproxied.update(self.nodes)
        for node in new:
            self.dials[node], self._sites[node] = (
                fault_shim.open_dial(self.dial_file(node)),
                self._copy_site(node),
            )
            self.nodes.append(node)
            self.start_node(node)
        self.wait_ready(new)
        joined = load_joined(self.records) | dict.fromkeys(new, time.time())
        write_atomic(self.records / JOINED, msgspec.json.encode(joined))

    def node_options(self, node: str) -> list[str]:
        return [str(self._sites[node]), "--node", node, "--data", str(self.node_data(node))]

    def kill_node(self, node: str) -> None:
        super().kill_node(node)
        self.unproxied.discard(node)

    def gateway_site(self, gateway: str) -> Path:
        return self._sites[self.side[gateway]]

    def start_node(self, node: str, cores: Sequence[int] = (), launcher: Sequence[str] = ()) -> None:
        command = [*(self._old_command if node in self.outdated else self._command), *self.node_options(node)]
        arguments = (command, str(self.data / "hook"), self.dial_file(node))
        self.note_start(node)
        self._start(
            [Job(node, "vicinal.testing.chaos.fault_shim:run_node", arguments, str(self.log(node)), cores)]
        )

    def note_start(self, node: str) -> None:
        if (starts := load_starts(self.records)) or self.outdated:
            self.records.mkdir(parents=True, exist_ok=True)
            starts.append((node, time.time(), self.site.level if node in self.outdated else 0))
            (self.records / STARTS).write_bytes(msgspec.json.encode(starts))

    def revive(self) -> list[str]:
        """Starts any node that has ended by itself, as a service manager would, and says why it ended."""
        exits = self.supervisor.job_states().exits
        ended = {node: self.last_words(node) for node in self.nodes if node in exits}
        for node in ended:
            self.start_node(node)
        return [f"{node} exited with {exits[node]}: {words}" for node, words in ended.items()]

    def processes(self, node: str) -> list[psutil.Process]:
        """The node's own process, and then its descendants."""
        try:
            parent = psutil.Process(self.pids().nodes[node])
            return [parent, *parent.children(recursive=True)]
        except (KeyError, psutil.Error):
            return []

    def limit_files(self, node: str, size: int) -> None:
        """Keeps a node from writing any file past this size, which stands in for a full disk."""
        for process in self.processes(node):
            with contextlib.suppress(psutil.Error):
                process.rlimit(resource.RLIMIT_FSIZE, (size, process.rlimit(resource.RLIMIT_FSIZE)[1]))

    def mend_disk(self, node: str) -> None:
        self.limit_files(node, resource.getrlimit(resource.RLIMIT_FSIZE)[0])

    def copy_disk(self, node: str) -> Path:
        """Copies the data of a node, which must be dead or paused."""
        copy = self.data / "copies" / f"{node}-{time.time_ns()}"
        self.node_data(node).mkdir(parents=True, exist_ok=True)
        return shutil.copytree(self.node_data(node), copy)

    def replace_disk(self, node: str, copy: Path | None) -> None:
        """Replaces a node's data with the copy, which is used up, or with nothing."""
        shutil.rmtree(self.node_data(node))
        if copy:
            copy.rename(self.node_data(node))

    def others(self, node: str) -> list[str]:
        return [other for other in self.nodes if other != node]

    def unhealthy(self) -> str:
        async def ask() -> str:
            async with open_session(self.site, 0) as session:
                return await health.unhealthy(
                    session, node_urls(self.site), idle=health.idle_nodes(self.site)
                )

        return asyncio.run(ask())


def between(these: Sequence[str], those: Sequence[str]) -> list[Way]:
    """Every way between these and those, in both directions."""
    return [way for this in these for that in those if this != that for way in ((this, that), (that, this))]
