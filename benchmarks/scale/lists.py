"""Times what could grow with the whole city: a node's start, and an edit of one sensor.

The site has fifteen nodes and no running gateway. One node is started, and then those that the edit needs.
"""

import subprocess
import sys
import time
import urllib.request
from contextlib import ExitStack, suppress
from os import wait4
from pathlib import Path

import psutil
import typer

from vicinal.core.process import usable_cores
from vicinal.site.site import Site
from vicinal.testing.bench.run import share_cores

VICINAL = [sys.executable, "-m", "vicinal"]
MAKE = """
import sys
from vicinal.recording.sensors import write_sensors
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.synth import make_city
write_sensors(city := make_city(int(sys.argv[1])), sys.argv[2])
create_site(sys.argv[3], city, loopback_addresses(15), listening=False)
"""
SETTLE_S = 40


def timed(what: str, *arguments: object) -> None:
    began_s = time.monotonic()
    with subprocess.Popen([*VICINAL, *map(str, arguments)], stdout=subprocess.DEVNULL) as process:
        _, status, usage = wait4(process.pid, 0)
    print(
        f"{what}: {time.monotonic() - began_s:.1f} s, {usage.ru_maxrss * 1024 / 1e9:.2f} GB, status {status}",
        flush=True,
    )


def answers(url: str) -> bool:
    with suppress(OSError), urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=1):
        return True
    return False


def start(site: Site, name: str, running: ExitStack) -> psutil.Popen:
    with (site.path / f"{name}.log").open("w") as log:
        node = psutil.Popen([*VICINAL, "central", site.path, "--node", name], stderr=log)
    names = [each.name for each in site.settings.nodes]
    node.cpu_affinity(share_cores(names, 2, usable_cores())[0][name])
    running.callback(node.kill)
    return node


def show_memory(node: psutil.Popen, when: str) -> None:
    sizes = [round(each.memory_full_info().pss / 1e6) for each in (node, *node.children(recursive=True))]
    print(f"memory {when}: {sum(sizes)} MB, by process {sizes}", flush=True)


def main(folder: Path, gateways: int = 200_000, edit: bool = True) -> None:
    """A FOLDER that has been used before keeps its list and its site, and retires one more sensor."""
    listed, edited = folder / "sensors.csv", folder / "edited.csv"
    if not (folder / "site").exists():
        folder.mkdir(parents=True, exist_ok=True)
        subprocess.run([sys.executable, "-c", MAKE, str(gateways), listed, folder / "site"], check=True)
    site = Site.open(folder / "site")
    with ExitStack() as running:
        began_s, node = time.monotonic(), start(site, "n1", running)
        while not answers(site.reader_urls()[0] + "/healthz") and node.poll() is None:
            time.sleep(0.1)
        print(f"until the read port answers: {time.monotonic() - began_s:.1f} s")
        show_memory(node, "then")
        time.sleep(SETTLE_S)
        show_memory(node, f"with its {len(site.cells_of('n1'))} cells open")
        if not edit:
            return
        with listed.open() as lines, edited.open("w") as out:
            out.write(next(lines))
            sensor = [next(lines) for _ in site.configurations][-1].split(",")[0]
            out.writelines(lines)
        districts = site.newest.districts_of(sensor)
        cell = next(cell for cell in site.newest.cells if districts.intersection(cell.districts))
        for name in {*site.registrars, *cell.replicas} - {"n1"}:
            start(site, name, running)
        time.sleep(SETTLE_S)
        timed("retiring one sensor", "apply", site.path, "--sensors", edited)


if __name__ == "__main__":
    typer.run(main)
