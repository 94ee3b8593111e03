"""One real gateway against a stand-in centre: memory, CPU, disk, the wait, and the cost of a failover.

python -m benchmarks.gateway.process [--loss 0.1]
"""

import argparse
import asyncio
import random
import socket
import sys
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from tests.gateway.centre import Centre
from tests.gateway.street import make_readings
from vicinal.core.timing import Timing
from vicinal.gateway import datagram


async def feed(file, loss):
    """Each reading in a datagram of its own, spread over the second."""
    values, rng = make_readings(file.roster, 1000), random.Random(0)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
        while True:
            await asyncio.sleep(1.05 - time.time() % 1)
            second = int(time.time())
            for sensor, value in zip(file.roster.sensors, values[:, second % 1000], strict=True):
                if rng.random() >= loss:
                    udp.sendto(datagram.encode([sensor], second, [value]), (file.udp_host, file.udp_port))
                await asyncio.sleep(0.012)


def spool_bytes(centre):
    return sum(path.stat().st_size for path in centre.site.gateway_data_dir("g").glob("spool/*.spool"))


async def measure(folder, loss):
    centre = Centre(folder, Timing(), sensors=50)
    first, second, _ = centre.replicas
    for replica in centre.replicas:
        await replica.start()
    feeder = asyncio.create_task(feed(centre.file, loss))
    child = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "vicinal", "gateway", centre.site.path, "--id", "g"
    )

    async def waits(name, windows):
        began = int(time.time() // 10)
        await asyncio.sleep(10 * (began + windows) + 5 - time.time())
        stored = sorted((at_s, r.window) for replica in centre.replicas for at_s, r in replica.stored)
        first_s = {window: at_s - 10 * (window + 1) for at_s, window in reversed(stored)}
        print(
            f"{name}: waits",
            *(f"{first_s[w]:.3f}" for w in range(began, began + windows) if w in first_s),
            "s",
        )

    try:
        await waits("starting", 2)
        process, began_s = psutil.Process(child.pid), time.time()
        cpu_s, spooled = sum(process.cpu_times()[:2]), spool_bytes(centre)
        await waits("healthy", 4)
        share = (sum(process.cpu_times()[:2]) - cpu_s) / (time.time() - began_s)
        print(f"{process.memory_info().rss / 1e6:.1f} MB resident, {share:.2%} of a core")
        print(f"the spool grows by {(spool_bytes(centre) - spooled) / 4 * 8640 / 1e6:.1f} MB a day")
        first.awake.clear()
        await waits("first replica paused", 2)
        await second.stop()
        await waits("second replica stopped too", 2)
    finally:
        child.terminate()
        await child.wait()
        feeder.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loss", type=float, default=0.0, help="the share of readings that are lost")
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(measure(Path(scratch), parser.parse_args().loss))
