"""What one window adds to the averages of results with no sensors of their own: places and derived kinds.

A rule at a place is a rule of its own, named RULE@PLACE, in the place's district. So its alerts are kept,
handed over and sent like any of that district's. Only its values are the place's.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from vicinal.alerts.judging.samples import HEARD, SEEN, SIMULATED, TERMS, Sample, Sampler, shared_places
from vicinal.core.arrays import Floats, Ints
from vicinal.core.layout import Layout
from vicinal.core.spread import KNOTS
from vicinal.results import rollup
from vicinal.results.block import Summary, View

Watch = tuple[str, int]
"""A place's id, or nothing for the district itself; and the district's row of the channel."""
_OF_DISTRICT = "late", "awaited", "rapid", "deserted"


class WatchSampler(Sampler):
    """Its rows are some district rows that have sensors, and then the watches that rest on those."""

    def __init__(self, layout: Layout, rows: Ints, watches: Sequence[Watch]) -> None:
        super().__init__(layout, rows)
        published, totals = layout.published, np.array([row for _, row in watches], np.int64)
        self._first, self._homes = len(rows), np.searchsorted(rows, published.sources_of(totals)[0])
        self._channel, self._size = published.channel[totals], published.size[totals]
        self._watches = [(place, published.keys[row]) for place, row in watches]

    def sample(self, summary: Summary, layout: Layout) -> Sample:
        sample = super().sample(summary, layout)
        if not self._watches:
            return sample
        sampled = {row: at for at, row in enumerate(sample.rows.tolist())}
        ours, homes = shared_places([sampled.get(home, -1) for home in self._homes.tolist()])
        mean, offsets, fleeting_sd = (each[ours] for each in self._results(summary, layout))
        terms = np.zeros((len(ours), TERMS))
        terms[:, [SIMULATED, HEARD]] = sample.terms[homes][:, [SIMULATED, HEARD]]
        if summary.heard and summary.heard.made_up is not None and summary.heard.made_up.any():
            mean[terms[:, SIMULATED] == 0] = np.nan  # Its neighbours in other districts may be made up.
        known, zeros = np.isfinite(mean), np.zeros(len(ours), np.int64)
        values = rollup.Samples(
            mean, zeros, zeros > 0, zeros, known, offsets[known], fleeting_sd[known], offsets[known]
        )
        terms[:, : rollup.TERMS] = values.terms(self._channel[ours], self._size[ours], layout.timing.readings)
        borrowed = [rollup.COUNT, rollup.VERSION]
        terms[:, SEEN], terms[:, borrowed] = known, sample.terms[homes][:, borrowed]
        added: dict[str, Any] = {"rows": self._first + ours, "terms": terms, "extremes": values.extremes()}
        added |= {name: getattr(sample, name)[homes] for name in _OF_DISTRICT}
        added = {name: np.concatenate([getattr(sample, name), added[name]]) for name in added}
        return replace(sample, **added)

    def _results(self, summary: Summary, layout: Layout) -> tuple[Floats, Floats, Floats]:
        """The mean, offsets and `fleeting_sd` of each watch. The mean is NaN where the summary has none."""
        size, districts, row_of = len(self._watches), summary.view(View.SCREENED), layout.published.row_of
        mean, offsets, fleeting_sd = np.full(size, np.nan), np.zeros((size, 2, KNOTS)), np.zeros(size)
        ours, rows = shared_places([-1 if place else row_of.get(key, -1) for place, key in self._watches])
        mean[ours], offsets[ours] = districts.mean[rows], districts.offsets[rows]
        fleeting_sd[ours] = districts.fleeting_sd[rows]
        if watched := summary.watched:
            keys = ((name, channel) for channel in layout.place_channels.tolist() for name in watched.ids)
            row_of = {key: row for row, key in enumerate(keys)}
            ours, rows = shared_places([row_of.get((place, key[1]), -1) for place, key in self._watches])
            mean[ours], offsets[ours] = watched.mean[rows], watched.offsets[rows]
        return mean, offsets, fleeting_sd
