"""Room for spots that stand far from their street, as some sensors do.

What sets such a spot apart is its own, like a stove or a sunlit wall. So the room is the same everywhere,
however well a spot's neighbours agree. A bound's room must do for all of a run's spots together. A verdict is
about one, which can do with less: see `vouched`. `journal/places.md` has the trials.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.core.bounds.spread import CONFIDENCES
from vicinal.estimator.columnwise import nanmedian

OUTLYING = 6
"""Times the median distance from the neighbours' median, there and in the whole cell."""
BROKEN = 2
"""So few sensors may be broken. They ask for no room below, which would hold back every place's alert."""
MISSES = (1 - np.array(CONFIDENCES)) / 4 + 0.015
"""The share of spots that may lie beyond the room. Ordinary spots need most of the misses."""
RANK_ERRORS, SLACK = 3, 1.2
MAY_MISS = 1 - np.array(CONFIDENCES) + 0.02
MAY_BE_HOTTER = np.array([0.5, 0.2, 0.1, 0.05, 0.015, 0.001])
"""By knot, for `vouched`. That of 0.99 takes half a point of the two that the promise tolerates."""
UNSEEN, NONE_SHOWN = 2 / 3, (3, 6)
HOTTER, FEW_SHOWN = 2 / SLACK, (6, 12)
"""A hot spot that no sensor shows may reach this share of the kind's `margin`, or this times the room for
those that they show. Each counts in full if so few sensors would make a share that spoils a run, and not at
all from the second figure. If k would, the chance that none stands at such a spot is about exp(−k)."""


def outlying(read: Floats, around: Floats) -> Floats:
    """How far each sensor has `read` from its neighbours' values, or zero if that is not far.

    `around` is (sensors, neighbours), and NaN where one has none.
    """
    middle = nanmedian(around)
    excess = read - middle
    usual = np.maximum(nanmedian(np.abs(around - middle[:, None])), np.median(np.abs(excess)))
    return np.where(np.abs(excess) > OUTLYING * usual, excess, 0)


def reach(excess: Floats) -> Floats:
    """(2, KNOTS), on the model's scale, from the sensors' `outlying` excess.

    No slack makes up for a sample that holds too few such spots by chance, so each rank counts for more, by a
    few of its standard errors.
    """
    far = excess[excess != 0]
    if np.count_nonzero(far < 0) <= BROKEN:
        far = far[far > 0]
    rank = np.arange(1, len(far) + 1)
    spared = np.searchsorted((rank + RANK_ERRORS * np.sqrt(rank)) / len(excess), MISSES, "right")
    ranked = -np.sort(np.append(far, 0) * [[1], [-1]], axis=1)
    return np.asarray(SLACK * ranked[:, spared].clip(0))


def vouched(sensors: int, passed_over: int) -> Bools:
    """(KNOTS,): whether one spot needs no room for `unseen` ones, nor for the hottest that are `passed_over`.

    Of n sensors and the spot, each is as likely as any other to be the hottest. So the chance that the spot
    is hotter than all but k of the sensors is (k + 1) / (n + 1), however common hot spots are.
    """
    return np.asarray((passed_over + 1) / (sensors + 1) <= MAY_BE_HOTTER)


def is_few(sensors: int) -> bool:
    """Whether `unseen`, or one sensor, can add anything."""
    return bool(sensors * MAY_MISS[-1] < FEW_SHOWN[1])


def unseen(shown: Floats, sensors: int, margin: float) -> Floats:
    """(KNOTS,), in real units: room for spots that by chance are hotter than sensors have `shown`."""
    spoiling = sensors * MAY_MISS
    hotter = np.minimum(shown * np.interp(spoiling, FEW_SHOWN, (HOTTER, 1)), margin)
    return np.asarray(np.maximum(hotter, margin * np.interp(spoiling, NONE_SHOWN, (UNSEEN, 0))))
