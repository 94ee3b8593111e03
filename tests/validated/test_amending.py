"""What the site in `test_readers` lacks: evidence, derived kinds, unknown members and reference stations."""

import numpy as np
import pyarrow as pa
import pytest

from tests.opendata.made_up import row
from tests.quality.town import REFERENCES, START_S, Town
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.logbook.entries import Amendment
from vicinal.opendata.hours import SCHEMA
from vicinal.validated.amending import amended_readings, validate

KINDS = DEFAULT_KINDS.deriving(["heat_index"])


def district_after(voided, *sensors):
    given = {"stat": "avg", "status": "exact", "kind": "temperature"}
    rows = [
        row(START_S, "d", 99.0, **given | {"scope": "district", "kind": kind})
        for kind in ("temperature", "heat_index")
    ]
    rows += [
        row(START_S, f"s{at}", mean, **given | {"role": "member"} | more)
        for at, (mean, more) in enumerate(sensors)
    ]
    void = Amendment("void", voided, None, START_S, START_S + 3600)
    found = validate(pa.Table.from_pylist(rows, SCHEMA), START_S, [void], KINDS).to_pylist()
    return [[each[name] for name in ("status", "mean", "lo", "hi", "amended")] for each in found[:2]]


def test_evidence_is_in_no_district_and_a_derived_kind_is_lost_with_its_source():
    sensors = (10.0, {}), (20.0, {"suspect": True}), (70.0, {"role": "evidence"})
    assert district_after("s2", *sensors) == [["exact", 99, 99, 99, None]] * 2
    lost = ["unknown", None, None, None, "members"]
    assert district_after("s1", *sensors) == [["exact", 10, 10, 10, "members"], lost]


def test_up_to_a_tenth_of_the_members_may_be_unknown_and_they_widen_the_bound():
    unknown, known = (None, {"status": "unknown"}), [(10.0 * at, {}) for at in range(10)]
    assert district_after("s0", *known, unknown)[0] == ["partial", 50, 46, 54, "members"]
    assert district_after("s0", *known[:9], unknown)[0][0] == "unknown"


def test_the_correction_goes_by_a_stations_ratified_hours():
    town = Town.make(0, days=1)
    town.readings[1, REFERENCES] = np.nan
    ratified = Amendment("replace", "R0", "pm25", START_S, START_S + 7200, values=((START_S + 3600, 12.9),))
    void = Amendment("void", "s0", None, START_S, START_S + 3600)
    mean = amended_readings(next(town.days()), town.network, [ratified, void]).mean
    town.readings[1, REFERENCES.start], town.readings[0, [0, 30]] = 12.9, np.nan
    assert mean == pytest.approx(town.readings, nan_ok=True)
