"""What one channel reported, in bounded memory: recent windows one by one, older ones merged in blocks."""

from bisect import bisect_left, bisect_right
from dataclasses import dataclass

import numpy as np

from vicinal import native
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.columnwise import accumulate, median, nanmean, zeroed
from vicinal.estimator.covariance.geometry import Geometry

BLOCKS = 56
SPAN_MAX = 1 << 14
"""Windows. Anything older is forgotten, except the level of a sensor that has been silent since."""
UNMERGED = 6
LAST_BLOCKS = 2
OFFSET_MEMORY = 32
TAINTED_SHARE = 0.2
CLUSTER_QUORUM = 0.6
TURNS_MIN, ZIGZAG_MEMORY = 4, 4
REFILL_PASSES = 2
"""Of alternating least squares, between the sensors' offsets and their clusters' means."""


@dataclass(frozen=True)
class Past:
    """Some columns of the blocks before a window, newest first."""

    edges: Ints
    """(blocks + 1,): block b holds the lags from edges[b] up to edges[b + 1]. The window itself is lag 0."""
    total: Floats
    """(blocks, columns)"""
    count: Floats
    fullest: Floats
    """(blocks,): the count of a column that was there whenever any was."""

    def with_newest(self, values: Floats) -> "Past":
        """This past with the window itself as block 0, and an empty block for any gap before it."""
        seen = ~np.isnan(values)
        gap = int(self.edges[0] > 1)
        head = np.zeros((2, 1 + gap, len(values)), np.float32)
        head[:, 0] = zeroed(values), seen
        return Past(
            np.concatenate([np.arange(1 + gap), self.edges]),
            np.concatenate([head[0], self.total]),
            np.concatenate([head[1], self.count]),
            np.concatenate([head[1].max(axis=1, initial=0), self.fullest]),
        )

    def first(self, columns: int) -> "Past":
        return Past(self.edges, self.total[:, :columns], self.count[:, :columns], self.fullest)

    def values(self) -> Floats:
        """Each block's mean. NaN where it is empty."""
        with np.errstate(invalid="ignore"):
            return self.total / self.count

    def last_heard(self, columns: int) -> Floats:
        """For the last `columns`: the mean of the newest few blocks that hold each. NaN if none does."""
        total, count = self.total[:, -columns:], self.count[:, -columns:]
        newest = accumulate((count > 0).view(np.int8)) <= LAST_BLOCKS
        heard = (count * newest).sum(axis=0)
        return np.asarray((total * newest).sum(axis=0) / np.where(heard > 0, heard, np.nan))

    def forget(self, windows: int, columns: Ints) -> None:
        """Takes these columns out of the newest `windows`."""
        blocks = int(np.searchsorted(self.edges[:-1], windows))
        self.total[:blocks, columns] = self.count[:blocks, columns] = 0

    def means(self, first: Ints, end: Ints, share_min: Floats | float) -> Floats:
        """(runs, columns): over each run of blocks. NaN where a column has under `share_min` of the run."""
        block = np.arange(len(self.fullest))
        runs = ((block >= first[:, None]) & (block < end[:, None])).astype(np.float32)
        count = runs @ self.count
        enough = count >= np.maximum(share_min * (runs @ self.fullest), 0.5)[:, None]
        return np.where(enough, (runs @ self.total) / np.maximum(count, 1), np.nan)


class History:
    """The blocks tile time from `edges[0]` to `edges[-1]`. Block b is stored in row `rows[b]`."""

    def __init__(self, geometry: Geometry) -> None:
        self._geometry, self._by_cluster = geometry, geometry.by_cluster
        shape = (BLOCKS + 3, len(geometry.sites))
        self.total = np.zeros(shape, np.float32)
        self.count = np.zeros(shape, np.uint16)
        self.fullest = np.zeros(len(self.total), np.float32)
        self.present = np.zeros(len(self.total), np.float32)
        """How many columns each row has, on average over its windows."""
        self.edges: list[int] = []
        self.rows: list[int] = []
        self.offset = np.zeros(geometry.sensors, np.float32)
        """Each sensor's usual distance from its cluster's mean."""
        self.sightings = np.zeros(geometry.sensors, np.float32)
        self._expected = np.full(len(geometry.clusters), np.nan)
        """Each cluster's last mean, moved on with the rest."""
        self.zigzag = 0.0
        """The variance of the step in a cluster's mean, where its sensors take turns to report."""

    def columns(self, values: Floats) -> Floats:
        """The sensors' values, then their clusters' means, which do not jump when a member comes or goes."""
        return np.concatenate([values, self._cluster_means(values[None])[0]])

    def add(self, window: int, values: Floats, optional: Bools | bool = False) -> None:
        """`values` is NaN where silent. A window may come again, fuller, or out of order.

        If it comes again without some `optional` sensors, they keep what they had.
        """
        if self.edges and window < self.edges[-1] - SPAN_MAX:
            return
        newest = not self.edges or window >= self.edges[-1]
        if not newest and window in self.edges and window + 1 in self.edges:
            row = self.rows[self.edges.index(window)]
            had = optional & np.isnan(values) & (self.count[row, : len(values)] > 0)
            values = np.where(had, self.total[row, : len(values)], values)
        columns = self.columns(values)
        if newest:
            self._track_offsets(columns)
        block = self._block_of(window)
        row, span = self.rows[block], self.edges[block + 1] - self.edges[block]
        seen = ~np.isnan(columns)
        if span == 1:
            self.total[row], self.count[row] = zeroed(columns), seen
        else:
            seen &= self.count[row] < span
            self.total[row] += np.where(seen, columns, 0)
            self.count[row] += seen
        self.recount(row)
        self._shrink()

    def refill(self, edges: list[int], total: Floats, count: Floats) -> None:
        """Starts again from the sensors' totals and counts, each (blocks, sensors), oldest first."""
        self.edges, self.rows = list(edges), list(range(len(total)))
        with np.errstate(invalid="ignore"):
            values, heard = total / count, count > 0
        self._expected[:] = np.nan
        self.offset[:], self.sightings[:] = 0, np.minimum(count.sum(axis=0), OFFSET_MEMORY)
        for _ in range(REFILL_PASSES):
            apart = values - self._cluster_means(values).take(self._geometry.cluster, axis=1, mode="wrap")
            self.offset[:] = nanmean(apart)
        self.sightings *= ~np.isnan(apart).all(axis=0)
        means = self._cluster_means(values)
        typical = (self._by_cluster(count) / self._by_cluster(heard).clip(1)).round() * ~np.isnan(means)
        self.count[: len(total)] = np.hstack([count, typical])
        self.total[: len(total)] = np.hstack([total, zeroed(means) * typical])
        for row in self.rows:
            self.recount(row)

    def means(self, sensors: Ints) -> Floats:
        """(blocks, sensors), oldest first. NaN where a block lacks one."""
        cells = np.ix_(np.array(self.rows, np.int64), sensors)
        with np.errstate(invalid="ignore"):
            return np.asarray(self.total[cells] / self.count[cells])

    def rewrite(self, sensors: Ints, means: Floats) -> None:
        """Replaces these sensors' `means`."""
        if self.rows:
            cells = self.rows, slice(self._geometry.sensors)
            total, count = self.total[cells], self.count[cells].astype(np.float32)
            total[:, sensors] = zeroed(means) * count[:, sensors]
            self.refill(self.edges, total, count)

    def holds(self, before: float = np.inf) -> Bools:
        """Which sensors it has anything of, in the blocks that begin before a window."""
        rows = self.rows[: bisect_left(self.edges, before)]
        return np.asarray(self.count[rows, : self._geometry.sensors].any(axis=0))

    def pauses(self, sensors: Ints, last_heard: Floats) -> Floats:
        """How many whole windows each has missed, on average, between one of its readings and the next."""
        if not self.rows:
            return np.zeros(len(sensors))
        count = self.count[np.ix_(np.array(self.rows), sensors)]
        steps = count.sum(axis=0, dtype=np.int64) - 1
        span = last_heard - np.array(self.edges)[(count > 0).argmax(axis=0)]
        return np.asarray((span // steps.clip(1) - 1).clip(0) * (steps > 0))

    def graft(self, sensors: Ints, edges: list[int], total: Floats, count: Floats) -> None:
        """Gives these sensors the past that another history has of them, spread over the blocks of this."""
        own = self.edges or edges
        ours, theirs = np.array(own)[:, None], np.array(edges)
        overlap = np.minimum(ours[1:], theirs[1:]) - np.maximum(ours[:-1], theirs[:-1])
        # What came before the first block is put in one of its own.
        if edges[0] < own[0]:
            own = [edges[0], *own]
            overlap = np.vstack([np.minimum(own[1], theirs[1:]) - theirs[:-1], overlap])
        share = overlap.clip(0) / np.diff(theirs)
        totals, counts = np.zeros((2, len(share), self._geometry.sensors), np.float32)
        cells, first = (self.rows, slice(self._geometry.sensors)), len(share) - len(self.rows)
        totals[first:], counts[first:] = self.total[cells], self.count[cells]
        heard = share @ count
        counts[:, sensors] += (whole := np.ceil(heard - 1e-3))
        totals[:, sensors] += whole * (share @ total) / np.maximum(heard, 1e-3)
        self.refill(own, totals, counts)
        self._shrink()

    def forget(self, sensors: Ints, windows: int) -> None:
        """Takes these sensors out of every block that reaches into the newest `windows`.

        A cluster's mean goes too, if they are much of it.
        """
        if self.edges:
            geometry, first = self._geometry, max(bisect_right(self.edges, self.edges[-1] - windows) - 1, 0)
            lost = np.bincount(geometry.cluster[sensors], minlength=len(geometry.clusters))
            tainted = np.flatnonzero(lost > TAINTED_SHARE * geometry.cluster_size)
            self._expected[tainted] = np.nan
            cells = np.ix_(np.array(self.rows[first:]), np.concatenate([sensors, geometry.sensors + tainted]))
            self.total[cells] = self.count[cells] = 0
            self.offset[sensors] = self.sightings[sensors] = 0

    def recount(self, row: int) -> None:
        self.fullest[row] = self.count[row].max()
        self.present[row] = self.count[row].astype(np.float32).sum() / max(self.fullest[row], 1)

    def before(self, window: int, columns: Ints) -> Past:
        blocks = max(bisect_right(self.edges, window) - 1, 0)
        rows = np.array(self.rows[:blocks][::-1], np.int64)
        edges = window + 1 - np.array(self.edges[: blocks + 1][::-1] or [window], np.int64)
        if native.compiled:
            total, count = np.empty((2, blocks, len(columns)), np.float32)
            given = self.total, self.count, self.total.shape[1], rows, np.ascontiguousarray(columns, np.int64)
            native.compiled.take_past(*given, total, count)
        else:
            total = self.total.take(columns, axis=1, mode="wrap")[rows]
            count = self.count.take(columns, axis=1, mode="wrap")[rows].astype(np.float32)
        return Past(edges, total, count, self.fullest[rows])

    def quiet_for(self, window: int) -> float:
        """Windows since the last data before this one, whatever has come after it. Infinite if none."""
        past = self.before(window, np.zeros(0, np.int64))
        return float(past.edges[:-1][past.fullest > 0].astype(float).min(initial=np.inf))

    def _cluster_means(self, values: Floats) -> Floats:
        """(rows, clusters). NaN where a cluster has heard far fewer of its sensors than the others have."""
        known = self.sightings > 0
        members: Floats | Ints = self._by_cluster(known)
        seen = ~np.isnan(values)
        # Newcomers have no offset yet, so they count only where they are all that was heard.
        count = self._by_cluster(used := seen & known)
        if (seen & ~known).any():
            count = self._by_cluster(used := used | seen & (count == 0).take(self._geometry.cluster, axis=1))
        total = self._by_cluster(zeroed(values - self.offset) * used)
        if not self.rows:
            members = self._geometry.cluster_size
        usual = (count.sum(axis=1) / ((count > 0) @ members).clip(1)).clip(0, 1)
        quorum = np.maximum(CLUSTER_QUORUM * usual[:, None] * members, 1)
        return np.where(count >= quorum, total / np.maximum(count, 1), np.nan)

    def _track_offsets(self, columns: Floats) -> None:
        """Sensors that take turns are never heard together, so they are tied by their cluster's last mean."""
        geometry = self._geometry
        values, means = columns[: geometry.sensors], columns[geometry.sensors :]
        steps = (means - self._expected)[~np.isnan(means + self._expected)]
        expected = self._expected + (median(steps) if len(steps) else 0)
        heard = values == values
        turns = (self._by_cluster(heard) < CLUSTER_QUORUM * geometry.cluster_size) & ~np.isnan(
            means + expected
        )
        is_new = turns.any() and self._by_cluster(heard & (self.sightings > 0)) == 0
        zigzag = np.mean((means - expected)[turns] ** 2) if turns.sum() >= TURNS_MIN else 0
        self.zigzag += (zigzag - self.zigzag) / ZIGZAG_MEMORY
        means = np.where(turns, np.where(is_new, expected, (means + expected) / 2), means)
        self._expected = np.where(np.isnan(means), expected, means)
        apart = (values - means.take(geometry.cluster)).astype(np.float32)
        self.sightings = (self.sightings + ~np.isnan(apart)).clip(0, OFFSET_MEMORY)
        self.offset += zeroed(apart - self.offset) / self.sightings.clip(1, OFFSET_MEMORY)

    def _block_of(self, window: int) -> int:
        """Gives the window a block of its own, unless it falls among merged data."""
        if not self.edges:
            self.edges = [window]
        if window < self.edges[0]:
            self._insert(0, 0, window)
        if window >= self.edges[-1]:
            self._insert(len(self.rows), len(self.edges), window + 1)
        block = bisect_right(self.edges, window) - 1
        if self.fullest[self.rows[block]] > 0:
            return block
        if self.edges[block + 1] > window + 1:
            self._insert(block + 1, block + 1, window + 1)
        if self.edges[block] < window:
            block += 1
            self._insert(block, block, window)
        return block

    def _insert(self, block: int, place: int, edge: int) -> None:
        row = min(set(range(len(self.total))).difference(self.rows))
        self.total[row], self.count[row], self.fullest[row], self.present[row] = 0, 0, 0, 0
        self.rows.insert(block, row)
        self.edges.insert(place, edge)

    def _untrending(self, older: int, newer: int) -> Floats:
        """What makes a column that was there more in one block than in the other stand for both alike."""
        count, fullest = self.count[[older, newer]].astype(np.float32), self.fullest[[older, newer]]
        both = np.flatnonzero(count[0] * count[1] > 0)[:: len(count[0]) // 1000 + 1]
        if not len(both):
            return np.zeros(count.shape[1], np.float32)
        rise = (self.total[newer, both] / count[1, both] - self.total[older, both] / count[0, both]).mean()
        return np.asarray(rise / fullest.sum() * (count[0] * fullest[1] - count[1] * fullest[0]))

    def _keep_levels(self) -> None:
        """Before the oldest block goes, moves what only it holds into the next, with the others' rise."""
        oldest, following = self.rows[:2]
        held = self.count[[oldest, following]] > 0
        if (both := held.all(axis=0)).any() and self.edges[2] <= self.edges[-1] - SPAN_MAX // 4:
            means = self.total[[oldest, following]] / self.count[[oldest, following]].clip(1)
            only = held[0] & ~self.count[self.rows[1:]].any(axis=0)
            self.count[following, only] = count = self.fullest[following]
            self.total[following, only] = count * (means[0, only] + (means[1] - means[0])[both].mean())
            self.recount(following)

    def _shrink(self) -> None:
        """Merges the blocks that are shortest for their age, but spares the moment that an outage began."""
        while self.edges[1] <= self.edges[-1] - SPAN_MAX:
            self._keep_levels()
            del self.edges[0], self.rows[0]
        while len(self.rows) > BLOCKS:
            edges, present = np.array(self.edges), self.present[self.rows]
            lost = (present[:-1] - present[1:]).clip(0) / np.maximum(present[:-1], 1)
            cost = (edges[2:] - edges[:-2]) / (edges[-1] - edges[2:] + 1) * (1 + 8 * np.minimum(lost * 20, 1))
            block = int(cost[: -UNMERGED + 1].argmin())
            kept, merged = self.rows[block], self.rows.pop(block + 1)
            del self.edges[block + 1]
            self.total[kept] += self.total[merged] + self._untrending(kept, merged)
            self.count[kept] += self.count[merged]
            self.recount(kept)
