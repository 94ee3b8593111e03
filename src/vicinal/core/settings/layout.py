"""The sensors of one cell, and the order of its result rows."""

from dataclasses import dataclass, field, fields
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.channels import has_leq, leq_channel
from vicinal.core.quantities.kinds import CHANNELS, DERIVED_FROM, HUMIDITY, Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.roster import roster_digest
from vicinal.core.settings.district_rows import PublishedRows
from vicinal.core.timing import Timing


@dataclass(frozen=True, eq=False)
class Layout:
    """A cell's sensors and rows. The first `owned` of `city` are its own, and the rest are its halo.

    `city` holds every sensor of each gateway that it names, so its rosters are the gateways' own.
    """

    city: City
    owned: int
    timing: Timing = field(default_factory=Timing)
    kinds: Kinds = field(default_factory=Kinds)

    def same_as(self, other: "Layout") -> bool:
        ours, theirs = ([getattr(each.city, part.name) for part in fields(City)] for each in (self, other))
        return (self.owned, self.timing, self.kinds) == (other.owned, other.timing, other.kinds) and all(
            np.array_equal(a, b) if isinstance(a, np.ndarray) else a == b
            for a, b in zip(ours, theirs, strict=True)
        )

    @cached_property
    def roster_digests(self) -> list[int]:
        """The digest of each gateway's roster."""
        city = self.city
        return [
            roster_digest(gateway, city.names(members), city.kind[members].tolist())
            for gateway, members in zip(city.gateway_ids, city.members, strict=True)
        ]

    @cached_property
    def roster_kinds(self) -> list[bytes]:
        """The kinds of each gateway's sensors, in roster order."""
        kinds = self.city.kind.astype(np.uint8)
        return [kinds[members].tobytes() for members in self.city.members]

    @cached_property
    def hygrometer(self) -> Ints:
        """For each sensor, the one of its id and gateway that reads humidity, or else itself."""
        city, own = self.city, np.arange(len(self.city))
        by_id = {city.sensor_ids[at]: at for at in own[city.kind == HUMIDITY].tolist()}
        found = np.fromiter(map(by_id.get, city.sensor_ids, own.tolist()), np.int64, len(own))
        return np.where(city.gateway[found] == city.gateway, found, own)

    @cached_property
    def row_sensor(self) -> Ints:
        """The sensor of each sensor row: every owned sensor, then again each one whose kind has an Leq."""
        again = np.flatnonzero(has_leq(self.kinds)[self.city.kind[: self.owned]])
        return np.concatenate([np.arange(self.owned), again])

    @cached_property
    def row_channel(self) -> Ints:
        channel = self.city.kind[self.row_sensor]
        channel[self.owned :] = leq_channel(channel[self.owned :])
        return channel

    @cached_property
    def channels(self) -> Ints:
        """The channels that the cell has, in rising order."""
        return np.unique(self.row_channel)

    @cached_property
    def place_channels(self) -> Ints:
        """A place has a row for each of `channels`, and then for each kind that is derived from those."""
        derived = self.kinds.derived if np.isin(DERIVED_FROM, self.channels).all() else ()
        return np.array([*self.channels, *(spec.code for spec in derived)], self.channels.dtype)

    @cached_property
    def row_is_member(self) -> Bools:
        """Which sensor rows count in their district."""
        return ~self.city.is_evidence[self.row_sensor]

    @cached_property
    def _districts(self) -> tuple[Ints, Ints]:
        keys = self.city.district[self.row_sensor].astype(np.int64) * CHANNELS + self.row_channel
        totals, of_members = np.unique(keys[self.row_is_member], return_inverse=True)
        row_total = np.full(len(keys), len(totals))
        row_total[self.row_is_member] = of_members
        return totals, row_total

    @property
    def row_total(self) -> Ints:
        """For each sensor row, the district row that it adds to. For evidence it is one past the last."""
        return self._districts[1]

    def total_sums(self, by_row: Floats | Ints | Bools) -> Floats:
        """For each district row, the sum of a figure over its sensor rows."""
        totals = len(self.total_channel)
        if by_row.dtype != bool:
            return np.asarray(np.bincount(self.row_total, by_row)[:totals], np.float64)
        # Nearly all rows are set, or nearly none, so it counts the others.
        most = 2 * np.count_nonzero(by_row) > len(by_row)
        few = np.bincount(self.row_total.compress(by_row != most), minlength=totals)[:totals]
        return np.asarray(self.total_size - few if most else few, np.float64)

    def by_row(self, by_total: NDArray[Any]) -> NDArray[Any]:
        """For each sensor row, the figure of its district row. Evidence gets zero, or False."""
        return np.append(by_total, np.zeros(1, by_total.dtype))[self.row_total]

    @cached_property
    def total_district(self) -> Ints:
        """The district of each district row. There is a row for each channel of a district's members."""
        return self._districts[0] // CHANNELS

    @cached_property
    def total_channel(self) -> Ints:
        return self._districts[0] % CHANNELS

    @cached_property
    def total_size(self) -> Ints:
        """How many sensors each district row covers."""
        return np.bincount(self.row_total[self.row_is_member])

    @cached_property
    def published(self) -> PublishedRows:
        """The district rows of a finished block: those above, which have sensors, and then the derived."""
        columns = self.total_district, self.total_channel, self.total_size
        return PublishedRows.of(self.city.district_ids, *columns, self.kinds)
