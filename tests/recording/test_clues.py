"""`import` refuses a file that hints at another unit, zone or time, until an option settles it."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.recording.importing import imported, run
from vicinal.core.errors import InputError
from vicinal.recording.tables import batches

ALONE = "--position 50,5 --id-in-name a"
ROW = "2025-07-01 10:00,41"


@pytest.mark.parametrize(
    "text",
    [
        *(
            f"{title}\ntime,t\n{ROW}"
            for title in (
                "Time zone,Europe/Berlin",
                "Time zone: Berlin",
                "# timezone = +2",
                "Station,Quay,TZ,2",
                "All times are in CEST",
                "Times are local",
                "Zeitzone;MESZ",
                "Logger 7,GMT+02:00",
                "Offset,+02:00",
                "Hours from UTC,+2",
                "Zeitzone: Berlin",
                "Times in CAT",
                "Exported 2025-07-02T09:30+02:00",
                "latitude,utc_offset_seconds,elevation\n52.5,7200,38\n",
            )
        ),
        f"time,t,tz\n{ROW},Berlin",
        f"time,t,note\n{ROW},Europe/Berlin",
        f"time,t,clock\n{ROW},CEST",
        f"time,t,offset\n{ROW},+02:00",
        f"time,t,time_utc\n{ROW},2025-07-01 08:00",
        f"time,t,received\n{ROW},2025-07-01T10:00:07+02:00",
    ],
)
def test_a_hint_of_a_zone_anywhere_needs_the_option_unless_the_times_have_offsets(tmp_path, text):
    options = f"{ALONE} --temperature t"
    with pytest.raises(InputError, match="may be local; give --timezone"):
        run(tmp_path, {"a.csv": text}, options)
    for name, written, option in (
        ("named", text, "--timezone Europe/Berlin"),
        ("offset", text.replace(ROW, "2025-07-01T08:00Z,41"), ""),
    ):
        assert "taken as UTC" not in run(tmp_path / name, {"a.csv": written}, f"{options} {option}")
        assert imported(tmp_path / name) == [("a", "01 08:00", 41)]


@pytest.mark.parametrize(
    "text",
    [
        f"time,t\n{ROW}",
        f"All Data GMT hour ending\ntime,t\n{ROW}",
        f"Time zone,UTC\ntime,t\n{ROW}",
        f"latitude,utc_offset_seconds,timezone,timezone_abbreviation\n52.5,0,GMT,GMT\n\ntime,t\n{ROW}",
        f"time,t,timezone\n{ROW},UTC",
        f"time,t,Local authority,Site name,State,battery,status\n{ROW},Fife,Central Park 2,CT,3.7,V",
    ],
)
def test_with_no_hint_it_says_what_it_assumed(tmp_path, text):
    said = run(tmp_path, {"a.csv": text}, f"{ALONE} --temperature t")
    assert "taken as UTC" in said and "temperature, so it is taken as °C" in said
    assert imported(tmp_path) == [("a", "01 10:00", 41)]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.csv", f"time,t,symbol\n{ROW},°F"),
        ("a.csv", f"time,t,fahrenheit\n{ROW},true"),
        ("a.csv", f"time,t,metric\n{ROW},0"),
        ("a.csv", f"time,t,system\n{ROW},imperial"),
        ("a.csv", f"time,t,unit_code\n{ROW},3"),
        ("a.csv", f"time,t,dewpoint_f\n{ROW},30"),
        ("a.csv", f"Scale,F\ntime,t\n{ROW}"),
        ("a.csv", f"# metric: false\ntime,t\n{ROW}"),
        ("a.csv", f"station,usUnits,model\nQuay,1,Vue\ntime,t\n{ROW}"),
        ("a.csv", f"time,t,unit\n{ROW},\n{ROW},°F"),
        ("a.csv", f"Units: English\ntime,t\n{ROW}"),
        ("a_fahrenheit.csv", f"time,t\n{ROW}"),
    ],
)
def test_a_hint_of_a_unit_anywhere_needs_the_option(tmp_path, name, text):
    with pytest.raises(InputError, match="may or may not be in °C; give its unit with --fahrenheit"):
        run(tmp_path, {name: text}, f"{ALONE} --temperature t")
    assert "from °F to °C" in run(tmp_path, {name: text}, f"{ALONE} --temperature t --fahrenheit")
    assert {row[2] for row in imported(tmp_path)} == {5}


@pytest.mark.parametrize(
    ("kind", "title"),
    [
        ("temperature", "Temperature in tenths of degrees C"),
        ("temperature", "# T = Temperatuur (in 0.1 graden Celsius)"),
        ("pm25", "All values x10"),
        ("pm25", "Values are AQI"),
        ("noise", "Levels in dBC"),
    ],
)
def test_a_title_with_a_factor_or_a_unit_that_nothing_converts_is_refused(tmp_path, kind, title):
    with pytest.raises(InputError, match=r"by the title .* may or may not be in"):
        run(tmp_path, {"a.csv": f"{title}\ntime,x\n{ROW}"}, f"{ALONE} --{kind} x")


@pytest.mark.parametrize("name", ["a_CEST.csv", "a_local_time.csv", "a UTC+2.csv"])
def test_a_files_name_may_hint_at_a_zone(tmp_path, name):
    with pytest.raises(InputError, match=r"by its name .* it may be local"):
        run(tmp_path, {name: f"time,x\n{ROW}"}, f"{ALONE} --pm25 x")


def test_a_hint_far_down_a_file_counts_unless_its_row_is_left_out(tmp_path, monkeypatch):
    monkeypatch.setattr(batches, "BATCH_BYTES", 1000)
    rows = [f"{1750032000 + 60 * at},10,{'ppb' if at == 299 else 'ok'}" for at in range(300)]
    files = {"a.csv": "\n".join(["time,o3,note", *rows])}
    with pytest.raises(InputError, match=r"'ppb' in the column 'note'.*--unit ozone=UNIT"):
        run(tmp_path, files, f"{ALONE} --ozone o3")
    run(tmp_path / "some", files, f"{ALONE} --ozone o3 --where note=ok")
    run(tmp_path / "all", files, f"{ALONE} --ozone o3 --unit o3=ppb")
    assert [{row[2] for row in imported(tmp_path / each)} for each in ("some", "all")] == [{10}, {19.95}]


@pytest.mark.parametrize(("key", "words"), [("unit", "may or may not"), ("timezone", "may be local")])
def test_a_parquet_files_metadata_is_a_title(tmp_path, key, words):
    value = pa.field("t", pa.float64(), metadata={key: "degF"})
    schema = pa.schema([("time", pa.timestamp("s")), value, ("tags", pa.list_(pa.int8()))])
    pq.write_table(pa.table([[0], [41], [[1]]], schema=schema), tmp_path / "a.parquet")
    with pytest.raises(InputError, match=words):
        run(tmp_path, {}, f"{tmp_path}/a.parquet {ALONE} --temperature t {'--celsius' * (key != 'unit')}")


def test_weewx_gives_each_rows_system_of_units(tmp_path):
    text = "dateTime,usUnits,outTemp,outHumidity\n1751364000,1,50,40\n1751364300,16,10,40\n"
    options = f"{ALONE} --time dateTime --temperature outTemp --humidity outHumidity"
    run(tmp_path, {"a.csv": text}, options)
    assert [row[2] for row in imported(tmp_path)] == [10, 10, 40, 40]
    with pytest.raises(InputError, match="row 3: temperature cannot be converted from '2'"):
        run(tmp_path / "unknown", {"a.csv": text.replace(",16,", ",2,")}, options)


@pytest.mark.parametrize(
    ("option", "words"),
    [
        ("--unit ozone", "KIND=UNIT"),
        ("--unit ozone=dB", "cannot be converted"),
        ("--unit no2=ppb", "name its column too"),
        ("--unit ozone=ppb --unit o3=ppm", "two units"),
        ("--unit ozone=ppm", "the file gives the unit 'ppb'; drop --unit"),
    ],
)
def test_a_wrong_option_for_a_unit_is_refused(tmp_path, option, words):
    with pytest.raises(InputError, match=words):
        run(tmp_path, {"a.csv": f"time,o3_ppb\n{ROW}"}, f"{ALONE} --ozone o3_ppb {option}")


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(("cell", "other"), [("12,1", 51.478), ("12,1", 7.5), ("+0012,1", 7)])
def test_a_number_with_a_code_is_not_taken_for_a_decimal(tmp_path, suffix, cell, other):
    (tmp_path / "a.csv").write_text(f'time,TMP,other\n2025-07-01 10:00,"{cell}",{other}\n')
    table = pa.table({"time": ["2025-07-01 10:00"], "TMP": [cell], "other": [other]})
    pq.write_table(table, tmp_path / "a.parquet")
    options = f"{tmp_path}/a.{suffix} {ALONE} --temperature TMP"
    with pytest.raises(InputError, match=r"row \d: TMP '.*12,1' may be two fields.*--decimal-comma"):
        run(tmp_path, {}, options)
    run(tmp_path, {}, f"{options} --decimal-comma")
    assert imported(tmp_path)[0][2] == 12.1


def test_decimal_commas_need_no_option_where_no_column_has_points(tmp_path):
    run(
        tmp_path,
        {"a.csv": "time;t;wind;day\n2025-07-01 10:00;12,1;0,5;01.07.2025"},
        f"{ALONE} --temperature t",
    )
    assert imported(tmp_path)[0][2] == 12.1


@pytest.mark.parametrize(
    ("name", "text"),
    [
        *(
            ("a.csv", f"{title}\ntime,t\n{ROW}")
            for title in (
                "Kelvin Way station",
                "Central Park station",
                "Local authority: Camden",
                "West Street",
                "Time series for London Bloomsbury",
                "Low Emission Zone Berlin",
                "Firmware 0.1",
                "Units: SI",
                "# https://example.org/us/data",
            )
        ),
        ("a.csv", f"time,t,season,wind_dir,firmware\n{ROW},summer,WEST,1.2F"),
        ("a.csv", f"time,t,indoor\n{ROW},F\n{ROW},T"),
        ("a.csv", f"time,t,epoch,dst\n{ROW},1751364000,0"),
        ("a_central.csv", f"time,t\n{ROW}"),
    ],
)
def test_an_everyday_word_or_a_flag_is_no_hint(tmp_path, name, text):
    run(tmp_path, {name: text}, f"{ALONE} --temperature t")
    assert imported(tmp_path)[0] == ("a", "01 10:00", 41)


@pytest.mark.parametrize(
    ("name", "text"),
    [
        *(
            ("a.csv", f"{title}\ntime,t\n{ROW}")
            for title in ("Offset: +0200", "2 hours ahead of UTC", "Times in WITA", "Ortszeit", "DST applied")
        ),
        *(("a.csv", f"time,t,{key}\n{ROW},2") for key in ("station_timezone", "gmtoff", "time_offset")),
        *(
            ("a.csv", f"{title}\ntime,t\n{ROW}")
            for title in ("Data in Eastern Standard", "Daylight saving on")
        ),
        *(
            ("a.csv", f"time,t,{key}\n{ROW},{text}")
            for key, text in (("zone", "Eastern"), ("basis", "local"))
        ),
        ("a.csv", f"time,t,epoch\n{ROW},1751356800"),
        *(("a.csv", f"{key},t\n{ROW}") for key in ("timeCET", "time+2", "time_berlin")),
        *((name, f"time,t\n{ROW}") for name in ("a_cet.csv", "a_local.csv", "a_Europe_Berlin.csv")),
    ],
)
def test_a_slight_hint_of_a_zone_needs_the_option(tmp_path, name, text):
    options = f"{ALONE} --temperature t --time {text.splitlines()[-2].split(',')[0]}"
    with pytest.raises(InputError, match="may be local; give --timezone"):
        run(tmp_path, {name: text}, options)
    run(tmp_path, {name: text}, f"{options} --timezone Europe/Berlin")
    assert imported(tmp_path) == [("a", "01 08:00", 41)]


@pytest.mark.parametrize(
    ("title", "heading"),
    [
        ("US units\n", "t"),
        ("Unit system: US\n", "t"),
        ("", "AirTF_Avg"),
        ("", "temp_x10"),
        ("", "temp_x10_c"),
    ],
)
def test_a_slight_hint_of_a_unit_in_a_title_or_the_readings_heading_is_refused(tmp_path, title, heading):
    with pytest.raises(InputError, match="may or may not be in °C"):
        run(tmp_path, {"a.csv": f"{title}time,{heading}\n{ROW}"}, f"{ALONE} --temperature {heading}")


def test_daily_readings_whose_midnight_is_named_are_read_beside_another_time_of_day(tmp_path):
    text = "Date Local,Time Local,Time GMT,v\n2025-01-01,00:00,08:00,9"
    times = "--time 'Date Local' --time 'Time Local' --timezone Etc/GMT+8"
    run(tmp_path, {"a.csv": text}, f"{ALONE} --pm25 v {times}")
    assert imported(tmp_path) == [("a", "01 08:00", 9)]


@pytest.mark.parametrize(
    "text",
    [
        *(f"{title}\ntime,t\n{ROW}" for title in ("Time: Beijing", "Time,Japan", "All in New Zealand time")),
        f"time,t,basis\n{ROW},Beijing time",
        f"beijing_time,t\n{ROW}",
    ],
)
def test_a_time_that_is_named_after_a_country_or_its_capital_needs_the_option(tmp_path, text):
    options = f"{ALONE} --temperature t --time {text.splitlines()[-2].split(',')[0]}"
    with pytest.raises(InputError, match="may be local; give --timezone"):
        run(tmp_path, {"a.csv": text}, options)
    run(tmp_path, {"a.csv": text}, f"{options} --timezone Asia/Shanghai")
    assert imported(tmp_path) == [("a", "01 02:00", 41)]


@pytest.mark.parametrize(
    "text",
    [
        *(
            f"{title}\ntime,v\n{ROW}"
            for title in (
                "Beijing air",
                "China time series",
                "Real-time India",
                "Site: Ireland, time: UTC",
                "Time weighting,F",
            )
        ),
        f"time,v,abs_humidity (g/m3)\n{ROW},9",
        f"time,v,time_weighting\n{ROW},F",
        f"time,v,half\n{ROW},AM\n2025-07-01 12:00,5,PM",
        f"time,v,local_half\n{ROW},PM\n2025-07-01 22:00,5,AM",
        "time,v,local_half\n2025-07-01T10:00Z,41,PM",
    ],
)
@pytest.mark.parametrize("kind", ["pm25", "noise"])
def test_a_place_a_meters_speed_or_a_half_day_that_changes_nothing_is_no_hint(tmp_path, kind, text):
    run(tmp_path, {"a.csv": text}, f"{ALONE} --{kind} v")
    assert imported(tmp_path)[0] == ("a", "01 10:00", 41)


@pytest.mark.parametrize(
    ("text", "times", "wanted"),
    [
        ("time,t,half\n2025-07-01 9:00,41,PM", "--time time", "01 21:00"),
        ("time,t,half\n2025-07-01 12:30,41,am", "--time time", "01 00:30"),
        ("day,time,half,t\n2025-07-01,09:00,PM,41", "--time day --time time", "01 21:00"),
    ],
)
def test_a_column_of_am_and_pm_must_be_joined_to_hours_that_it_changes(tmp_path, text, times, wanted):
    options = f"{ALONE} --temperature t {times}"
    with pytest.raises(InputError, match=r"'half' says AM or PM.*--time 'half'"):
        run(tmp_path, {"a.csv": text}, options)
    run(tmp_path, {"a.csv": text}, f"{options} --time half --time-format '%Y-%m-%d %I:%M %p'")
    assert imported(tmp_path) == [("a", wanted, 41)]


@pytest.mark.parametrize("halves", [("AM", "PM", "NA"), ("AM", "PM", "noon"), ("a. m.", "p. m.", "p.\xa0m.")])
def test_a_stray_cell_or_a_space_does_not_hide_a_column_of_am_and_pm(tmp_path, halves):
    rows = "".join(f"2025-07-01 {9 + at}:00,41,{half}\n" for at, half in enumerate(halves))
    with pytest.raises(InputError, match="'half' says AM or PM"):
        run(tmp_path, {"a.csv": f"time,t,half\n{rows}"}, f"{ALONE} --temperature t")


def test_a_word_of_time_in_its_heading_does_not_hide_a_weighting(tmp_path):
    with pytest.raises(InputError, match="dB"):
        run(tmp_path, {"a.csv": f"time,v,time_weighted_unit\n{ROW},dBC"}, f"{ALONE} --noise v")
