"""Shapes that fill the whole plane, for ever: eddies, drifting puffs and bursts of sound.

Positions are complex numbers, in metres east + i·north, shaped (sensors, 1); times are (times,).
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Floats, Ints
from vicinal.synth.noise import Hashes, key_of, lattice, mix, smooth_step, uniform

Points = NDArray[np.complexfloating[Any, Any]]


class Eddy(NamedTuple):
    size_m: float
    life_s: float
    deviation: float


class Air(NamedTuple):
    """One air mass. Its eddies ride the wind, and are `stretch` times as long along it as across."""

    key: int
    wind_m_s: complex
    eddy_scale: float = 1.0
    stretch: float = 1.4
    gustiness: float = 1.0


def eddies(name: str, air: Air, sizes: Sequence[Eddy], where: Points, time_s: Floats) -> Floats:
    """Small eddies are slowed by the buildings, so the pattern shears as well as drifting."""
    speed = abs(air.wind_m_s)
    along = where * (air.wind_m_s.conjugate() / speed if speed else 1)
    total = np.zeros((len(where), len(time_s)))
    for size_m, life_s, deviation in sizes:
        key = key_of(air.key, name, size_m)
        turn = np.exp(1j * (key % 628) / 100) / (size_m * air.eddy_scale)
        place = (along.real / air.stretch + 1j * along.imag) * turn
        drift = speed * min(1.0, (size_m / 1000) ** 0.25) / air.stretch * turn
        # Rounded, since Unix time would magnify a last-bit difference between two processors.
        east, north = place.real - round(drift.real, 8) * time_s, place.imag - round(drift.imag, 8) * time_s
        age = time_s / life_s + (key % 97) / 97 + 0.31 * along.imag / size_m
        total += deviation * air.gustiness * lattice(key, age, east, north)
    return total


class Events(NamedTuple):
    """The (sensor, time) pairs that lie inside some event, as flat indices, and how each sees it."""

    pairs: Ints
    offset: Points  # from the event's centre, in radii
    age: Floats  # from 0 at its birth to 1 at its end
    identity: Hashes


def events(key: int, where: Points, time_s: Floats, radius_m: float, life_s: float, chance: float) -> Events:
    """Tiles space and time, with an event in a `chance` share of the tiles.

    An event stays inside its tile, so a point needs only its own. The tiles shift in each slot of time, so
    that no place is favoured. The density of events is the same however large the city.
    """
    slot = np.floor(time_s / life_s)
    slot_hash = mix(key, slot.astype(np.int64))
    place = where / (3 * radius_m) + uniform(mix(slot_hash, 1)) + 1j * uniform(mix(slot_hash, 2))
    east, north = np.floor(place.real), np.floor(place.imag)
    tile = mix(mix(slot_hash, east.astype(np.int64)), north.astype(np.int64))
    index = np.flatnonzero(tile < chance * 2**32)
    identity = tile.take(index)
    first, second, length, birth = (uniform(mix(identity, draw)) for draw in range(4))
    offset = 3 * (place.take(index) - east.take(index) - 1j * north.take(index))
    offset -= 1 + first + 1j * (1 + second)
    length = 0.3 + 0.6 * length
    age = ((time_s / life_s - slot).take(index % len(time_s)) - birth * (1 - length)) / length
    inside = (age > 0) & (age < 1) & (np.abs(offset) < 1)
    return Events(index[inside], offset[inside], age[inside], identity[inside])


def puffs(air: Air, where: Points, time_s: Floats) -> Floats:
    """Smoke in µg/m³ that swells fast, thins slowly, and trails a tail behind it as it drifts."""
    speed = abs(air.wind_m_s)
    drifted = where * (air.wind_m_s.conjugate() / speed) - round(speed, 6) * time_s
    total = np.zeros(drifted.shape)
    for radius_m, life_s, chance in (220, 430, 0.12), (480, 790, 0.2), (1000, 1370, 0.25):
        puff = events(key_of(air.key, "puff", radius_m), drifted, time_s, radius_m, life_s, chance)
        peak = np.minimum(9 * (uniform(mix(puff.identity, 9)) ** -0.6 - 0.5), 400)
        along = puff.offset.real - 0.5 * (1 - puff.offset.real**2)
        shape = np.maximum(1 - along**2 - (1.6 * puff.offset.imag) ** 2, 0) ** 2
        edge = smooth_step(5 * (1 - np.abs(puff.offset)))
        total.ravel()[puff.pairs] += peak * shape * edge * smooth_step(5 * puff.age) * (1 - puff.age)
    return total


def bursts(key: int, where: Points, time_s: Floats) -> Floats:
    """Sound energy, 10^(dB/10), of horns, sirens and roadworks. Its tail is a power law."""
    total = np.zeros((len(where), len(time_s)))
    kinds = (110, 13, 0.15, 70), (320, 47, 0.15, 72), (240, 410, 0.08, 68)
    for radius_m, life_s, chance, level_db in kinds:
        burst = events(key_of(key, "burst", radius_m), where, time_s, radius_m, life_s, chance)
        peak_db = np.minimum(level_db - 7 * np.log(uniform(mix(burst.identity, 9))), 120)
        distance = np.abs(burst.offset)
        spreading = (1 - distance) / (1 + (distance / 0.15) ** 2)
        envelope = smooth_step(4 * burst.age) * smooth_step(3 * (1 - burst.age))
        total.ravel()[burst.pairs] += 10 ** (peak_db / 10) * spreading * envelope**2
    return total
