"""A story's reports, made by the real gateway logic on a virtual clock, and kept on disk until they are due.

Making a report costs many times more than sending it. So a machine that records them before a run can then
play many more gateways.
"""

import hashlib
import multiprocessing
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from vicinal.core.arrays import Floats
from vicinal.gateway import datagram
from vicinal.gateway.clock import TimeBase
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Entry, Spool
from vicinal.live.deployment import in_groups
from vicinal.live.field.feeder import SPREAD_S
from vicinal.live.field.sensor_feed import city_of
from vicinal.live.scenario import Scene, Story
from vicinal.site.files import write_atomic
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.settings import read_settings

FOLDER = "tape"
"""In the site's."""
REEL_GATEWAYS = 50
"""These make their reports in one turn of the event loop, and share a file."""


class Made(NamedTuple):
    gateway: str
    delay_s: float
    """From the window's close until the gateway made the report."""
    report: bytes
    """Its window and site are those of the recording."""


class _NoDisk(Spool):
    def add(
        self,
        window: int,
        origin: int,
        report: bytes,
        sheet: bytes,
        basis: TimeBase | None = None,
        endings: tuple[int, ...] = (),
    ) -> Entry:
        return Entry(window, report)


def reels(gateways: Sequence[str]) -> list[Sequence[str]]:
    return in_groups(gateways, REEL_GATEWAYS)


def record(site: Path, gateways: Sequence[str], processes: int) -> None:
    """Records those of the gateways' reels that the site does not hold yet."""
    (site / FOLDER).mkdir(exist_ok=True)
    story = Story.load(site).starting(time.time())
    wanted = [(site, story, reel) for reel in reels(gateways) if not _path(site, story, reel).exists()]
    if wanted:
        with multiprocessing.get_context("spawn").Pool(min(processes, len(wanted))) as pool:
            pool.starmap(_record_reel, wanted, chunksize=1)


def play(site: Path, story: Story, files: Sequence[GatewayFile]) -> Iterator[list[Made]]:
    """One reel's reports for each of `story.played`. If it was not recorded, they are made on demand."""
    path = _path(site, story, [file.roster.gateway for file in files])
    if not path.exists():
        return _make(story, files)
    windows = msgspec.msgpack.decode(path.read_bytes(), type=list[msgspec.Raw])
    return (msgspec.msgpack.decode(window, type=list[Made]) for window in windows)


def _path(site: Path, story: Story, reel: Sequence[str]) -> Path:
    heard = msgspec.structs.replace(
        story,
        start_s=0,
        history=0,
        stall=False,
        reconnect=False,
        late=(),
        late_span=(0, 0),
        flap=0.0,
        aged=False,
    )
    return site / FOLDER / hashlib.sha256(msgspec.msgpack.encode((heard, reel))).hexdigest()[:32]


def _record_reel(site: Path, story: Story, reel: Sequence[str]) -> None:
    settings = read_settings(site)
    files = [GatewayFile.load(site, name, settings) for name in reel]
    write_atomic(_path(site, story, reel), msgspec.msgpack.encode(list(_make(story, files))))


def _make(story: Story, files: Sequence[GatewayFile]) -> Iterator[list[Made]]:
    """A gateway that dies starts afresh when it returns."""
    scene = Scene(story, city_of([file.roster for file in files]), story.live_s, story.end_s)
    members, dark = dict(zip(scene.city.gateway_ids, scene.city.members, strict=True)), set(story.dark)
    with tempfile.TemporaryDirectory() as scratch:
        spool = _NoDisk(Path(scratch), Notices(""))
    cores: dict[str, GatewayCore] = {}
    for number in story.played:
        frame, made = scene.frame(story.measured.start + number), []
        heard = np.where(frame.dropped, np.float32(np.nan), frame.truth)
        for file in files:
            name = file.roster.gateway
            if name in dark and number in range(*story.dark_span):
                cores.pop(name, None)
                continue
            if name not in cores:
                cores[name] = GatewayCore(file, spool, Notices(name), story.at_s(number))
                spool.trust(cores[name].clock.origin)
            made += _close(cores[name], frame.window, heard[members[name]])
        yield made


def _close(core: GatewayCore, window: int, readings: Floats) -> list[Made]:
    timing, close_s = core.timing, core.timing.close_s(window)
    sensors = core.file.roster.sensors
    data = datagram.encode(sensors, timing.start_s(window), readings, timing.period_s, simulated=True)
    core.hear(data, close_s - timing.period_s + SPREAD_S)
    due_s: float = close_s
    while True:
        entries, again_s = core.step(due_s)
        if entries or again_s >= timing.close_s(window + 1):
            return [Made(core.gateway, due_s - close_s, entry.report) for entry in entries]
        due_s = again_s
