"""Lays out a synthetic country: towns of very unequal size, devices in and between them, and counties."""

from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.arrays import Floats, Ints
from vicinal.core.geometry.halving import halve
from vicinal.core.sensors.city import City
from vicinal.recording.positions import misplaced
from vicinal.synth.streets import to_degrees

TOWNS, COUNTIES = 120, 100
DEVICES_PER_COUNTY_MIN = 10
"""On average. A smaller network has fewer counties."""
TOWN_RADIUS_M = 1200, 8000
"""Of a village, and of the capital."""
GATEWAY_DEVICES_MAX = 250


class CountryMap(NamedTuple):
    """Each array has an entry for each device."""

    xy_m: Floats
    urban: Floats
    """1 in the middle of a town, falling to 0 in the countryside."""
    county: Ints
    gateway: Ints


def draw_map(devices: int, size_m: tuple[float, float], rural: float, rng: np.random.Generator) -> CountryMap:
    """Towns' sizes follow Zipf's law. The share `rural` of the devices is spread evenly."""
    half_m = np.array(size_m) / 2
    towns_m, size = rng.uniform(-0.9 * half_m, 0.9 * half_m, (TOWNS, 2)), 1 / np.arange(1, TOWNS + 1)
    radius_m = np.interp(np.sqrt(size), (0, 1), TOWN_RADIUS_M)
    town = rng.choice(TOWNS, devices, p=size / size.sum())
    from_centre = rng.gamma(2, 0.6, devices) * np.exp(2j * np.pi * rng.random(devices))
    xy_m = towns_m[town] + radius_m[town, None] * np.column_stack([from_centre.real, from_centre.imag])
    is_rural = rng.random(devices) < rural
    xy_m[is_rural] = rng.uniform(-half_m, half_m, (is_rural.sum(), 2))
    urban = np.where(is_rural, 0, np.exp(-0.5 * np.abs(from_centre) ** 2))
    seats_m = rng.uniform(-half_m, half_m, (np.clip(devices // DEVICES_PER_COUNTY_MIN, 1, COUNTIES), 2))
    return CountryMap(xy_m, urban, KDTree(seats_m).query(xy_m)[1], _gateways(xy_m))


def _gateways(xy_m: Floats) -> Ints:
    """Groups nearby devices, so that none stands far enough from its group to be refused as misplaced."""
    groups, gateway = halve(xy_m, np.arange(len(xy_m)), GATEWAY_DEVICES_MAX), np.zeros(len(xy_m), np.int64)
    blank, none = [""] * len(xy_m), np.zeros(len(xy_m), np.int64)
    while True:
        for number, group in enumerate(groups):
            gateway[group] = number
        city = City(blank, ["g"] * len(groups), [""], gateway, none, none, *to_degrees(xy_m))
        if not (
            wide := {gateway[device] for device, _ in misplaced(city) if len(groups[gateway[device]]) > 1}
        ):
            return gateway
        groups = [
            part
            for number, group in enumerate(groups)
            for part in (halve(xy_m, group, len(group) - 1) if number in wide else [group])
        ]
