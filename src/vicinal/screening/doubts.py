"""Readings that the screen believes, but on evidence that a fault would give as well.

They count in the screened value, so they can raise a warning. Each has a value `instead`, which is what the
other evidence says, and an alert must hold with that too.
"""

from functools import cached_property

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.screening.buddy import QUORUM, WHOLE_GATEWAYS, BuddyCheck
from vicinal.screening.neighbours import SAMPLE, WITNESSES

CLOSE = 0.75
"""A live sensor that has come this share of the way vouches for a lone one."""
WHOLE_MIN = 3
"""Fewer sensors than this that leap together say nothing of their gateway."""
STILL = 1 / 3
"""A witness that moves by less than this share of a leap has stayed."""
REACH = 2.0
"""Air that crosses a gateway's sensors within a window soon reaches those within this many of its widths."""
HEARD_SHARE = 0.75
"""A sharp end shows only if this share of the sensors in reach, and of the nearest, have a heard gateway."""
SMALL_SHARE = 0.15
"""Of the network. A gateway that is less than this, and leaps alone, begins a doubt even if it is not odd."""
PEERS = 3
"""A gateway is compared with the median of so many, or of fewer if they are most of the network."""


class Doubts:
    """For the sensors of one kind. Values are in real units, and each answer is NaN where it has no doubt."""

    def __init__(self, xy_m: Floats, gateway: Ints, check: BuddyCheck) -> None:
        self._xy_m, self._check = xy_m, check
        _, self._gateway, self._size = np.unique(gateway, return_inverse=True, return_counts=True)
        self._majority = len(self._size) // 2 + 1
        self._many = min(WHOLE_GATEWAYS, self._majority)

    def _count(self, chosen: Bools) -> Ints:
        """How many of each gateway's sensors are chosen."""
        return np.bincount(self._gateway[chosen], minlength=len(self._size))

    def lone(self, values: Floats, suspect: Bools) -> Floats:
        """Sensors amid silent ones that stand a margin from the nearest live ones, if none comes close."""
        check, instead = self._check, np.full(len(values), np.nan, np.float32)
        live = np.flatnonzero((values == values) & ~suspect)
        if not 3 <= len(live) < len(values):
            return instead
        x, heard = check.compared(values), values == values
        far = live[np.abs(x[live] - np.median(x[live[:: len(live) // SAMPLE + 1]])) > check.margin / 2]
        lone = far[np.count_nonzero(heard.take(check.neighbours.of(far)), axis=1) < QUORUM]
        if len(lone):
            near = check.neighbours.among(lone, live)
            middle = np.median(x[near], axis=1)
            gap = x[lone] - middle
            leaning = (x[near] - middle[:, None]) * np.sign(gap)[:, None] > np.abs(gap)[:, None] * CLOSE
            odd = (np.abs(gap) > check.margin) & ~leaning.any(axis=1)
            instead[lone[odd]] = np.median(values[near[odd]], axis=1)
        return instead

    def last_in_district(self, values: Floats, suspect: Bools, odd: Bools, district: Ints) -> Floats:
        """`odd` sensors that no neighbour agrees with, in districts that have no other sound reading."""
        check, instead = self._check, np.full(len(values), np.nan, np.float32)
        if not (odd & ~suspect).any():
            return instead
        live = np.flatnonzero((values == values) & ~suspect)
        last = live[odd[live] & (np.bincount(district[live])[district[live]] == 1)]
        if len(last) and len(live) >= 3:
            around = values[check.neighbours.among(last, live)]
            off = np.abs(check.compared(values[last])[:, None] - check.compared(around))
            is_alone = (off > check.margin).all(axis=1)
            instead[last[is_alone]] = np.median(around[is_alone], axis=1)
        return instead

    def overruling(self, values: Floats, old: Bools, pace: Ints, outvoted: Bools) -> Floats:
        """Quick sensors that are believed only because the `old` readings of slow ones were set aside.

        The `outvoted` would have been odd with those as witnesses. They vouch for all that moved with them.
        """
        x = self._check.compared(values)
        quick = ~old & (2 * pace <= np.median(pace[old]))
        moved = quick & (np.abs(x - np.median(x[old])) > self._check.margin)
        return np.where(moved & (outvoted & quick).any(), np.median(values[old]), np.nan)

    def rewired(
        self,
        values: Floats,
        last: Floats,
        odd: Bools,
        before: Floats,
        remote: Bools,
        current: Floats | None = None,
        away: Bools | None = None,
    ) -> tuple[Floats, Bools]:
        """Gateways whose sensors all leapt in one window, while other gateways' sensors among them stayed.

        Air does not follow a gateway's wiring, but a bad update does. The first such gateways are odd,
        until enough have followed to look like a hazard. So a doubt begins with one that is `odd`, takes in
        those that follow a few at a time, and lasts until the gateway reads as its sound peers do.
        `values` has only this window's readings, `last` those before, and `before` the doubts so far.
        With no sound peers left, `instead` follows the sensor's own small changes.

        The leap of a gateway with no others near is only kept in mind, as `remote`, and counts once another
        gateway is seen to leap the same way. Also returns the sensors that are still so.
        Where gateways send in turn, `current` adds the others' last readings, and every such leap is kept in
        mind until `after_round` judges it. Sensors that were `away` may only have joined the others.
        """
        check, gateway, heard = self._check, self._gateway, values == values
        x, instead, in_turn = check.compared(values), before.copy(), current is not None
        leap, least = x - check.compared(last), check.margin / 2  # A leap may straddle two windows.
        size = self._size - self._count(~heard)
        alike = np.maximum(self._count(leap > least), self._count(leap < -least))
        whole = (alike >= WHOLE_MIN) & (alike >= 0.9 * size)
        if not (whole.any() or np.isfinite(before).any()):
            return instead, remote
        doubted, waiting = self._count(np.isfinite(before)) > 0, self._count(remote) > 0
        # One that has most of its leap in this window was only a second or two ahead of the rest.
        earlier, now = (np.bincount(gateway, np.nan_to_num(each)) for each in (last - before, values - last))
        ahead = doubted & ~(whole & (STILL * np.abs(now) > np.abs(earlier)))
        alone = whole.sum() == 1 and size[whole].sum() < SMALL_SHARE * size.sum()
        few = alone or (ahead.any() and (whole & ~doubted).sum() < self._many)
        under_way, sides = (ahead & ~waiting).sum() > 1, []
        carried = np.abs(leap) <= STILL * least
        instead[carried] += (values - last)[carried]
        # The rest of an earlier gateway's leap is no skirt.
        leap[doubted[gateway] & (heard | (not in_turn))] = 0
        for members in (np.flatnonzero((gateway == each) & heard) for each in np.flatnonzero(whole)):
            if not (few or odd[members].any()):
                instead[members] = np.nan
            elif not doubted[gateway[members[0]]]:
                skirt, theirs = self._skirt(members, leap, whole), np.nanmedian(leap[members])
                if self._fades(skirt, theirs):
                    continue
                if away is not None and away[members].all():
                    sound = np.where(odd | doubted[gateway], np.nan, x)
                    if self._has_joined(members, x, sound, theirs, whole):
                        continue
                if len(skirt) >= 2 or (under_way and not in_turn):
                    instead[members] = last[members]
                    sides.append(np.sign(theirs))
                # Otherwise only one, as air crosses many scattered gateways in just this way.
                elif in_turn or not waiting.any():
                    instead[members], waiting[gateway[members[0]]] = last[members], True
        waiting &= ~np.isin(np.sign(np.bincount(gateway, np.nan_to_num(values - instead))), sides)
        leaping = whole[gateway] & np.isfinite(instead)
        kept = self._beside_peers(values if current is None else current, instead, odd)
        return np.where(leaping | in_turn & ~heard, instead, kept), waiting[gateway]

    def send_in_turn(self, current: Floats, heard: Bools, slow: Bools) -> bool:
        """Whether most `heard` are `slow`, and too many gateways between readings to show a sharp end."""
        if 2 * np.count_nonzero(heard & slow) <= np.count_nonzero(heard):
            return False
        live = np.count_nonzero(self._count(current == current))
        return bool(np.count_nonzero(self._count(heard)) < HEARD_SHARE * live)

    def after_round(
        self, current: Floats, age: Ints, gap: Ints, instead: Floats, remote: Bools
    ) -> tuple[Floats, Bools]:
        """Judges the `remote` leaps by what the neighbours have read since. Returns as `rewired` does.

        `gap` is the windows since the last reading of each that was so then and is heard now, or else zero.
        `age` is that of each `current` value.
        """
        gateway, x = self._gateway, self._check.compared(current)
        waiting, rewired = self._count(remote) > 0, np.isfinite(instead) & ~remote
        instead, remote = instead.copy(), remote.copy()
        for each in np.flatnonzero(self._count(due := remote & (gap > 1) & (x == x))):
            members = np.flatnonzero((gateway == each) & due)
            rise = np.where(rewired, 0, x - np.median(self._check.compared(instead[members])))
            skirt = self._skirt(members, np.where(age < gap[members].min(), rise, np.nan), waiting)
            if waiting.sum() >= self._many or len(skirt) < 2 or self._fades(skirt, np.median(rise[members])):
                instead[gateway == each] = np.nan
            remote[gateway == each] = False
        return instead, remote

    def _fades(self, skirt: Floats, leap: float) -> bool:
        """Whether enough of a `_skirt` moved with a gateway's leap.

        That of a small source is only a few of those within reach, but they are the nearest. Two are enough,
        as for the buddy check, if they moved too far for chance.
        """
        moved = skirt * np.sign(leap) > STILL * abs(leap)
        votes = moved * np.where(np.abs(skirt) > self._check.margin, QUORUM / 2, 1)
        return bool(moved.sum() > len(moved) // 10 or votes[:WITNESSES].sum() >= QUORUM)

    def _has_joined(self, members: Ints, x: Floats, sound: Floats, leap: float, whole: Bools) -> bool:
        """Whether the nearest `sound` readings are `CLOSE` to a gateway's leap, and within the margin."""
        behind = self._skirt(members, np.median(x[members]) - sound, whole)[:WITNESSES]
        if len(behind) < WITNESSES:
            return False
        return bool(abs(gap := np.median(behind)) < self._check.margin and gap / leap < 1 - CLOSE)

    @cached_property
    def _tree(self) -> KDTree:
        return KDTree(self._xy_m)

    def _skirt(self, members: Ints, leap: Floats, whole: Bools) -> Floats:
        """The `leap` of each of the other sensors near a gateway's, the nearest first.

        Empty if too few of their gateways are heard, as in a backlog: the skirt may lie among the rest.
        """
        xy_m = self._xy_m[members]
        reach_m = REACH * np.hypot(*np.ptp(xy_m, axis=0))
        near = self._tree.query(xy_m, len(members) + 4 * WITNESSES, distance_upper_bound=reach_m)[1]
        near = np.unique(near[near < len(leap)])
        near = near[~whole[self._gateway[near]]]
        near = near[np.argsort(KDTree(xy_m).query(self._xy_m[near])[0], kind="stable")]
        heard = self._count(np.isfinite(leap))[self._gateway[near]] > 0
        enough = all(part.sum() >= HEARD_SHARE * len(part) for part in (heard, heard[:WITNESSES]))
        near = near[np.isfinite(leap[near]) & enough]
        return np.asarray(leap[near])

    def _beside_peers(self, values: Floats, instead: Floats, odd: Bools) -> Floats:
        """Sets `instead` to what the nearest sound gateways read, and ends the doubt where that agrees."""
        gateway, heard = self._gateway, values == values
        doubted = self._count(np.isfinite(instead)) > 0
        if not (judged := np.unique(gateway[heard & doubted[gateway]])).size:
            return instead
        peers = np.unique(gateway[heard & ~doubted[gateway] & ~odd])
        count = np.maximum(self._count(heard), 1)
        level, expected, east, north = (
            np.bincount(gateway, np.where(heard & np.isfinite(each), each, 0)) / count
            for each in (values, instead, *self._xy_m.T)
        )
        if len(peers) >= min(PEERS, self._majority):
            centres = np.column_stack([east, north])
            nearest = KDTree(centres[peers]).query(centres[judged], min(PEERS, len(peers)))[1]
            expected[judged] = np.median(level[peers[nearest]], axis=1)
        apart = np.abs(self._check.compared(level) - self._check.compared(expected)) > self._check.margin
        kept = np.where(apart, expected, np.nan)
        return np.where(np.isin(gateway, judged), kept[gateway], instead)
