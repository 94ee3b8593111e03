"""What years of daily changes cost a running site.

python -m benchmarks.endurance.years --years 5

Each day mutes a sensor, each week replaces one, and each month rotates a reader's token. The changes are
dated through the past years, and three live nodes take them up as fast as they can.
"""

import asyncio
import dataclasses
import tempfile
import time
from pathlib import Path

import typer
from msgspec.structs import replace

from benchmarks.endurance.hour import start, usage
from vicinal.admin.changes import work_out
from vicinal.admin.client import connected
from vicinal.admin.dating import dated_header
from vicinal.admin.request import Request
from vicinal.core.settings.configuration import Mute
from vicinal.core.timing import DAY_S, Timing
from vicinal.live.signals import interrupt_on_termination
from vicinal.node.messages.cluster import Learn
from vicinal.site import paths
from vicinal.site.auth import credentials
from vicinal.site.auth.grants import Role
from vicinal.site.auth.signatures import Sign
from vicinal.site.plan import Configuration, Contents, write_packed
from vicinal.site.site import Site
from vicinal.testing.chaos import city
from vicinal.testing.chaos.cluster import Cluster
from vicinal.testing.chaos.faults.operations import run_command


def change_of(site: Site, day: int, now_s: float, sign: Sign) -> bytes:
    sensors, request = site.plans[0].city, Request()
    if day % 7 == 0:
        swapped = dataclasses.replace(sensors, sensor_ids=[f"new-{day}", *sensors.sensor_ids[1:]])
        request = Request(lambda _: Contents(swapped))
    mute = Mute("sensor", sensors.sensor_ids[1 + day % (len(sensors) - 1)], "a test", now_s, now_s + DAY_S)
    change = work_out(site, request, site.shared, replace(site.shared, mutes=(mute,)), now_s)
    return change.packed(dated_header(site, change, None, now_s), site.newest, sign)


async def pass_days(site: Site, days: range, first_s: float) -> None:
    async with connected(site) as client:
        for day in days:
            packed = change_of(site, day, first_s + day * DAY_S, client.authority.sign)
            site.extend([Configuration.read(write_packed(site.path, packed), site.newest)])
            await client.call_all(Learn((site.newest.number, 0), packed))
            if day % 30 == 0:
                credentials.rotate(site, Role.READER, paths.DEFAULT_READER, DAY_S)
                await client.send_credentials()


def seconds_to_return(cluster: Cluster, node: str, empty: bool) -> float:
    cluster.kill_node(node)
    if empty:
        cluster.replace_disk(node, None)
    start_s = time.monotonic()
    cluster.start_node(node)
    cluster.wait_ready([node], 900)
    return time.monotonic() - start_s


def main(years: int = 5, gateways: int = 16) -> None:
    interrupt_on_termination()
    with tempfile.TemporaryDirectory(prefix="vicinal-years-") as scratch:
        city.prepare(folder := Path(scratch), gateways, 60, 0, Timing(), history=10)
        with Cluster(folder) as cluster:
            start(cluster, reads=1)
            site, first_s = Site.open(folder), time.time() - 365 * years * DAY_S
            for year in range(years):
                start_s = time.monotonic()
                asyncio.run(pass_days(site, range(365 * year, 365 * (year + 1)), first_s))
                pace = f"{(time.monotonic() - start_s) / 365 * 1000:.0f} ms a change"
                print(f"Year {year + 1}: {usage(cluster.processes('n1'))}, {pace}", flush=True)
            files = list((cluster.node_data("n1") / paths.LEARNED / paths.PLANS).rglob("*"))
            print(f"The chain: {len(files)} files, {sum(each.stat().st_size for each in files) >> 10} KiB")
            start_s, sensor = time.monotonic(), site.newest.city.sensor_ids[1]
            failure = run_command("mute", "add", folder, "--sensor", sensor, "--reason", "now", "--hours", 1)
            print(f"One more mute: {time.monotonic() - start_s:.1f} s {failure}", flush=True)
            print(f"A restart: {seconds_to_return(cluster, 'n2', empty=False):.1f} s", flush=True)
            print(f"An empty disk, on the first day's bundle: {seconds_to_return(cluster, 'n3', True):.1f} s")


if __name__ == "__main__":
    typer.run(main)
