"""How fast a node with an empty disk copies a cell's history, with no readers or live windows.

Usage: python benchmarks/recovery/copy_speed.py [--gateways 200] [--windows 17280]

`catch_up.py` measures the same under load, and checks the answers.
"""

import asyncio
import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import typer
from catch_up import write_past

from vicinal.core.timing import Timing
from vicinal.site.site import Site
from vicinal.testing.chaos import city

DONORS_START_S = 6


def main(gateways: int = 200, windows: int = 17_280) -> None:
    with tempfile.TemporaryDirectory(prefix="vicinal-copy-") as folder, ExitStack() as nodes:

        def start(node: str, log: int) -> "subprocess.Popen[str]":
            command = [sys.executable, "-m", "vicinal", "central", folder, "--node", node]
            process = nodes.enter_context(subprocess.Popen(command, stderr=log, text=True))
            nodes.callback(process.terminate)
            return process

        story = city.prepare(Path(folder), gateways, 30, 0, timing := Timing(300, 30), 3, history=30)
        site, end = Site.open(folder), timing.window_at(time.time())
        past = range(end - windows, end)
        asyncio.run(write_past(site, story, site.data_dir("n2"), past))
        shutil.copytree(site.data_dir("n2"), site.data_dir("n3"))
        os.sync()
        size_mb = sum(path.stat().st_size for path in site.data_dir("n2").rglob("*.db")) / 1e6
        for donor in "n2", "n3":
            start(donor, subprocess.DEVNULL)
        time.sleep(DONORS_START_S)
        for line in start("n1", subprocess.PIPE).stderr or ():
            if "holding cells" in line:
                began_s = time.monotonic()
            elif "has caught up" in line:
                took_s = time.monotonic() - began_s
                print(f"{size_mb:.0f} MB in {took_s:.1f} s: {size_mb / took_s:.1f} MB/s")
                return


if __name__ == "__main__":
    typer.run(main)
