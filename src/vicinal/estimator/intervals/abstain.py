"""Which estimates have too little behind them to be published."""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.estimator.answers import RowEstimates
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import RESOLUTION
from vicinal.estimator.history import History
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members

FRESH = 2
"""For this many windows, a sensor's own past is enough."""
CUT_OFF_DEPTH, DEPTH_MAX = 5.0, 20.0
"""In cluster spacings."""
USELESS = 1.5
"""An estimate says nothing if its variance is this many times that of knowing nothing."""
LIVE_MIN, LIVE_FEW, BLOCKS = 5, 100, 24
"""Few live sensors may agree by chance, so their spread is at least that of so many of the newest blocks."""
FEW, BASELESS_MAX = 0.02, 0.1


def reasons(geometry: Geometry, field: PosteriorField, values: Floats, ignorance: Floats) -> Ints:
    """`values` are the window's. `ignorance` is each target's variance if the method knew nothing."""
    live = ~np.isnan(values)
    if (cut_off := field.depth > CUT_OFF_DEPTH).any():
        lit = np.bincount(geometry.island, geometry.by_cluster(live)) > 0
        cut_off &= ~lit[geometry.island[geometry.cluster[field.targets]]]
    lost = cut_off | ~live.any() | (field.variance > USELESS * (ignorance + (10 * RESOLUTION) ** 2))
    reason = np.where(field.depth > DEPTH_MAX, Reason.UNVOUCHED, Reason.KNOWN)
    reason[lost] = np.where(np.isinf(field.age[lost]), Reason.NEVER_SEEN, Reason.NO_NEIGHBOURS)
    return np.where(field.age > FRESH, reason, Reason.KNOWN)


def spread_of_live(geometry: Geometry, history: History, field: PosteriorField, values: Floats) -> Floats:
    """To a kernel, knowing nothing is knowing only how the live sensors are spread.

    A small network falls back on that instead, in `variance.peers`. Where most sit at a floor or a ceiling,
    as in clean air or fog, they have next to no spread, and it is no yardstick.
    """
    if len(heard := values[~np.isnan(values)]) >= LIVE_MIN and geometry.clustered and not _censored(heard):
        spread = max(heard.var(), _spread_lately(history, values)) if len(heard) < LIVE_FEW else heard.var()
        return np.asarray(spread + (field.mean - heard.mean()) ** 2)
    return np.full(len(field.mean), np.inf)


def _spread_lately(history: History, values: Floats) -> float:
    """The variance between sensors within each of the newest blocks."""
    cells = history.rows[-BLOCKS:], slice(len(values))
    count = history.count[cells]
    means, heard = history.total[cells] / count.clip(1), count > 0
    middle = means.sum(axis=1, keepdims=True) / heard.sum(axis=1, keepdims=True).clip(1)
    return float(((means - middle)[heard] ** 2).sum() / max(heard.sum() - len(heard), 1))


def _censored(values: Floats) -> bool:
    return any(2 * np.count_nonzero(values == end) > len(values) for end in (values.min(), values.max()))


def of_districts(members: Members, targets: Ints, lacking: Ints, unseen: Bools, first_window: bool) -> Ints:
    """For each target, why its district has no joint error. `lacking` is why it has no grounds.

    A few that lack grounds count as typical of their place, within `grounds.unknown_sd`. Sensors that were
    never seen may all differ from the rest in one way, and no hold-out could show it. So they must not be
    most of a district, nor more than a few in the very first window.
    """
    district, size = members.district[targets], members.district_size
    baseless, new = (np.bincount(district, each)[district] / size[district] for each in (lacking > 0, unseen))
    reason = lacking * (baseless > BASELESS_MAX)
    return np.where(reason > 0, reason, (new > (FEW if first_window else 0.5)) * Reason.UNVOUCHED)


def without_districts(found: RowEstimates, members: Members, targets: Ints, reason: Ints) -> RowEstimates:
    """Gives up the joint error of each district in which one of the targets has a reason."""
    lost = dict(
        zip(members.district_row[targets[reason > 0]].tolist(), reason[reason > 0].tolist(), strict=True)
    )
    holes = [replace(hole, reason=Reason(lost.get(hole.total, hole.reason))) for hole in found.holes]
    return replace(found, holes=holes) if lost else found
