"""Finds two levels that are interleaved over an area, as when one maker's devices break or freeze.

Air that differs from place to place comes in patches with skirts. If each sensor's nearest are as often on
the other level as its further witnesses are, with nothing in between, one side is at fault. Nothing says
which, so both are doubted, and a verdict's bound reaches both. But if only one side has stopped changing,
that side alone is doubted.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.estimator.columnwise import nanmedian
from vicinal.screening.buddy import ALIKE, GROSS, QUORUM, BuddyCheck, components
from vicinal.screening.neighbours import SAMPLE

GAP = 1.5
"""In margins: the least between two levels. Streets differ by more in sound, whose gap must be gross."""
NEAREST, MIXED = 3, 0.75
"""For each level, take the share of its sensors' nearest that are on the other. The two shares add up to
one if the levels are interleaved, and to under a half along the edge of a patch."""
SKIRT_SHARE = 0.4
"""Witnesses between the levels, for each one on either level. With more, it is rough air."""
LEVEL_MIN, LEVEL_SHARE = 8, 0.15
"""The lesser level has so many sensors, or a quorum in a small network, and this share of the area's."""
OUTVOTED_SHARE, SUSPECT_SHARE = 1 / 3, 0.9
"""The matter is settled if a level has under the first share of the area, and the second share of its
sensors are suspect, unless most of those that outvote it have stopped changing."""


def other_level(check: BuddyCheck, values: Floats, suspect: Bools, still: Bools) -> Floats:
    """For each sensor in such an area, what its witnesses on the other level read. NaN for the rest."""
    instead, x = np.full(len(values), np.nan, np.float32), check.compared(values)
    heard, gap = np.flatnonzero(x == x), check.margin * (GROSS if check.is_sound else GAP)
    least = min(LEVEL_MIN, max(QUORUM, LEVEL_SHARE * len(heard)))
    if len(heard) < 2 * least:
        return instead
    far = heard[np.abs(x[heard] - np.median(x[heard[:: len(heard) // SAMPLE + 1]])) > gap / 2]
    if len(far) < least:
        return instead
    at = np.union1d(far, check.neighbours.among(far, heard))
    near = check.neighbours.among(at, heard)
    apart = x[near] - x[at, None]
    if not (facing := (np.abs(apart) > gap).any(axis=1)).any():
        return instead
    at, near, apart = at[facing], near[facing], apart[facing]
    across, is_high = np.abs(apart) > gap, (apart < -gap).sum(axis=1) > (apart > gap).sum(axis=1)
    alike = np.abs(apart) <= ALIKE * check.margin

    place = np.full(len(x), -1)
    place[at] = np.arange(len(at))
    linked = place[near]
    area = components(len(at), np.nonzero(linked >= 0)[0], linked[linked >= 0])

    def by_level(counts: Floats | Bools) -> Floats:
        """(2, areas)"""
        return np.array([np.bincount(area, np.where(is_high == side, counts, 0)) for side in (False, True)])

    size = by_level(np.ones(len(at)))
    is_split = size.min(axis=0) >= np.maximum(least, LEVEL_SHARE * size.sum(axis=0))
    is_split &= (by_level(across[:, :NEAREST].mean(axis=1)) / size.clip(1)).sum(axis=0) >= MIXED
    on_own, on_other, between = (
        np.bincount(area, each.sum(axis=1)) for each in (alike, across, ~alike & ~across)
    )
    is_split &= between <= SKIRT_SHARE * np.minimum(on_own, on_other)
    outvoted = (size < OUTVOTED_SHARE * size.sum(axis=0)) & (by_level(suspect[at]) >= SUSPECT_SHARE * size)
    moves = 2 * by_level(still[at]) < size
    is_split &= ~(outvoted & moves[::-1]).any(axis=0)
    is_believed = moves & ~moves[::-1]
    if (split := is_split[area] & ~is_believed[is_high.astype(int), area]).any():
        other = across & ((apart < 0) == is_high[:, None])
        instead[at[split]] = nanmedian(np.where(other, values[near], np.nan)[split])
    return instead
