"""What is known about each result's error: its modelled size, what shadows say, and signs of a bad run."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.spread import KNOT_Z
from vicinal.estimator.calibration import DISTRICT, SENSOR, pool_of
from vicinal.estimator.field import Field
from vicinal.estimator.geometry import Geometry
from vicinal.estimator.scales import Scale
from vicinal.estimator.totals import Total
from vicinal.estimator.unseen import Room

SIGNS = {
    "misfit": 1,  # How far the shadows' errors exceed the model's.
    "skew": 0,  # How far they lean upward.
    "depth": 1,
    "age": 1,
    "openness": 1,
    "untried": 1,  # How few shadow errors there are.
    "small": 1,  # How few clusters the network has.
    "crowd": -1,  # How many separate errors the outage holds.
    "size": 0,  # How many clusters' worth of a district is silent.
    "shared": 0,  # How much of the error is common to a hole.
    "surprise": 1,  # How much livelier than the model the neighbours are.
    "lasting": 0,  # How far the outage has run on since it was ripe.
}
"""In the order of `Doubt.signs`. A rise may only widen a bound (1), only narrow it (-1), or do either."""
ROOM_SIGNS = "depth", "age", "crowd", "size", "lasting"
"""Those that the room for a fire follows too."""
MISFIT_MAX = 1.5
"""Beyond this, the shadows' errors are believed in full."""
RIPE, LASTING_MAX = 72, 1000
"""In windows."""
FEW_SAMPLES, FEW_CLUSTERS = 5, 10
SURPRISES = 0.1, 50
SIDES = np.array([[-1], [1]])


@dataclass(frozen=True)
class Doubt:
    """For n results, in real units."""

    sd: Floats
    quantiles: Floats
    """(n, 2, KNOTS): the offsets that the shadows give."""
    signs: Floats
    """(n, SIGNS)"""
    room: Floats
    """(n, TERMS): see `unseen`."""


@dataclass(frozen=True)
class Trials:
    """What shadow outages have shown, by scope and pool."""

    quantiles: Floats
    samples: Floats
    clusters: float
    """How many the model was learned from."""


class Standing(NamedTuple):
    """What the signs are read from. Each follows the results, or is one number for all."""

    depth: Floats
    age: Floats
    openness: Floats
    samples: Floats
    clusters: float
    crowd: float
    size: Floats | float
    shared: Floats
    surprise: Floats


def of_sensors(geometry: Geometry, scale: Scale, field: Field, trials: Trials, room: Room) -> Doubt:
    sd, pool, mean = np.sqrt(field.variance), pool_of(field.depth, field.age), field.mean[:, None, None]
    ends = scale.backward(mean + SIDES * sd[:, None, None] * trials.quantiles[SENSOR, pool])
    standing = Standing(
        depth=field.depth,
        age=field.age,
        openness=field.openness,
        samples=trials.samples[SENSOR, pool],
        clusters=trials.clusters,
        crowd=_clusters_in(geometry, len(field.targets)) / 4,
        size=1,
        shared=np.sqrt((1 - field.own / field.variance).clip(0)),
        surprise=field.surprise,
    )
    return doubt_of(
        sd * scale.slope(field.mean), SIDES * (ends - scale.backward(mean)), standing, room.sensors
    )


def of_districts(
    geometry: Geometry, scale: Scale, field: Field, districts: list[Total], trials: Trials, room: Room
) -> Doubt:
    weight = scale.weight(field.mean)
    each = np.sqrt(field.variance) * weight
    sd, together, openness, surprise, depth, age, size = np.array(
        [
            (
                np.sqrt(total.covariance.sum()),
                each[total.which].sum() * scale.gain(weight[total.which]),
                field.openness[total.which].mean(),
                np.exp(np.log(field.surprise[total.which].clip(*SURPRISES)).mean()),
                total.depth,
                total.age,
                _clusters_in(geometry, len(total.which)),
            )
            for total in districts
        ]
    ).T
    pool = [total.pool for total in districts]
    standing = Standing(
        depth=depth,
        age=age,
        openness=openness,
        samples=trials.samples[DISTRICT, pool],
        clusters=trials.clusters,
        crowd=len(districts),
        size=size,
        shared=sd / together,
        surprise=surprise,
    )
    return doubt_of(sd, sd[:, None, None] * trials.quantiles[DISTRICT, pool], standing, room.districts)


def _clusters_in(geometry: Geometry, sensors: int) -> float:
    return sensors * len(geometry.clusters) / geometry.sensors


def doubt_of(sd: Floats, quantiles: Floats, standing: Standing, room: Floats) -> Doubt:
    depth, age, openness, samples, clusters, crowd, size, shared, surprise = standing
    misfit = quantiles[:, :, 2].mean(axis=1) / (sd * KNOT_Z[2])
    ripeness = np.log(age.clip(1, RIPE)) / np.log(RIPE)
    signs = np.broadcast_arrays(
        np.log(misfit.clip(0.5, MISFIT_MAX)),
        np.log(quantiles[:, 1, 3] / quantiles[:, 0, 3]).clip(-1, 1),
        np.log(depth.clip(0.2, 8)),
        ripeness - 1,
        openness * ripeness,
        1 / (1 + samples / FEW_SAMPLES),
        np.sqrt(min(FEW_CLUSTERS / clusters, 2)),
        np.log(np.clip(crowd, 1, 16)) / 2,
        np.log(np.clip(size, 0.05, 20)) / 2,
        np.log(shared.clip(0.15, 1)),
        np.log(surprise.clip(*SURPRISES)) / 2,
        np.log(age.clip(RIPE, LASTING_MAX) / RIPE) / 2,
    )
    return Doubt(sd * np.maximum(misfit / MISFIT_MAX, 1), quantiles, np.column_stack(signs), room)
