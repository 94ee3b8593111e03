"""Puts the devices that have no gateway into groups, and keeps them there as the list changes."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.geometry.halving import halve
from vicinal.core.sensors.city import EARTH_RADIUS_M, City, hashes_of, numbered, project_m
from vicinal.core.sensors.groups import group_name, group_number, is_group
from vicinal.core.sensors.places import geocentric_m
from vicinal.core.sensors.roster import SENSORS_MAX

DEVICES_AT_FIRST, DEVICES_MAX = 64, 128
"""A group is cut to the first size, and cut again once it has grown past the second."""
_NO_GROUP = -1


def on_hubs(city: City) -> Bools:
    """Which sensors have no gateway of their own."""
    return _are_hubs(city.gateway_ids)[city.gateway]


def failing_together(city: City) -> Ints:
    """A number for each sensor: its gateway's, or for a device with none a number of its own.

    A group's devices share no wiring, firmware or radio, so their agreeing says that the air has changed.
    """
    alone = on_hubs(city)
    return np.where(alone, len(city.gateway_ids) + np.cumsum(alone), city.gateway)


def _are_hubs(gateway_ids: list[str]) -> Bools:
    return np.array([not name or is_group(name) for name in gateway_ids], bool)


@dataclass(frozen=True)
class _Devices:
    """A list's devices on hubs, in its order. An id that has sensors in two districts is two devices."""

    rows: Ints
    """Their sensors' places in the list,"""
    device: Ints
    """and the device of each."""
    first: Ints
    """Each device's first sensor, which gives its position."""
    keys: Ints
    """Hashes of the ids and districts, which hold only in this process."""

    @classmethod
    def of(cls, city: City) -> "_Devices":
        rows = np.flatnonzero(on_hubs(city))
        keys = city.id_hashes[rows] + 3 * hashes_of(city.district_ids)[city.district[rows]]
        _, first, device = np.unique(keys, return_index=True, return_inverse=True)
        order = np.argsort(first)
        return cls(rows, np.argsort(order)[device], rows[first[order]], keys[first[order]])


def grouped(city: City, old: City | None = None) -> City:
    """The list, with a group for each sensor whose gateway is empty or a group.

    A device stays in the group that it has in the `old` list. A new or moved one joins that of the nearest
    device of its district there, which may be itself.
    """
    if not _are_hubs(city.gateway_ids).any():
        return city
    devices = _Devices.of(city)
    group = _inherited(city, devices, old) if old else np.full(len(devices.first), _NO_GROUP)
    taken = [group_number(name) for name in (old.gateway_ids if old else ()) if is_group(name)]
    numbers, sensors = itertools.count(max(taken, default=0) + 1), np.bincount(devices.device)
    for members in list(_sharing(np.where(group == _NO_GROUP, -1 - city.district[devices.first], group))):
        is_new, first = group[members[0]] == _NO_GROUP, devices.first[members]
        if is_new or len(members) > DEVICES_MAX or sensors[members].sum() > SENSORS_MAX:
            size_max = min(DEVICES_AT_FIRST, SENSORS_MAX // sensors[members].max())
            xy = project_m(city.lat[first], city.lon[first])
            for part in halve(xy, np.arange(len(members)), size_max)[not is_new :]:
                group[members[part]] = next(numbers)
    used, group = np.unique(group, return_inverse=True)
    own = np.flatnonzero(~_are_hubs(city.gateway_ids))
    ids, places = numbered([*map(group_name, used.tolist()), *(city.gateway_ids[at] for at in own.tolist())])
    renumbered = np.zeros(len(city.gateway_ids), np.int32)
    renumbered[own] = places[len(used) :]
    gateway = renumbered[city.gateway]
    gateway[devices.rows] = places[group[devices.device]]
    return replace(city, gateway_ids=ids, gateway=gateway)


def _sharing(labels: Ints) -> Iterator[Ints]:
    """The places of each label, in the order of their first."""
    order = np.argsort(labels, kind="stable")
    parts = np.split(order, np.flatnonzero(np.diff(labels[order])) + 1)
    return iter(sorted(parts, key=lambda part: int(part[0])))


def _inherited(city: City, devices: _Devices, old: City) -> Ints:
    """Each device's group by number. It has none if its district had none."""
    from scipy.spatial import cKDTree

    before = _Devices.of(old)
    if not len(before.first):
        return np.full(len(devices.first), _NO_GROUP)
    numbers = np.array([group_number(name) if is_group(name) else _NO_GROUP for name in old.gateway_ids])
    order = np.argsort(before.keys)
    same = order[np.minimum(before.keys.searchsorted(devices.keys, sorter=order), len(order) - 1)]
    known = before.keys[same] == devices.keys
    stays = known & (city.lat[devices.first] == old.lat[before.first[same]])
    stays &= city.lon[devices.first] == old.lon[before.first[same]]
    group = np.where(stays, numbers[old.gateway[before.first[same]]], _NO_GROUP)
    if len(others := np.flatnonzero(~stays)):
        districts = np.array([old.district_index.get(name, -1) for name in city.district_ids])
        tree = cKDTree(_spots(old, before.first, old.district))
        spots = _spots(city, devices.first[others], districts[city.district])
        apart_m, nearest = tree.query(spots, distance_upper_bound=3 * EARTH_RADIUS_M)
        found = np.isfinite(apart_m)
        group[others[found]] = numbers[old.gateway[before.first[nearest[found]]]]
    return group


def _spots(city: City, rows: Ints, district: Ints) -> Floats:
    """Positions in which two districts are further apart than any two places on Earth."""
    return np.column_stack(
        [geocentric_m(city.lat[rows], city.lon[rows]), 4 * EARTH_RADIUS_M * district[rows]]
    )
