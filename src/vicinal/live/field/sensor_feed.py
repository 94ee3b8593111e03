"""A process that feeds some of a story's gateways. It needs only their own files."""

import gc
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.sensors.city import City
from vicinal.core.sensors.roster import Roster
from vicinal.live.field.feeder import Feeder
from vicinal.live.scenario import Scene, Story
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.settings import read_settings

TALLY = "fed.json"
GATEWAYS_MAX = 800
"""For one process, so that it can work out a window's readings between two instants."""


def city_of(rosters: Sequence[Roster]) -> City:
    sensors = [sensor for roster in rosters for sensor in roster.sensors]
    return City.from_columns(
        sensors,
        [roster.gateway for roster in rosters for _ in roster.sensors],
        [""] * len(sensors),
        np.concatenate([roster.kinds for roster in rosters]),
        np.concatenate([roster.lat for roster in rosters]),
        np.concatenate([roster.lon for roster in rosters]),
    )


def feed(site: str, story: Story, folder: str, data: dict[str, str], name: str) -> None:
    """`data` is each gateway's data folder. Goes on for a window after the story, then writes its tally."""
    settings = read_settings(Path(site))
    city = city_of([GatewayFile.load(site, gateway, settings).roster for gateway in data])
    scene = Scene(story, city, story.live_s, story.drained_s + story.timing.window_s)
    feeder = Feeder(Path(site), city, lambda gateway: Path(data[gateway]))
    gc.freeze()
    fed = feeder.play(scene.windows(story.timing), scene.outages)
    (Path(folder) / f"{name}.{TALLY}").write_bytes(msgspec.json.encode(fed))
