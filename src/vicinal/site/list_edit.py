"""Finds the part of a sensor list that a new one changes, so that the rest need not be looked at again."""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.sensors.city import City, hashes_of
from vicinal.site.sensors import Sensors

GATEWAYS_AT_ONCE = 2000
_MIXER = np.uint64(0x9E3779B97F4A7C15)


@dataclass(frozen=True)
class ListEdit:
    city: City
    """The whole new list."""
    gateways: set[str]
    """Those whose sensors differ in any way."""
    before: City
    after: City
    """The sensors of those gateways, and with them every other sensor that has one of their ids."""

    @classmethod
    def of(cls, old: Sensors, city: City) -> "ListEdit":
        now, was = _fingerprints(city), dict[str, int]()
        for at in range(0, len(old.gateway_ids), GATEWAYS_AT_ONCE):
            was |= _fingerprints(old.of_gateways(old.gateway_ids[at : at + GATEWAYS_AT_ONCE]))
        changed = {name for name, _ in was.items() ^ now.items()}
        ids = np.concatenate([old.of_gateways(changed).id_hashes, city.id_hashes[city.of_gateways(changed)]])
        sharing = np.unique(city.gateway[_among(city.id_hashes, ids)]).tolist()
        touched = changed.union(city.gateway_ids[at] for at in sharing)
        return cls(city, changed, old.of_gateways(touched), city.take(city.of_gateways(touched)))


def _among(hashes: Ints, wanted: Ints) -> Ints:
    """The places of the wanted hashes. Their low bits rule out most others, which saves sorting those."""
    likely = np.flatnonzero(np.isin(hashes.astype(np.uint16), wanted.astype(np.uint16)))
    return np.asarray(likely[np.isin(hashes[likely], wanted)])


def _fingerprints(city: City) -> dict[str, int]:
    """For each gateway, a 64-bit hash of its sensors, in whatever order. It holds only in this process."""
    rows = city.id_hashes.astype(np.uint64)

    def mix_in(column: Ints) -> None:
        np.bitwise_xor(rows, column.view(np.uint64), out=rows)
        for shift in 32, 29:
            np.multiply(rows, _MIXER, out=rows)
            np.bitwise_xor(rows, rows >> np.uint64(shift), out=rows)

    for degrees in city.lat, city.lon:
        mix_in(np.add(degrees, 0.0, dtype=np.float64).view(np.int64))  # The sum turns -0.0 into 0.0.
    mix_in(city.traits.astype(np.int64) << 8 | city.kind)
    mix_in(hashes_of(city.district_ids)[city.district])
    sums = np.zeros(len(city.gateway_ids), np.uint64)
    np.add.at(sums, city.gateway, rows)
    return dict(zip(city.gateway_ids, sums.tolist(), strict=True))
