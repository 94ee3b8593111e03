"""The sensors of one channel."""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.kinds import LEQ, Kind
from vicinal.core.layout import Layout
from vicinal.estimator.covariance.transforms import Scale, scale_of


def kind_of(channel: int) -> Kind:
    return Kind.NOISE if channel == LEQ else Kind(channel)


@dataclass(frozen=True)
class Members:
    """Each array has an entry for each of the channel's sensors, halo included."""

    channel: int
    scale: Scale
    sensors: Ints
    """Its number in the layout."""
    owned: Bools
    gateway: Ints
    district: Ints
    row: Ints
    """Its sensor row and"""
    total: Ints
    """its district row, if it is owned."""
    district_size: Ints
    """For each district."""

    @classmethod
    def of(cls, layout: Layout, channel: int) -> "Members":
        city = layout.city
        sensors = np.flatnonzero(city.kind == kind_of(channel))
        owned = sensors < layout.owned
        row = np.zeros(len(sensors), np.int64)
        row[owned] = np.flatnonzero(layout.row_channel == channel)
        total = layout.row_total[row]
        gateway, district = city.gateway[sensors], city.district[sensors].astype(np.int64)
        return cls(
            channel, scale_of(channel), sensors, owned, gateway, district, row, total, np.bincount(district)
        )
