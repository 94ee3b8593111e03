"""Reads the columns of a sensor list that state a sensor's period, type of reading and role."""

from collections.abc import Collection, Iterator
from enum import IntEnum
from functools import cache
from typing import TypeVar

import numpy as np

from vicinal.core.errors import InputError
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import ReadingType, SensorRole, Traits, mean_periods_s
from vicinal.core.timing import DAY_S
from vicinal.recording.tables.table import parse_number

Cells = tuple[str, ...]
"""One row's, under `core.sensors.traits.COLUMNS`."""
E = TypeVar("E", bound=IntEnum)
_SIGNS = "", "mean", "evid"
"""A list states traits only if a cell begins so. Asset lists have their own `role`, such as roadside."""


class TraitsParser:
    def __init__(self, rows: Collection[Cells]) -> None:
        """`rows` are the list's distinct ones."""
        cells = (pair for row in rows for pair in zip(row, _SIGNS, strict=True))
        self.is_used = any(cell and cell.lower().startswith(sign) for cell, sign in cells)
        self.packed = cache(self._packed)

    def _packed(self, row: Cells) -> int:
        return parse_traits(*row).packed() if self.is_used else 0


def parse_traits(period: str, reading_type: str, role: str) -> Traits:
    period_s = parse_number("reading_period_s", period) if period else 0.0
    # 3.600 and 1,000 may have separators of thousands.
    if period and not (0 < period_s <= DAY_S and period_s.is_integer() and period[-4:-3] not in (".", ",")):
        raise InputError(f"reading_period_s must be whole seconds from 1 to {DAY_S}, not {period!r}")
    traits = Traits(
        int(period_s), _choice("reading_type", reading_type, ReadingType), _choice("role", role, SensorRole)
    )
    if traits.reading_type and not period:
        raise InputError("a mean needs its period, such as 3600, in the column reading_period_s")
    return traits


def _choice(column: str, text: str, choices: type[E]) -> E:
    try:
        return choices[text.upper()] if text else choices(0)
    except KeyError:
        *others, last = (each.name.lower() for each in choices)
        raise InputError(
            f"{column} must be {', '.join(others)} or {last}, not {text!r}; "
            "if the column means something else, rename it"
        ) from None


def without_members(city: City) -> Iterator[tuple[int, str]]:
    """The sensors of districts that would have no results."""
    if city.is_evidence.any():
        lacking = np.bincount(city.district, ~city.is_evidence) == 0
        for place in np.flatnonzero(lacking[city.district]).tolist():
            name = city.district_ids[city.district[place]]
            yield place, f"district {name!r} has only evidence; give this the nearest district with members"


def described(city: City, unused: Collection[str]) -> Iterator[str]:
    """What the operator is told of the list's traits, and of `unused` columns that look like them."""
    means = mean_periods_s(city.traits) > 0
    for what, chosen in (
        ("Evidence, which is in no district's mean", city.is_evidence),
        ("Samples with a stated period", (city.period_s > 0) & ~means),
        ("Means over a period", means),
    ):
        if chosen.any():
            yield f"{what}: {np.count_nonzero(chosen):,}, such as {city.sensor_ids[int(chosen.argmax())]!r}."
    if "role" in unused:
        yield "No role is 'evidence', so every sensor counts in its district."
    if "reading_type" in unused:
        yield "No reading_type is 'mean_start' or 'mean_end', so every reading is a sample."
    if alike := [
        name for name in unused if name.startswith(("period", "interval")) or name == "reading_period"
    ]:
        yield f"If {alike[0]} has the seconds between a sensor's readings, name it reading_period_s."
    if alike := [name for name in unused if "humid" in name]:
        yield f"If {alike[0]} corrects readings for humidity, name it calibration_humidity."
