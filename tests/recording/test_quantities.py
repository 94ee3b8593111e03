"""Files with a row for each quantity, and `--where`."""

import re
from contextlib import suppress

import pyarrow.parquet as pq
import pytest

from tests.recording.importing import run
from vicinal.core.errors import InputError
from vicinal.core.hints.headings import unit_column


def table(column, cells):
    rows = "".join(f"box,50,4,2025-06-16T{hour:02}:00,{cell},{10 + hour}\n" for hour, cell in cells.items())
    return f"sensor_id,lat,lon,time,{column},Value\n{rows}"


def values(folder):
    return [
        (row.get("kind"), row["value"]) for row in pq.read_table(folder / "out/readings.parquet").to_pylist()
    ]


@pytest.mark.parametrize(
    ("column", "cells", "kinds"),
    [
        ("AirPollutant", ["PM2.5", "PM10"], ["pm25", "pm10"]),
        ("unit", ["°C", "µg/m³"], ["temperature", "pm25"]),
    ],
)
def test_kinds_that_share_a_column_take_only_their_own_rows(tmp_path, column, cells, kinds):
    run(tmp_path, {"a.csv": table(column, dict(enumerate(cells)))}, " ".join(f"--{k} Value" for k in kinds))
    assert values(tmp_path) == [(kinds[0], 10), (kinds[1], 11)]


@pytest.mark.parametrize(("column", "cell"), [("unit", "µg/m³"), ("Pollutant", "6001"), ("note", "")])
def test_a_row_that_may_be_either_kinds_is_refused(tmp_path, column, cell):
    with pytest.raises(InputError, match="pm25 or pm10"):
        run(tmp_path, {"a.csv": table(column, {0: cell})}, "--pm25 Value --pm10 Value")


@pytest.mark.parametrize("column", ["Pollutant", "Parameter Name", "phenomenon"])
@pytest.mark.parametrize("cells", [["6001", "7"], ["PM2.5", "O3"], ["O3", "O3"]])
def test_another_quantity_is_refused_in_whichever_file(tmp_path, column, cells):
    with pytest.raises(InputError, match=f"is '?.*{cells[1]}"):
        run(
            tmp_path,
            {f"{at}.csv": table(column, {at: cell}) for at, cell in enumerate(cells)},
            "--pm25 Value",
        )


@pytest.mark.parametrize("column", ["type", "sensor_type", "formula"])
def test_a_vague_column_counts_where_it_plainly_names_a_quantity(tmp_path, column):
    with pytest.raises(InputError, match="different quantities"):
        run(tmp_path, {"a.csv": table(column, {0: "PM25", 1: "NO2"})}, "--pm25 Value")
    run(tmp_path, {"a.csv": table(column, {0: "SDS011", 1: "Train station"})}, "--pm25 Value")


@pytest.mark.parametrize("name", ["bc", "Nitric oxide (NO)", "Nitrogen oxides as nitrogen dioxide"])
def test_a_row_of_a_third_quantity_is_not_given_to_a_kind_by_its_unit(tmp_path, name):
    files = {"a.csv": table("parameter,unit", {0: f"{name},ppb", 1: "temperature,C"})}
    with pytest.raises(InputError, match=name[:6]):
        run(tmp_path, files, "--no2 Value --temperature Value")


def test_where_takes_any_of_one_columns_values(tmp_path):
    files = {"a.csv": table("Validity", {0: 1, 1: 2, 2: -1})}
    assert "left out 1 rows" in run(tmp_path, files, "--pm25 Value --where Validity=1 --where validity=2")
    assert values(tmp_path) == [(None, 10), (None, 11)]


@pytest.mark.parametrize(
    ("column", "cells"),
    [
        ("measurement", ["PM2.5", "Nitrogen dioxide"]),
        ("_field", ["pm25", "temp_f"]),
        ("sensor", ["PM2.5 (ug/m3)", "Humidity (%)"]),
    ],
)
def test_a_quantity_may_be_written_out_or_have_its_unit(tmp_path, column, cells):
    with pytest.raises(InputError, match="different quantities"):
        run(tmp_path, {"a.csv": table(column, dict(enumerate(cells)))}, "--pm25 Value")


@pytest.mark.parametrize(
    ("kind", "heading", "column", "cell", "wanted"),
    [
        ("temperature", "temperature", "temp_unit", "F", -12.2),
        ("temperature", "Temperature", "TemperatureUnit", "F", -12.2),
        ("ozone", "ozone", "o3_unit", "ppb", 20),
        ("ozone", "Value", "ReportingUnits", "PPB", 20),
        ("ozone", "Value", "UnitName", "ppb", 20),
        ("ozone", "O3_parts_per_billion", "note", "", 20),
        ("temperature", "Temperature_(deg._C)", "note", "", 10),
        ("pm25", "PM2.5_(OPC-N3)", "note", "", 10),
        ("noise", "Noise_(LAeq_dB)", "note", "", 10),
        ("pm25", "Value", "State Name", "CO", 10),
    ],
)
def test_a_unit_is_found_under_any_usual_heading(tmp_path, kind, heading, column, cell, wanted):
    run(tmp_path, {"a.csv": table(column, {0: cell}).replace("Value", heading)}, f"--{kind} {heading}")
    assert values(tmp_path)[0][1] == pytest.approx(wanted, abs=0.1)


@pytest.mark.parametrize("again", ["{}", "{}.{}", "{}_{}", "{}{}", "{}...{}"])
@pytest.mark.parametrize("group", ["* unit", "* status unit", "* unit status", "* *_flag units", "unit *"])
def test_repeated_columns_of_units_go_with_their_own_values(group, again):
    others = ["carbon_monoxide", "so2", "no2", "pm10", "o3", "nox", "co"]
    for quantities in ([*others[:at], "pm2.5", *others[at:end]] for end in (1, 7) for at in range(end + 1)):
        names = ["lon"] + [
            name.replace("*", quantity) if "*" in name or not count else again.format(name, count)
            for count, quantity in enumerate(quantities)
            for name in group.split()
        ]
        units = [at for at, name in enumerate(names) if name.startswith("unit")]
        assert unit_column(names, "pm2.5", kind="pm25").position == units[quantities.index("pm2.5")], names


@pytest.mark.parametrize(
    ("names", "values", "wanted"),
    [
        ("benzene unit o3 unit.1 toluene unit.2", "o3", 3),
        ("value1 value2 unit1 unit2", "value2", 3),
        ("value_1 value_2 unit_1 unit_2", "value_1", 2),
        ("o3 no2 unit", "o3", 2),
        ("no2 unit no unit2", "no2", 1),
        ("created_at unit no2 unit o3", "o3", 3),
        ("time parameter unit uom value", "value", 3),
        ("no2 method_id unit o3 method_id unit notes", "o3", 5),
        ("no2 unit so2 unit.1 o3", "o3", None),
        ("value value2 unit2", "value", None),
    ],
)
def test_no_values_take_the_unit_of_others(names, values, wanted):
    assert (unit_column(names.split(), values, kind="ozone") or [None])[0] == wanted


@pytest.mark.parametrize(
    ("text", "options", "wanted"),
    [
        ("Time_GMT-05:00,t\n2025-01-01 10:00,4", "--time Time_GMT-05:00", (15, 4)),
        ("Time(UTC+2),t\n2025-01-01 10:00,4", "--time Time(UTC+2) --timezone Europe/Athens", (8, 4)),
        ("time_utc,t\n2025-01-01 10:00,4", "--time time_utc --timezone America/Denver", "heading says UTC"),
        ("time_utc,timezone,t\n2025-01-01 10:00,MST,4", "--time time_utc", (10, 4)),
        ("time,utc_offset,t\n2025-01-01 10:00,-07:00,4", "", "'utc_offset' it may be local"),
        ("time,timezone,t\n2025-01-01 10:00,MST,4", "--timezone UTC", (10, 4)),
        ("time,timezone,t\n2025-01-01T10:00-07:00,MST,4", "", (17, 4)),
        ("time,timezone,t\n1735725600,MST,4", "", (10, 4)),
        ("time_GMT/BST,t\n2025-07-01 10:00,4", "--time time_GMT/BST", "may be local"),
        ("time_GMT/BST,t\n2025-07-01 10:00,4", "--time time_GMT/BST --timezone Europe/London", (9, 4)),
        ("site,time,t\n,UTC,degF\na,2025-01-01 10:00,41", "--where site=a", (10, 5)),
        ("UTC,°F\ntime,t\n2025-01-01 10:00,41", "", (10, 5)),
        ("Dew point unit,°F\ntime,t\n2025-01-01 10:00,41", "--celsius", (10, 41)),
        ("time,dew,t,unit,unit.1\n2025-01-01 10:00,1,41,°C,°F", "", "two columns of units"),
        ("Dew point,°F\ntime,t,dew\n2025-01-01 10:00,41,3", "--celsius", (10, 41)),
        ("time,x,unit,t,unit,y\n2025-01-01 10:00,1,°F,41,°F,2", "", (10, 5)),
        ("time,x,unit,t,unit,y\n2025-01-01 10:00,1,°F,41,°C,2", "", "two columns of units"),
        *(
            (f"{name},t\n2025-01-01 10:00,4", f"--time {name} {option}", wanted)
            for name in ("Time..GMT.05.00", "t(UTC–5)", "t(UTC+5.5)", "t(Etc/GMT+5)", "t(America/Lima)")
            for option, wanted in (("", "may be local"), ("--timezone America/Lima", (15, 4)))
        ),
        *(
            (f"{name},t\n2025-01-01 10:00,4", f"--time {name}", wanted)
            for names, wanted in (
                (
                    "t(US/Eastern) t(ET) t[Seoul] t(Ortszeit) t(+2) time_KST time_eastern t+02:00",
                    "may be local",
                ),
                ("t(+02:00) t[+0200]", (8, 4)),
                ("t(yyyy-mm-dd_hh:mm) t(ISO8601) t(hour_ending) t(Z) created_at Zeitstempel", (10, 4)),
            )
            for name in names.split()
        ),
        ("time,t\nUTC+02:00,°C\n2025-01-01 10:00,4", "", (8, 4)),
        ("t(UTC+2),t\nUnits,°C\n2025-01-01 10:00,4", "--time t(UTC+2)", (8, 4)),
        ("local,°C\ntime,t\n2025-01-01 10:00,4", "", "may be local"),
        *(
            (f"{name},t\n2025-07-01 10:00,4", f"--time {name} {option}", wanted)
            for names, outcomes in (
                (
                    "t(UTC+01:00_standard_time) t(UTC+1_no_DST) Local_standard_time(GMT+1)",
                    [("", (9, 4)), ("--timezone Europe/Berlin", "drop --timezone")],
                ),
                (
                    "t(UTC+01:00)_W._Europe_Standard_Time t(UTC+01:00_Berlin)",
                    [("", "may be local"), ("--timezone Europe/Berlin", (8, 4))],
                ),
            )
            for name in names.split()
            for option, wanted in outcomes
        ),
        (",°F\ntime,t,note\n2025-01-01 10:00,41,x", "", (10, 5)),
        ("UTC,F,\ntime,t\n2025-01-01 10:00,41", "", (10, 5)),
        ("time,t\n,F\n2025-01-01 10:00,41", "", (10, 5)),
        *(
            (f"{title}\ntime,t\n2025-01-01 10:00,41", option, wanted)
            for title in ("Sensor,F", "Unit: F")
            for option, wanted in (("", "may or may not"), ("--celsius", (10, 41)))
        ),
        *(
            (f"{title}\ntime,t\n2025-01-01 10:00,41", "", (10, 41))
            for title in ("Site,Kelvin Way", "Readings at Kelvin Way")
        ),
        *(
            (f"{title}\ntime,t\n2025-01-01 10:00,41", "", (10, 41))
            for title in (
                "State,PA",
                "Temperature (°C) and humidity (%)",
                "Temperature (°C),Humidity (%)",
                "Site,Temple Street AQI",
                "At,53.1°N",
                "Capteur,n°3",
                ",gases in ug/m3",
                "Limit,50 ppb",
                ",Air (°C)",
            )
        ),
        ("Limit,50,°F\ntime,x,t,y\n2025-01-01 10:00,1,41,1", "--celsius", (10, 41)),
        *(
            (f",{unit}\ntime,t\n2025-01-01 10:00,41", "", "cannot be converted")
            for unit in ("AQI", "dB(C)", "0.1 °C", "pcs/0.1L")
        ),
        ("time,battery,lon,unit,dew,unit,t\n2025-01-01 10:00,3,5,°C,1,°F,41", "", (10, 5)),
        ("time,battery,lon,unit,t,unit,dew\n2025-01-01 10:00,3,5,°F,41,°C,1", "", "two columns of units"),
        ("window_time,unit,t,unit,dew\n2025-01-01 10:00,°F,41,°C,1", "--time window_time", (10, 5)),
        ("time,x,y,t,unit,unit,unit\n2025-01-01 10:00,1,1,41,°C,°C,°F", "", "two columns of units"),
        ("time,unit,unit,t,dew\n2025-01-01 10:00,°F,°C,41,1", "", "two columns of units"),
        ("time,t\n2025-01-01 09:00,F\n2025-01-01 10:00,41", "", (10, 41)),
        ("time,Temp...F.\n2025-01-01 10:00,41", "--temperature Temp...F.", (10, 5)),
        ("time,sensor_f\n2025-01-01 10:00,21", "--temperature sensor_f", (10, 21)),
    ],
)
def test_a_zone_or_unit_by_the_headings_is_honoured_or_refused(tmp_path, text, options, wanted):
    given = tmp_path, {"a.csv": text + "\n"}, f"--position 50,5 --id-in-name a --temperature t {options}"
    if isinstance(wanted, str):
        with pytest.raises(InputError, match=wanted):
            run(*given)
    else:
        run(*given)
        [row] = pq.read_table(tmp_path / "out/readings.parquet").to_pylist()
        assert (row["time"].hour, row["value"]) == wanted


@pytest.mark.parametrize("form", ["{},{}\ntime,x", "time,x\n{},{}"], ids=["above", "below"])
@pytest.mark.parametrize("first", ["", "Units", "yyyy-mm-dd hh:mm", "UTC+00:00"])
@pytest.mark.parametrize(
    ("kind", "cells", "wanted"),
    [
        ("temperature", "°F avg;Avg °F;Â°F;Temp (°F);F avg;Deg F max", 5),
        ("ozone", "ppb vol;in ppb;O3 ppb;ppb dry", 81.8),
        ("pm25", "PM2.5 (µg/m³);Âµg/mÂ³;ug/m3 hourly mean", 41),
        ("pm25", "AQI;AQI (US);US EPA AQI;#/cm3;1/cm3;ppm vol;ug/m3 x10;roughly mg/m3", None),
    ],
)
def test_a_row_of_units_may_have_further_words(tmp_path, form, first, kind, cells, wanted):
    for at, cell in enumerate(cells.split(";")):
        (folder := tmp_path / str(at)).mkdir()
        files = {"a.csv": form.format(first, cell) + "\n2025-01-01 10:00,41\n"}
        given = folder, files, f"--position 50,5 --id-in-name a --{kind} x"
        if wanted is None:
            with pytest.raises(InputError, match="cannot be converted"):
                run(*given)
        else:
            run(*given)
            assert values(folder)[0][1] == pytest.approx(wanted, abs=0.1), cell


@pytest.mark.parametrize(
    ("title", "wanted"),
    [
        *(
            (title, [19, 20, 10])
            for title in ("Units,ppb", "Units: ppb", "Unit of measure,ppb", "Unit,ppb,,\nStation,Quay,,")
        ),
        *(
            (title, [10, 20, 10])
            for title in ("O3 units,ppb", "Ozone (ppb)\n", "Units,,ppb,\nInstrument,A,B,C", "Units,,ppb")
        ),
        *(
            (title, [10, 10, 10])
            for title in (
                "CO units,ppm",
                "H2S in ppm",
                "PM2.5 and AQI",
                "PM2.5 fine fraction",
                "Particle fraction,PM2.5",
                "Units,µg/m³",
                "Ozone limit,50 ppb",
                "Report,Daily AQI summary",
            )
        ),
        *(
            (title, None)
            for title in (
                "Units,ppb,,",
                "Note,All gases in ppb",
                "Benzene,ppb",
                "PM2.5,AQI",
                "Units,ppb\nUnits,ppm\n",
            )
        ),
    ],
)
def test_a_titles_unit_applies_to_the_kinds_that_it_fits_or_names(tmp_path, title, wanted):
    files = {"a.csv": f"{title}\ntime,a,b,c\n2025-01-01 10:00,10,10,10\n"}
    given = tmp_path, files, "--position 50,5 --id-in-name a --no2 a --ozone b --pm25 c"
    if wanted is None:
        with pytest.raises(InputError, match="may or may not"):
            run(*given)
    else:
        doubted = ["pm25", "no2", "ozone"] if re.search("AQI|fraction", title) else []
        if re.search("O3|Ozone|H2S|Units,,", title):
            doubted = ["no2", "ozone"] if wanted[1] == 10 else ["no2"]
        if doubted:
            with pytest.raises(InputError, match=f"--unit {doubted[0]}=UNIT"):
                run(*given)
        run(tmp_path, files, " ".join([given[2], *(f"--unit {kind}=ug/m3" for kind in doubted)]))
        assert [round(dict(values(tmp_path))[kind]) for kind in ("no2", "ozone", "pm25")] == wanted


@pytest.mark.parametrize(
    "title",
    [
        "Site,Quay Street,Units,ppb",
        "Parameter,NO2,ppb",
        "Units,ppb,hourly mean",
        "1-hour NO2 in ppb",
        "NO2 in ppb exported 2025-06-17 09:30",
        "Units: ppb (limit 100 ppb)",
        "All data in ppb",
        "NO2 concentration in parts per billion",
        "Units,Imperial",
    ],
)
def test_a_title_of_any_shape_is_honoured_or_refused(tmp_path, title):
    files = {"a.csv": f"{title}\ntime,sensor_id,lat,lon,x\n2025-01-01 10:00,a,50,5,41\n"}
    kind, wanted = ("temperature", 5) if "Imperial" in title else ("no2", 78)
    with suppress(InputError):
        run(tmp_path, files, f"--{kind} x")
        assert round(values(tmp_path)[0][1]) == wanted
        return
    with pytest.raises(InputError, match="may or may not"):
        run(tmp_path, files, f"--{kind} x")


def test_other_kinds_rows_are_not_called_missing(tmp_path):
    files = {"a.csv": table("parameter", {0: "pm25", 1: "no2", 2: "no2"}).replace(",12\n", ",\n")}
    assert "1 cells were empty" in run(tmp_path, files, "--pm25 Value --no2 Value")


def history(*entities):
    rows = (f"{entity},{10 + at},2025-06-16T10:0{at}:00Z\n" for at, entity in enumerate(entities))
    return {"a.csv": "entity_id,state,last_changed\n" + "".join(rows)}


@pytest.mark.parametrize("ids", ["--id entity_id", "--id-in-name a"])
@pytest.mark.parametrize(
    "other", ["sensor.hall_humidity", "sensor.pm2_5_monitor_temperature_2", "sensor.hall_pm_10", "sensor.co2"]
)
def test_an_id_that_names_another_quantity_is_refused_until_rows_are_chosen(tmp_path, ids, other):
    files, options = history("sensor.hall_pm2_5", other), f"{ids} --time last_changed --position 50,5"
    with pytest.raises(InputError, match=f"row 3: by its entity_id '{other}' it measures .* and not pm25"):
        run(tmp_path, files, f"{options} --pm25 state")
    run(tmp_path, files, f"{options} --pm25 state --where entity_id=sensor.hall_pm2_5")
    assert values(tmp_path) == [(None, 10)]


def test_ids_that_name_their_quantities_tell_the_kinds_apart(tmp_path):
    options = "--id-in-name a --time last_changed --position 50,5 --pm25 state --humidity state"
    run(tmp_path, history("sensor.hall_pm2_5", "sensor.hall_humidity"), options)
    assert values(tmp_path) == [("pm25", 10), ("humidity", 11)]


@pytest.mark.parametrize("name", ["CO-12", "Site No 2", "Temple Street", "Windsor", "Humboldt"])
def test_an_id_that_only_looks_like_a_quantity_is_an_id(tmp_path, name):
    run(tmp_path, history(name), "--id entity_id --time last_changed --position 50,5 --pm25 state")
    assert values(tmp_path) == [(None, 10)]
