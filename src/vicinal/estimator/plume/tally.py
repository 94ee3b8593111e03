"""Tallies the room that sources ask of the silent sensors and their districts, for `plume.search`."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from vicinal import native
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.geometry import shallow_tree
from vicinal.estimator.covariance.transforms import NEPERS_PER_DB

MISSES = np.array([0.25, 0.135, 0.078, 0.06, 0.02, 0.016])
"""By knot: the share of the sensors that a source may make miss. Everyday errors have the rest.

A bound between two knots is interpolated, so the lower knots' room must do for most of the way to the next.
"""
USUAL, BETWEEN, SHIFTED = 3, {0.6: 0.035, 0.3: 0.048}, 1.3
"""The default confidence's knot has no more than it needs itself, if it can. So there are misses for these
shares of the way to the next, which grows by up to this factor to give their room, but not past the peak."""
SMOOTH = 8
"""If so many sensors may miss at any confidence, their room does not depend on a source's exact place."""
REACH = 4
"""In widths: how far a source counts."""
AT_ONCE = 96


class Sources(NamedTuple):
    xy_m: Floats
    width_m: Floats
    peak: Floats
    followed: Floats
    """The share of its peak that it adds to the live sensors further out, and so to the estimates."""
    place: Ints


class Silent(NamedTuple):
    """The targets. `most` is (2, targets): what a source can have added, for its bound and its district's."""

    xy_m: Floats
    depth_m: Floats
    """From the nearest live sensor."""
    age: Floats
    most: Floats
    district: Ints
    energy: Floats | None
    """Its share of its district's, for a kind that has an Leq."""
    published: int
    walled: Floats
    """The share of that `most` which a source beside it can have, whatever the live sensors read."""

    def only(self, some: Ints, published: int) -> "Silent":
        """These targets, of which so many are `published`."""
        district = np.unique(self.district[some], return_inverse=True)[1]
        given = self.xy_m[some], self.depth_m[some], self.age[some], self.most[:, some]
        return Silent(*given, district, None, published, self.walled[some])

    @property
    def spared(self) -> Ints:
        """How many may miss, at the knots and then `BETWEEN` them."""
        return np.asarray(np.r_[MISSES, list(BETWEEN.values())] * self.published, np.int64)

    @property
    def is_smooth(self) -> bool:
        return bool(self.spared.min() >= SMOOTH)


class Tally:
    """The room for the sources so far: for sensors at each of `Silent.spared`, and for districts."""

    def __init__(self, silent: Silent) -> None:
        self._silent, self._spared, self._most = silent, silent.spared, silent.most.astype(np.float32)
        self._xy_m, self._alike = silent.xy_m.T.copy(), np.array_equal(*silent.most)
        self.of_sensors = np.zeros((len(self._spared), len(silent.age)), np.float32)
        self.of_districts = np.zeros((2, silent.district.max() + 1))

    def allow_for(self, sources: Sources, for_sensors: Bools) -> Ints:
        """Returns each district's worst source, or the first if none of these raises its room."""
        worst = np.zeros(self.of_districts.shape[1], np.int64)
        for some, near, trace in self._traces(sources):
            peak, most = sources.peak[some, None].astype(np.float32), self._most[:, near]
            added = trace * (peak if peak.max() <= most[0].min() else np.minimum(peak, most[0]))
            if (chosen := for_sensors[some]).any():
                self._raise_sensors(near, added[chosen])
            summed = added if self._alike else trace * np.minimum(peak, most[1])
            districts, chief = self._raise_districts(near, summed)
            worst[districts] = some[chief]
        return worst

    def _traces(self, sources: Sources) -> Iterator[tuple[Ints, Ints, Floats]]:
        """Some sources that lie together, the targets in their reach, and its share of each peak at each."""
        order = shallow_tree(sources.xy_m).indices
        order = order[np.argsort(sources.width_m[order] > sources.width_m.max() / 2, kind="stable")]
        for some in np.array_split(order, -(-len(order) // AT_ONCE)):
            at_m, width_m = sources.xy_m[some].T, sources.width_m[some]
            low, high = (at_m - REACH * width_m).min(axis=1), (at_m + REACH * width_m).max(axis=1)
            near = np.flatnonzero(((low[:, None] < self._xy_m) & (self._xy_m < high[:, None])).all(axis=0))
            if not len(near):
                continue
            # −|a − x|² / 2σ², as one product.
            xy_m = self._xy_m[:, near]
            terms = np.vstack([at_m, np.full(len(some), -0.5), -0.5 * (at_m**2).sum(axis=0)]) / width_m**2
            trace = (terms.T @ np.vstack([xy_m, (xy_m**2).sum(axis=0), np.ones(len(near))])).astype(
                np.float32
            )
            np.exp(np.maximum(trace, -30, out=trace), out=trace)
            trace -= sources.followed[some, None].astype(np.float32)
            yield some, near, np.maximum(trace, 0, out=trace)

    def _raise_districts(self, near: Ints, added: Floats) -> tuple[Ints, Ints]:
        """Returns the districts whose room has grown, and the source that each goes by."""
        district = self._silent.district[near]
        districts = np.flatnonzero(np.bincount(district))
        members = (district[:, None] == districts).astype(np.float32)
        sums = added @ members
        worse = sums.max(axis=0) > self.of_districts[0, districts]
        self.of_districts[0, districts[worse]] = sums.max(axis=0)[worse]
        if (energy := self._silent.energy) is not None:
            shares = members * energy[near, None].astype(np.float32)
            gain = np.expm1(np.float32(NEPERS_PER_DB) * added) @ shares
            self.of_districts[1, districts] = np.maximum(self.of_districts[1, districts], gain.max(axis=0))
        return districts[worse], sums.argmax(axis=0)[worse]

    def _raise_sensors(self, near: Ints, added: Floats) -> None:
        rooms, levels = self.of_sensors[:, near], np.zeros((len(self._spared), len(added)), np.float32)
        reached = self._spared < len(near)
        levels[reached] = np.sort(added).T[-1 - self._spared[reached]]
        for room, level in zip(rooms, levels, strict=True):
            if len(some := np.flatnonzero(level > room.min())):
                capped = added[some]
                np.maximum(room, np.minimum(capped, level[some, None], out=capped).max(axis=0), out=room)
        self.of_sensors[:, near] = rooms


class CompiledTally:
    """The same by `native/tally.c`, for sources of up to `width_m`."""

    def __init__(self, silent: Silent, width_m: float) -> None:
        strip = silent.xy_m[:, 1] // (strip_m := REACH * width_m)
        order, levels = np.lexsort((silent.xy_m[:, 0], strip)), np.argsort(-silent.spared)
        most = silent.most.take(order, axis=1).astype(np.float32)
        energy = np.zeros(0) if silent.energy is None else silent.energy[order]
        columns = strip[order], silent.xy_m[order], most, silent.district[order], energy
        self._targets, self._places = (strip_m, *columns, silent.spared[levels]), (order, levels)
        self._rooms = np.zeros((len(order), len(levels)), np.float32)
        self.of_districts = np.zeros((2, silent.district.max() + 1))

    @property
    def of_sensors(self) -> Floats:
        found = np.empty(self._rooms.shape[::-1], np.float32)
        found.T[np.ix_(*self._places)] = self._rooms
        return found

    def allow_for(self, sources: Sources, for_sensors: Bools) -> Ints:
        assert native.compiled
        columns = sources.width_m, sources.peak, sources.followed, sources.xy_m
        given = *(np.ascontiguousarray(each, np.float64) for each in columns), for_sensors, REACH
        worst = np.zeros(self.of_districts.shape[1], np.int64)
        native.compiled.allow_for(*given, *self._targets, self._rooms, worst, self.of_districts)
        return worst


def tally_for(silent: Silent, width_m: float) -> Tally | CompiledTally:
    return CompiledTally(silent, width_m) if native.compiled else Tally(silent)
