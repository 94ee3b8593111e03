from zoneinfo import ZoneInfo

import pytest

from tests.recording.folders import START_S, write
from vicinal.core.errors import InputError
from vicinal.recording.periods import Outage, Phase, read_outages, read_phases
from vicinal.recording.sensors import read_sensors
from vicinal.recording.tables.times import parse_time_s


def outages(folder, line):
    write(folder, outages=f"target,id,start,end,late\n{line}\n")
    return read_outages(folder / "outages.csv", read_sensors(folder / "sensors.csv"))


@pytest.mark.parametrize(
    "text",
    [
        "2025-06-16T10:00:00Z",
        "2025-06-16 10:00:00",
        "2025-06-16 10:00:00.000 UTC",
        "2025-06-16T15:30+05:30",
        "20250616T120000+0200",
        "2025-06-16 12:00:00.0000000 +02:00",
        "2025-06-16 12:00:00.000000 GMT+02:00",
        "2025-06-16T10:00:00:000Z",
        "2025/6/16 9:00-01:00",
        str(START_S),
        f"{START_S}.0",
        f"{START_S}000",
        f"{START_S}000000000",
    ],
)
def test_spellings_of_one_time(text):
    assert parse_time_s(text) == START_S


@pytest.mark.parametrize(
    "text",
    [
        "06/07/2025 10:00",
        "45824.4167",
        "20250616100000",
        "",
        "0001-01-01",
        "2025-06-16 10.30",
        "2025-06-16T10:30,5",
        "2025-06-16+02:00",
        "2025-06-16 09:00:00.000000 PM +00:00",
        "2025-06-16 09:00:00.0000000 CEST UTC",
        "2025-06-16 09:00P+00:00",
        "2025-06-16 13:00-14:00",
    ],
)
def test_unclear_times_are_refused(text):
    with pytest.raises(InputError):
        parse_time_s(text)


def test_a_local_time_that_happens_twice_is_refused():
    london = ZoneInfo("Europe/London")
    assert parse_time_s("2025-06-16 11:00", london) == START_S
    with pytest.raises(InputError, match="clocks change"):
        parse_time_s("2025-10-26 01:30", london)


def test_outages_and_phases_as_a_spreadsheet_saves_them(tmp_path):
    line = "Gateway,01,2025-06-16 10:00,2025-06-16 10:01,TRUE"
    assert outages(tmp_path, line) == [Outage("gateway", "01", START_S, START_S + 60, True)]
    write(tmp_path, phases="\ufeffName;Start;End\r\n01;2025-06-16 10:00;2025-06-16 10:01\r\n;;\r\n")
    assert read_phases(tmp_path / "phases.csv") == [Phase("01", START_S, START_S + 60)]


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("district,Dock,2025-06-16,2025-06-17,true", "gateway or sensor"),
        ("sensor,7,2025-06-16,2025-06-17,true", "but '007' is"),
        ("gateway,03,2025-06-16,2025-06-17,true", "'03' is not in sensors.csv"),
        ("gateway,01,2025-06-17,2025-06-16,true", "before it starts"),
        ("gateway,01,2025-06-16,2025-06-17,maybe", "true or false"),
        ("gateway,01,16/06/2025,2025-06-17,true", "not a time"),
    ],
)
def test_a_wrong_outage_is_named_with_its_row(tmp_path, line, message):
    with pytest.raises(InputError, match=f"row 2: .*{message}"):
        outages(tmp_path, line)


def test_an_outage_whose_dates_are_run_together_is_refused(tmp_path):
    with pytest.raises(InputError, match="run together"):
        outages(tmp_path, "gateway,01,2025061610,2025061611,")
