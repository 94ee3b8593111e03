"""A span's blocks, opened so that any slice of their rows can be taken over all windows."""

from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.settings.configuration import Name
from vicinal.replication.store import Value
from vicinal.results.block import DistrictRows, PeriodMeans, SensorRows, View
from vicinal.results.capture import readings_alone
from vicinal.results.codec import PackedDistricts, PackedSensors
from vicinal.results.index import Index

SLICE_VALUES = 400_000
"""Rows times windows that are unpacked at once."""


@dataclass
class Run:
    """Consecutive blocks that were built under one configuration, and have the same limits."""

    configuration: Name | None
    index: Index
    serials: dict[int, int] = field(default_factory=dict)
    """By window, rising."""
    blocks: dict[str, list[Any]] = field(default_factory=dict)
    """For each scope that was asked for, `PackedDistricts` or `PackedSensors`."""
    summaries: list[bytes] = field(default_factory=list)

    @property
    def windows(self) -> Ints:
        return np.array(list(self.serials), np.int64)

    @property
    def sensors(self) -> list[PackedSensors]:
        return self.blocks["sensor"]

    def means(self, scope: str) -> list[PeriodMeans | None]:
        """Each block's means over periods. Only sensors have any."""
        return [block.means if scope == "sensor" else None for block in self.blocks[scope]]

    def alone(self, rows: Ints) -> Floats:
        """In the order of `take`: each part-filled sensor's mean of its readings alone. NaN for the rest."""
        means = np.full((len(self.serials), len(rows)), np.nan, np.float32)
        for at, (held, values) in self._alone.items():
            places = held.searchsorted(rows).clip(0, len(held) - 1)
            means[at] = np.where(held[places] == rows, values[places], np.nan)
        return means.ravel()

    @cached_property
    def _alone(self) -> dict[int, tuple[Ints, Floats]]:
        every = enumerate(block.parts() for block in self.sensors)
        found = ((at, readings_alone(self.index.layout, parts)) for at, parts in every if parts)
        return {at: each for at, each in found if len(each[0])}

    def views(self, scope: str) -> list[View]:
        """What was read, and the views that may differ from it."""
        return [View.READ, *sorted({view for block in self.blocks[scope] for view in block.views})]

    def take(self, scope: str, rows: Ints, view: View = View.READ) -> SensorRows | DistrictRows:
        """These rows of the first window, then those of the second, and so on."""
        if scope != "district":
            return PackedSensors.decode_many(self.blocks[scope], rows, view)
        other = view != View.READ and [PackedDistricts(summary, view) for summary in self.summaries]
        return PackedDistricts.decode_many(other or self.blocks[scope], rows)


def runs_of(
    values: Iterable[Value], index_of: Callable[[Name | None], Index], scopes: Collection[str]
) -> list[Run]:
    runs, last = list[Run](), None
    for value in values:
        districts = PackedDistricts(value.summary)
        if (districts.configuration, districts.limits) != last:
            last = districts.configuration, districts.limits
            runs.append(Run(districts.configuration, index_of(districts.configuration)))
        runs[-1].serials[value.window] = value.serial
        runs[-1].summaries.append(value.summary)
        for scope in scopes:
            packed = districts if scope == "district" else PackedSensors(value.detail, scope)
            runs[-1].blocks.setdefault(scope, []).append(packed)
    return runs
