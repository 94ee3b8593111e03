"""When the checker lets a heat index that stays unknown gain a version."""

import numpy as np
import pytest

from tests.alerts.town import town
from vicinal.core.quantities.kinds import HUMIDITY
from vicinal.testing.chaos.checkers.observations import PARTIAL, ROW, UNKNOWN, Things
from vicinal.testing.chaos.checkers.results import RowChecks
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.readers.log import Ask, Read


def broken(estimated_in=0, overloaded=True, version=2, observed=0.5, later_s=0, kind=None, known=False):
    """One district's humidity gets its first estimate, and the north's heat index a new version."""
    things = Things(town(kinds=(0, HUMIDITY)).city, derives=True)
    rows = np.zeros(4, ROW)
    rows["end_s"], rows["confidence"], rows["overloaded"] = 10, 0.95, overloaded
    rows["thing"] = np.repeat([things.sources[1, estimated_in], things.derived["heat_index"][0]], 2)
    rows["read"], rows["version"] = [0, 1, 0, 1], [1, 2, 1, version]
    rows["status"], rows["observed"] = [UNKNOWN, PARTIAL, UNKNOWN, UNKNOWN], [0.5, 0.5, 0.5, observed]
    for name in ("lo", "mean", "hi"):
        rows[name] = [np.nan, 60, np.nan, np.nan]
    rows["start_s"][2:] += later_s
    rows["end_s"][2:] += later_s
    if kind is not None:
        rows["thing"][2:] = things.sources[kind, 0]
    if known:
        rows["status"][2:], rows["overloaded"][2:] = PARTIAL, False
        rows["lo"][2:] = rows["mean"][2:] = rows["hi"][2:] = 30
    reads = [Read(Ask.WINDOW, "n1", "/", at_s, at_s + 1, 200) for at_s in (20, 30)]
    RowChecks(things, reads, findings := Findings(), [], None).among_themselves(rows)
    return findings


def test_a_heat_index_gains_a_version_with_the_first_estimate_of_its_humidity():
    assert not broken().counts


@pytest.mark.parametrize(
    "change",
    [
        {"estimated_in": 1},
        {"overloaded": False},
        {"version": 3},
        {"observed": 0.4},
        {"later_s": 10},
        {"kind": 0},
        {"known": True},
    ],
    ids=str,
)
def test_a_heat_index_gains_no_version_that_its_own_sources_do_not_explain(change):
    assert set(broken(**change).counts) == {Promise.REVISED_FOR_CAUSE}
