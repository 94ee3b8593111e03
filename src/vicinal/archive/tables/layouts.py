"""What each row of a block is, so that the archive can be read without the site's plans."""

import hashlib
from dataclasses import replace

import msgspec
import numpy as np
import zstandard

from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.places import Places
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.results.columns import Column, pack, unpack
from vicinal.results.index import Index

FOLDER = "layouts"


class _Stored(msgspec.Struct, omit_defaults=True):
    timing: Timing
    kinds: Kinds
    sensor_ids: list[str]
    district_ids: list[str]
    district: Column
    kind: Column
    places: Places
    traits: Column | None = None
    level: int = 2
    """Of its blocks, or a later one that derives the same from them."""


def name_of(data: bytes) -> str:
    return f"{FOLDER}/{hashlib.sha256(data).hexdigest()}"


def encode(index: Index) -> bytes:
    layout = index.layout
    city = layout.city.take(np.arange(layout.owned))
    columns = pack(city.district), pack(city.kind)
    stored = _Stored(
        layout.timing, layout.kinds, list(city.sensor_ids), list(city.district_ids), *columns, index.places
    )
    stored.level = max(stored.level, index.level)
    if city.traits.any():
        stored.traits = pack(city.traits)
    return zstandard.compress(msgspec.msgpack.encode(stored))


def decode(data: bytes) -> Index:
    """Its layout has the same rows, but no halo, gateways or positions."""
    stored = msgspec.msgpack.decode(zstandard.decompress(data), type=_Stored)
    size = len(stored.sensor_ids)
    columns = np.zeros(size, np.int32), unpack(stored.district), unpack(stored.kind)
    city = City(stored.sensor_ids, [""], stored.district_ids, *columns, np.zeros(size), np.zeros(size))
    if stored.traits:
        city = replace(city, traits=unpack(stored.traits))
    return Index(Layout(city, size, stored.timing, stored.kinds), stored.places, stored.level)
