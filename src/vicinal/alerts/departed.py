"""What late data has changed for districts that a recut has since left out.

No later block has these districts, so none can carry their corrections.
"""

from collections.abc import Collection, Sequence

from vicinal.alerts.history import History
from vicinal.alerts.judging.corrections import Reviewer
from vicinal.alerts.judging.recent import Recent
from vicinal.alerts.judging.verdicts import Judge
from vicinal.alerts.merge import LOOK_BACK_WINDOWS, merged
from vicinal.alerts.state import Correction, decode
from vicinal.core.settings.rules import SPAN_S_MAX


def owed_corrections(
    history: History, revised: Collection[int], end: int, gone: Collection[str], told: Sequence[Correction]
) -> list[Correction]:
    """Reviews these windows of a cell that stopped before `end`. No block holds the `told`, oldest first."""
    newest = max(history.serials(min(revised), end), default=-1)
    stored = history.summaries(newest - LOOK_BACK_WINDOWS, newest + 1)
    last = [(state, layout) for summary, layout in stored if (state := decode(summary.alerts))]
    judges = (Judge(layout, state.rules, state.index) for state, layout in reversed(last) if state.index)
    if (judge := next(judges, None)) is None:
        return []
    tracks = merged(state for state, _ in last)
    reviewer = Reviewer(Recent(judge, 1, history), history, tracks, range(SPAN_S_MAX + 1), told)
    found = reviewer.review_past(revised, newest + 1)
    return [each for each in found if each.district in gone and each.is_news]


def contradicts(one: Correction, other: Correction) -> bool:
    """Whether they give a window of one track different verdicts."""
    return one.now != other.now and one.overlaps(other)
