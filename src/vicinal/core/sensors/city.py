"""A list of sensors, as columns."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import chain, compress

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.traits import are_evidence, periods_s

EARTH_RADIUS_M = 6_371_000.0


@dataclass(frozen=True, eq=False)
class City:
    """Every array has one entry a sensor. `gateway` and `district` index the sorted id lists.

    A sensor is an id and a kind. A device that measures several kinds has an entry for each, under one id.
    """

    sensor_ids: Sequence[str]
    gateway_ids: list[str]
    district_ids: list[str]
    gateway: Ints
    district: Ints
    kind: Ints
    lat: Floats
    lon: Floats
    traits: Ints = field(default_factory=lambda: np.zeros(0, np.uint32))
    """Packed; see `core.sensors.traits`. If they are left out, no sensor has any."""

    def __post_init__(self) -> None:
        if not self.traits.any():
            object.__setattr__(
                self, "traits", np.broadcast_to(np.uint32(0), len(self))
            )  # It takes no memory.

    @classmethod
    def from_columns(
        cls,
        sensors: Sequence[str],
        gateways: Sequence[str],
        districts: Sequence[str],
        kind: Ints,
        lat: Floats,
        lon: Floats,
    ) -> "City":
        """Keeps the sensors' order."""
        gateway_ids, gateway = numbered(gateways)
        district_ids, district = numbered(districts)
        return cls(
            list(sensors), gateway_ids, district_ids, gateway, district, kind.astype(np.uint8), lat, lon
        )

    def __len__(self) -> int:
        return len(self.sensor_ids)

    def take(self, sensors: Ints) -> "City":
        """A city of these sensors in this order, with only the gateways and districts that they name."""
        gateway_ids, gateway = _renumbered(self.gateway_ids, self.gateway[sensors])
        district_ids, district = _renumbered(self.district_ids, self.district[sensors])
        names, rest = self.names(sensors), (self.kind[sensors], self.lat[sensors], self.lon[sensors])
        return City(names, gateway_ids, district_ids, gateway, district, *rest, self.traits[sensors])

    @property
    def period_s(self) -> Ints:
        """The stated time between each sensor's readings, or zero."""
        return periods_s(self.traits)

    @cached_property
    def is_evidence(self) -> Bools:
        return are_evidence(self.traits)

    def of_gateways(self, names: Iterable[str]) -> Ints:
        """The places of their sensors."""
        chosen = np.zeros(len(self.gateway_ids), bool)
        chosen[[self.gateway_index[name] for name in names if name in self.gateway_index]] = True
        return np.flatnonzero(chosen[self.gateway])

    @cached_property
    def id_hashes(self) -> Ints:
        return hashes_of(self.sensor_ids)

    def names(self, sensors: Ints) -> list[str]:
        return list(map(self.sensor_ids.__getitem__, sensors.tolist()))

    @cached_property
    def sensor_index(self) -> dict[str, int]:
        return {name: i for i, name in enumerate(self.sensor_ids)}

    @cached_property
    def key_index(self) -> dict[tuple[str, int], int]:
        """The place of each sensor, by its id and its kind's code."""
        return {key: i for i, key in enumerate(zip(self.sensor_ids, self.kind.tolist(), strict=True))}

    @cached_property
    def _codes(self) -> list[int]:
        return list(np.unique(self.kind).tolist())

    def places(self, sensor_id: str) -> list[int]:
        """The sensors with this id, one for each kind that it has. Empty if there is none."""
        index = self.key_index
        return [index[sensor_id, code] for code in self._codes if (sensor_id, code) in index]

    @cached_property
    def gateway_index(self) -> dict[str, int]:
        return {name: i for i, name in enumerate(self.gateway_ids)}

    @cached_property
    def district_index(self) -> dict[str, int]:
        return {name: i for i, name in enumerate(self.district_ids)}

    @cached_property
    def xy_m(self) -> Floats:
        """(sensors, 2): metres east and north of the city's middle."""
        return project_m(self.lat, self.lon)

    @cached_property
    def members(self) -> list[Ints]:
        """For each gateway, its sensors in roster order."""
        by_kind = np.argsort(self.kind, kind="stable").tolist()
        by_id = np.array(sorted(by_kind, key=list(self.sensor_ids).__getitem__), dtype=np.int64)
        grouped = by_id[np.argsort(self.gateway[by_id], kind="stable")]
        return list(np.split(grouped, np.cumsum(np.bincount(self.gateway))[:-1]))

    def roster(self, gateway: int) -> Roster:
        members = self.members[gateway]
        return Roster(
            self.gateway_ids[gateway],
            tuple(self.names(members)),
            tuple(self.kind[members].tolist()),
            tuple(self.lat[members].tolist()),
            tuple(self.lon[members].tolist()),
            roster_traits(self.traits[members]),
        )


def joined(parts: Sequence[City]) -> City:
    """One after another."""

    def merged(column: str) -> tuple[list[str], Ints]:
        lists = [getattr(each, f"{column}_ids") for each in parts]
        index = {name: at for at, name in enumerate(dict.fromkeys(sorted(chain(*lists))))}
        numbers = (np.array([index[name] for name in ids], np.int32) for ids in lists)
        return list(index), np.concatenate(
            [new[getattr(each, column)] for new, each in zip(numbers, parts, strict=True)]
        )

    (gateway_ids, gateway), (district_ids, district) = merged("gateway"), merged("district")
    rest = (
        np.concatenate([getattr(each, name) for each in parts]) for name in ("kind", "lat", "lon", "traits")
    )
    ids = list(chain.from_iterable(each.sensor_ids for each in parts))
    return City(ids, gateway_ids, district_ids, gateway, district, *rest)


def roster_traits(traits: Ints) -> tuple[int, ...]:
    return tuple(traits.tolist()) if traits.any() else ()


def hashes_of(names: Sequence[str]) -> Ints:
    """Python's own hashes, which differ from one process to the next."""
    return np.fromiter(map(hash, names), np.int64, len(names))


def project_m(lat: Floats, lon: Floats) -> Floats:
    """Equirectangular positions about the points' mean. Safe across the 180th meridian."""
    return np.column_stack([east_m(lat, lon), north_m(lat)])


def east_m(lat: Floats, lon: Floats) -> Floats:
    east = (lon - lon[0] + 180.0) % 360.0 - 180.0
    east -= east.mean()
    east *= np.cos(np.radians(lat.mean()))
    return np.asarray(np.radians(east, out=east) * EARTH_RADIUS_M)


def north_m(lat: Floats) -> Floats:
    return np.asarray(np.radians(lat - lat.mean()) * EARTH_RADIUS_M)


def _renumbered(ids: list[str], places: Ints) -> tuple[list[str], Ints]:
    """Only the ids that are used, and the places among those."""
    used = np.bincount(places, minlength=len(ids)) > 0
    return list(compress(ids, used.tolist())), (np.cumsum(used, dtype=np.int32) - 1).take(places)


def numbered(names: Sequence[str]) -> tuple[list[str], Ints]:
    """The distinct names in order, and the place of each name among those."""
    ids = sorted(set(names))
    index = {name: i for i, name in enumerate(ids)}
    return ids, np.fromiter(map(index.__getitem__, names), np.int32, len(names))
