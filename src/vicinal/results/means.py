"""Hours and days of the sensors that give means over several windows.

A mean is kept in one block, and so cannot take the estimates of its other windows out of a sum. A tally
therefore sums means in columns of their own, and a period goes by whichever holds more readings.
"""

from collections.abc import Iterable

import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.bounds.spread import KNOT_Z
from vicinal.core.quantities.channels import is_leq
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import HOUR_S, Timing
from vicinal.results import rollup
from vicinal.results.block import PeriodMeans, View
from vicinal.results.exact import energy, limbs_of
from vicinal.results.periods import QUARTER_S
from vicinal.results.rollup import MEANS, SIDES, SMALL, TALLY_TERMS, Tally

COVERED, INEXACT, LONG, TOTAL, ERROR = range(MEANS.start, MEANS.stop)
"""The windows that the means cover; how many have an error, and how many may cross a quarter of an hour; and
their values and errors, each times its windows."""


def views_of(blocks: Iterable[PeriodMeans | None]) -> set[View]:
    """The views that leave out some of these means. The first view has only what the windows first said."""
    found = list(filter(None, blocks))
    return {
        *([View.FIRST] if found else []),
        *([View.SCREENED] if any(each.suspect.any() for each in found) else []),
    }


def plus_means(
    tally: Tally, layout: Layout, rows: Ints, view: View, blocks: Iterable[tuple[int, PeriodMeans | None]]
) -> Tally:
    """`tally` has some pieces of each of these rising sensor rows. `blocks` are means with their piece."""
    keys, tallies = [np.arange(len(tally.extremes))], [tally]
    for piece, means in blocks if view != View.FIRST else ():
        if means and len(chosen := np.flatnonzero(np.isin(means.row, rows))):
            keys.append(rows.searchsorted(means.row[chosen]) * (len(keys[0]) // len(rows)) + piece)
            tallies.append(_tally_of(means, chosen, layout, view))
    return Tally.concatenate(tallies).merged_by(np.concatenate(keys))[1] if len(keys) > 1 else tally


def _tally_of(means: PeriodMeans, chosen: Ints, layout: Layout, view: View) -> Tally:
    mean, sd, windows = (each[chosen].astype(np.float64) for each in (means.mean, means.sd, means.windows))
    leq, suspect = is_leq(layout.row_channel[means.row[chosen]]), means.suspect[chosen]
    terms, extremes = np.zeros((len(chosen), TALLY_TERMS)), Tally.empty(len(chosen)).extremes
    terms[:, COVERED], terms[:, INEXACT] = windows, sd > 0
    terms[:, LONG] = QUARTER_S % (windows * layout.timing.window_s) > 0
    terms[:, TOTAL] = windows * np.where(leq, energy(mean), mean)
    terms[:, ERROR] = np.where(leq, terms[:, TOTAL] * (energy(sd) - 1), windows * sd)
    extremes[:, :2] = mean[:, None] * SIDES
    if view == View.SCREENED:
        terms[suspect], extremes[suspect] = 0, -np.inf
    terms[:, rollup.VERSION], terms[:, rollup.SUSPECT] = means.version[chosen], suspect
    return Tally(limbs_of(terms, np.abs(terms[:, [TOTAL]]) < SMALL * windows[:, None]), extremes)


def has_means(tally: Tally) -> Bools:
    return np.asarray(tally.limbs[..., COVERED].any(0))


def has_samples(tally: Tally) -> Bools:
    return np.asarray(tally.limbs[..., rollup.COUNT].any(0) & ~has_means(tally))


def long_windows(tally: Tally) -> Ints:
    """The length of each row's means, which must have one length. Zero unless they are `LONG`."""
    covered, long = tally.limbs[..., [COVERED, LONG]].sum(0).astype(np.int64).T
    return np.asarray(covered // long.clip(1) * (long > 0))


def without_uncut(tally: Tally, grain: Ints) -> Tally:
    """Takes out of `LONG` the means that no multiple of a row's `grain`, in windows, cuts through."""
    if not (uncut := ((length := long_windows(tally)) > 1) & (grain % length.clip(1) == 0)).any():
        return tally
    limbs = tally.limbs.copy()
    limbs[:, uncut, LONG] = 0
    return Tally(limbs, tally.extremes)


def by_means(tally: Tally, first: Ints, end: Ints, timing: Timing) -> Tally:
    """A tally of the windows [first, end) of each row, in which its means stand for the windows they cover.

    The rest are then gaps. A period that may cut through a mean, as a rolling hour does, keeps its windows.
    """
    if not tally.limbs[..., COVERED].any():
        return tally
    covered, inexact, long, count, windows = (
        tally.limbs[..., [COVERED, INEXACT, LONG, rollup.COUNT, rollup.WINDOWS]].sum(0).T
    )
    whole = np.gcd(first, end) * timing.window_s % np.where(long > 0, HOUR_S, QUARTER_S) == 0
    chosen = np.flatnonzero(whole & (covered * timing.readings - inexact > count))
    covered, inexact, windows, old = covered[chosen], inexact[chosen], windows[chosen], tally.limbs[:, chosen]
    new = np.zeros_like(old)
    new[0, :, rollup.WINDOWS] = new[0, :, rollup.SENSORS] = np.maximum(windows, covered)
    new[0, :, rollup.KNOWN_WINDOWS] = new[0, :, rollup.KNOWN] = covered
    new[0, :, rollup.EXACT], new[0, :, rollup.COUNT] = covered - inexact, covered * timing.readings - inexact
    new[..., [rollup.VERSION, rollup.SUSPECT, rollup.TOTAL]] = old[
        ..., [rollup.VERSION, rollup.SUSPECT, TOTAL]
    ]
    new[..., rollup.LASTING] = old[..., [ERROR]] * np.tile(KNOT_Z, 2)
    limbs = tally.limbs.copy()
    limbs[:, chosen] = new
    return Tally(limbs, tally.extremes)
