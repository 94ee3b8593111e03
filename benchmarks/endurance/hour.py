"""Whether a live site's memory, open files and threads stay flat.

python -m benchmarks.endurance.hour --minutes 60

Three nodes publish a window every 2 s, with outages, late data, alerts and readers. Each minute has an edit.
"""

import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil
import typer

from vicinal.core.timing import Timing
from vicinal.live.schedule import sleep_until
from vicinal.live.signals import interrupt_on_termination
from vicinal.testing.chaos import city
from vicinal.testing.chaos.cluster import Cluster
from vicinal.testing.chaos.faults.operations import run_command


def usage(processes: list[psutil.Process]) -> str:
    """Of one node. Memory is private and anonymous, by the kind of process."""
    megabytes, files, threads = Counter[str](), 0, 0
    for process in processes:
        with suppress(psutil.Error):
            role = next((word for word in process.cmdline() if word.startswith("vicinal.")), "main")
            memory = process.memory_info()
            megabytes[role.removeprefix("vicinal.")] += (memory.rss - memory.shared) >> 20
            files, threads = files + process.num_fds(), threads + process.num_threads()
    sizes = ", ".join(f"{role} {size} MiB" for role, size in sorted(megabytes.items()))
    return f"{files} files, {threads} threads, {sizes}"


def start(cluster: Cluster, reads: float) -> None:
    cluster.warm(cluster.nodes)
    cluster.start_sensors(cluster.gateways)
    cluster.start_nodes(cluster.nodes)
    cluster.start_readers(reads)
    cluster.wait_ready(cluster.nodes)
    cluster.kill_dark()


def main(minutes: int = 60, gateways: int = 16, reads: float = 10) -> None:
    interrupt_on_termination()
    with tempfile.TemporaryDirectory(prefix="vicinal-hour-") as scratch:
        city.prepare(site := Path(scratch), gateways, minutes + 1, 0, Timing(2), history=40)
        with Cluster(site) as cluster:
            start(cluster, reads)
            start_s, sensors = time.time(), cluster.site.plans[0].city.sensor_ids
            for minute in range(1, minutes + 1):
                failure = run_command(
                    "mute", "add", site, "--sensor", sensors[minute], "--reason", "a test", "--hours", 0.05
                )
                sleep_until(start_s + 60 * minute)
                log = f"log {cluster.log('n1').stat().st_size} bytes"
                print(f"{minute:3} min: {usage(cluster.processes('n1'))}, {log}", failure, flush=True)
            print(cluster.unhealthy() or "The site is healthy.")


if __name__ == "__main__":
    typer.run(main)
