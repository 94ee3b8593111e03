"""Which estimates have too little behind them to be published."""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.estimates import Reason
from vicinal.estimator.answers import RowEstimates
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import RESOLUTION
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members

FRESH = 2
"""For this many windows, a sensor's own past is enough."""
CUT_OFF_DEPTH, DEPTH_MAX = 5.0, 20.0
"""In cluster spacings."""
USELESS = 1.5
"""An estimate says nothing if its variance is this many times that of knowing nothing."""
LIVE_MIN = 5
HEARD_MIN = 24
FEW = 0.02


def of_kernel(geometry: Geometry, field: PosteriorField, values: Floats) -> Ints:
    """`values` are the window's. Knowing nothing is knowing only how the live sensors are spread.

    A small network falls back on that instead, in `variance.peers`. Where most sit at a floor or a ceiling,
    as in clean air or fog, they have next to no spread, and it is no yardstick.
    """
    live = ~np.isnan(values)
    if (cut_off := field.depth > CUT_OFF_DEPTH).any():
        lit = np.bincount(geometry.island, geometry.by_cluster(live)) > 0
        cut_off &= ~lit[geometry.island[geometry.cluster[field.targets]]]
    spread = np.full(len(field.mean), np.inf)
    if len(heard := values[live]) >= LIVE_MIN and geometry.clustered and not _censored(heard):
        spread = heard.var() + (field.mean - heard.mean()) ** 2 + (10 * RESOLUTION) ** 2
    lost = cut_off | ~live.any() | (field.variance > USELESS * spread)
    reason = np.where(field.depth > DEPTH_MAX, Reason.UNVOUCHED, Reason.KNOWN)
    reason[lost] = np.where(np.isinf(field.age[lost]), Reason.NEVER_SEEN, Reason.NO_NEIGHBOURS)
    return np.where(field.age > FRESH, reason, Reason.KNOWN)


def _censored(values: Floats) -> bool:
    return any(2 * np.count_nonzero(values == end) > len(values) for end in (values.min(), values.max()))


def of_pairs(field: PosteriorField, heard: Floats, usual_variance: Floats) -> Ints:
    """The last two follow the targets. Knowing nothing is knowing only a sensor's own long-run spread."""
    useless = (field.variance > USELESS * usual_variance + (10 * RESOLUTION) ** 2) & (field.age > FRESH)
    reason = np.where(useless, Reason.NO_NEIGHBOURS, Reason.KNOWN)
    return np.where(
        heard < HEARD_MIN, np.where(np.isinf(field.age), Reason.NEVER_SEEN, Reason.LEARNING), reason
    )


def without_past(found: RowEstimates, members: Members, targets: Ints) -> RowEstimates:
    """Sensors that were never seen may all differ from the rest in one way, and no hold-out could show it.

    In the very first window that is all of them, so a district that has more than a few is unknown.
    """
    silent = np.bincount(members.district[targets], minlength=len(members.district_size))
    many = (silent > FEW * members.district_size)[silent > 0]
    holes = [
        replace(hole, reason=Reason.UNVOUCHED) if lost else hole
        for hole, lost in zip(found.holes, many, strict=True)
    ]
    return replace(found, holes=holes)
