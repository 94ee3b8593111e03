"""How much a fire that no live sensor has seen, or has only begun to see, could add to each result.

The fire is a source of a fixed strength and width, among the silent sensors. It may be anywhere there, so
each result gets room for the place that is worst for it. The room has these terms, which `widths` weighs:

- One for each limit of sight, for a plume on the wind that has not come that near to a live sensor. A run may
  lose a few of its results, so a plume counts only for as long as it would stay hidden beyond that.
- One for a pool that stays where it began, and is as strong as it could be without showing.
- Two *alarms*, for a plume whose edge may be what has raised the nearest live sensors.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy import ndimage

from vicinal.core.arrays import Floats, Ints
from vicinal.core.kinds import Kind
from vicinal.estimator.lanes import Catchment, Lanes
from vicinal.estimator.rises import Rises


class Fire(NamedTuple):
    peak: float
    width_m: float
    """The standard deviation of its profile."""


FIRES = {Kind.TEMPERATURE: Fire(3.5, 300), Kind.PM25: Fire(150, 200)}
NEAR_M, FAR_M = 250, 400
THRIFTS = np.array([1.0, 1.0, 0.2])
"""For a near sight and two far ones: the part of a short run's spare results that each counts on."""
PLUMES = len(THRIFTS)
IS_ALARM = np.array([*[0] * PLUMES, 0, 1, 1])
TERMS = len(IS_ALARM)
SPACING_MAX_M, SPAN_MIN_M = 1000, 500
"""A fire would touch hardly any sensor of a sparser network, and all those of a smaller one."""
SPARE, RUN_S = 0.07, 720
"""A run may lose this share of its 95% bounds, and is taken to last at least this long."""
THRIFT_LATER = 0.5
PLUME_AREA_M2 = 1e6
KINDLING_S, GROWTH_S = 50, 120
CALM_M_S = 0.3
SHOWING = 1 / 30
"""The share of a fire's peak that a live sensor would notice."""
SURE, LIKELY = 2.5, 1.5
"""The deviations that a rise must exceed, for each alarm."""
ALARM_WIDTHS = 4
"""A fire further than this from a live sensor cannot be what raised it."""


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


def room_for(fire: Fire, lanes: Lanes, rises: Rises, dark_s: Floats, districts: list[Ints]) -> Room:
    """`dark_s` follows the targets, and `districts` indexes them."""
    near_m, far_m = lanes.free_run_m(NEAR_M), lanes.free_run_m(FAR_M)
    pool = SHOWING * np.expm1(0.5 * np.minimum(lanes.distance_m / fire.width_m, 9) ** 2)
    maps = (
        *(_hidden_s(run_m, lanes.speed_m_s) for run_m in (near_m, far_m, far_m)),
        *np.minimum([pool, *_alarms(fire, lanes, rises)], 1),
    )
    threats = np.where(lanes.beside_targets(), maps, 0)
    return Room(
        fire.peak * _of_sensors(lanes, threats, dark_s),
        fire.peak * _of_districts(lanes, threats, dark_s, districts, fire.width_m, near_m + NEAR_M),
    )


def _hidden_s(run_m: Floats, speed_m_s: float) -> Floats:
    return np.where(run_m > 0, np.inf, 0) if speed_m_s < CALM_M_S else run_m / speed_m_s


def _alarms(fire: Fire, lanes: Lanes, rises: Rises) -> tuple[Floats, Floats]:
    """In peaks. The further a fire is from the sensors that it raises, the stronger it must be."""
    distance_m, nearest = lanes.distance_m, tuple(lanes.nearest)
    steep, gentle = ((distance_m - 100) / 10).clip(0, 60), np.minimum(1 + (distance_m / 150) ** 2, 10)
    reach = (distance_m < ALARM_WIDTHS * fire.width_m) / fire.peak
    return reach * steep * rises.beyond(SURE)[nearest], reach * gentle * rises.beyond(LIKELY)[nearest]


def _of_sensors(lanes: Lanes, threats: Floats, dark_s: Floats) -> Floats:
    along, across = lanes.around_targets()
    around = ndimage.maximum_filter(threats, (1, 3, 3))[:, along, across]
    strength, _ = _ripened(around, dark_s, max(lanes.dark_area_m2() / PLUME_AREA_M2, 1))
    return np.asarray(strength.mean(axis=1).T)


def _of_districts(
    lanes: Lanes, threats: Floats, dark_s: Floats, districts: list[Ints], width_m: float, trail_m: Floats
) -> Floats:
    room = np.zeros((len(districts), TERMS))
    for row, which in zip(room, districts, strict=True):
        catchment = Catchment(lanes, lanes.targets[which], width_m)
        age_s = np.median(dark_s[which], keepdims=True)
        strength, life_s = _ripened(threats[:, *catchment.box], age_s, len(districts))
        seen_m = np.minimum(trail_m[catchment.box], lanes.speed_m_s * _burnt_s(age_s))
        lengths_m = *(life_s * lanes.speed_m_s), np.zeros_like(seen_m), seen_m, seen_m
        row[:] = [catchment.most(*term) for term in zip(strength, lengths_m, strict=True)]
    return room


def _ripened(threats: Floats, dark_s: Floats, results: float) -> tuple[Floats, Floats]:
    """Each term's strength by now, in peaks, and the age of the oldest plume that must be covered.

    A plume is taken to spoil one in so many `results`.
    """
    (hidden_s, pool, alarms), run_s = np.split(threats, [PLUMES, PLUMES + 1]), np.maximum(dark_s, RUN_S)
    spare_s = SPARE * results * (THRIFTS[:, None, None] * RUN_S + THRIFT_LATER * (run_s - RUN_S))
    life_s = np.clip(np.minimum(hidden_s, 2 * run_s) - spare_s, 0, _burnt_s(dark_s))
    kindled = np.minimum(dark_s / KINDLING_S, 1)
    return np.concatenate([_grown(life_s), pool * _grown(_burnt_s(dark_s)), alarms * kindled]), life_s


def _burnt_s(dark_s: Floats) -> Floats:
    return np.asarray(np.clip(dark_s - KINDLING_S, 0, RUN_S))


def _grown(life_s: Floats) -> Floats:
    return np.asarray(np.minimum(life_s / GROWTH_S, 1))
