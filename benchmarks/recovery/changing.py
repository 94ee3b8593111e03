"""`vicinal chaos`, while `vicinal apply` keeps moving a sensor by a metre and so starting new plans.

Usage: python benchmarks/recovery/changing.py [--gateways 24] [--minutes 7] [--seed 0] [--fault KIND]

The verdict goes to standard output. The faults, and what each `apply` said, go to standard error.
"""

import csv
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Annotated

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import typer

from vicinal.chaos.run import Trial, run
from vicinal.live.scenario import Story
from vicinal.recording.sensors import write_sensors
from vicinal.site.site import Site

FIRST_S = 20
EVERY_S = 45
AHEAD_S = 20
CLOSING_S = 60
"""No change is asked for in the run's last minute."""
STEP_DEGREES = 1e-5


def _say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def _move_one(sensors: Path, chance: random.Random) -> None:
    with sensors.open(newline="") as file:
        rows = list(csv.DictReader(file))
    row = chance.choice(rows)
    row["lat"] = f"{float(row['lat']) + STEP_DEGREES:.7f}"
    with sensors.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(row))
        writer.writeheader()
        writer.writerows(rows)


def _keep_changing(folder: Path, begun: threading.Event) -> None:
    begun.wait()
    story, sensors = Story.load(folder / "data" / "records"), folder / "data" / "moved.csv"
    write_sensors(Site.open(folder).plans[0].city, sensors)
    chance = random.Random(story.seed)
    apply = ["apply", str(folder), "--sensors", str(sensors), "--in-seconds", str(AHEAD_S)]
    time.sleep(max(0, story.start_s + FIRST_S - time.time()))
    while time.time() < story.end_s - CLOSING_S:
        _move_one(sensors, chance)
        said = subprocess.run([sys.executable, "-P", "-m", "vicinal", *apply], capture_output=True, text=True)
        _say(f"{time.time() - story.start_s:7.1f} s  apply: {' '.join((said.stdout + said.stderr).split())}")
        time.sleep(EVERY_S)


def main(
    gateways: int = 24,
    minutes: float = 7,
    seed: int = 0,
    window: int = 5,
    fault: list[str] | None = None,
    keep: Annotated[Path | None, typer.Option(help="A new folder to run in.")] = None,
) -> None:
    trial, begun = (
        Trial(gateways, minutes, seed, kinds=fault or (), window_s=window, history=40),
        threading.Event(),
    )

    def follow(text: str) -> None:
        begun.set()
        _say(text)

    with tempfile.TemporaryDirectory(prefix="vicinal-changing-") as scratch:
        folder = keep or Path(scratch)
        threading.Thread(target=_keep_changing, args=(folder, begun), daemon=True).start()
        verdict = run(trial, folder, follow)
        changes = len(Site.open(folder).plans) - 1
    _say(f"The plan changed {changes} times.")
    print(msgspec.json.encode(verdict).decode())
    raise typer.Exit(verdict.exit_code or int(not changes))


if __name__ == "__main__":
    typer.run(main)
