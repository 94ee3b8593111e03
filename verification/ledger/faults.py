"""Four lanes of faults, of nodes, hubs, gateways and datagrams. Lanes overlap, and each has one at a time."""

import contextlib
import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator

from verification.blackbox.record import Record
from verification.ledger.site import BROKER_PORT, NODES, Site, dropping, one_of
from verification.ledger.town import GATEWAYS

ANY_PARTY = ["kill", "stop", "pause", "empty", "old", "cut from nodes"]
LANES = {
    "nodes": [*ANY_PARTY, "restore", "full", "full", "isolate", "kill two", "pause two", "kill all"],
    "hubs": [*ANY_PARTY, "cut from twin", "cut from broker"],
    "gateways": [*ANY_PARTY, "kill", "kill two"],
    "datagrams": ["block", "reject", "lose", "lose answers", "lose large"],
}
FORGETFUL = ["g01", "g32"]
"""Only these gateways lose their disks, since that excuses the loss of what they had confirmed."""
LENGTHS_S = [1, 4, 8, 14, 24]


class Faults:
    def __init__(self, site: Site, record: Record, seed: int) -> None:
        self._site, self._record, self._seed = site, record, seed

    def run_lane(self, lane: str, calm: threading.Event) -> None:
        """Every fault of the lane comes once before any comes again."""
        chance, kinds = random.Random(f"{lane} {self._seed}"), []
        while not calm.wait(chance.uniform(2, 10)):
            kinds = kinds or chance.sample(LANES[lane], len(LANES[lane]))
            kind, length_s = kinds.pop(), chance.choice(LENGTHS_S)
            pool = {"hubs": self._site.hubs, "gateways": GATEWAYS}.get(lane, NODES)
            count = {"two": 2, "all": len(pool)}.get(kind.split()[-1], 1)
            if lane == "gateways" and kind in ("empty", "old"):
                pool = FORGETFUL
            names = chance.sample(pool, chance.choice([1, 3]) if lane == "datagrams" else count)
            with self.noted(lane, kind, names):
                if lane == "datagrams":
                    self._spoil_datagrams(kind, names, length_s)
                else:
                    self._fail(kind, names, length_s, chance)
                if lane in ("nodes", "hubs"):
                    self._site.await_safe(*pool)

    @contextlib.contextmanager
    def noted(self, lane: str, kind: str, names: list[str]) -> Iterator[None]:
        began = time.time()
        self._record.say(f"{lane}: {kind} {' '.join(names)}")
        try:
            yield
        finally:
            self._record.add("fault", lane=lane, fault=kind, names=names, began=began)

    def _fail(self, kind: str, names: list[str], length_s: float, chance: random.Random) -> None:
        site, name = self._site, names[0]
        match kind.split()[0]:
            case "kill" | "stop":
                (site.stop if kind == "stop" else site.kill)(*names)
                time.sleep(length_s)
                site.start(*names)
            case "pause":
                site.signal(signal.SIGSTOP, *names)
                time.sleep(length_s)
                site.signal(signal.SIGCONT, *names)
            case "empty" | "old" | "restore":
                self._lose_disk(kind, name, length_s)
            case "full":
                self._fill_disk(name, chance.randrange(64) * 4096, length_s)
            case _:
                with site.firewall(*self._cuts(kind, name)):
                    time.sleep(length_s)

    def _cuts(self, kind: str, name: str) -> list[str]:
        site = self._site
        if kind == "cut from broker":
            return [dropping([name], [BROKER_PORT])]
        others = [each for each in (site.hubs if kind == "cut from twin" else NODES) if each != name]
        cuts = [dropping([name], site.link_ports(others))]
        if kind == "isolate":
            others += [*GATEWAYS, *site.hubs]
        if name in NODES or kind == "cut from twin":
            cuts.append(dropping(others, site.link_ports([name])))
        return cuts

    def _lose_disk(self, kind: str, name: str, age_s: float) -> None:
        site = self._site
        copy = site.folder / "copies" / f"{name}-{time.time():.0f}"
        if kind == "restore":
            site.insist("backup", site.bundle(name), "--node", name, "--data", site.data(name), "--out", copy)
        elif kind == "old":
            site.kill(name)
            site.copy_data(name, copy)
            site.start(name)
        time.sleep(age_s + 3)
        if name not in GATEWAYS:
            site.await_safe(name)
        site.kill(name)
        if kind == "restore":
            site.restore(name, copy)
        else:
            site.wipe(name)
        if kind == "old":
            shutil.copytree(copy, site.data(name))
        site.start(name)
        shutil.rmtree(copy, ignore_errors=True)

    def _fill_disk(self, node: str, spare_bytes: int, length_s: float) -> None:
        site = self._site
        ballast = site.disk(node) / "ballast"
        with ballast.open("wb") as file:
            while (excess := shutil.disk_usage(ballast).free - spare_bytes) > 0:
                with contextlib.suppress(OSError):  # The node may have taken some of the room.
                    os.posix_fallocate(file.fileno(), ballast.stat().st_size, max(excess // 2, 4096))
        began = time.monotonic()
        is_named = self._soon(lambda: "disk_full" in site.run("status", site.site, "--json", check=False))
        self._record.add("diagnosis", node=node, named=is_named)
        time.sleep(max(0, began + length_s + 10 - time.monotonic()))
        ballast.unlink()

    @staticmethod
    def _soon(condition: Callable[[], bool]) -> bool:
        deadline = time.monotonic() + 30
        while not (holds := condition()) and time.monotonic() < deadline:
            time.sleep(1)
        return holds

    def _spoil_datagrams(self, kind: str, nodes: list[str], length_s: float) -> None:
        ports, third = one_of(self._site.link_ports(nodes)), "numgen random mod 3 0"
        rules = {
            "block": [f"udp dport {ports} drop"],
            "reject": [f"udp dport {ports} reject"],
            "lose": [f"udp dport {ports} {third} drop", f"udp sport {ports} {third} drop"],
            "lose answers": [f"udp sport {ports} drop"],
            "lose large": [f"udp dport {ports} udp length > 250 drop"],
        }
        with self._site.firewall(*rules[kind]):
            time.sleep(length_s)
