"""How much a fire that no live sensor has seen, or has only begun to see, could add to each result.

The fire is a source of a fixed strength and width, whose plume rides the wind. It may be anywhere, so each
result gets room for the place that is worst for it. The room has these terms, which `widths` weighs:

- One for each limit of sight, for a plume that has not come that near to a live sensor. A run may lose a few
  of its results, so a plume counts only for as long as it would stay hidden beyond that.
- One for a plume whose edge may be what has raised the nearest live sensors.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy import ndimage

from vicinal.core.arrays import Floats, Ints
from vicinal.core.kinds import Kind
from vicinal.estimator.lanes import Catchment, Lanes


class Fire(NamedTuple):
    peak: float
    width_m: float
    """The standard deviation of its profile."""


class Sight(NamedTuple):
    reach_m: float
    thrift: float
    """The part of a short run's spare results that it counts on."""


FIRES = {Kind.TEMPERATURE: Fire(3.5, 300), Kind.PM25: Fire(150, 200)}
SIGHTS = Sight(250, 1.0), Sight(350, 0.5), Sight(500, 0.2)
TERMS = len(SIGHTS) + 1
SPACING_MAX_M, SPAN_MIN_M = 1000, 500
"""A fire would touch hardly any sensor of a sparser network, and all those of a smaller one."""
SPARE, RUN_S = 0.07, 720
"""A run may lose this share of its 95% bounds, and is taken to last at least this long."""
THRIFT_LATER = 0.5
PLUME_AREA_M2 = 1e6
KINDLING_S, GROWTH_S = 50, 120
CALM_M_S = 0.3
GAIN_FROM_M, GAIN_STEP_M, GAIN_MAX, GAIN_WIDTHS = 100, 10, 60, 4
"""The further a fire is from the sensors that it raises, the stronger it must be, up to so many widths."""


@dataclass(frozen=True)
class Room:
    """In the kind's unit."""

    sensors: Floats
    """(targets, TERMS)"""
    districts: Floats
    """(districts, TERMS): on the sum of each one's targets."""

    @classmethod
    def none(cls, targets: int, districts: int) -> "Room":
        return cls(np.zeros((targets, TERMS)), np.zeros((districts, TERMS)))


def room_for(fire: Fire, lanes: Lanes, risen: Floats, dark_s: Floats, districts: list[Ints]) -> Room:
    """`risen` is a map from `rises`. `dark_s` follows the targets, and `districts` indexes them."""
    hidden_s = [_hidden_s(lanes, sight.reach_m) for sight in SIGHTS]
    gain = ((lanes.distance_m - GAIN_FROM_M) / GAIN_STEP_M).clip(0, GAIN_MAX)
    gain *= lanes.distance_m < GAIN_WIDTHS * fire.width_m
    alarm = np.minimum(gain * risen[tuple(lanes.nearest)] / fire.peak, 1)
    return Room(
        fire.peak * _of_sensors(lanes, hidden_s, alarm, dark_s),
        fire.peak * _of_districts(lanes, hidden_s, alarm, dark_s, districts, fire.width_m),
    )


def _of_sensors(lanes: Lanes, hidden_s: list[Floats], alarm: Floats, dark_s: Floats) -> Floats:
    around, plumes = lanes.around_targets(), max(lanes.dark_area_m2() / PLUME_AREA_M2, 1)
    terms = [
        _grown(_life_s(ndimage.maximum_filter(each_s, 3)[around], dark_s, sight, plumes))
        for sight, each_s in zip(SIGHTS, hidden_s, strict=True)
    ]
    terms.append(ndimage.maximum_filter(alarm, 3)[around] * _kindled(dark_s))
    return np.asarray(np.mean(terms, axis=1).T)


def _of_districts(
    lanes: Lanes, hidden_s: list[Floats], alarm: Floats, dark_s: Floats, districts: list[Ints], width_m: float
) -> Floats:
    room = np.zeros((len(districts), TERMS))
    reach_m = SIGHTS[0].reach_m
    trail_m = lanes.free_run_m(reach_m) + reach_m
    for row, which in zip(room, districts, strict=True):
        catchment, age_s = (
            Catchment(lanes, lanes.targets[which], width_m),
            np.median(dark_s[which], keepdims=True),
        )
        for term, (sight, each_s) in enumerate(zip(SIGHTS, hidden_s, strict=True)):
            life_s = _life_s(each_s[catchment.box], age_s, sight, len(districts))
            row[term] = catchment.most(_grown(life_s), life_s * lanes.speed_m_s)
        length_m = np.minimum(trail_m[catchment.box], lanes.speed_m_s * _burnt_s(age_s))
        row[-1] = catchment.most(alarm[catchment.box], length_m) * _kindled(age_s).item()
    return room


def _hidden_s(lanes: Lanes, reach_m: float) -> Floats:
    """How long smoke from each cell would stay out of sight."""
    if lanes.speed_m_s < CALM_M_S:
        return np.where(lanes.distance_m < reach_m, 0, np.inf)
    return lanes.free_run_m(reach_m) / lanes.speed_m_s


def _life_s(hidden_s: Floats, dark_s: Floats, sight: Sight, results: float) -> Floats:
    """The age of the oldest plume that must be covered, if it spoils one in so many `results`."""
    run_s = np.maximum(dark_s, RUN_S)
    spare_s = SPARE * results * (sight.thrift * RUN_S + THRIFT_LATER * (run_s - RUN_S))
    return np.asarray(np.clip(np.minimum(hidden_s, 2 * run_s) - spare_s, 0, _burnt_s(dark_s)))


def _burnt_s(dark_s: Floats) -> Floats:
    return np.asarray(np.clip(dark_s - KINDLING_S, 0, RUN_S))


def _grown(life_s: Floats) -> Floats:
    return np.asarray(np.minimum(life_s / GROWTH_S, 1))


def _kindled(dark_s: Floats) -> Floats:
    return np.asarray(np.minimum(dark_s / KINDLING_S, 1))
