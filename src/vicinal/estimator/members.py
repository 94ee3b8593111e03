"""The sensors of one channel."""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.bounds.events import strength
from vicinal.core.quantities.channels import is_leq
from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.settings.layout import Layout
from vicinal.estimator.covariance.transforms import Scale, scale_of

LEQ_OFFSET_MAX_DB = 45.0


@dataclass(frozen=True)
class Members:
    """One channel's sensors, halo included. Each array has an entry for each."""

    channel: int
    spec: KindSpec
    scale: Scale
    sensors: Ints
    """Its number in the layout."""
    owned: Bools
    gateway: Ints
    district: Ints
    """All evidence is in a further one, whose total is never published."""
    is_evidence: Bools
    period_s: Ints
    """As the list states it, or zero."""
    row: Ints
    """Its sensor row, if it is owned."""
    district_row: Ints
    """The district row that it adds to, if it is owned."""
    district_size: Ints
    """For each district."""
    window_s: int

    @classmethod
    def of(cls, layout: Layout, channel: int) -> "Members":
        city, spec = layout.city, layout.kinds[channel]
        sensors = np.flatnonzero(city.kind == spec.code)
        owned = sensors < layout.owned
        row = np.zeros(len(sensors), np.int64)
        row[owned] = np.flatnonzero(layout.row_channel == channel)
        gateway, district = city.gateway[sensors], city.district[sensors].astype(np.int64)
        district[is_evidence := city.is_evidence[sensors]] = len(city.district_ids)
        scale, district_row, sizes = (
            scale_of(spec, is_leq(channel)),
            layout.row_total[row],
            np.bincount(district),
        )
        return cls(
            channel,
            spec,
            scale,
            sensors,
            owned,
            gateway,
            district,
            is_evidence,
            city.period_s[sensors],
            row,
            district_row,
            sizes,
            layout.timing.window_s,
        )

    @property
    def is_leq(self) -> bool:
        return is_leq(self.channel)

    @property
    def margin(self) -> float:
        """The kind's, or the stated event's strength if it names none."""
        return self.spec.margin or strength(self.spec)

    @property
    def offset_max(self) -> float:
        """The furthest that a sensor's bound need reach from its mean."""
        return LEQ_OFFSET_MAX_DB if self.is_leq else self.spec.high - self.spec.low
