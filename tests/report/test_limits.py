import pytest

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds, KindSpec
from vicinal.report.limits import Limit, default_limits, read_limits
from vicinal.report.tables import limits_table
from vicinal.schema.csv import csv_head, csv_rows


def read(tmp_path, data):
    (path := tmp_path / "limits.csv").write_bytes(data)
    return read_limits(path, DEFAULT_KINDS)


def test_the_table_that_a_report_writes_reads_back_the_same(tmp_path):
    limits = [*default_limits(DEFAULT_KINDS), Limit("=ours", "temperature", "°C", "hour", -2.5, 0)]
    table = limits_table(limits)
    assert read(tmp_path, csv_head(table.schema) + csv_rows(table)) == limits and len(limits) == 16


@pytest.mark.parametrize(("encoding", "unit"), [("utf-8-sig", "ug/m3"), ("cp1252", "µg/m³"), ("utf-16", "")])
def test_a_table_as_a_european_spreadsheet_saves_it(tmp_path, encoding, unit):
    text = f"Our limits\r\nName;Kind;Unit;Statistic;Limit\r\nSanté;PM2.5;{unit};Mean;5,5\r\n;;;;\r\n"
    assert read(tmp_path, text.encode(encoding)) == [Limit("Santé", "pm25", "µg/m³", "mean", 5.5, None)]


def test_no_default_applies_to_a_kind_in_another_unit():
    assert default_limits(Kinds((KindSpec(6, "no2", "ppb", 0, 1000),))) == []


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("b,dust,,day,25,", "'dust' is not one of"),
        ("b,pm25,,week,25,", "statistic must be one of"),
        ("b,pm25,,lden,25,", "for sound levels"),
        ("b,no2,ppb,day,25,", "convert the limit"),
        ("b,pm25,,day,high,", "limit must be a number"),
        ("b,pm25,,day,25,1.5", "whole number"),
        ("b,pm25,,mean,25,3", "leave allowed empty"),
        (",pm25,,day,25,", "a name"),
        ("a,pm25,,day,35,", "already has a limit"),
    ],
)
def test_a_limit_that_makes_no_sense_is_named_by_its_row(tmp_path, row, message):
    with pytest.raises(InputError, match=f"row 3: .*{message}"):
        read(tmp_path, f"name,kind,unit,statistic,limit,allowed\na,pm25,,day,25,\n{row}\n".encode())
