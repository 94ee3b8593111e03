"""Kills, pauses, cuts off, wipes and replaces the nodes of a loaded site, and checks what its clients saw.

python -m verification.blackbox.faults FOLDER --gateways 120 --minutes 15

Six nodes in three zones hold the cells, and each zone has a spare.
It exits 1 if a promise is broken or was never checked.
"""

import contextlib
import itertools
import json
import random
import signal
import time
from collections.abc import Iterator
from multiprocessing.managers import BaseManager
from pathlib import Path

import typer

from verification.blackbox.checks import OUTAGE_HOLD, RESUME_S, check
from verification.blackbox.city import OUTAGE, OUTAGE_CYCLE, SENSORS, City, window_at
from verification.blackbox.deployment import CURRENT, until
from verification.blackbox.trial import PATHS, Trial
from vicinal.live.signals import interrupt_on_termination
from vicinal.testing.chaos.network import Network
from vicinal.testing.minio import Minio

ZONES = "aabbccabc"
CELLS, SPARES, REPLACE_AFTER_S, REAL_GATEWAYS = 6, 3, 30, 24
NEWER_PATHS = [
    "/v1/sensors/{sensor}/history?from={start}&view=first",
    "/v1/districts/{district}/history?from={start}&view=screened",
    "/v1/windows/{start}?scope=district&partial=true",
    "/v1/places/p{gateway}/history?from={start}",
    "/v1/outages",
    "/v1/sensors/{sensor}/history?from={start}&likely=true",
]


class Proxies(BaseManager):
    """Runs a `Network` in its own process. Among the clients' threads, their retries starve it."""


Proxies.register("Network", Network)


class Faults:
    """Each fault returns once it has been undone."""

    def __init__(self, trial: Trial, network: Network, seed: int) -> None:
        self._trial = trial
        self._deployment = trial.deployment
        self._network = network
        self._random = random.Random(seed)

    def route_through_proxies(self) -> None:
        """Gives each node's bundle its own addresses for the others, so that any link can be cut."""
        nodes = self._deployment.nodes
        for name, peer in itertools.permutations(nodes, 2):
            settings = self._deployment.bundle(name) / "site.toml"
            ports = nodes[peer]["port"], nodes[peer]["link_port"]
            proxies = [self._network.route((name, peer), port) for port in ports]
            lines = "port = {}\nlink_port = {}\n"
            assert lines.format(*ports) in settings.read_text()
            settings.write_text(settings.read_text().replace(lines.format(*ports), lines.format(*proxies)))

    def run(self, minutes: float) -> None:
        """Goes through the faults in random orders, and lets the site heal after each.

        Only an outage with a majority throughout can be judged. Until there has been one, faults that
        leave a majority go on past the `minutes`.
        """
        one = [self.kill, self.stop, self.pause, self.cut_off, self.wipe, self.restore]
        one += [self.kill_until_replaced, self.cut_off_until_replaced, self.kill_in_recut]
        steps = [(fault, self._one) for fault in one]
        steps += [(fault, self._zone) for fault in (self.kill, self.pause, self.cut_off, self.wipe)]
        steps += [(self.kill, self._majority), (self.pause, self._majority), (self.kill, self._all)]
        end_s, waiting = time.time() + 60 * minutes, []
        steady_from, had_outage = self._trial.first, False
        while (in_time := time.time() < end_s) or not had_outage:
            waiting = waiting or self._random.sample(steps, len(steps))
            fault, choose = waiting.pop()
            nodes = choose()
            fatal = any(len(set(nodes) & set(replicas)) > 1 for replicas in self._cells())
            if fatal and not in_time:
                continue
            self._trial.record.say(f"{fault.__name__} {' '.join(nodes)}")
            with self._trial.without_majority() if fatal else contextlib.nullcontext():
                fault(*nodes)
            if fatal:
                steady_from = window_at(time.time() + RESUME_S) - 1
            self._deployment.await_ready(*self._deployment.nodes)
            until("every node is safe to stop", self._all_safe)
            next_outage = steady_from + -steady_from % OUTAGE_CYCLE
            had_outage |= next_outage + OUTAGE + OUTAGE_HOLD < window_at(time.time())

    def _cells(self, without: str = "") -> list[list[str]]:
        """The replicas of each cell, ended ones too."""
        for node in itertools.cycle(
            node for node in self._deployment.processes if node in self._deployment.nodes
        ):
            status, body = self._deployment.get(node, "/v1/cells")
            if status == 200 and node != without:
                break
        return [cell["replicas"] for cell in json.loads(body)["cells"]]

    def _all_safe(self) -> bool:
        return all(self._deployment.get(node, "/safe-to-stop")[0] == 200 for node in self._deployment.nodes)

    def _one(self) -> list[str]:
        return self._majority()[:1]

    def _majority(self) -> list[str]:
        return self._random.sample(self._random.choice(self._cells()[-CELLS:]), 2)

    def _zone(self) -> list[str]:
        zone = self._random.choice(ZONES)
        return [node for node, each in zip(self._deployment.nodes, ZONES, strict=True) if each == zone]

    def _all(self) -> list[str]:
        return list(self._deployment.nodes)

    def _linger(self) -> None:
        """For longer than a deadline, and mostly not until a replacement."""
        time.sleep(self._random.uniform(18, 28))

    @contextlib.contextmanager
    def _killed(self, *nodes: str) -> Iterator[None]:
        self._deployment.kill(*nodes)
        yield
        self._deployment.start(*nodes)

    @contextlib.contextmanager
    def _apart(self, *nodes: str) -> Iterator[None]:
        """Readers and gateways still reach both sides."""
        ways = itertools.permutations(self._deployment.nodes, 2)
        self._network.impair([way for way in ways if (way[0] in nodes) != (way[1] in nodes)])
        yield
        self._network.heal()

    def _await_replacement(self, node: str) -> None:
        until(f"{node} is replaced", lambda: not any(node in replicas for replicas in self._cells(node)))
        time.sleep(10)

    def kill(self, *nodes: str) -> None:
        with self._killed(*nodes):
            self._linger()

    def stop(self, node: str) -> None:
        self._deployment.stop(node)
        self._deployment.start(node)

    def pause(self, *nodes: str) -> None:
        self._deployment.signal(signal.SIGSTOP, *nodes)
        self._linger()
        self._deployment.signal(signal.SIGCONT, *nodes)

    def cut_off(self, *nodes: str) -> None:
        with self._apart(*nodes):
            self._linger()

    def wipe(self, *nodes: str) -> None:
        with self._killed(*nodes):
            time.sleep(5)
            for node in nodes:
                self._deployment.wipe(node)

    def restore(self, node: str) -> None:
        backup = self._deployment.folder / "backups" / f"{node}-{time.time():.0f}"
        self._deployment.back_up(node, backup)
        self._linger()
        with self._killed(node):
            self._deployment.restore(node, backup)

    def kill_until_replaced(self, node: str) -> None:
        with self._killed(node):
            self._await_replacement(node)
            self._deployment.wipe(node)

    def cut_off_until_replaced(self, node: str) -> None:
        with self._apart(node):
            self._await_replacement(node)

    def kill_in_recut(self, node: str) -> None:
        """The node is down when the new plan begins."""
        self._deployment.run("apply", self._deployment.site, "--recut", "--in-seconds", 20)
        time.sleep(12)
        self.kill(node)


def prepare(trial: Trial, port: int) -> None:
    places = trial.deployment.folder / "places.csv"
    trial.city.write_places(places)
    trial.init(
        len(ZONES),
        port,
        *("--zones", ",".join(ZONES), "--spares", SPARES, "--replace-after", REPLACE_AFTER_S),
        *("--cell-sensors", trial.city.gateways * SENSORS // CELLS, "--places", places),
    )
    alerts = trial.deployment.site / "alerts.toml"
    alerts.write_text(f'outage_webhooks = ["{trial.webhook}"]\n{alerts.read_text()}')
    trial.record.add("outages are told")


def evict_to(store: Minio, site: Path) -> None:
    """Has the nodes keep no hour that is over and quiet."""
    store.write_keys(site)
    with (site / "site.toml").open("a") as settings:
        settings.write(f'\n[archive]\nurl = "{store.url}"\nendpoint = "{store.endpoint}"\n')
        settings.write("durable = true\nquiet_s = 10\nhot_days = 0\n")


def main(
    folder: Path,
    gateways: int = 120,
    minutes: float = 15,
    seed: int = 0,
    archive: bool = False,
    port: int = 8400,
) -> None:
    """ARCHIVE has the nodes evict the past hour, and needs MinIO."""
    interrupt_on_termination()
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(Proxies()).Network(seed)
        trial = stack.enter_context(Trial(folder.absolute(), City(gateways, 2 * CELLS), CURRENT))
        prepare(trial, port)
        if archive:
            evict_to(stack.enter_context(Minio(folder.absolute() / "store")), trial.deployment.site)
        trial.deployment.make_bundles()
        faults = Faults(trial, network, seed)
        faults.route_through_proxies()
        trial.start(range(0, gateways, max(2, gateways // REAL_GATEWAYS)), PATHS + NEWER_PATHS)
        faults.run(minutes)
        trial.finish()
    raise typer.Exit(not check(trial.record.path))


if __name__ == "__main__":
    typer.run(main)
