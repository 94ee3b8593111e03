"""What one window adds to the averages of results with no sensors of their own: places and derived kinds.

A rule at a place is a rule of its own, named RULE@PLACE, in the place's district. So its alerts are kept,
handed over and sent like any of that district's. Its values and suspects are the place's own. It is as well
seen as its *home*, which is the district row of its nearest member of that kind.
"""

from collections.abc import Iterable
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from vicinal.alerts.judging.samples import (
    HEARD,
    SEEN,
    SIMULATED,
    SUSPECTS,
    TERMS,
    Sample,
    Sampler,
    linear,
    shared_places,
)
from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.spread import KNOTS
from vicinal.core.quantities.channels import is_leq
from vicinal.core.quantities.kinds import DERIVED_FROM
from vicinal.core.settings.layout import Layout
from vicinal.results import rollup
from vicinal.results.block import Summary, View

_HOMELESS = dict.fromkeys(("late", "awaited", "rapid", "sound", "unborn", "early"), False) | {
    "deserted": True
}
"""The fields of a sample that a watch takes from its home, and their values if it has none."""


class Watch(NamedTuple):
    place: str
    """Nothing for the district itself."""
    district: str
    channel: int


class WatchSampler(Sampler):
    """Its rows are some district rows that have sensors, and then the watches that rest on those."""

    def __init__(self, layout: Layout, wanted: Iterable[Watch]) -> None:
        wanted, kinds = dict.fromkeys(wanted), layout.kinds
        self._watches = [each for each in wanted if each.place or kinds[each.channel].derived]
        self._measured = [DERIVED_FROM[0] if kinds[w.channel].derived else w.channel for w in self._watches]
        at_places = {each.channel for each in self._watches if each.place}
        every = [Watch("", *key) for key in layout.published.keys[: len(layout.total_size)]]
        totals = [row for row, each in enumerate(every) if each in wanted or each.channel in at_places]
        super().__init__(layout, np.array(totals, np.int64))
        self.rows, self._first = [*(every[row] for row in totals), *self._watches], len(totals)
        self.channel = np.array([each.channel for each in self.rows], np.int64)
        self.has_sensors = np.arange(len(self.rows)) < self._first

    def sample(self, summary: Summary, layout: Layout) -> Sample:
        sample = super().sample(summary, layout)
        if not self._watches:
            return sample
        held = {self.districts[at] for at in sample.districts.tolist()}
        ours = np.flatnonzero([each.district in held for each in self._watches])
        listed = place_rows(summary, layout)
        watches = [self._watches[at] for at in ours.tolist()]
        spots = [listed.get((each.place, each.channel), -1) for each in watches]
        homes, channel = self._homes(sample, summary, layout, ours, spots), self.channel[self._first + ours]
        theirs = np.vstack([sample.terms, np.zeros(TERMS)])[homes]
        mean, offsets, fleeting_sd = _results(summary, layout, watches, spots)
        terms = np.zeros((len(ours), TERMS))
        terms[:, [SIMULATED, HEARD]] = theirs[:, [SIMULATED, HEARD]]
        if summary.heard and summary.heard.made_up is not None and summary.heard.made_up.any():
            mean[terms[:, SIMULATED] == 0] = np.nan  # Its neighbours in other districts may be made up.
        known, zeros = np.isfinite(mean), np.zeros(len(ours), np.int64)
        values = rollup.Samples(
            mean, zeros, zeros > 0, zeros, known, offsets[known], fleeting_sd[known], offsets[known]
        )
        size = np.maximum(theirs[:, rollup.SENSORS], 1).astype(np.int64)
        terms[:, : rollup.TERMS] = values.terms(channel, size, layout.timing.readings)
        borrowed = [rollup.COUNT, rollup.VERSION]
        terms[:, SEEN], terms[:, borrowed] = known, theirs[:, borrowed]
        suspects, place = dict(sample.suspects), {spot: at for at, spot in enumerate(spots)}
        for spot, name, shift in place_suspects(summary, layout):
            if (at := place.get(spot)) is not None and known[at]:
                ends = linear(mean[at] + np.array([shift, 0]), is_leq(channel[at]))
                pull = (size[at] * (ends[0] - ends[1]) * rollup.SIDES).clip(0)
                suspects[self._first + int(ours[at]), name] = added_terms = np.r_[pull, 0, 0, 0]
                terms[at, SUSPECTS] += added_terms
        added: dict[str, Any] = {"rows": self._first + ours, "terms": terms, "extremes": values.extremes()}
        added |= {name: np.append(getattr(sample, name), lone)[homes] for name, lone in _HOMELESS.items()}
        added = {name: np.concatenate([getattr(sample, name), added[name]]) for name in added}
        return replace(sample, suspects=suspects, **added)

    def _homes(self, sample: Sample, summary: Summary, layout: Layout, ours: Ints, spots: list[int]) -> Ints:
        """The home of each of these watches, among the sample's rows, or -1."""
        sampled = {self.rows[row][1:]: at for at, row in enumerate(sample.rows.tolist())}
        stored, homes = summary.watched.home if summary.watched else None, []
        for at, spot in zip(ours.tolist(), spots, strict=True):
            key = self._watches[at].district, self._measured[at]
            if stored is not None and spot >= 0 and stored[spot] >= 0:
                key = layout.published.keys[stored[spot]]
            homes.append(sampled.get(key, -1))
        return np.array(homes, np.int64)


def place_rows(summary: Summary, layout: Layout) -> dict[tuple[str, int], int]:
    """By a place's id and a channel, its row in `Summary.watched`."""
    ids = summary.watched.ids if summary.watched else ()
    keys = ((name, channel) for channel in layout.place_channels.tolist() for name in ids)
    return {key: row for row, key in enumerate(keys)}


def place_suspects(summary: Summary, layout: Layout) -> Iterable[tuple[int, str, float]]:
    """Each row of `Summary.watched` with the id of a suspect, and how far its reading would move the row."""
    watched = summary.watched
    if watched is None or watched.suspects is None or watched.shift is None:
        return ()
    names = layout.city.names(watched.suspects[1])
    return zip(watched.suspects[0].tolist(), names, watched.shift.tolist(), strict=True)


def unshown(summary: Summary, layout: Layout, watches: list[Watch]) -> Floats:
    """(2, watches, 2, KNOTS): each one's `Watched.unshown`, and the rest of its offsets. Or else zeros."""
    found, watched = np.zeros((2, len(watches), 2, KNOTS)), summary.watched
    if watched and watched.unshown is not None:
        listed = place_rows(summary, layout)
        ours, rows = shared_places([listed.get((each.place, each.channel), -1) for each in watches])
        found[:, ours] = watched.unshown[rows], watched.offsets[rows] - watched.unshown[rows]
    return found


def _results(
    summary: Summary, layout: Layout, watches: list[Watch], spots: list[int]
) -> tuple[Floats, Floats, Floats]:
    """The mean, offsets and `fleeting_sd` of each watch. The mean is NaN where the summary has none."""
    size, districts, row_of = len(watches), summary.view(View.SCREENED), layout.published.row_of
    mean, offsets, fleeting_sd = np.full(size, np.nan), np.zeros((size, 2, KNOTS)), np.zeros(size)
    ours, rows = shared_places([-1 if each.place else row_of.get(each[1:], -1) for each in watches])
    mean[ours], offsets[ours] = districts.mean[rows], districts.offsets[rows]
    fleeting_sd[ours] = districts.fleeting_sd[rows]
    if watched := summary.watched:
        ours, rows = shared_places(spots)
        mean[ours], offsets[ours] = watched.mean[rows], watched.offsets[rows]
    return mean, offsets, fleeting_sd
