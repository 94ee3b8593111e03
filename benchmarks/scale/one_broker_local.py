"""Runs `one_broker.py` on this machine, through a cold start, two wiped hubs and two edits.

    python benchmarks/scale/one_broker_local.py NEW_FOLDER

Both hubs and a busy loop share one core, so that 100,000 devices load a hub as 250,000 do on two cores.
It takes six minutes, and needs Linux, Mosquitto and five idle cores. It uses the ports from 26000 and 27000.
"""

import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Annotated
from urllib.request import urlopen

import typer

from vicinal.live.schedule import Agenda, sleep_until
from vicinal.live.signals import interrupt_on_termination

VICINAL, DRIVER = Path(sys.executable).with_name("vicinal"), Path(__file__).with_name("one_broker.py")
NODES, HUBS, BROKER = {"n1": 26000, "n2": 26001, "n3": 26002}, {"h1": 26004, "h2": 26005}, 26008
WINDOWS, SENDERS = 24, 2
RETURNS_S, AWAY_S, EDITS_S = (73, 109), 15, (135, 163)
HUB_CORE, *OTHER_CORES = sorted(os.sched_getaffinity(0))


class Country:
    def __init__(self, folder: Path) -> None:
        self.folder, self.site = folder, folder / "site"
        self.jobs: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, name: str, *command: object, cores: list[int] = OTHER_CORES) -> None:
        pinned = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
        with (self.folder / f"{name}.log").open("ab") as log:
            self.jobs[name] = subprocess.Popen(pinned, stdout=log, stderr=log, process_group=0)

    def run(self, name: str, *command: object) -> None:
        self.start(name, *command)
        if self.jobs.pop(name).wait():
            raise SystemExit(f"{name} failed: see {self.folder / name}.log")

    def kill(self, *names: str) -> None:
        for name in names or list(self.jobs):
            with suppress(ProcessLookupError):
                os.killpg(self.jobs[name].pid, signal.SIGKILL)
            self.jobs.pop(name).wait()

    def driver(self, role: str, *words: object) -> list[object]:
        return [sys.executable, DRIVER, role, self.site, *words]

    def start_hub(self, hub: str) -> None:
        shutil.rmtree(data := self.folder / "data" / hub, ignore_errors=True)
        self.start(hub, VICINAL, "hub", self.folder / hub, "--id", hub, "--data", data, cores=[HUB_CORE])

    def start_site(self, devices: int) -> None:
        nodes, hubs = (",".join(f"127.0.0.1:{port}" for port in each.values()) for each in (NODES, HUBS))
        links = ",".join(str(port + 1000) for port in NODES.values())
        options = "--devices", devices, "--broker", f"127.0.0.1:{BROKER}", "--", "--link-port", links
        self.run("prepare", *self.driver("prepare", *options, "--nodes", nodes, "--hubs", hubs))
        settings = self.folder / "mosquitto.conf"
        settings.write_text(
            f"listener {BROKER} 127.0.0.1\nallow_anonymous true\nmax_queued_messages 5000000\n"
        )
        self.start("broker", "mosquitto", "-c", settings)
        for node in NODES:
            self.start(node, VICINAL, "central", self.site, "--node", node)
        for hub in HUBS:
            self.run("bundle", VICINAL, "bundle", self.site, "--hub", hub, "--out", self.folder / hub)
            self.start_hub(hub)
        until_s = time.time() + 180
        while not all(page(hub, "safe-to-stop") for hub in HUBS):
            if time.time() > until_s:
                raise SystemExit("the hubs did not start")
            time.sleep(0.5)

    def move_a_device(self, degrees: float) -> None:
        with self.site.with_suffix(".csv").open() as file:
            row = next(csv.DictReader(file))
        changes = self.folder / "changes.csv"
        changes.write_text(
            f"sensor_id,lat,lon\n{row['sensor_id']},{float(row['lat']) + degrees},{row['lon']}\n"
        )
        self.start(f"edit{degrees}", VICINAL, "apply", self.site, "--changes", changes)


def page(hub: str, path: str) -> str:
    """Empty unless the answer is 200."""
    with suppress(OSError), urlopen(f"http://127.0.0.1:{HUBS[hub]}/{path}", timeout=5) as answer:
        return str(answer.read().decode())
    return ""


def show(folder: Path) -> None:
    waits, found = (json.loads((folder / name).read_text()) for name in ("waits.json", "results.json"))
    print("window, the longest wait, live sensors first published as not exact, results left overloaded")
    for window, each in enumerate(found):
        wait_s = max(own["wait_s"] for own in waits if own["window"] == window)
        print(window, wait_s, each["first"]["not_exact"], each["read"]["unknown"].get("overloaded", 0))
    faults = {name: sum(each["read"][name] for each in found) for name in ("absent", "not_exact", "wrong")}
    print("At the end:", faults)
    for share in range(SENDERS):
        print((folder / f"sender{share}.log").read_text().strip())


def main(
    folder: Path,
    devices: int = 100_000,
    faults: Annotated[bool, typer.Option(help="Wipe a hub twice, and then move a device twice.")] = True,
) -> None:
    interrupt_on_termination()
    folder.mkdir()
    with ExitStack() as stack:
        stack.callback((country := Country(folder.absolute())).kill)
        country.start_site(devices)
        country.start("rival", sys.executable, "-c", "while True: pass", cores=[HUB_CORE])
        start_s, agenda = int(time.time()) // 10 * 10 + 20, Agenda()
        span = "--start", start_s, "--windows", WINDOWS
        print(f"The first window begins at {start_s}.", flush=True)
        for share in range(SENDERS):
            country.start(f"sender{share}", *country.driver("send", *span, "--share", share, "--of", SENDERS))
        country.start("observe", *country.driver("observe", *span, "--out", folder / "waits.json"))
        for return_s in RETURNS_S if faults else ():
            agenda.add(start_s + return_s - AWAY_S, country.kill, "h1")
            agenda.add(start_s + return_s, country.start_hub, "h1")
        for number, edit_s in enumerate(EDITS_S if faults else (), 1):
            agenda.add(start_s + edit_s, country.move_a_device, number * 3e-5)
        agenda.run()
        sleep_until(start_s + 10 * WINDOWS + 20)
        country.jobs["observe"].wait()
        country.run("check", *country.driver("check", *span, "--of", 4, "--out", folder / "results.json"))
    show(folder)


if __name__ == "__main__":
    typer.run(main)
