"""The order of a block's district rows, those of derived kinds included."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.quantities.kinds import DERIVED_FROM, Kinds


@dataclass(frozen=True, eq=False)
class PublishedRows:
    """First come the rows that have sensors. Then each derived kind has one in each district that can."""

    district_ids: list[str]
    district: Ints
    channel: Ints
    size: Ints
    """How many sensors each rests on."""
    sources: Ints
    """(2, derived rows): the rows of their temperature and their humidity."""

    @classmethod
    def of(cls, ids: list[str], district: Ints, channel: Ints, size: Ints, kinds: Kinds) -> "PublishedRows":
        """The arrays are of the rows that have sensors."""
        both = np.isin(district, np.intersect1d(*(district[channel == code] for code in DERIVED_FROM)))
        pairs = np.array([np.flatnonzero(both & (channel == code)) for code in DERIVED_FROM])
        codes = np.array([spec.code for spec in kinds.derived], channel.dtype)
        sources = np.tile(pairs, len(codes))
        return cls(
            ids,
            np.append(district, district[sources[0]]),
            np.append(channel, codes.repeat(pairs.shape[1])),
            np.append(size, size[sources].sum(0)),
            sources,
        )

    @cached_property
    def keys(self) -> list[tuple[str, int]]:
        """Each row's district id and channel."""
        rows = zip(self.district.tolist(), self.channel.tolist(), strict=True)
        return [(self.district_ids[district], channel) for district, channel in rows]

    @cached_property
    def row_of(self) -> dict[tuple[str, int], int]:
        return {key: row for row, key in enumerate(self.keys)}

    def sources_of(self, rows: Ints | int) -> Ints:
        """(2, rows): those with sensors that each rests on. A row that has its own comes twice."""
        own = np.arange(len(self.size) - self.sources.shape[1])
        return np.hstack([[own, own], self.sources])[:, rows]
