"""`import` reads each number as its file means it, or refuses the file."""

import gzip

import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from tests.recording.folders import START_S, found, write
from tests.recording.importing import run
from vicinal.core.errors import InputError
from vicinal.recording.dialect import Dialect
from vicinal.recording.folder import Recording
from vicinal.recording.importer import import_files
from vicinal.recording.sensors import read_sensor_list, read_sensors
from vicinal.recording.tables import batches


def table(heads, rows, separator=",", position=("47.2", "15.6")):
    lines = [["time", "sensor_id", "lat", "lon", *heads]]
    lines += [[str(1750032000 + 60 * at), "a", *position, *row] for at, row in enumerate(rows)]
    return "".join(separator.join(f'"{cell}"' for cell in line) + "\n" for line in lines)


def values(folder):
    return pq.read_table(folder / "out/readings.parquet")["value"].to_pylist()


@pytest.mark.parametrize("separator", ",;\t|")
@pytest.mark.parametrize(
    ("cells", "position"),
    [
        (["12,5", "1.250"], ("47.2", "15.6")),
        (["1,250", "12.5"], ("47,2", "15,6")),
        (["980", "1.250"], ("47,2", "15,6")),
        (["980", "1,250"], ("47.2", "15.6")),
        (["1.250", *["7"] * 200, "12,5"], ("47", "15")),
    ],
)
def test_a_number_that_may_be_thousands_is_refused(tmp_path, monkeypatch, separator, cells, position):
    monkeypatch.setattr(batches, "BATCH_BYTES", 1000)
    with pytest.raises(InputError, match=r"row \d+: pm '1.250' could be thousands or decimals"):
        run(tmp_path, {"a.csv": table(["pm"], zip(cells), separator, position)}, "--pm25 pm")


@pytest.mark.parametrize("separator", ",;\t|")
@pytest.mark.parametrize(
    ("cells", "position"),
    [
        (["12,5", "1,250"], ("47,123", "15,456")),
        (["12.5", "1.250"], ("47,123", "15,456")),
        (["12.500", "1.250"], ("47.123", "15.456")),
    ],
)
def test_it_is_a_decimal_if_the_table_shows_that(tmp_path, separator, cells, position):
    run(tmp_path, {"a.csv": table(["pm"], zip(cells), separator, position)}, "--pm25 pm")
    assert values(tmp_path) == [12.5, 1.25]


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(
    ("option", "heads", "rows", "wanted"),
    [
        ("--ozone v", ["v", "Unit"], [["80", "µg/m³"], ["0.0401", "ppm"], ["40.1", "Parts per billion"]], 80),
        ("--no2 v", ["v", "v_unit"], [["0.04", "mg.m-3"], ["20.92", "ppb"], ["", "cats"]], 40),
        ("--pm25 v", ["v", "units"], [["9", "ug/m3"], ["9", "Micrograms/cubic meter (LC)"]], 9),
        ("--temperature v", ["v", "uom"], [["68", "°F"], ["293.15", "K"], ["20", "deg C"]], 20),
        ("--temperature temp_f", ["Temp F"], [["68"]], 20),
        ("--temperature temp_f --fahrenheit", ["temp_f"], [["68"]], 20),
        ("--ozone o3_(ppm)", ["O3 (ppm)"], [["0.0401"]], 80),
        ("--pm25 pm2.5_cf_1", ["pm2.5_cf_1"], [["9"]], 9),
        ("--temperature t --humidity h", ["t", "h", "unit"], [["68", "20", "F"]], 20),
        ("--ozone o3_ppm_mean", ["o3_ppm_mean"], [["0.0401"]], 80),
        ("--ozone o3ppb", ["O3ppb"], [["40.1"]], 80),
        ("--no2 no2_(mg_m-3)", ["NO2 (mg m-3)"], [["0.04"]], 40),
        ("--temperature tempf", ["tempF"], [["68"]], 20),
        ("--temperature t_(ºf)", ["T (ºF)"], [["68"]], 20),
        ("--ozone v", ["v", "Unité de mesure"], [["0.0401", "ppm"]], 80),
        ("--ozone v", ["v", "parameter.units"], [["0.0401", "ppm"]], 80),
        ("--ozone v", ["v", "unit_name"], [["0.0401", "ppm"]], 80),
        ("--ozone v", ["v", "unit_name"], [["80", "pole 7"]], 80),
        ("--ozone o3_value", ["o3_value", "no2_unit", "o3_unit"], [["0.0401", "ppb", "ppm"]], 80),
        ("--ozone o3 --unit o3=ug/m3", ["o3", "no2_unit"], [["80", "ppb"]], 80),
        ("--noise v --gateway unit", ["v", "unit"], [["50", "pole 7"]], 50),
    ],
)
def test_a_files_own_units_are_converted(tmp_path, suffix, option, heads, rows, wanted):
    (tmp_path / "a.csv").write_text(table(heads, rows))
    pq.write_table(pyarrow.csv.read_csv(tmp_path / "a.csv"), tmp_path / "a.parquet")
    run(tmp_path, {}, f"{tmp_path}/a.{suffix} {option}")
    assert set(map(round, values(tmp_path))) == {wanted}


@pytest.mark.parametrize(
    ("option", "heads", "row", "words"),
    [
        (
            "--pm25 v",
            ["v", "unit"],
            ["9", "particles/cm³"],
            "row 2: pm25 cannot be converted from 'particles",
        ),
        ("--pm25 pm_ppm", ["pm_ppm"], ["9"], "cannot be converted from 'ppm'"),
        ("--pm25 pm25_aqi", ["pm25_aqi"], ["9"], "cannot be converted from 'aqi'"),
        ("--humidity h_(g/m3)", ["h (g/m3)"], ["9"], "cannot be converted from 'g/m3'"),
        ("--pm25 a --pm10 b", ["a", "b", "unit"], ["9", "9", "ppm"], "cannot be converted from 'ppm'"),
        ("--ozone o3_ppm", ["o3_ppm", "unit"], ["9", "ug/m3"], "but the heading"),
        ("--temperature v --fahrenheit", ["v", "unit"], ["20", "°C"], "drop --fahrenheit"),
    ],
)
def test_other_units_are_refused(tmp_path, option, heads, row, words):
    with pytest.raises(InputError, match=words):
        run(tmp_path, {"a.csv": table(heads, [row])}, option)


def test_each_quantity_has_the_column_of_units_that_follows_it(tmp_path):
    heads = ["o3", "status", "unit", "no2", "status", "unit"]
    rows = [["0.02005", "V", "ppm", "40", "V", "ugm-3"]]
    run(tmp_path, {"a.csv": table(heads, rows)}, "--ozone o3 --no2 no2")
    assert list(map(round, values(tmp_path))) == [40, 40]


def test_the_units_of_a_recording_that_was_made_by_hand_are_converted_or_refused(tmp_path):
    readings = f"time,sensor_id,value,unit\n{START_S},007,68,°F\n{START_S},a,50,\n{START_S},b,0.5,mg/m3\n"
    write(tmp_path, readings=readings)
    assert found(tmp_path) == {("007", 0): 20, ("a", 0): 50, ("b", 0): 500}
    write(tmp_path, readings=readings.replace("mg/m3", "ppm"))
    with pytest.raises(InputError, match="row 4: pm25 cannot be converted from 'ppm'"):
        found(tmp_path)


def test_every_table_of_a_recording_may_be_gzipped(tmp_path):
    span = f"{START_S},{START_S + 5}"
    write(
        tmp_path,
        readings=f"time,sensor_id,value\n{START_S},a,50\n",
        drops=f"time,sensor_id\n{START_S},a\n",
        outages=f"target,id,start,end,late\ngateway,01,{span},no\n",
        phases=f"name,start,end\nall,{span}\n",
    )
    for path in list(tmp_path.glob("*.csv")):
        path.with_suffix(".csv.gz").write_bytes(gzip.compress(path.read_bytes()))
        path.unlink()
    recording = Recording.open(tmp_path)
    assert len(recording.outages) == len(recording.phases) == 1 and recording.drops_file
    assert found(tmp_path) == {("a", 0): 50}


def test_a_calibration_that_may_be_thousands_is_refused(tmp_path):
    text = "sensor_id;gateway_id;district_id;kind;lat;lon;offset\na;g;d;pm25;47,2;15,6;{}\n"
    (path := tmp_path / "list.csv").write_text(text.format("1,250"))
    assert read_sensor_list(path).calibrations[0].offset == 1.25
    path.write_text(text.format("1.250"))
    with pytest.raises(InputError, match=r"row 2: offset '1.250' could be thousands"):
        read_sensor_list(path)


def test_a_position_may_wander_across_the_180th_meridian(tmp_path):
    rows = [f"{1750032000 + at},a,-16.8,{lon},12\n" for at, lon in enumerate((179.99998, -179.99999))]
    run(tmp_path, {"a.csv": "time,sensor_id,lat,lon,pm\n" + "".join(rows)}, "--pm25 pm")
    assert values(tmp_path) == [12, 12]


def test_gzipped_tables_are_read_and_other_binary_files_are_named(tmp_path):
    (tmp_path / "a.CSV.GZ").write_bytes(whole := gzip.compress(table(["pm"], [["3"], ["4"]]).encode()))
    run(tmp_path, {}, f"{tmp_path}/a.CSV.GZ --pm25 pm")
    assert values(tmp_path) == [3, 4]
    (tmp_path / "list.csv.gz").write_bytes(gzip.compress((tmp_path / "out/sensors.csv").read_bytes()))
    assert read_sensors(tmp_path / "list.csv.gz").sensor_ids == ["a"]
    (tmp_path / "cut.csv.gz").write_bytes(whole[:30])
    with pytest.raises(InputError, match="not a whole gzip file"):
        import_files([tmp_path / "cut.csv.gz"], Dialect({1: "pm"}), tmp_path / "cut")
    (tmp_path / "list.gpkg").write_bytes(b"SQLite format 3\0\x10\x00\xff")
    with pytest.raises(InputError, match="is a GeoPackage; export"):
        read_sensors(tmp_path / "list.gpkg")
