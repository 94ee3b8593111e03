"""Steps of faults that need more than a signal or a dial."""

import asyncio
import contextlib
import os
import random
import time
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import quote

from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import PARTS_LEVEL, Batch, Outcome, without_parts
from vicinal.gateway.uplink.http import Link
from vicinal.site.gateway_file import GatewayFile
from vicinal.testing.chaos import health
from vicinal.testing.chaos.checkers.parts import parts_of
from vicinal.testing.chaos.cluster import Cluster
from vicinal.testing.chaos.history import sent_by
from vicinal.testing.readers.http import FAILURES, node_urls, open_session

PATIENCE_S = 45.0
RESENT_MAX = 6


def damage_a_file(data_dir: Path, chance: random.Random) -> str:
    """Says what it did. SQLite's shared memory is spared, since it never has to reach the disk."""
    sizes = {}
    for path in sorted(data_dir.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and "damaged" not in path.parts and not path.name.endswith("-shm"):
                sizes[path] = path.stat().st_size
    large = [path for path, size in sizes.items() if size >= 4096]
    path = chance.choice(large or [path for path, size in sizes.items() if size])  # A spare has none.
    size, name = sizes[path], path.relative_to(data_dir)
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        if chance.random() < 0.4:
            return f"{name} cut from {size} to {file.truncate(chance.randrange(size))} bytes"
        places, length = chance.choice(((1, 1), (20, 1), (3, 4096)))
        length = min(length, size)
        for _ in range(places):
            os.pwrite(file.fileno(), chance.randbytes(length), chance.randrange(size - length + 1))
        return f"{name} overwritten in {places} places of {length} bytes"
    return f"{name} had just been deleted"


async def resend(cluster: Cluster, gateways: Sequence[str]) -> int:
    """Sends recently acknowledged reports again, twice to every node at once. Returns how many."""

    async def post(link: Link, replica: int, batch: Batch) -> int:
        with contextlib.suppress(Unavailable):
            await link.connect(replica)
            return len((await link.post(replica, batch)).outcomes)
        return 0

    count = 0
    for gateway in gateways:
        sent = sent_by(gateway, cluster.gateway_data(gateway))
        reports = [each.report for each in sent if each.outcome is Outcome.STORED][-RESENT_MAX:]
        if cluster.site.level < PARTS_LEVEL:
            reports = list(map(without_parts, reports))
        batch = Batch(gateway, time.time(), reports[::-1])
        with contextlib.closing(Link(GatewayFile.load(cluster.site.path, gateway))) as link:
            count += sum(await asyncio.gather(*(post(link, n, batch) for n in [*range(link.replicas)] * 2)))
    return count


async def read_all_history(cluster: Cluster, node: str) -> None:
    """Makes the node read each of its blocks, and so find any that is damaged."""
    city, parts = cluster.site.plans[0].city, parts_of(cluster.site)
    districts = (city.district_ids[district] for district in city.district.tolist())
    sensors = {parts[district]: sensor for sensor, district in zip(city.sensor_ids, districts, strict=True)}
    await asyncio.gather(*(_read_history(cluster, node, quote(each, safe="")) for each in sensors.values()))


async def _read_history(cluster: Cluster, node: str, sensor: str) -> None:
    story, url = cluster.story, node_urls(cluster.site)[node]
    path = f"/v1/sensors/{sensor}/history?stat=avg&from={story.at_s(-story.history - story.lead_in)}"
    async with open_session(cluster.site, 0) as session:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                while path:
                    with contextlib.suppress(*FAILURES):
                        async with session.get(url + path) as reply:
                            path = (await reply.json())["next"] if reply.ok else path
                    await asyncio.sleep(0.1)


async def await_publishing(cluster: Cluster, nodes: Sequence[str], since_s: float) -> None:
    """Waits until one of them serves a window that closed after `since_s`."""
    timing, urls = cluster.story.timing, node_urls(cluster.site)
    async with open_session(cluster.site, 0) as session:
        while time.time() < since_s + PATIENCE_S:
            newest = timing.window_at(time.time()) - 1
            for node in nodes if timing.close_s(newest) > since_s else ():
                with contextlib.suppress(*FAILURES):
                    url = f"{urls[node]}/v1/windows/{timing.start_s(newest)}?scope=district&format=arrow"
                    async with asyncio.timeout(health.ANSWER_S), session.get(url) as reply:
                        if reply.ok:
                            await asyncio.sleep(1.0)
                            return
            await asyncio.sleep(0.2)


async def await_catching_up(cluster: Cluster, node: str) -> None:
    """Waits until a node on an empty disk has made its first history file, or says it is done."""
    until_s = time.time() + PATIENCE_S
    async with open_session(cluster.site, 0) as session:
        while time.time() < until_s and not any(cluster.node_data(node).glob("cells/*/history/*")):
            status = await health.status(session, node_urls(cluster.site)[node])
            if status and status.cells and all(cell.caught_up for cell in status.cells):
                return
            await asyncio.sleep(0.02)
