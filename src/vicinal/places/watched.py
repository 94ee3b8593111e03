"""What a summary holds of the places that rules name, since alerts read nothing else.

A place's result is kriged by a variogram that the sound sensors chose. In even air that spreads its weight
over many, so two sensors in the school yard count for little. If those are right and the others differ, the
air is not even. So a verdict also heeds the *close view*, which is kriged by the sharpest variogram.
"""

from collections.abc import Iterable
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.events import strength
from vicinal.core.bounds.spread import KNOTS
from vicinal.core.quantities.kinds import DERIVED_FROM
from vicinal.core.sensors.places import Places, geocentric_m
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import Rule
from vicinal.estimator.plume.room import SLACK
from vicinal.estimator.plume.tally import USUAL
from vicinal.places.interpolator import SOURCE_REACH
from vicinal.places.kriging import Neighbourhoods
from vicinal.places.listed import PlaceRows
from vicinal.places.surface import Network
from vicinal.results.block import FLEETS_LEVEL, Block, Cause, Doubt, SensorRows, View, Watched
from vicinal.results.rollup import SIDES

SHARPEST = 0
"""Among `kriging.VARIOGRAMS`."""
HOLE_MIN = 3
"""A place is in a hole if so many of its nearest sensors are overdue."""
WEIGHT_MIN = 0.01
"""A sensor with less has nearer ones between it and the place."""


class _Around(NamedTuple):
    """The places' surroundings, in one channel."""

    spots: Neighbourhoods
    rows: Ints
    """The channel's sensor rows."""
    home: Ints
    spacing_m: float


class WatchedPlaces:
    def __init__(self, layout: Layout, rules: Iterable[Rule]) -> None:
        self._layout, self._named = layout, sorted({name for rule in rules for name in rule.places})
        self._xyz_m: Floats = np.zeros((0, 3))
        self._around: list[_Around] = []

    def among(self, places: Places) -> list[int]:
        """Those that rules name, in the order of their ids."""
        return [places.index[name] for name in self._named if name in places.index]

    def of(
        self, block: Block, rows: PlaceRows, configuration: CellConfiguration, waiting: Bools
    ) -> Watched | None:
        """`rows` are of the configuration's places, and `waiting` is as for those."""
        places = configuration.places
        if not (listed := self.among(places)):
            return None
        ids, is_strict = [places.ids[each] for each in listed], configuration.level >= FLEETS_LEVEL
        self._move_to(places.xyz_m[listed])
        chosen = np.arange(len(rows.published.mean)).reshape(-1, len(places))[:, listed].ravel()
        own, sensors = rows.published.take(chosen), _Sensors(block, self._layout)
        offsets, lesser = (_offsets(each or own) for each in (rows.for_verdicts, rows.for_endings))
        if is_strict:  # A verdict has all the room for hot spots that readers get by default.
            usual = _offsets(rows.for_results or own)[:, :, np.minimum(range(KNOTS), USUAL)]
            offsets = np.maximum(offsets, usual)
        pairs, shifts = [], []
        for first, around in zip(range(0, len(offsets), len(ids)), self._around, strict=False):
            part, (near, weights) = slice(first, first + len(ids)), sensors.weights(around)
            reach = np.nan_to_num((sensors.ends(near, weights) - own.mean[part, None]) * SIDES)
            if is_strict:
                reach[:, 1] = np.maximum(reach[:, 1], self._room_in_holes(block, around, waiting))
            for each in offsets, lesser:
                each[part] = np.maximum(each[part], reach[:, :, None])
            shift = (weights * sensors.excess(near, own.mean[part])).T
            place, neighbour = np.nonzero(shift)
            pairs.append([first + place, self._layout.row_sensor[near[neighbour, place]]])
            shifts.append(shift[place, neighbour])
        if configuration.level < 3:
            return Watched(ids, own.mean, offsets)
        homes = dict(zip(self._layout.channels.tolist(), (each.home for each in self._around), strict=True))
        home = [
            homes[each if each in homes else DERIVED_FROM[0]] for each in self._layout.place_channels.tolist()
        ]
        columns = np.hstack(home).astype(np.int32), np.hstack(pairs).astype(np.int32)
        has_unshown = rows.for_endings and configuration.level >= 4
        unshown = np.nan_to_num(offsets - lesser).clip(0) if has_unshown else None
        return Watched(ids, own.mean, offsets, *columns, np.hstack(shifts).astype(np.float32), unshown)

    def _room_in_holes(self, block: Block, around: _Around, waiting: Bools) -> Floats:
        """A whole source's, for each place amid overdue sensors.

        Their own bounds may do without it, since a run may have some misses. A verdict is about one place.
        """
        spec = self._layout.kinds[self._layout.row_channel[around.rows[0]]]
        near = around.rows[around.spots.near[:HOLE_MIN]]
        in_hole = ((block.sensors.count[near] == 0) & ~waiting[near]).all(axis=0)
        reached = around.spots.away[0] * around.spacing_m <= SOURCE_REACH * spec.source_width_m
        return np.where(in_hole & reached, SLACK * strength(spec), 0)

    def _move_to(self, xyz_m: Floats) -> None:
        if np.array_equal(xyz_m, self._xyz_m):
            return
        layout, found = self._layout, []
        for channel in layout.channels.tolist():
            rows = np.flatnonzero(layout.row_channel == channel)
            sensors, members = layout.row_sensor[rows], layout.row_is_member[rows]
            at, home = (
                geocentric_m(layout.city.lat[sensors], layout.city.lon[sensors]),
                np.full(len(xyz_m), -1),
            )
            if members.any():
                home = layout.row_total[rows[members][KDTree(at[members]).query(xyz_m)[1]]]
            network = Network(at)
            found.append(_Around(network.around(xyz_m), rows, home, network.spacing_m))
        self._xyz_m, self._around = xyz_m, found


def _offsets(rows: SensorRows) -> Floats:
    return np.asarray(rows.sd[:, None, None] * rows.curves[rows.shape])


class _Sensors:
    """A block's sensor rows, as the close view takes them."""

    def __init__(self, block: Block, layout: Layout) -> None:
        self._block, self._layout, screened = block, layout, block.view(View.SCREENED)
        self._known = screened.reason == Reason.KNOWN.value
        self._mean = np.where(self._known, screened.mean, np.nan)

    def weights(self, around: _Around) -> tuple[Ints, Floats]:
        """(neighbours, places): the sensor rows around each place, suspects too, and their shares."""
        used = self._known.copy()
        used[self._block.summary.suspects.row] = True
        around.spots.use(used[around.rows])
        near, weights = around.rows[around.spots.near], around.spots.solution(SHARPEST)[:-1]
        weights = np.where((weights >= WEIGHT_MIN) & used[near], weights, 0)
        return near, weights / weights.sum(0).clip(WEIGHT_MIN)

    def ends(self, near: Ints, weights: Floats) -> Floats:
        """(places, 2): the lowest and the highest close view, with or without the odd and doubted sensors."""
        standing, size, sensor = self._block.standing, len(self._layout.city), self._layout.row_sensor[near]
        (strikes, cause, _), (doubt, instead) = standing.spread(size), standing.doubts(size)
        known, believed = self._known[near], cause[sensor] == 0
        values, weights = np.nan_to_num(self._mean[near]), weights * known
        weights = weights / np.where(weights.any(0), weights.sum(0), np.nan)
        odd, doubted = (strikes[sensor] > 0) & believed, ~np.isin(doubt[sensor], (Doubt.NONE, Doubt.REMOTE))
        plain = known & ~odd & ~doubted
        others = (values * plain).sum(0) / np.where(plain.any(0), plain.sum(0), np.nan)
        other = np.select([doubted & believed, odd], [instead[sensor], others], np.nan)
        views = [(weights * each).sum(0) for each in (values, np.where(np.isnan(other), values, other))]
        return np.sort(np.column_stack(views))

    def excess(self, near: Ints, place: Floats) -> Floats:
        """How far each unmuted suspect's reading lies above its estimate, or else the `place`'s mean."""
        return np.nan_to_num(self._suspects_read[near] - np.where(self._known[near], self._mean[near], place))

    @cached_property
    def _suspects_read(self) -> Floats:
        suspects, found = self._block.summary.suspects, np.full(len(self._mean), np.nan)
        if suspects.last_read is not None:
            read = np.where(np.isnan(suspects.last_read), suspects.read, suspects.last_read)
            found[suspects.row] = np.where(suspects.cause == Cause.MUTED, np.nan, read)
        return found
