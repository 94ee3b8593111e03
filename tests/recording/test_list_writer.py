"""A list that the site writes is read back as the same list."""

import csv

import pytest
from hypothesis import given
from hypothesis import strategies as st

from vicinal.admin.differences import rows_of
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors import traits
from vicinal.recording.list_columns import CALIBRATION, COLUMNS, ListFormat
from vicinal.recording.list_writer import write_sensor_list
from vicinal.recording.sensors import read_sensor_list

HEADINGS = *COLUMNS, *traits.COLUMNS, *CALIBRATION, "note"
TEXT = st.text("aé0 ,;\"'=+-@\t|", max_size=6)
DATES = ["", "2026-03-01T00:00:00Z", "2027-05-01T10:00:00.25Z"]
NUMBERS = st.sampled_from(["", "1", "1.125", "0.1", "2e-7", "3"])
SENSOR = st.tuples(
    TEXT.map(lambda text: text.replace("\t", "")),
    st.sampled_from(["pm25", "temperature"]),
    st.floats(50, 50.001),
    st.sampled_from([("", "", ""), ("", "", "Evidence"), (3600, "mean_end", ""), (60, "sample", "member")]),
    st.dictionaries(st.sampled_from(DATES), st.tuples(NUMBERS, NUMBERS, NUMBERS), max_size=3),
    st.sampled_from(DATES),
    TEXT | st.just("two\nlines"),
)


def written_and_read(folder, rows, labels):
    with (folder / "given.csv").open("w", encoding="utf-8", newline="") as file:
        csv.writer(file).writerows([HEADINGS, ("first", "g", "Nørrebro", "noise", 50, 4), *rows])
    given = read_sensor_list(folder / "given.csv", form=(form := ListFormat(labels=labels)))
    write_sensor_list(folder / "out.csv", given.city, given.calibrations, given.labels, DEFAULT_KINDS)
    return given, read_sensor_list(folder / "out.csv", form=form)


@given(st.lists(SENSOR, max_size=5), st.lists(st.sampled_from(HEADINGS), unique=True))
def test_sensors_calibrations_and_labels_come_back_unchanged(tmp_path_factory, sensors, labels):
    rows = [
        (f"{name}{at}", "g", "Nørrebro", kind, lat, 4, *stated, *terms, since, swapped, note)
        for at, (name, kind, lat, stated, dated, swapped, note) in enumerate(sensors)
        for since, terms in [each for each in dated.items() if any(each[1])] or [("", ("", "", ""))]
    ]
    given, read = written_and_read(tmp_path_factory.mktemp("list"), rows, labels)
    assert list(rows_of(read.city)) == list(rows_of(given.city))
    assert (read.calibrations, read.labels) == (given.calibrations, given.labels)


def test_a_label_with_a_real_columns_name_keeps_its_own_values(tmp_path):
    (tmp_path / "given.csv").write_text(
        "sensor_id,gateway,district,type,kind,lat,lon\na,g,d,pm25,cheap,50,4\n"
    )
    labels = ["kind", "lat"]
    given = read_sensor_list(tmp_path / "given.csv", form=ListFormat({"kind": "type"}, labels=labels))
    write_sensor_list(tmp_path / "out.csv", given.city, (), given.labels, DEFAULT_KINDS)
    read = read_sensor_list(tmp_path / "out.csv", form=ListFormat(labels=labels))
    assert list(read.labels.of_sensors("d").values()) == [{"kind": "cheap", "lat": "50"}]


@pytest.mark.parametrize("text", ["=1+1", "+44 20", "-x", "@home"])
def test_no_cell_is_a_spreadsheets_formula(tmp_path, text):
    _, read = written_and_read(tmp_path, [(text, "g", "Nørrebro", "pm25", 50, 4, *[""] * 8, text)], ["note"])
    assert read.city.sensor_ids[1] == text
    cells = (tmp_path / "out.csv").read_text("utf-8").splitlines()[2].split(",")
    assert cells[0] == cells[-1] == f" {text}"
