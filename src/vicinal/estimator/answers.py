"""Turns a field into one channel's rows in real units, with their curves, and a hole for each district."""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.kinds import Kind
from vicinal.core.layout import LEQ
from vicinal.core.spread import CONFIDENCES, NORMAL_CURVE
from vicinal.estimator.calibration import DISTRICT, POOLS, SENSOR, pool_of
from vicinal.estimator.exchange import Evidence, Hole, Reason
from vicinal.estimator.field import Field
from vicinal.estimator.geometry import Geometry
from vicinal.estimator.members import Members
from vicinal.estimator.totals import Total, by_label
from vicinal.estimator.widths import OPEN_STEPS, blown_in, district_exposure, exposure, tabled, widened

LEANS = (0.01, 0.03, 0.06, 0.1, 0.16, 0.25, 0.4, 0.6, 1.0)
"""Rows between two of these, in one pool, share a curve."""
OPEN_LEAN = 0.24
"""The lean that tilts a curve about as much as doubling its upper side."""
AIRBORNE = (Kind.TEMPERATURE, Kind.PM25)
BURSTS = np.where(np.array(CONFIDENCES) > 0.95, 1.5, 1.0)
"""One loud burst that nobody hears can dominate a district's Leq, so its far upper tail is longer."""


@dataclass(frozen=True)
class Answer:
    """One channel's part of `Estimates`. Shapes index its own `curves`."""

    rows: Ints
    mean: Floats
    sd: Floats
    shape: Ints
    reason: Ints
    curves: Floats
    holes: list[Hole]


def answer(
    members: Members, field: Field, reason: Ints, districts: list[Total], quantiles: Floats, caution: Floats
) -> Answer:
    """`quantiles` is (scopes, POOLS, 2, KNOTS), and `caution` (scopes, POOLS)."""
    scale, sd = members.scale, np.sqrt(field.variance)
    pool, mean, sides = pool_of(field.depth, field.age), scale.backward(field.mean), np.array([[-1], [1]])
    shared = exposure(field.lasting) * (1 - field.own / field.variance)
    openness = field.openness * (members.channel in AIRBORNE)
    above = blown_in(openness, field.age)
    curves = widened(quantiles[SENSOR, pool], SENSOR, shared, field.age, scale.rising, above)
    curves *= caution[SENSOR, pool, None, None]
    ends = scale.backward(field.mean[:, None, None] + sides * sd[:, None, None] * curves)
    lean = scale.slope(field.mean + sd) / scale.slope(field.mean) - 1 + OPEN_LEAN * above
    sd = sd * scale.slope(field.mean)
    curves = np.minimum(sides * (ends - mean[:, None, None]), scale.offset_max) / sd[:, None, None]
    table, shape, factor = tabled(curves, pool * (len(LEANS) + 1) + np.searchsorted(LEANS, lean))

    pool, shared, age, depth = np.array([(t.pool, t.shared, t.age, t.depth) for t in districts]).T
    pool, shared = pool.astype(np.int64), shared * district_exposure(field.lasting, depth)
    above = blown_in(np.array([openness[t.which].mean() for t in districts]), age)
    curves = widened(quantiles[DISTRICT, pool], DISTRICT, shared, age, scale.rising, above)
    curves *= caution[DISTRICT, pool, None, None]
    if members.channel == LEQ:
        curves[:, 1] *= BURSTS
        curves = np.minimum(curves, [[[scale.offset_max / np.sqrt(t.covariance.sum())]] for t in districts])
    district_table, places, factors = tabled(curves, pool + POOLS * (OPEN_STEPS * above).astype(np.int64))
    holes = []
    for total, place, widening in zip(districts, places.tolist(), factors, strict=True):
        first, reasons = field.targets[total.which[0]], np.bincount(reason[total.which], minlength=2)
        lost = 2 * reasons[1:].sum() > members.district_size[members.district[first]]
        holes.append(
            Hole(
                int(members.total[first]),
                total.gateways,
                total.covariance * widening**2,
                len(table) + place,
                Reason(1 + int(reasons[1:].argmax())) if lost else Reason.KNOWN,
                total.value if members.channel == LEQ else np.nan,
            )
        )
    table = np.concatenate([table, district_table])
    return Answer(members.row[field.targets], mean, sd * factor, shape, reason, table, holes)


def evidence(members: Members, geometry: Geometry, field: Field) -> list[Evidence]:
    """A cluster is named by its gateways, unless it is a single sensor."""
    found = []
    for neighbours in field.neighbours:
        used = np.zeros(len(geometry.clusters), bool)
        used[neighbours.clusters] = True
        inside = np.flatnonzero(used[geometry.cluster])
        alone = geometry.cluster_size[geometry.cluster[inside]] == 1
        sensors = members.sensors[np.union1d(neighbours.sensors, inside[alone])]
        found.append(
            Evidence(members.sensors[neighbours.targets], sensors, np.unique(members.gateway[inside[~alone]]))
        )
    return found


def unknown(members: Members, targets: Ints, reason: Reason) -> Answer:
    holes = []
    for which in by_label(members.total[targets]):
        gateways = np.unique(members.gateway[targets[which]])
        holes.append(
            Hole(int(members.total[targets[which[0]]]), gateways, np.zeros((len(gateways),) * 2), 0, reason)
        )
    zeros = np.zeros(len(targets), np.int64)
    return Answer(
        members.row[targets], zeros + np.nan, zeros + 0.0, zeros, zeros + reason, NORMAL_CURVE[None], holes
    )
