"""Times what could grow with the whole city: `init`, a node's start, a search, and an edit of one sensor.

The site has fifteen nodes, of which one is started, with no peers or gateways.
"""

import ssl
import subprocess
import sys
import time
import urllib.request
from contextlib import suppress
from os import wait4
from pathlib import Path

import psutil
import typer

from vicinal.site.auth.tls import client_context
from vicinal.site.site import Site

VICINAL = [sys.executable, "-m", "vicinal"]
WRITE = """
import sys
from vicinal.recording.sensors import write_sensors
from vicinal.synth import make_city
write_sensors(make_city(int(sys.argv[1])), sys.argv[2])
"""


def timed(what: str, *arguments: object) -> None:
    began_s = time.monotonic()
    with subprocess.Popen([*VICINAL, *map(str, arguments)], stdout=subprocess.DEVNULL) as process:
        _, status, usage = wait4(process.pid, 0)
    print(
        f"{what}: {time.monotonic() - began_s:.1f} s, {usage.ru_maxrss * 1024 / 1e9:.2f} GB, status {status}",
        flush=True,
    )


def answers(context: ssl.SSLContext) -> bool:
    with (
        suppress(OSError),
        urllib.request.urlopen("https://127.0.0.1:8400/healthz", timeout=1, context=context),
    ):
        return True
    return False


def start_node(site: Path) -> None:
    context, began_s = client_context(site), time.monotonic()
    context.check_hostname = False
    node = psutil.Popen([*VICINAL, "central", site, "--node", "n1", "--bind", "127.0.0.1"])
    try:
        while not answers(context) and node.poll() is None:
            time.sleep(0.1)
        print(f"until the read port answers: {time.monotonic() - began_s:.1f} s")
        time.sleep(30)
        sizes = [round(each.memory_full_info().pss / 1e6) for each in (node, *node.children(recursive=True))]
        print(f"memory with {len(Site.open(site).cells_of('n1'))} cells: {sum(sizes)} MB, by process {sizes}")
    finally:
        node.kill()


def main(folder: Path, gateways: int = 200_000) -> None:
    """A FOLDER that has been used before keeps its list and its site."""
    listed, edited, site = folder / "sensors.csv", folder / "edited.csv", folder / "site"
    if not edited.exists():
        folder.mkdir(parents=True, exist_ok=True)
        subprocess.run([sys.executable, "-c", WRITE, str(gateways), listed], check=True)
        with listed.open() as lines, edited.open("w") as out:
            out.writelines(line for number, line in enumerate(lines) if number != 1)
    if not site.exists():
        nodes = ",".join(f"central{number}.invalid:8400" for number in range(15))
        timed("init", "init", site, "--sensors", listed, "--nodes", nodes)
    start_node(site)
    timed("a dry run of retiring one sensor", "apply", site, "--sensors", edited, "--dry-run")


if __name__ == "__main__":
    typer.run(main)
