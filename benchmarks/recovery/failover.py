"""Times each window while the publishing node fails and returns. Each node has a network namespace.

Usage, as root on Linux: unshare -nm python benchmarks/recovery/failover.py FAULT [--gateways 800] [--cores 2]
The fault begins just after a close at which 2.5% of the gateways also fall silent, and ends 23 s later.
Lost packets vanish silently, as they do when a machine loses power.
"""

import contextlib
import os
import signal
import subprocess
import tempfile
import threading
import time
from enum import StrEnum
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import typer

from vicinal.core.process import usable_cores
from vicinal.live import harness
from vicinal.live.scenario import PEAK_S
from vicinal.site.cells import CELL_SENSORS
from vicinal.testing.bench.city import MeasuredCity
from vicinal.testing.bench.outcome import Records, gather
from vicinal.testing.bench.run import LOSS, share_cores
from vicinal.testing.chaos import fault_shim

WINDOWS, FIRST, LAST = 10, 3, 5
"""The fault lasts from the close of the `FIRST` window until after that of the `LAST`."""
SYNC_S, CPU_SHARE, NARROW = 0.45, 0.1, "tbf rate 2mbit burst 20k latency 400ms"
"""A sync takes that long at 20 operations a second."""
HOSTS = {"n1": 1, "n2": 2, "n3": 3, "": 100}
"""The last is outside the namespaces, with the gateways and readers."""


class Fault(StrEnum):
    NONE = "none"
    KILL = "kill"
    PAUSE = "pause"
    POWER = "power"
    CUT_OUT = "cut-out"
    CUT_IN = "cut-in"
    DISK = "disk"
    CPU = "cpu"
    NETWORK = "network"


def shell(*commands: str) -> None:
    subprocess.run(" && ".join(commands), shell=True, check=True)


def connect(source: str, target: str, working: bool = True) -> None:
    """A packet for a wrong hardware address is dropped without a word."""
    address = f"02:00:00:00:0{int(not working)}:{HOSTS[target]:02x}"
    ip, device = (f"ip -n {source}", "eth") if source else ("ip", "bridge0")
    shell(f"{ip} neigh replace 10.9.0.{HOSTS[target]} lladdr {address} nud permanent dev {device}")


def build_network() -> None:
    shell("mkdir -p /run/netns", "mount -t tmpfs none /run/netns", "ip link set lo up")
    shell("ip link add name bridge0 address 02:00:00:00:00:64 type bridge", "ip link set bridge0 up")
    shell("ip addr add 10.9.0.100/24 dev bridge0")
    for node, number in list(HOSTS.items())[:3]:
        shell(
            f"ip netns add {node}",
            f"ip link add name to-{node} type veth peer name eth netns {node}",
            f"ip -n {node} link set eth address 02:00:00:00:00:0{number}",
            f"ip link set to-{node} master bridge0 up",
            f"ip -n {node} addr add 10.9.0.{number}/24 dev eth",
            f"ip -n {node} link set eth up",
            f"ip -n {node} link set lo up",
        )
    for source in HOSTS:
        for target in HOSTS.keys() - {source}:
            connect(source, target)


def throttle(pid: int, stop: threading.Event) -> None:
    """Lets the node's main process and its children run for only a share of each tenth of a second."""
    pids = [pid, *map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]
    while not stop.is_set():
        for number, share in ((signal.SIGSTOP, 1 - CPU_SHARE), (signal.SIGCONT, CPU_SHARE)):
            for each in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(each, number)
            time.sleep(share / 10)


class Injector:
    def __init__(self, live: MeasuredCity, fault: Fault, dial: Path) -> None:
        self._live, self._fault, self._dial = live, fault, fault_shim.open_dial(dial)
        self._stop = threading.Event()

    def switch(self, on: bool) -> None:
        live, fault = self._live, self._fault
        for other in HOSTS.keys() - {"n1"}:
            if fault in (Fault.POWER, Fault.CUT_OUT):
                connect("n1", other, not on)
            if fault in (Fault.POWER, Fault.CUT_IN):
                connect(other, "n1", not on)
        match fault:
            case Fault.KILL | Fault.POWER:
                (live.kill_node if on else live.restart_node)("n1")
            case Fault.PAUSE:
                (live.pause_node if on else live.resume_node)("n1")
            case Fault.DISK:
                self._dial[fault_shim.SYNC_S] = SYNC_S * on
            case Fault.CPU if on:
                threading.Thread(target=throttle, args=(live.pids().nodes["n1"], self._stop)).start()
            case Fault.CPU:
                self._stop.set()
            case Fault.NETWORK:
                verb, rule = ("add", NARROW) if on else ("del", "")
                shell(f"tc qdisc {verb} dev to-n1 root {rule}", f"tc -n n1 qdisc {verb} dev eth root {rule}")


def measure(folder: Path, fault: Fault, gateways: int, cores: int, cell_sensors: int) -> dict[str, object]:
    build_network()
    nodes = [f"10.9.0.{number}:8400" for number in (1, 2, 3)]
    harness.prepare(
        folder, gateways, WINDOWS / 6, nodes=nodes, history=10, loss=LOSS, cell_sensors=cell_sensors
    )
    with MeasuredCity(folder) as live:
        story, hook, dial = live.story, folder / "hook", folder / "dial"
        node_cores, load_cores = share_cores(live.nodes, cores, usable_cores())
        live.warm(live.nodes)
        live.start_light(live.gateways, cores=load_cores)
        fault_shim.write_hook(hook)
        time.sleep(max(live.boot_s + 0.1 - time.time(), 0))
        for node in live.nodes:
            command = (
                f"['nsenter', '--net=/run/netns/{node}', sys.executable, '-m', 'vicinal', *sys.argv[1:]]"
            )
            start = f"fault_shim.run_node({command}, '{hook}', '{dial}-{node}')"
            launcher = "-c", f"import sys; from vicinal.testing.chaos import fault_shim; {start}"
            live.start_node(node, node_cores[node], launcher)
        live.start_clients(0, load_cores)
        injector = Injector(live, fault, folder / "dial-n1")
        live.agenda.add(story.at_s(FIRST + 1) + PEAK_S, injector.switch, True)
        live.agenda.add(story.at_s(LAST + 1) + PEAK_S + 3, injector.switch, False)
        live.play()
        live.kill_gateways(live.gateways)
        live.score()
        outcome = gather([Records.load(live.records)], story)
    waits_s = [round(wait_s, 2) for wait_s in outcome.wait_by_window_s]
    return {
        "fault": fault,
        "before_s": waits_s[:FIRST],
        "during_s": waits_s[FIRST : LAST + 1],
        "after_s": waits_s[LAST + 1 :],
        "unheard_share": outcome.unheard_share,
        "broken": outcome.broken,
    }


def main(fault: Fault, gateways: int = 800, cores: int = 2, cell_sensors: int = CELL_SENSORS) -> None:
    with tempfile.TemporaryDirectory(prefix="vicinal-failover-") as scratch:
        result = measure(Path(scratch), fault, gateways, cores, cell_sensors)
    print(msgspec.json.encode(result).decode())
    raise typer.Exit(int(bool(result["broken"])))


if __name__ == "__main__":
    typer.run(main)
