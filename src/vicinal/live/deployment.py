"""A site's nodes, hubs and gateways as processes on this machine, to start, kill and pause."""

import fcntl
import signal
import time
import urllib.request
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Self

import msgspec

from vicinal.core.errors import InputError, Unavailable
from vicinal.gateway import control
from vicinal.live.supervisor import Job, Supervisor
from vicinal.site import paths
from vicinal.site.auth.tls import client_context
from vicinal.site.files import write_atomic
from vicinal.site.settings import authority
from vicinal.site.site import Site

LISTING = "pids.json"
_HOST = "vicinal.live.field.gateway_process"


class Pids(msgspec.Struct, frozen=True, omit_defaults=True):
    """The processes that are running. Gateways that share a process share its pid."""

    nodes: dict[str, int]
    gateways: dict[str, int]
    hubs: dict[str, int] = {}


def in_groups(names: Sequence[str], size: int) -> list[Sequence[str]]:
    return [names[at : at + size] for at in range(0, len(names), size)]


class Deployment:
    """Nothing is restarted unasked, and every process ends with this one."""

    https = False
    """See `Story.https`."""

    def __init__(self, site: Site, data: Path | None = None) -> None:
        """`data` holds the nodes' stores, the gateways' spools and the logs. By default it is in the site."""
        self.site = site
        self.data = data or site.path / paths.DATA
        self.logs = self.data / "logs"
        self.logs.mkdir(parents=True, exist_ok=True)
        self.listing = self.data / LISTING
        self._lock = (self.data / "up.lock").open("w")
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self._lock.close()
            raise InputError(f"{site.path} is already up; its processes are in {self.listing}") from None
        self.supervisor = self._new_supervisor()
        self._jobs: dict[str, Job] = {}
        self._killed: set[str] = set()
        self._hosts: dict[str, str] = {}
        """The job that runs each gateway."""

    def _new_supervisor(self) -> Supervisor:
        return Supervisor([self.listing])

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.supervisor.close()
        self._lock.close()

    def node_data(self, node: str) -> Path:
        return self.data / self.site.data_dir(node).relative_to(self.site.path / paths.DATA)

    def gateway_data(self, gateway: str) -> Path:
        return self.data / self.site.gateway_data_dir(gateway).relative_to(self.site.path / paths.DATA)

    def start(self, name: str, function: str, *arguments: Any, cores: Sequence[int] = ()) -> None:
        """Runs "module:function" in a fresh interpreter. Its output goes to the log of that name."""
        file = self.logs / f"{name}.json"  # a command line is too short for some
        file.write_bytes(msgspec.json.encode(arguments))
        call = ("-c", "from vicinal.live.call import main; main()", function, str(file))
        self._start([Job(name, "vicinal.live.supervisor:run_python", call, str(self.log(name)), cores)])

    def log(self, name: str) -> Path:
        return self.logs / f"{name}.log"

    def start_node(
        self, node: str, cores: Sequence[int] = (), launcher: Sequence[str] = ("-m", "vicinal")
    ) -> None:
        """`launcher` is what Python is given in place of the `vicinal` command, so a fault can wrap it."""
        command = ("central", str(self.site.path), "--node", node, "--data", str(self.node_data(node)))
        arguments = (*launcher, *command)
        self._start([Job(node, "vicinal.live.supervisor:run_python", arguments, str(self.log(node)), cores)])

    def hub_data(self, hub: str) -> Path:
        return self.data / paths.HUBS / hub

    def start_hub(self, hub: str, bundle: Path | None = None) -> None:
        """The methods that restart, kill, pause and resume a node take a hub's name too."""
        arguments = (
            "-m",
            "vicinal",
            "hub",
            str(bundle or self.site.path),
            "--id",
            hub,
            "--data",
            str(self.hub_data(hub)),
        )
        self._start([Job(hub, "vicinal.live.supervisor:run_python", arguments, str(self.log(hub)))])

    def restart_node(self, node: str) -> None:
        """Starts a node as it was last started, killing it first if it is running."""
        self.kill_node(node)
        self._start([self._jobs[node]])

    def kill_node(self, node: str) -> None:
        self.kill_jobs([node])

    def pause_node(self, node: str) -> None:
        self.supervisor.signal([node], signal.SIGSTOP)

    def resume_node(self, node: str) -> None:
        self.supervisor.signal([node], signal.SIGCONT)

    def start_gateways(self, groups: Iterable[Sequence[str]], cores: Sequence[int] = ()) -> None:
        """Starts a process for each group. A gateway that is alone in one runs as it does in the field."""
        site, log, jobs = str(self.site.path), str(self.log("gateways")), []
        for group in groups:
            folders = {gateway: str(self.gateway_data(gateway)) for gateway in group}
            if len(group) == 1:
                arguments = (site, group[0], folders[group[0]], self.https)
                job = Job(
                    f"gateway {group[0]}", f"{_HOST}:run_one", arguments, log, cores, f"{_HOST}:preload"
                )
            else:
                job = Job(
                    f"gateways from {group[0]}", f"{_HOST}:run_many", (site, folders, self.https), log, cores
                )
            self._hosts.update(dict.fromkeys(group, job.name))
            jobs.append(job)
        self._start(jobs)

    def kill_gateways(self, gateways: Iterable[str]) -> None:
        """Any gateway that shares a process with them dies too. So it is for the next three methods."""
        self.kill_jobs(self._hosts_of(gateways))

    def restart_gateways(self, gateways: Iterable[str]) -> None:
        hosts = self._hosts_of(gateways)
        self.kill_jobs(hosts)
        self._start([self._jobs[host] for host in hosts])

    def hold_uplinks(self, gateways: Iterable[str]) -> None:
        """Keeps gateways from sending. They go on spooling."""
        for gateway in gateways:
            control.hold(self.gateway_data(gateway))

    def release_uplinks(self, gateways: Iterable[str]) -> None:
        for gateway in gateways:
            control.resume(self.gateway_data(gateway))

    def pids(self) -> Pids:
        running = self.supervisor.job_states().pids
        return Pids(
            {node.name: running[node.name] for node in self.site.settings.nodes if node.name in running},
            {gateway: running[host] for gateway, host in self._hosts.items() if host in running},
            {hub.name: running[hub.name] for hub in self.site.settings.hubs if hub.name in running},
        )

    def unasked_endings(self) -> list[str]:
        """A sentence for each node, hub or gateway that has ended by itself."""
        exits = self.supervisor.job_states().exits
        servers = *self.site.settings.nodes, *self.site.settings.hubs
        jobs = {*self._hosts.values(), *(each.name for each in servers)} - self._killed
        return [f"{job} (exit {exits[job]}): {self.last_words(job)}" for job in sorted(jobs & exits.keys())]

    def write_listing(self) -> None:
        write_atomic(self.listing, msgspec.json.format(msgspec.json.encode(self.pids())) + b"\n")

    def last_words(self, name: str) -> str:
        """The end of a job's log."""
        lines = Path(self._jobs[name].log).read_text(errors="replace").splitlines()
        lines = [line for line in lines if line.startswith(f"{name}: ")] or lines
        return lines[-1] if lines else "it logged nothing"

    def is_ready(self, node: str) -> bool:
        return self.passes(node, "/readyz")

    def passes(self, node: str, probe: str) -> bool:
        """For a node, or a hub that has no certificate for devices."""
        settings = self.site.settings
        urls = dict(zip((each.name for each in settings.nodes), self.site.reader_urls(), strict=True))
        url = (urls | {hub.name: f"http://{authority(hub.host, hub.port)}" for hub in settings.hubs})[node]
        secure = urllib.request.HTTPSHandler(context=client_context(self.site.path))
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({}), secure).open(
                url + probe, timeout=2
            ).close()
        except OSError:
            return False
        return True

    def wait_ready(self, nodes: Iterable[str], timeout_s: float = 120.0) -> None:
        deadline_s = time.monotonic() + timeout_s
        for node in nodes:
            while not self.is_ready(node):
                if node in self.supervisor.job_states().exits:
                    raise Unavailable(f"node {node} ended: {self.last_words(node)}")
                if time.monotonic() > deadline_s:
                    raise Unavailable(
                        f"node {node} is not ready after {timeout_s:.0f} s; see {self.log(node)}"
                    )
                time.sleep(0.2)

    def _hosts_of(self, gateways: Iterable[str]) -> list[str]:
        return sorted({self._hosts[gateway] for gateway in gateways})

    def kill_jobs(self, jobs: Sequence[str]) -> None:
        self._killed.update(jobs)
        self.supervisor.signal(jobs, signal.SIGKILL)

    def _start(self, jobs: Sequence[Job]) -> None:
        self._killed.difference_update(job.name for job in jobs)
        self._jobs.update((job.name, job) for job in jobs)
        self.supervisor.start(jobs)
