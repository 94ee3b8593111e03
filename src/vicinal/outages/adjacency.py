"""Where a cell's gateways stand, and which are next to each other."""

from functools import cache

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Ints, group_means
from vicinal.core.sensors.city import City
from vicinal.core.sensors.groups import is_group
from vicinal.outages.record import Gateway

NEAREST = 12
BETWEEN = 0.8
"""A gateway lies between two others if it is within this share of their distance from their midpoint.

With 1 this is the Gabriel graph. A little less lets in the diagonals of an uneven grid.
"""


def middle_of(city: City, sensors: Ints) -> tuple[float, float]:
    """The sensors' mean position, which stands for their gateway's. Safe across the 180th meridian."""
    lon = np.angle(np.exp(1j * np.radians(city.lon[sensors])).sum(), deg=True)
    return round(float(city.lat[sensors].mean()), 6), round(float(lon), 6)


class Adjacency:
    """Two gateways are adjacent if no third lies between them. That suits a city of any spacing.

    Groups fail for other reasons than gateways do, so they are adjacent only to each other.
    """

    def __init__(self, city: City) -> None:
        self._city, self._xy_m = city, group_means(city.xy_m, city.gateway)
        self._is_group = np.array(list(map(is_group, city.gateway_ids)))
        alike = {sort: np.flatnonzero(self._is_group == sort) for sort in set(self._is_group.tolist())}
        self._alike = {sort: (own, KDTree(self._xy_m[own])) for sort, own in alike.items()}
        self.describe = cache(self._describe)

    def neighbours(self, gateway: int) -> Ints:
        xy_m, (alike, tree) = self._xy_m, self._alike[self._is_group.item(gateway)]
        apart, places = tree.query(xy_m[gateway], range(1, min(NEAREST + 1, len(alike)) + 1))
        near = alike[places]
        between = cdist((xy_m[near] + xy_m[gateway]) / 2, xy_m[near]) < BETWEEN * apart[:, None] / 2
        return np.sort(near[~between.any(axis=1) & (near != gateway)])

    def _describe(self, gateway: int) -> Gateway:
        city, neighbours = self._city, self.neighbours(gateway).tolist()
        own, members = self._districts([gateway]), city.members[gateway]
        return Gateway(
            city.gateway_ids[gateway],
            *middle_of(city, members),
            len(set(city.names(members))) if self._is_group[gateway] else len(members),
            own,
            tuple(city.gateway_ids[each] for each in neighbours),
            tuple(name for name in self._districts([gateway, *neighbours]) if name not in own),
        )

    def _districts(self, gateways: list[int]) -> tuple[str, ...]:
        city = self._city
        districts = np.unique(city.district[np.concatenate([city.members[each] for each in gateways])])
        return tuple(city.district_ids[each] for each in districts.tolist())
