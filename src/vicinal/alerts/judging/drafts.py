"""Stands in for windows that the nodes missed, with the reports that wait for them.

Such a window may not be filled in for a long time, as after a restart with a replica down. An alert must
neither wait for it, nor open on a gap that the reports show to have been clean.
"""

from collections.abc import Callable, Iterable
from dataclasses import replace

import numpy as np

from vicinal.alerts.history import History
from vicinal.alerts.judging.samples import SEEN
from vicinal.alerts.judging.verdicts import Judge
from vicinal.results.block import Summary

SENSORS_MAX, WINDOWS_MIN = 400_000, 6
"""For each live window, it drafts as many sensors' results as this, or else so many windows."""

Draft = Callable[[int, list[bytes]], Summary]
"""Makes of a window's reports a summary that is never published."""


class Drafts:
    def __init__(self, judge: Judge, history: History) -> None:
        self._judge, self._history = judge, history
        self._reports: dict[int, int | None] = {}
        """How many each window was drafted from. None if they were enough for every row."""

    def fill(self, missed: Iterable[int], draft: Draft, overloaded: bool) -> bool:
        """Gives the judge the rows that are well seen, and returns whether there was anything new.

        A builder that is `overloaded`, as it often is just after the gap, drafts only the fewest windows.
        """
        judge, drafted = self._judge, 0
        most = WINDOWS_MIN if overloaded else max(WINDOWS_MIN, SENSORS_MAX // judge.layout.owned)
        self._reports = {window: self._reports.get(window, 0) for window in missed}
        for window, before in self._reports.items():
            if drafted >= most:
                break
            if before is not None and len(reports := self._history.reports(window)) > before:
                sample = judge.sampler.sample(draft(window, reports), judge.layout)
                seen = sample.terms[:, SEEN, None] > 0
                if not seen.all():
                    terms, extremes = (
                        np.where(seen, sample.terms, 0),
                        np.where(seen, sample.extremes, -np.inf),
                    )
                    sample = replace(sample, terms=terms, extremes=extremes, slow=None)
                judge.note(window, sample)
                self._reports[window], drafted = None if seen.all() else len(reports), drafted + 1
        return drafted > 0
