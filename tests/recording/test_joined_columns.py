"""A time or an id that stands in several columns."""

import shlex
from datetime import date, datetime, time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.recording.importing import imported, run
from vicinal.core.errors import InputError

ALONE = "--position 50,5 --id-in-name a --pm25 pm"
UK_AIR = """Data supplied by UK-AIR on 2/7/2025
All Data GMT hour ending
Status: V=Verified P=Provisionaly Verified N=Not Verified S=Suspect
,,Quay Street,,,,,
Date,time,"Ozone",status,unit,"PM<sub>2.5</sub> (Hourly measured)",status,unit
\x20
01-07-2025,23:00,50.5,R,ugm-3,7,R,ugm-3 (Ref.eq)
01-07-2025,24:00,51.5,R,ugm-3,8,R,ugm-3 (Ref.eq)
02-07-2025,24:00:00,52.5,R,ugm-3,,,
"""
EPA = (
    "State Code,County Code,Site Num,Latitude,Longitude,Parameter Name,Date Local,Time Local,Date GMT,"
    "Time GMT,Sample Measurement,Units of Measure,State Name\n"
    "06,037,0002,34.1,-117.9,Ozone,2025-07-01,16:00,2025-07-02,00:00,0.04,Parts per million,California\n"
    "06,059,0002,33.8,-117.9,Ozone,2025-07-01,17:00,2025-07-02,01:00,0.02,Parts per million,California\n"
)
EPA_OPTIONS = (
    "--id 'State Code' --id 'County Code' --id 'Site Num' --lat Latitude --lon Longitude "
    "--ozone 'Sample Measurement'"
)


def test_uk_airs_day_ends_at_24(tmp_path):
    options = "--position 50,5 --id-in-name a --ozone Ozone --time Date --time time"
    run(tmp_path, {"a.csv": UK_AIR}, f"{options} --time-format '%d-%m-%Y %H:%M'")
    assert imported(tmp_path) == [("a", "01 23:00", 50.5), ("a", "02 00:00", 51.5), ("a", "03 00:00", 52.5)]


@pytest.mark.parametrize(
    "times",
    ["--time 'Date GMT' --time 'Time GMT'", "--time 'Date Local' --time 'Time Local' --timezone Etc/GMT+8"],
)
def test_the_epas_sites_and_hours_are_joined(tmp_path, times):
    run(tmp_path, {"a.csv": EPA}, f"{EPA_OPTIONS} {times}")
    assert imported(tmp_path) == [("06-037-0002", "02 00:00", 79.81), ("06-059-0002", "02 01:00", 39.91)]


@pytest.mark.parametrize(
    ("times", "words"),
    [
        ("--time 'Date Local' --time 'Time Local'", "may be local"),
        ("--time 'Date Local' --time 'Time GMT'", "different zones"),
        ("--time 'Date GMT'", "only dates.*give --time 'Date GMT' --time 'Time GMT'"),
        ("--time 'Time GMT'", "Repeat --time"),
    ],
)
def test_the_wrong_columns_of_times_are_refused(tmp_path, times, words):
    with pytest.raises(InputError, match=words):
        run(tmp_path, {"a.csv": EPA}, f"{EPA_OPTIONS} {times}")


@pytest.mark.parametrize(
    ("heads", "cells", "pattern"),
    [
        ("date,time", "2025-07-01,1:00", ""),
        ("date,time", "2025-07-01 00:00:00,01:00:00", ""),
        ("date,time", "2025/7/1,03:00+02:00", ""),
        ("date,time", "7/1/2025,1:00 AM", "%m/%d/%Y %I:%M %p"),
        ("date,hour", "2025-07-01,100", "%Y-%m-%d %H%M"),
        ("date,Uhrzeit", "01.07.2025,01:00", "%d.%m.%Y %H:%M"),
        ("year,month,day,hour", "2025,7,1,1", "%Y %m %d %H"),
    ],
)
def test_a_time_of_day_is_joined_to_its_date_and_never_left_out(tmp_path, heads, cells, pattern):
    def options(names, pattern):
        times = " ".join(f"--time {name}" for name in names)
        return f"{ALONE} {times} {f'--time-format {shlex.quote(pattern)}' if pattern else ''}"

    files, (*dates, clock) = {"a.csv": f"{heads},pm\n{cells},9\n"}, heads.split(",")
    with pytest.raises(InputError, match=f"only dates, and '{clock}' may have the time"):
        run(tmp_path, files, options(dates, " ".join(pattern.split()[: len(dates)])))
    run(tmp_path, files, options([*dates, clock], pattern))
    assert imported(tmp_path) == [("a", "01 01:00", 9)]


@pytest.mark.parametrize("day", [date(2025, 7, 1), datetime(2025, 7, 1)])
def test_a_parquet_files_date_and_time_are_joined(tmp_path, day):
    pq.write_table(pa.table({"date": [day], "time": [time(3, 30)], "pm": [9]}), tmp_path / "a.parquet")
    run(tmp_path, {}, f"{tmp_path}/a.parquet {ALONE} --time date --time time --timezone Europe/Berlin")
    assert imported(tmp_path) == [("a", "01 01:30", 9)]


def test_a_date_with_no_time_is_not_midnight(tmp_path):
    with pytest.raises(InputError, match="row 3: time is empty"):
        files = {"a.csv": "date,time,pm\n2025-07-01,01:00,9\n2025-07-01,,8\n"}
        run(tmp_path, files, f"{ALONE} --time date --time time")


def test_daily_values_may_have_other_times_beside_them(tmp_path):
    run(tmp_path, {"a.csv": "time,pm,1st Max Hour,sunrise,hour\n2025-07-01,9,14,04:50,0\n"}, ALONE)
    assert imported(tmp_path) == [("a", "01 00:00", 9)]
