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
from vicinal.validated.visits import VISITS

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
    found = validate(
        pa.Table.from_pylist(rows, SCHEMA), START_S, [void], KINDS, VISITS.empty_table()
    ).to_pylist()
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
    mean = amended_readings(next(town.days()), [ratified, void]).mean
    town.readings[1, REFERENCES.start], town.readings[0, [0, 30]] = 12.9, np.nan
    assert mean == pytest.approx(town.readings, nan_ok=True)


def amended(amendment, *rows, visits=()):
    """By id."""
    given = {"stat": "avg", "status": "exact", "role": "member"}
    table = pa.Table.from_pylist([given | each for each in rows], SCHEMA)
    found = validate(table, START_S, [amendment], KINDS, pa.Table.from_pylist(list(visits), VISITS))
    names = "status", "mean", "lo", "hi", "amended"
    return {each["id"]: [each[name] for name in names] for each in found.to_pylist()}


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    ("action", "terms"),
    [
        ("replace", {"values": ((START_S, -9999.0),)}),
        ("replace", {"values": ((START_S, 1e39),)}),
        ("rescale", {"offset": -200.0}),
        ("rescale", {"gain": 1e308}),
    ],
)
def test_an_amended_value_outside_its_kinds_range_is_unknown(action, terms):
    amendment = Amendment(action, "s0", "pm25", START_S, START_S + 3600, **terms)
    rows = row(START_S, "d", 80.0, scope="district", role=None), row(START_S, "s0", 80.0)
    assert amended(amendment, *rows) == {
        "d": ["unknown", None, None, None, "members"],
        "s0": ["unknown", None, None, None, action],
    }
    town = Town.make(0, days=1)
    assert np.isnan(amended_readings(next(town.days()), [amendment]).mean[0, 0])


def test_a_rescaled_bound_stays_within_the_range():
    amendment = Amendment("rescale", "s0", "pm25", START_S, START_S + 3600, offset=-30.0)
    found = amended(amendment, row(START_S, "s0", 20.0, (5.0, 35.0), status="partial"))
    assert found["s0"] == ["partial", -10, -20, 5, "rescale"]


def test_a_sensor_that_moves_within_an_hour_counts_in_both_districts():
    rows = [row(START_S, name, 99.0, scope="district", role=None, district_id=name) for name in "de"]
    rows += [row(START_S, f"{name}{at}", 10.0 * at, district_id=name) for name in "de" for at in (1, 2, 3)]
    rows.append(mover := row(START_S, "mover", 80.0))
    visits = [mover | {"district_id": "d", "share": 0.2}, mover | {"district_id": "e", "share": 0.8}]

    def after_void(name):
        found = amended(Amendment("void", name, None, START_S, START_S + 3600), *rows, visits=visits)
        return found["d"], found["e"]

    assert after_void("mover") == (["exact", 20, 20, 20, "members"],) * 2
    assert after_void("d3")[0] == pytest.approx(["partial", 15, 15 - 5 / 11, 15 + 5 / 11, "members"])
    assert after_void("e3") == (["exact", 99, 99, 99, None], ["unknown", None, None, None, "members"])
