"""Tells whether the validated files keep up with the nodes. Every call blocks.

While its rounds go well, the desk keeps writing the time into its store. A reader that finds no recent time
there asks the nodes whether they have any results that the files lack.
"""

import math
import time

import msgspec

from vicinal.archive.store import Missing, ObjectStore
from vicinal.client.client import Client
from vicinal.core.errors import VicinalError
from vicinal.opendata.as_read import DayDigests, Stamp
from vicinal.quality.source import Published
from vicinal.validated.manifest import Manifest

HEARTBEAT = "validated-at.json"
HEARTBEAT_S, TRUSTED_S = 15.0, 60.0
"""How often the desk writes it, and for how long a reader goes by it."""


class _Heartbeat(msgspec.Struct):
    format: int
    time_s: float


def beat(store: ObjectStore) -> None:
    store.put(HEARTBEAT, msgspec.json.encode(_Heartbeat(1, time.time())))


def is_beating(store: ObjectStore) -> bool:
    try:
        return (
            abs(time.time() - msgspec.json.decode(store.get(HEARTBEAT), type=_Heartbeat).time_s) < TRUSTED_S
        )
    except (Missing, msgspec.DecodeError):
        return False


def lag_behind(client: Client, made: Manifest, end_s: float = math.inf) -> str | None:
    """What may be wrong with the days that begin before `end_s`, or None if they have the nodes' results."""
    try:
        source = Published(client)
        on_nodes = DayDigests(client, source.site, source.whole_hours_end_s).by_day
    except VicinalError as error:
        return f"are not being kept up to date, and cannot be compared with the nodes' results ({error})"
    in_files = {day_s: Stamp.parse(file.stamp).results for day_s, file in made.days.items()}
    if any(day_s < end_s for day_s, _ in on_nodes.items() ^ in_files.items()):
        return "are behind the nodes' results"
    return None
