"""Indices that the publisher derives from a layout, once."""

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.quantities.channels import has_leq, is_leq, kind_of
from vicinal.core.quantities.kinds import CHANNELS
from vicinal.core.sensors.grouping import on_hubs
from vicinal.core.settings.layout import Layout
from vicinal.results.imputed_tails import tails_of


class Indices:
    """A *pair* is the sensors that one gateway gives to one district row of plain averages."""

    def __init__(self, layout: Layout) -> None:
        city, owned = layout.city, layout.owned
        gateways = len(city.gateway_ids)
        self.layout = layout
        self.readings = layout.timing.readings
        self.totals = len(layout.total_size)
        self.gateways = gateways
        self._members, self.gateway_size = np.concatenate(city.members), np.bincount(city.gateway)
        self._members_end = np.cumsum(self.gateway_size)
        self.has_leq = has_leq(layout.kinds)[city.kind]
        self.on_hubs = on_hubs(city)
        self.tails = tails_of(layout.kinds)
        self.leq_sensor = layout.row_sensor[owned:]
        self.row_gateway = city.gateway[layout.row_sensor]

        self.own_gateways = np.unique(city.gateway[:owned]).astype(np.int32)
        self.outside = owned + np.flatnonzero(np.isin(city.gateway[owned:], self.own_gateways))

        counted = np.flatnonzero(layout.row_is_member[:owned])
        keys = layout.row_total[counted] * gateways + city.gateway[counted]
        pairs, pair = np.unique(keys, return_inverse=True)
        self.pairs = len(pairs)
        self.pair_total, self.pair_gateway = np.divmod(pairs, gateways)
        self.sensor_pair = np.full(len(city), self.pairs)
        """The halo and the evidence are one more pair, whose figures are thrown away."""
        self.sensor_pair[counted] = pair

        self.total_is_leq = is_leq(layout.total_channel)
        first = layout.total_district * CHANNELS
        self.plain_total = np.searchsorted(
            first + layout.total_channel, first + kind_of(layout.total_channel)
        )
        """For each district row, that of the same district's and kind's plain average."""

        by_total = np.argsort(layout.row_total, kind="stable")
        self.total_rows = np.split(by_total, np.cumsum(layout.total_size))[:-1]

    def members(self, gateways: Ints) -> Ints:
        """These gateways' sensors, end to end, each one's in roster order."""
        sizes = self.gateway_size[gateways]
        places = np.repeat(self._members_end[gateways] - np.cumsum(sizes), sizes)
        places += np.arange(len(places))
        return self._members.take(places)
