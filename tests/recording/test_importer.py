import time
from datetime import date, datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from tests.recording.folders import found
from tests.recording.importing import run
from vicinal.core.errors import InputError
from vicinal.core.timing import Timing
from vicinal.recording.sensors import read_sensors
from vicinal.recording.tables.batches import TableBatch
from vicinal.recording.tables.decimal_marks import DecimalMarks

ARCHIVE = (
    "sensor_id;lat;lon;timestamp;{};spare\n"
    "{device};57.1;-2.0;2025-06-16T10:00:07;8.5;\n"
    "{device};57.1;-2.0;2025-06-16T10:02:34;9.5;\n"
    "{device};57.1;-2.0;2025-06-16T10:05:01;-999;\n"
)
EXPORT = "time_stamp,temperature,pm2.5\n2025-06-16T10:00:00Z,68,3.5\n2025-06-16T10:10:00Z,77,\n"
EXPORT_OPTIONS = r"--time time_stamp --temperature temperature --pm25 pm2.5 --id-in-name ^\d+"


def test_one_file_a_sensor_with_different_columns(tmp_path):
    files = {"a.csv": ARCHIVE.format("P2", device="007"), "b.csv": ARCHIVE.format("temp", device="8")}
    output = run(tmp_path, files, "--time timestamp --pm25 P2 --temperature temp")
    assert found(tmp_path / "out") == {("007", 7): 8.5, ("007", 154): 9.5, ("8", 7): 8.5, ("8", 154): 9.5}
    assert read_sensors(tmp_path / "out/sensors.csv").kind.tolist() == [1, 0]
    assert "2 cells" in output
    assert "--period 150" in output


def test_fahrenheit_with_no_position_and_the_id_in_the_name(tmp_path):
    run(tmp_path, {"042 export.csv": EXPORT}, f"{EXPORT_OPTIONS} --fahrenheit --position 37.2,-77.4")
    rows = pq.read_table(tmp_path / "out/readings.parquet").to_pylist()
    assert [(row["sensor_id"], row["kind"], row["time"].minute, row["value"]) for row in rows] == [
        ("042", "temperature", 0, 20),
        ("042", "temperature", 10, 25),
        ("042", "pm25", 0, 3.5),
    ]
    city = read_sensors(tmp_path / "out/sensors.csv")
    assert (city.gateway_ids, city.lon.tolist()) == (["042"], [-77.4, -77.4])


def test_local_day_first_stamps_at_the_end_of_each_hour(tmp_path):
    (tmp_path / "places.csv").write_text("sensor_id,lat,lon\nm,53.3,-6.2\n")
    files = {"a.csv": "when,meter,ward,laeq\n16/06/2025_12:00,m,North,55\n"}
    options = "--time when --id meter --district ward --noise laeq --time-format %d/%m/%Y_%H:%M"
    run(
        tmp_path, files, f"{options} --timezone Europe/Dublin --shift -3600 --positions {tmp_path}/places.csv"
    )
    assert found(tmp_path / "out") == {("m", 0): 55}
    assert read_sensors(tmp_path / "out/sensors.csv").district_ids == ["North"]


@pytest.mark.parametrize(
    ("files", "options", "message"),
    [
        ({"1.csv": EXPORT}, f"{EXPORT_OPTIONS} --position 37,-77", "--fahrenheit or --celsius"),
        ({"1.csv": EXPORT}, f"{EXPORT_OPTIONS} --fahrenheit", "--position"),
        ({"1.csv": EXPORT}, f"{EXPORT_OPTIONS} --fahrenheit --position 0,0", "0,0"),
        ({"x.csv": EXPORT}, f"{EXPORT_OPTIONS} --position 37,-77", "finds nothing"),
        (
            {"1.csv": EXPORT, "2.csv": EXPORT},
            f"{EXPORT_OPTIONS} --fahrenheit --position 37,-77",
            "--positions",
        ),
        ({"1.csv": EXPORT}, "--pm25 pm2.5", "name it with --time"),
        ({"1.csv": EXPORT}, "", "--temperature, --pm25 or --noise"),
        ({"a.csv": ARCHIVE.format("P2", device=1)}, "--time timestamp --pm25 P2 --noise dB", "no file has"),
        ({"a.csv": ARCHIVE.format("P2", device=1)}, "--time timestamp --pm25 spare", "no numbers"),
        (
            {"a.csv": ARCHIVE.format("P2", device=1) + "1;58.1;-2.0;2025-06-16T11:00:00;1;\n"},
            "--time timestamp --pm25 P2",
            "row 5: this sensor was somewhere else",
        ),
        (
            {"a.csv": ARCHIVE.format("P2", device=1) + "1;57.1;-2.0;noon;1;\n"},
            "--time timestamp --pm25 P2",
            "row 5: 'noon' is not a time",
        ),
    ],
)
def test_a_refusal_names_the_remedy_and_leaves_nothing(tmp_path, files, options, message):
    with pytest.raises(InputError, match=message):
        run(tmp_path, files, options)
    assert not (tmp_path / "out").exists()


LONG = "time,sensor_id,lat,lon,{},value\n" + "".join(
    f"2025-06-16T10:0{minute}:00Z,a,50,8,{name},{value}\n"
    for minute in range(3)
    for name, value in (("pm25", 80), ("o3", 0.03))
)


@pytest.mark.parametrize(("column", "message"), [("parameter", "o3, pm25"), ("what", "6 readings conflict")])
def test_a_row_for_each_quantity_is_refused_until_one_is_chosen(tmp_path, column, message):
    with pytest.raises(InputError, match=f"{message}.*--where"):
        run(tmp_path, {"a.csv": LONG.format(column)}, "--pm25 value")
    run(tmp_path, {"a.csv": LONG.format(column)}, f"--pm25 value --where {column}=pm25")
    assert found(tmp_path / "out") == {("a", 0): 80, ("a", 60): 80, ("a", 120): 80}


def test_a_few_conflicting_rows_are_named_and_count_as_missing(tmp_path):
    rows = "".join(
        f"2025-06-16T10:00:0{s}Z,a,50,8,{v}\n" for s, v in [(0, 1), (1, 2), (1, 2), (2, 3), (2, 9)]
    )
    output = run(tmp_path, {"a.csv": "time,sensor_id,lat,lon,db\n" + rows}, "--noise db")
    assert "2 readings conflict, and count as missing: sensor 'a' has 3 and 9" in output
    assert found(tmp_path / "out") == {("a", 0): 1, ("a", 1): 2}


def test_positions_can_fix_one_sensor_that_moved(tmp_path):
    (tmp_path / "fix.csv").write_text("sensor_id,lat,lon\na,50.5,8\n")
    rows = "".join(
        f"2025-06-16T10:00:0{s}Z,{name},{lat},8,5\n"
        for s, name, lat in [(0, "a", 50), (1, "a", 51), (0, "b", 52)]
    )
    run(
        tmp_path,
        {"a.csv": "time,sensor_id,lat,lon,db\n" + rows},
        f"--noise db --positions {tmp_path}/fix.csv",
    )
    assert read_sensors(tmp_path / "out/sensors.csv").lat.tolist() == [50.5, 52]


def in_wards(*wards):
    """A file for each ward, in which sensor `a` lies there, and `b` always in the south."""
    header = "time,sensor_id,lat,lon,ward,pm\n"
    return [
        header + f"{1700000000 + s},b,47.3,15.6,south,5\n{1700000000 + s},a,47.2,15.6,{ward},5\n"
        for s, ward in enumerate(wards)
    ]


@pytest.mark.parametrize("one_file", [True, False])
def test_a_sensor_that_changes_its_district_is_refused(tmp_path, one_file):
    first, second = in_wards("north", "south")
    files = {"a.csv": first + second.partition("\n")[2]} if one_file else {"a.csv": first, "b.csv": second}
    with pytest.raises(InputError, match="in 'south' here, and also in 'north'"):
        run(tmp_path, files, "--pm25 pm --district ward")


def test_a_district_may_be_left_out_or_encoded_otherwise_in_later_rows(tmp_path):
    texts = in_wards("S\u00fcd", "", "Su\u0308d")
    run(tmp_path, {f"{i}.csv": text for i, text in enumerate(texts)}, "--pm25 pm --district ward")
    assert set(read_sensors(tmp_path / "out/sensors.csv").district_ids) == {"S\u00fcd", "south"}


def test_an_hour_that_the_clocks_repeat_is_named_and_the_rest_is_kept(tmp_path):
    rows = "".join(f"2024-10-27 0{hour}:00,a,53,-6,{50 + at}\n" for at, hour in enumerate([0, 1, 1, 2]))
    output = run(
        tmp_path, {"a.csv": "time,sensor_id,lat,lon,db\n" + rows}, "--noise db --timezone Europe/Dublin"
    )
    assert "from 2024-10-27 01:00 count as missing" in output
    assert sorted(found(tmp_path / "out", Timing(3600, 3600)).values()) == [50, 53]


def import_times(folder, times, suffix, options="", ids=None):
    """The seconds after 2025-06-16 10:00 UTC that they become, and what the command prints."""
    table = pa.table({"time": times, "sensor_id": ids or ["a"] * len(times), "pm": [8.0] * len(times)})
    table = table.append_column("lat", [[57.0] * len(times)]).append_column("lon", [[2.0] * len(times)])
    (pq.write_table if suffix == "parquet" else pyarrow.csv.write_csv)(table, path := folder / f"in.{suffix}")
    output = run(folder, {}, f"{path} --pm25 pm {options}")
    return sorted(second for _, second in found(folder / "out")), output


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(
    ("times", "options"),
    [
        ([datetime(2025, 6, 16, 6), datetime(2025, 6, 16, 6, 1)], "--timezone America/New_York"),
        ([202506161000, 202506161001], "--time-format %Y%m%d%H%M"),
        (["2025-06-16 05:00-05:00", "2025-06-16 05:01-05:00"], ""),
        (["2025-06-16T05:00-05:00"], ""),
        (["2025-06-16 24:00:00"], "--timezone Pacific/Kiritimati"),
        (["2025-06-16T24:00+14:00"], ""),
        (["16.06.2025_24:00"], "--time-format %d.%m.%Y_%H:%M --timezone Pacific/Kiritimati"),
        (["2025061624"], "--time-format %Y%m%d%H --timezone Pacific/Kiritimati"),
        (["2025-06-16 05:00:00-05:00"], ""),
        (["2025-06-16 05:00:00-05"], ""),
        (["2025-06-16 05:00 -0500"], ""),
        (["2025-06-16 05:00-0500"], ""),
        (["16/06/2025_13:00_PM"], "--time-format %d/%m/%Y_%H:%M_%p --timezone Europe/Athens"),
        (["16/06/2025_10:00_UTC"], "--time-format %d/%m/%Y_%H:%M_%Z --timezone Europe/London"),
        ([date(2025, 6, 17), date(2025, 6, 17)], "--timezone Pacific/Kiritimati"),
    ],
)
def test_the_options_for_times_apply_to_every_kind_of_file(tmp_path, suffix, times, options):
    assert import_times(tmp_path, times, suffix, options)[0] == [0, 60][: len(set(times))]


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(
    ("times", "words"),
    [
        (["2025-06-16 10:00-11:00", "2025-06-16 11:00-12:00"], "span of time"),
        (["2025-06-16 04-05", "2025-06-16 05-06"], "span of time"),
        (["2025-06-16 1000-1100", "2025-06-16 1100-1200"], "span of time"),
        (["2025-06-16 10:00-11:00", "2025-06-17 10:00-11:00"], "span of time"),
        (["2025-06-16 08:00-09:00", "2025-06-16 22:00-06:00"], "span of time"),
        ([2506160100, 2506160200], "run together"),
        ([1806160100, 1806160200], "run together"),
        ([250616, 250617], "run together"),
        ([45824.5, 45824.75], "not a time|count of days"),
        (["2025-06-16 24:01", "2025-06-16 24:02"], "not a time"),
        ([1806160000 + 100 * hour for hour in range(24)], "run together"),
        ([1606202501, 1606202502], "run together"),
        (["2025-06-16 10.30", "2025-06-16 11.30"], "not a time"),
        ([2025061610, 2025061611], "run together"),
        ([202506161000, 202506161100], "run together"),
    ],
)
def test_a_time_that_only_looks_like_iso_or_unix_time_is_refused(tmp_path, suffix, times, words):
    with pytest.raises(InputError, match=f"row .*({words}).*--time-format"):
        import_times(tmp_path, times, suffix)


@pytest.mark.parametrize(
    ("text", "pattern", "words"),
    [
        ("16/06_10:00", "%d/%m_%H:%M", "no year"),
        ("16/06/2025_12:30", "%d/%m/%Y_%I:%M", "without %p"),
        ("16/06/2025_01:30_PM", "%d/%m/%Y_%H:%M_%p", "write %I"),
        ("16/06/2025_12:30_am", "%d/%m/%Y_%H:%M_%p", "write %I"),
        ("16/06/2025_10:00_BST", "%d/%m/%Y_%H:%M_%Z", "only UTC and GMT"),
    ],
)
def test_a_pattern_that_leaves_the_time_open_is_refused(tmp_path, text, pattern, words):
    try:
        with pytest.MonkeyPatch.context() as machine, pytest.raises(InputError, match=words):
            machine.setenv("TZ", "GMT0BST,M3.5.0/1,M10.5.0")
            time.tzset()
            import_times(tmp_path, [text], "csv", f"--time-format {pattern}")
    finally:
        time.tzset()


@pytest.mark.parametrize("step_s", [1, 10, 60, 120, 300, 600, 3600])
@pytest.mark.parametrize("written", [int, str])
def test_unix_times_are_taken_once_one_is_no_date_or_the_format_says_so(step_s, written):
    times_s = [1701010000 + step_s * at for at in range(61)]
    for size, pattern in (61, None), (1, "%s"), (2, "%s"):
        column = pa.array(map(written, times_s[:size]))
        batch = TableBatch(Path("a.csv"), {"time": column}, np.arange(size), DecimalMarks())
        assert (batch.times_us("time", pattern=pattern) // 10**6).tolist() == times_s[:size]


def test_it_refuses_ids_that_replay_would_take_for_two_spellings_of_a_gateway(tmp_path):
    with pytest.raises(InputError, match="--gateway"):
        import_times(tmp_path, ["2025-06-16 10:00"] * 2, "csv", ids=["aB3x", "Ab3x"])


def noted(notes, last):
    """Forty readings, with a note as the last column or the third. `notes` has some of them, by place."""
    rows = [["time", "sensor_id", "lat", "lon", "pm"]] + [
        [str(1750032000 + 60 * at), "a", "40", "-74", "12"] for at in range(40)
    ]
    for at, row in enumerate(rows, -1):
        row.insert(5 if last else 2, notes.get(at, "note"))
    return {"a.csv": "".join(",".join(row) + "\r\n" for row in rows)}


@pytest.mark.parametrize(
    ("notes", "last"),
    [
        ({9: '"moved to 5th St'}, True),
        ({38: '"moved to 5th St'}, True),
        ({9: '"', 10: '"'}, True),
        ({9: '"', 10: '"'}, False),
        ({9: '"moved', 20: 'raised by 6"'}, False),
    ],
)
def test_a_quote_that_takes_in_later_rows_is_refused(tmp_path, notes, last):
    with pytest.raises(InputError, match=f"row {min(notes) + 2}: .* quote left open"):
        run(tmp_path, noted(notes, last), "--pm25 pm")


@pytest.mark.parametrize("last", [True, False])
def test_a_note_may_have_several_lines(tmp_path, last):
    run(tmp_path, noted({9: '"moved, at last,\nto ""5th St"",\n\nby Ann"'}, last), "--pm25 pm")
    assert pq.read_metadata(tmp_path / "out/readings.parquet").num_rows == 40


def test_an_id_that_was_saved_as_a_float_keeps_its_digits(tmp_path):
    columns = {"time": [1750032000, 1750032060], "sensor_id": [12345678901.0, 7.0], "pm": [1.0, 2.0]}
    pq.write_table(pa.table(columns | {"lat": [40.0] * 2, "lon": [-74.0] * 2}), tmp_path / "a.parquet")
    run(tmp_path, {}, f"{tmp_path / 'a.parquet'} --pm25 pm")
    assert read_sensors(tmp_path / "out/sensors.csv").sensor_ids == ["12345678901", "7"]
