"""Edits of the sensor list change no earlier hour, and the validated files keep up through them."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from tests.opendata import sites
from tests.quality.town import REFERENCES, START_S, Town
from vicinal.client.past_lists import LISTED, Listing
from vicinal.core.errors import InputError
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.opendata.as_read import HoursAsRead
from vicinal.opendata.settings import PublishSettings
from vicinal.quality.calibration import REASONS
from vicinal.quality.correction import Correction, Stations
from vicinal.quality.past_days import PastDays
from vicinal.quality.source import Published
from vicinal.results.hour_table import HourTable
from vicinal.validated.visits import visits_on

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
EDIT = 33 * 24 + 10
"""The hour from which the later list holds."""


class Lists:
    """One cell's, on windows of a minute."""

    def __init__(self, first, later, edit_s):
        self._spans = (0, edit_s // 60, first), (edit_s // 60, 1 << 40, later)

    def during(self, start_s, end_s):
        for since, until, rows in self._spans:
            if (first := max(since, start_s // 60)) < (end := min(until, end_s // 60)):
                yield Listing(first, end, pa.Table.from_pylist(rows, LISTED))


def corrected(town, edit):
    """By sensor, its (3, hours) of values and its reasons. `edit` makes the later list's row, or None."""
    network = town.network
    kinds = network.kind_names(np.arange(len(network))).to_pylist()
    first = [
        {"id": name, "kind": kind, "district": "town", "role": "evidence" if name[0] == "R" else "member"}
        | {"lat": lat, "lon": lon}
        for name, kind, lat, lon in zip(network.ids.to_pylist(), kinds, network.lat, network.lon, strict=True)
    ]
    later = [each for each in map(edit, reversed(first)) if each]
    days = PastDays(
        SimpleNamespace(kinds=list(network.kinds), window_s=60, cells=[None]),
        Lists(first, later, START_S + EDIT * HOUR_S),
    )
    correction, found = Correction(Stations.of(network, network.is_evidence), {}), {}
    readings = town.readings.astype(np.float32)
    kept = {each["id"] for each in later}
    readings[EDIT:, [each["id"] not in kept for each in first]] = np.nan
    for number, mean in enumerate(readings.reshape(-1, 24, len(network))):
        day_s, tables = START_S + number * DAY_S, []
        for kind in set(kinds):
            own = np.array(kinds) == kind
            ids, values = msgspec.msgpack.encode(network.ids.filter(own).to_pylist()), mean[:, own]
            starts_s = list(range(day_s, day_s + DAY_S, HOUR_S))
            tables.append(
                HourTable("sensor", kind, ids, starts_s, *[values] * 4, np.zeros(values.shape, bool))
            )
        air = correction.day(days.day(day_s, tables))
        for at in air.rows.tolist():
            found.setdefault(air.network.ids[at].as_py(), []).append(
                [*air.values[:, :, at], air.reason[:, at]]
            )
    return {name: np.hstack(own) for name, own in found.items()}


def test_an_edit_changes_no_earlier_hour_and_costs_no_learning():
    town = Town.make(1, days=36)
    station = {"lat": town.network.lat[REFERENCES][0], "lon": town.network.lon[REFERENCES][0]}

    def edit(row):
        return None if row["id"] in ("R1", "s8") else row | station if row["id"] == "s7" else row

    plain, edited = corrected(town, lambda row: row), corrected(town, edit)
    assert np.isfinite(plain["s8"][0, EDIT - 1])
    for name, values in plain.items():
        np.testing.assert_array_equal(edited[name][:, :EDIT], values[:, :EDIT])
    assert set(edited["s7"][3, EDIT : 34 * 24]) == {REASONS.index("learning")}
    for name in "s7", "s9":
        np.testing.assert_allclose(edited[name][0, 34 * 24 :], plain[name][0, 34 * 24 :], rtol=0.25)


def test_a_list_in_another_order_keeps_all_that_was_learned():
    town = Town.make(2, days=36)
    town.readings[20 * 24 :, 5] *= 1.6
    reordered = corrected(town, lambda row: row)
    correction = Correction(Stations.of(town.network, town.network.is_evidence), {})
    town.readings = town.readings.astype(np.float32)
    expected = np.hstack([correction.day(day).values for day in town.days()])
    for at in range(30):
        np.testing.assert_allclose(reordered[f"s{at}"][:3], expected[:, :, at], rtol=1e-6)


def test_the_fit_outlasts_the_retirement_of_every_station():
    found = corrected(Town.make(3, days=36), lambda row: None if row["id"][0] == "R" else row)
    assert np.isfinite(found["s9"][0, -24:]).all()


def test_visits_are_those_of_sensors_whose_district_or_role_changes_within_an_hour():
    def listed(**places):
        return [
            {"id": name, "kind": "pm25", "district": district, "role": role}
            for name, (district, role) in places.items()
        ]

    north, south, evidence = ("north", "member"), ("south", "member"), ("north", "evidence")
    first, later = listed(a=north, b=north, c=evidence, d=north), listed(a=north, b=south, c=north, e=south)
    visits = visits_on(Lists(first, later, START_S + HOUR_S + 900), START_S, 60).to_pylist()
    assert {each["window_start"].timestamp() for each in visits} == {START_S + HOUR_S}
    assert sorted((each["id"], each["district_id"], each["share"]) for each in visits) == [
        ("b", "north", 0.25),
        ("b", "south", 0.75),
        ("c", "north", 0.75),
    ]
    assert not visits_on(Lists(first, later, START_S + HOUR_S), START_S, 60)


def test_a_retired_station_stops_nothing_and_only_retention_leaves_later_days_alone(tmp_path, monkeypatch):
    (tmp_path / "stations.csv").write_text("sensor_id\ns9\ns10\n")
    chosen = PublishSettings(references="stations.csv")
    with sites.changing(tmp_path / "site") as rig:

        def hours():
            return HoursAsRead(client := sites.patient_client(rig), Published(client), chosen, tmp_path)

        first = hours()
        assert all(day["air_reason"].null_count < len(day) for day in first.read(list(first.stamps)))
        rig.publish(sites.SILENT, seed=3)
        assert (late := hours()).outdated(first.stamps) == list(first.stamps)
        sites.keep_from(monkeypatch, START_S + 2 * HOUR_S)
        assert hours().outdated(late.stamps) == [START_S]
        (tmp_path / "stations.csv").write_text("sensor_id\ns9\ns99\n")
        with pytest.raises(InputError, match="s99"):
            hours()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nodes serve only today's labels")
def test_a_retired_device_keeps_its_model_for_its_own_days(tmp_path):
    with sites.changing(tmp_path / "site") as rig:
        assert "s9" in Published(sites.patient_client(rig)).label("street")
