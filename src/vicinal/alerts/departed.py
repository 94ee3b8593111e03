"""What late data has changed for districts that a recut has since left out.

A correction rides on a later block that has its district, so these can get none.
"""

from collections.abc import Collection, Iterator
from itertools import groupby

from vicinal.alerts.history import History
from vicinal.alerts.judging.corrections import corrected_verdicts
from vicinal.alerts.judging.verdicts import Judge
from vicinal.alerts.state import SeriesIndex, Terms, Verdict, decode


def changed_hazards(history: History, revised: range, gone: Collection[str]) -> Iterator[tuple[str, int]]:
    """Each district and window that is now over and was not told to be, or the reverse."""
    judges: dict[tuple[tuple[Terms, ...], SeriesIndex], Judge] = {}
    for summary, layout in history.summaries(revised.start, revised.stop):
        state = decode(summary.alerts)
        if state and state.index and (state.rules, state.index) not in judges:
            judges[state.rules, state.index] = Judge(layout, state.rules, state.index)
    for question, judge in judges.items():
        stored = history.summaries(revised.start - judge.reach, revised.stop + judge.reach)
        for window, found in groupby(stored, lambda each: each[0].window):
            states = []
            for summary, layout in found:
                judge.note(window, judge.sampler.sample(summary, layout))
                states.append(decode(summary.alerts))
            for state in states if window >= revised.start else ():
                if state is None or (state.rules, state.index) != question:
                    continue
                changes = corrected_verdicts(judge, state)
                for key, series in judge.series_of.items():
                    if series in judge.daily:
                        continue
                    first = Verdict(state.judged["verdict"][series])
                    now = changes[key][0] if key in changes else first
                    if key[1] in gone and (now == Verdict.OVER) != (state.live and first == Verdict.OVER):
                        yield key[1], window
