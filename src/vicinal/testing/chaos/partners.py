"""A partner who posts a mixed fleet's means to the gateways: late, out of order, and often twice."""

import asyncio
import contextlib
import random
import time
import zlib
from collections import defaultdict
from collections.abc import Collection, Iterable
from functools import cache
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import uvloop

from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import ReadingType, Traits, mean_periods_s
from vicinal.core.timing import HOUR_S
from vicinal.gateway.inputs.settings import HttpSettings, HttpSource, Inputs
from vicinal.live import fleet
from vicinal.live.scenario import Scene, Story
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.site import Site
from vicinal.testing.readers.http import FAILURES

FILE = "posts.jsonl"
SOURCE, TOKEN = "partner", "only for loopback in a trial"
LEVEL = 40.0
LATE_WINDOWS_MAX = 4
REPEATED_SHARE = 0.3
ANSWER_S, RETRY_S = 5.0, 0.5


class Mean(msgspec.Struct, frozen=True, array_like=True):
    sensor: int
    start_s: int
    value: float


class Post(msgspec.Struct, frozen=True, array_like=True):
    means: list[Mean]
    posted_s: float
    confirmed: bool
    """Whether the gateway answered 202 in the end."""


def with_source(inputs: Inputs) -> Inputs:
    source = HttpSource(format="json", token=TOKEN, stamped_by="sensor")
    return msgspec.structs.replace(inputs, http=HttpSettings(token=TOKEN), sources={SOURCE: source})


def first_s(story: Story) -> int:
    """The means go back a whole hour, so that one can be exact however short the run."""
    return (story.start_s // HOUR_S - 1) * HOUR_S


def _schedule(story: Story, city: City, sensors: Iterable[int]) -> dict[int, list[Mean]]:
    """These sensors' means by the time at which to post them. The older ones are spread over half the run."""
    due, last = defaultdict(list), story.windows - 2
    scene, window_s = Scene(story, city, 0, 0), story.timing.window_s
    weather = cache(lambda window: fleet.uncorrected(city, scene.truth(window)).mean(axis=1))
    for sensor in sensors:
        chance, period_s = random.Random(f"{story.seed} {sensor}"), int(city.period_s[sensor])
        for start_s in range(first_s(story), story.at_s(last) - period_s, period_s):
            if period_s == window_s:  # It is that window's result, which is held to the weather.
                mean = Mean(sensor, start_s, weather(start_s // window_s).item(sensor))
            else:
                mean = Mean(sensor, start_s, LEVEL + zlib.crc32(f"{sensor} {start_s}".encode()) % 160 / 8)
            ended = story.timing.window_at(start_s + period_s - story.start_s)
            span = (ended, ended + LATE_WINDOWS_MAX) if ended > 0 else (0, story.windows // 2)
            for _ in range(1 + (chance.random() < REPEATED_SHARE)):
                due[story.at_s(min(chance.randint(*span), last))].append(mean)
    return due


def _document(city: City, mean: Mean) -> dict[str, object]:
    period_s, reading_type, _ = Traits.unpacked(city.traits.item(mean.sensor))
    stamp_s = mean.start_s + (period_s if reading_type is ReadingType.MEAN_END else 0)
    kind = city.kind[mean.sensor]
    return {"id": city.sensor_ids[mean.sensor], "time": stamp_s, DEFAULT_KINDS[kind].name: mean.value}


def post(site: str, story: Story, gateways: Collection[str], folder: str) -> None:
    """Posts to these gateways, and leaves its record in `folder`."""
    city, posts = Site.open(site).plans[0].city, list[Post]()
    is_mean = mean_periods_s(city.traits) > 0

    async def confirmed(session: aiohttp.ClientSession, url: str, means: list[Mean]) -> bool:
        while time.time() < story.end_s:
            with contextlib.suppress(*FAILURES):
                async with session.post(url, json=[_document(city, each) for each in means]) as answer:
                    if answer.status == 202:
                        return True
            await asyncio.sleep(RETRY_S)
        return False

    async def serve(session: aiohttp.ClientSession, gateway: str) -> None:
        sensors = np.flatnonzero(is_mean & (city.gateway == city.gateway_index[gateway])).tolist()
        url = f"http://127.0.0.1:{GatewayFile.load(site, gateway).udp_port}/v1/readings/{SOURCE}"
        for due_s, means in sorted(_schedule(story, city, sensors).items()):
            await asyncio.sleep(due_s - time.time())
            posts.append(Post(means, time.time(), await confirmed(session, url, means)))

    async def run() -> None:
        headers, timeout = {"Authorization": f"Bearer {TOKEN}"}, aiohttp.ClientTimeout(ANSWER_S)
        async with aiohttp.ClientSession(headers=headers, timeout=timeout) as session:
            await asyncio.gather(*(serve(session, gateway) for gateway in gateways))

    uvloop.run(run())
    (Path(folder) / FILE).write_bytes(msgspec.json.Encoder().encode_lines(posts))


def load_posts(folders: Iterable[Path]) -> list[Post]:
    files = (path for folder in folders if (path := folder / FILE).exists())
    return [each for path in files for each in msgspec.json.Decoder(Post).decode_lines(path.read_bytes())]
