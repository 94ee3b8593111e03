"""Rows for spots that are asked for once. The C extension makes a few for no more each than many."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from vicinal import native
from vicinal.core.arrays import Floats
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT, KNOTS, offsets_at
from vicinal.estimator.covariance.transforms import KNEE
from vicinal.places import interpolator, unsampled
from vicinal.places.interpolator import Field, passing_widths, rows_in, widths_of, with_unseen_hot_spots
from vicinal.places.kriging import NEIGHBOURS, VARIOGRAMS
from vicinal.places.surface import RESOLUTION, Surface
from vicinal.results.block import SensorRows


class Figures(NamedTuple):
    """In the order of `native/spots.c`."""

    pooled: float
    unit: float
    reach: float
    room_max: float
    own_width: float
    source_reach: float
    """In spacings."""
    low: float
    high: float
    is_root: float
    half_down: float
    half_up: float
    unlike_room: float
    stretch: float
    """With the three before it, the terms of `unsampled.widened`. It is zero if that does not apply."""
    resolution: float = RESOLUTION
    step: float = interpolator.STEP
    steps: float = interpolator.STEPS
    negligible: float = interpolator.NEGLIGIBLE
    mean_steps: float = interpolator.MEAN_STEPS
    knee: float = KNEE
    stretched: float = unsampled.NEAREST


class CompiledField:
    """`interpolator.rows_in`, which it falls back on."""

    def __init__(self, field: Field) -> None:
        self._field, surface = field, field.surface
        self._arrays = _arrays_of(field, surface) if surface else []

    def rows(self, xyz_m: Floats) -> SensorRows:
        network, count = self._field.network, len(xyz_m)
        if not (native.compiled and self._arrays):
            return rows_in(self._field, network.around(xyz_m), interpolator.Purpose.RESULT)
        spots, rows = xyz_m / network.spacing_m, SensorRows.unknown(count, Reason.KNOWN)
        bound, likely = np.zeros((2, count, 2, KNOTS), np.float32)
        filled = rows.mean, rows.sd, rows.reason, bound, likely
        native.compiled.spot_rows(*self._arrays, *filled, spots, *network.tree.nearest(spots, NEIGHBOURS))
        return replace(rows, shape=np.arange(count, dtype=np.int32), curves=bound, likely_curves=likely)


def _arrays_of(field: Field, surface: Surface) -> list[Floats]:
    spec, sensors, room = field.spec, field.sensors, with_unseen_hot_spots(field.spec, surface)
    half_down, half_up = offsets_at(surface.quantiles, CONFIDENCE_DEFAULT)
    figures = Figures(
        surface.pooled,
        surface.unit,
        surface.reach,
        room_max=float(room.max()),
        own_width=float(widths_of(surface.quantiles)),
        source_reach=interpolator.SOURCE_REACH * spec.source_width_m / field.network.spacing_m,
        low=spec.low,
        high=spec.high,
        is_root=spec.transform == "root",
        half_down=half_down,
        half_up=half_up,
        unlike_room=unsampled.room(surface) * spec.margin,
        stretch=unsampled.stretch(surface),
    )
    typed = (
        (figures, np.float64),
        ([(*VARIOGRAMS[variogram], share) for variogram, share in surface.blend.items()], np.float64),
        (surface.quantiles, np.float64),
        ([room, surface.least], np.float64),
        (surface.values, np.float32),
        (surface.known, np.bool_),
        (sensors.reason, np.uint8),
        (sensors.shape, np.int32),
        (passing_widths(sensors), np.float64),
        (field.network.tree.points, np.float64),
        (widths_of(sensors.curves), np.float64),
        (sensors.curves, np.float32),
        (sensors.likely().curves, np.float32),
    )
    return [np.ascontiguousarray(array, dtype) for array, dtype in typed]
