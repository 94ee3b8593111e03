"""What one window adds to the averages of rules that watch places.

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
from vicinal.results.block import Summary

Watch = tuple[str, int]
"""A place's id, and its district's row of the channel that is watched."""
_OF_DISTRICT = "late", "awaited", "rapid", "deserted"


class PlaceSampler(Sampler):
    """Its rows are some district rows, and then the watched places of those."""

    def __init__(self, layout: Layout, rows: Ints, watches: Sequence[Watch]) -> None:
        super().__init__(layout, rows)
        totals = np.array([row for _, row in watches], np.int64)
        self._first, self._ids, self._homes = (
            len(rows),
            [name for name, _ in watches],
            np.searchsorted(rows, totals),
        )
        self._channel, self._size = layout.total_channel[totals], layout.total_size[totals]

    def sample(self, summary: Summary, layout: Layout) -> Sample:
        sample = super().sample(summary, layout)
        if not self._ids:
            return sample
        sampled = {row: at for at, row in enumerate(sample.rows.tolist())}
        ours, homes = shared_places([sampled.get(home, -1) for home in self._homes.tolist()])
        mean, offsets = (each[ours] for each in self._results(summary, layout))
        terms = np.zeros((len(ours), TERMS))
        terms[:, [SIMULATED, HEARD]] = sample.terms[homes][:, [SIMULATED, HEARD]]
        if summary.heard and summary.heard.made_up is not None and summary.heard.made_up.any():
            mean[terms[:, SIMULATED] == 0] = np.nan  # Its neighbours in other districts may be made up.
        known, zeros = np.isfinite(mean), np.zeros(len(ours), np.int64)
        values = rollup.Samples(
            mean, zeros, zeros > 0, zeros + 1, known, offsets[known], 0 * mean[known], offsets[known]
        )
        terms[:, : rollup.TERMS] = values.terms(self._channel[ours], self._size[ours], layout.timing.readings)
        terms[:, SEEN], terms[:, rollup.COUNT] = known, sample.terms[homes, rollup.COUNT]
        added: dict[str, Any] = {"rows": self._first + ours, "terms": terms, "extremes": values.extremes()}
        added |= {name: getattr(sample, name)[homes] for name in _OF_DISTRICT}
        added = {name: np.concatenate([getattr(sample, name), added[name]]) for name in added}
        return replace(sample, **added)

    def _results(self, summary: Summary, layout: Layout) -> tuple[Floats, Floats]:
        """The mean and offsets of each watch. The mean is NaN where the summary has none."""
        mean, offsets = np.full(len(self._ids), np.nan), np.zeros((len(self._ids), 2, KNOTS))
        if watched := summary.watched:
            keys = ((name, channel) for channel in layout.channels.tolist() for name in watched.ids)
            row_of = {key: row for row, key in enumerate(keys)}
            wanted = zip(self._ids, self._channel.tolist(), strict=True)
            ours, rows = shared_places([row_of.get(key, -1) for key in wanted])
            mean[ours], offsets[ours] = watched.mean[rows], watched.offsets[rows]
        return mean, offsets
