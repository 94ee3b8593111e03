"""What a block is built under: a cell's sensors, and the settings that all replicas must share."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import cached_property
from typing import Literal

import msgspec
import numpy as np

from vicinal.core import levels
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import DEFAULT_RULES, Rule, for_each_place

Name = tuple[int, bytes]
"""A configuration's number and digest, as in `Summary.configuration`."""
HUMIDITY_ASSUMED = 50.0
"""In percent, for a calibration whose device gave none."""


class Mute(msgspec.Struct, frozen=True):
    """Keeps a sensor, or a gateway's, out of the screened value in windows that begin before `end_s`."""

    target: Literal["sensor", "gateway"]
    id: str
    reason: str
    start_s: float
    """When it was asked for. It holds from then, or from its configuration's first window if sooner."""
    end_s: float


class TimeEntry(msgspec.Struct, frozen=True):
    """The operator's word on the time. Nodes act on it as soon as they have it."""

    at_s: float
    """The time that was accepted as right."""
    step_s: float
    """How far that was ahead of the site's time."""
    retracted: tuple[int, int] | None = None
    """The first and the end of the windows that are taken back."""
    void: int = 0
    """Their serials up to this one are void. It outweighs them all in the version of an hour or a day."""


class SensorCalibration(msgspec.Struct, frozen=True, array_like=True, order=True):
    """A sensor's calibration.

    In windows from `from_s` on, its value is `gain * reading + offset + humidity_gain * humidity`.
    """

    sensor: str
    kind: int
    from_s: float
    gain: float = 1.0
    offset: float = 0.0
    swapped_s: float = 0.0
    """When its device was swapped for another, whatever `from_s` is. Zero if it never was."""
    humidity_gain: float = 0.0
    """For each percent of the humidity that is read under the same id."""

    def stored(self) -> tuple[object, ...]:
        """Its fields. The last is left out unless it is used, as at level 1."""
        return msgspec.structs.astuple(self)[: None if self.humidity_gain else -1]

    def __post_init__(self) -> None:
        if not (0 < self.gain < math.inf and math.isfinite(self.offset)):
            raise InputError(
                f"sensor {self.sensor!r} needs a gain above zero and a finite offset, "
                f"not {self.gain} and {self.offset}"
            )


Ring = list[tuple[float, float]]
"""Longitude and latitude. The last point repeats the first."""


class District(msgspec.Struct, frozen=True):
    name: str
    polygons: list[list[Ring]] = []
    """The coordinates of a GeoJSON MultiPolygon: each polygon's outer ring, and then its holes."""


class SharedSettings(msgspec.Struct, frozen=True):
    """Settings on which a block or a verdict depends, so that no replica may have its own."""

    kinds: Kinds = Kinds()
    rules: tuple[Rule, ...] = DEFAULT_RULES
    lateness_days: int = 35
    retention_days: int | None = None
    simulated: bool = False
    mutes: tuple[Mute, ...] = ()
    archive: ArchiveSettings | msgspec.UnsetType | None = msgspec.UNSET
    """Only `apply` sets it, from level 2. Until it has, each node goes by its file, and afterwards unset
    means no archive. None, from level 3, ends one that only the nodes' files had.
    """


@dataclass(frozen=True, eq=False)
class CellConfiguration:
    """One configuration as one cell sees it. Those with the same sensors and kinds share a `Layout`."""

    layout: Layout
    settings: SharedSettings = field(default_factory=SharedSettings)
    calibrations: tuple[SensorCalibration, ...] = ()
    """Sorted."""
    name: Name | None = None
    later_mutes: Callable[[], Iterable[Mute]] = tuple
    """Those of later configurations, oldest first. A mute does not wait behind a scheduled change."""
    level: int = levels.NEWEST
    """The level at which its blocks are built, and at which anything is derived from them."""
    places: Places = NO_PLACES
    """Those of the cell's districts."""

    @cached_property
    def rules(self) -> tuple[Rule, ...]:
        rules = tuple(for_each_place(self.settings.rules, self.places))
        if self.level >= 3:
            return rules
        # Nodes of level 2 cannot read a verdict on a place whose district lacks the kind.
        rows, kinds = self.layout.published.row_of, self.layout.kinds
        return tuple(r for r in rules if not r.places or (r.districts[0], kinds.named(r.kind).code) in rows)

    def muted(self, window: int) -> Bools:
        """Which of the layout's sensors are muted in this window."""
        city, start_s = self.layout.city, self.layout.timing.start_s(window)
        muted = np.zeros(len(city), bool)
        begun = (mute for mute in self.later_mutes() if mute.start_s <= start_s)
        for mute in {(each.target, each.id): each for each in (*self.settings.mutes, *begun)}.values():
            if start_s >= mute.end_s:
                continue
            if mute.target == "sensor":
                muted[city.places(mute.id)] = True
            elif mute.id in city.gateway_index:
                muted |= city.gateway == city.gateway_index[mute.id]
        return muted

    def calibration(self, window: int) -> tuple[Floats, Floats] | None:
        """Each sensor's gain and its offset at `HUMIDITY_ASSUMED`, or None if no sensor has any."""
        terms = self.calibration_terms(window)
        return None if terms is None else (terms[0], terms[1] + HUMIDITY_ASSUMED * terms[2])

    def humidity_terms(self, window: int) -> Floats | None:
        """The `calibration_terms`, if any sensor is corrected for humidity."""
        terms = self.calibration_terms(window) if self._calibration_columns[2][2].any() else None
        return terms if terms is not None and terms[2].any() else None

    def calibration_terms(self, window: int) -> Floats | None:
        """(3, sensors): the gains, offsets and humidity gains. None if no sensor has any."""
        places, from_s, given, _ = self._calibration_columns
        due = from_s <= self.layout.timing.start_s(window)
        if not due.any():
            return None
        terms = np.array([[1.0], [0.0], [0.0]]).repeat(len(self.layout.city), axis=1)
        latest = due & ~np.append(due[1:] & (places[1:] == places[:-1]), False)
        terms[:, places[latest]] = given[:, latest]
        return terms

    def swapped_s(self, window: int) -> Floats | None:
        """When each sensor's device was last swapped before this window, or zero. None if none was."""
        places, *_, dates_s = self._calibration_columns
        due = (dates_s > 0) & (dates_s <= self.layout.timing.start_s(window))
        if not due.any():
            return None
        swapped_s = np.zeros(len(self.layout.city))
        np.maximum.at(swapped_s, places[due], dates_s[due])
        return swapped_s

    @cached_property
    def _calibration_columns(self) -> tuple[Ints, Floats, Floats, Floats]:
        index = self.layout.city.key_index if self.calibrations else {}
        rows = [
            (
                index[each.sensor, each.kind],
                each.from_s,
                each.swapped_s,
                each.gain,
                each.offset,
                each.humidity_gain,
            )
            for each in self.calibrations
            if (each.sensor, each.kind) in index
        ]
        columns = np.array(rows, np.float64).reshape(-1, 6).T
        return columns[0].astype(np.int64), columns[1], columns[3:], columns[2]
