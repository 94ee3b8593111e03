import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.recording.folders import HEADER, SENSORS, write
from tests.site.cities import vicinal
from vicinal.core.errors import InputError
from vicinal.core.settings.configuration import SensorCalibration
from vicinal.recording.list_columns import ListFormat
from vicinal.recording.sensors import city_of, read_sensor_list, read_sensors, write_sensors

SAVED_AS = {
    "plain": SENSORS,
    "excel": "\ufeff" + SENSORS.replace("\n", "\r\n") + ",,,,,\r\n\r\n",
    "old mac": SENSORS.replace("\n", "\r"),
    "european": "sep=;\n" + SENSORS.replace(",", ";").replace(".", ","),
    "tabs": SENSORS.replace(",", "\t"),
    "typed": "Sensors, June\n\nSensor ID, Gateway ID, District ID, KIND, Lat, Lon\n"
    + SENSORS.removeprefix(HEADER).replace(",", " , ").replace("pm25", "PM2.5"),
    "long names": SENSORS.replace("lat,lon", "Latitude,Longitude"),
    "qgis": SENSORS.replace("lat,lon", "Y,X"),
    "decomposed": SENSORS.replace("Î", "I\u0302", 1),
    "extra column": "".join(f'"a, note",{line},\n' for line in SENSORS.splitlines()),
}


@pytest.mark.parametrize("form", SAVED_AS)
def test_every_way_of_saving_gives_the_same_city(tmp_path, form):
    city = read_sensors(write(tmp_path, sensors=SAVED_AS[form]) / "sensors.csv")
    assert (city.sensor_ids, city.gateway_ids) == (["007", "b", "a"], ["01", "02"])
    assert [city.district_ids[i] for i in city.district] == ["Île", "Île", "Dock"]
    assert city.kind.tolist() == [0, 1, 2]
    assert (city.lat.tolist(), city.lon.tolist()) == ([45.5, 45.51, 45.52], [-8.25, -8.25, -8.26])


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("b,02,Dock,pm25,45,-8", "'b' is already on row 3"),
        ("c,02,Dock,radon,45,-8", "'radon' is not one of"),
        ("c,#N/A,Dock,noise,45,-8", "missing value"),
        ("c,02,NULL,noise,45,-8", "missing value"),
        ("c,02,île,noise,45,-8", "written 'Île' elsewhere"),
        ("c,02,Dock,noise,0,0", "0,0"),
        ("c,02,Dock,noise,145,-8", "off the globe"),
        ("c,02,Dock,noise,nan,-8", "lat must be a number"),
        ("c,02,Dock,noise,45", "lon must be a number"),
        ("c,02,,noise,45,-8", "district_id is empty"),
        ("c,02,Dock,noise,45,5,-8,25", "8 cells"),
        ("1.23457E+14,02,Dock,noise,45,-8", "spreadsheet has rounded"),
        ('"c\nd",02,Dock,noise,45,-8', "line break"),
        ("c" * 201 + ",02,Dock,noise,45,-8", "longer than 200"),
    ],
)
def test_a_mistake_is_named_with_its_row(tmp_path, line, message):
    with pytest.raises(InputError, match=f"row 6: .*{message}"):
        read_sensors(write(tmp_path, sensors=f"{SENSORS}\n{line}\n") / "sensors.csv")


def test_one_run_names_many_mistakes(tmp_path):
    lines = "".join(f"s{i},g,d,noise,0,0\n" for i in range(25))
    with pytest.raises(InputError, match=r"(?s)row 2: .*row 21: .*and 5 more"):
        read_sensors(write(tmp_path, sensors=HEADER + lines) / "sensors.csv")


def test_a_gateway_holds_2000_sensors(tmp_path):
    lines = [f"s{i},g,d,noise,45,-8\n" for i in range(2001)]
    assert len(read_sensors(write(tmp_path, sensors=HEADER + "".join(lines[:2000])) / "sensors.csv")) == 2000
    with pytest.raises(InputError, match="row 2002: gateway 'g' has more than 2000"):
        read_sensors(write(tmp_path, sensors=HEADER + "".join(lines)) / "sensors.csv")


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (SENSORS.encode("cp1252"), "not UTF-8"),
        (SENSORS.encode("utf-16"), "not UTF-8"),
        (b"", "is empty"),
        (HEADER.encode(), "lists no sensors"),
        (SENSORS.replace("kind", "type").encode(), "no column 'kind'"),
        (SENSORS.replace("b,", '"b,').encode(), "quote left open"),
        (
            (HEADER.replace("\n", ",note,gain\n") + 'a,1,d,pm25,45,-8,"up\nb,1,d,pm25,45,-8,4"\n').encode(),
            "row 2: .*quote",
        ),
        (
            (HEADER.replace("\n", ",note\n") + 'a,1,d,pm25,45,-8,"\nb,1,d,pm25,45,-8,"\n').encode(),
            "row 2: .*quote",
        ),
    ],
)
def test_an_unusable_file_says_why(tmp_path, content, message):
    (tmp_path / "sensors.csv").write_bytes(content)
    with pytest.raises(InputError, match=message):
        read_sensors(tmp_path / "sensors.csv")


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    st.lists(
        st.text("0ab,;|\"' é=", min_size=1).map(str.split).map(" ".join).filter(bool), min_size=1, unique=True
    )
)
def test_ids_survive_writing_and_reading(tmp_path_factory, ids):
    path = tmp_path_factory.mktemp("city") / "sensors.csv"
    write_sensors(city_of([(name, name, name, 1, 0.1 + 0.2, -8.0) for name in ids]), path)
    city = read_sensors(path)
    assert (city.sensor_ids, city.district_ids, city.lat[0]) == (ids, sorted(ids), 0.1 + 0.2)


def listed(tmp_path, text, name="sensors.csv", **form):
    (tmp_path / name).write_bytes(text.encode(form.get("encoding", "utf-8")))
    return read_sensor_list(tmp_path / name, form=ListFormat(**form))


def test_a_list_may_have_its_own_column_names_and_encoding(tmp_path):
    text = "Serial;Pole;Ward;Measures;N;E;Owner\n7;p;Île;NO2;45,5;-8,25;us\n7;p;Île;PM2.5;45,5;-8,25;us\n"
    columns = dict(
        zip(HEADER.strip().split(","), ["Serial", "Pole", "Ward", "Measures", "N", "E"], strict=True)
    )
    city, _, found, _ = listed(tmp_path, text, columns=columns, encoding="cp1252")
    assert (city.sensor_ids, city.district_ids, city.kind.tolist(), found.unused) == (
        ["7", "7"],
        ["Île"],
        [6, 1],
        ["owner"],
    )
    with pytest.raises(InputError, match="--encoding cp1252"):
        read_sensor_list(tmp_path / "sensors.csv")


def test_geojson_gives_the_same_city_and_a_projected_one_is_refused(tmp_path):
    def feature(sensor, geometry):
        cells = {"Sensor ID": sensor, "gateway_id": 3.0, "district_id": "Île", "kind": "noise"}
        return {"type": "Feature", "properties": cells, "geometry": geometry}

    points = [feature(7, {"type": "Point", "coordinates": [-8.25, 45.5, 12]})]
    collection = {"type": "FeatureCollection", "features": points}
    city = listed(tmp_path, json.dumps(collection), "s.geojson").city
    assert (city.sensor_ids, city.gateway_ids, city.lat[0], city.lon[0]) == (["7"], ["3"], 45.5, -8.25)
    with pytest.raises(InputError, match="EPSG::27700; export it in WGS 84"):
        listed(
            tmp_path, json.dumps(collection | {"crs": {"properties": {"name": "EPSG::27700"}}}), "s.geojson"
        )
    with pytest.raises(InputError, match="feature 2: its geometry must be one point"):
        listed(tmp_path, json.dumps(collection | {"features": [*points, feature(8, None)]}), "s.geojson")


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("c,02,Dock,noise,45.92,-8.26", "44 km from the other sensors of gateway '02'"),
        ("c,03,Dock,noise,-8.26,45.52", "look swapped"),
        ("c,01,Dock,noise,45.52,8.26", "lon seems to have the wrong sign"),
    ],
)
def test_a_position_that_cannot_be_right_is_refused_with_its_row(tmp_path, line, message):
    with pytest.raises(InputError, match=f"^[^\n]*row 5: position [^\n]*{message}$"):
        listed(tmp_path, f"{SENSORS}{line}\n")


def test_a_gateway_of_long_range_and_one_on_the_180th_meridian_are_believed(tmp_path):
    wide = "".join(f"w{i},far,d,noise,{-17 + i / 20},179.5\n" for i in range(9))
    astride = "a,g,d,noise,-17,179.999\nb,g,d,noise,-17,-179.999\n"
    assert len(listed(tmp_path, HEADER + wide + astride).city) == 11


@pytest.mark.parametrize("since", ["2026-01-01", "20260101", "1767225600", "1767225600000"])
def test_a_dated_end_of_a_calibration_is_kept(tmp_path, since):
    rows = f"a,g,d,pm25,45,-8,1,0,{since}\nb,g,d,pm25,45,-8,1,0,\n"
    found = listed(tmp_path, HEADER.strip() + ",gain,offset,calibrated_from\n" + rows)
    assert found.calibrations == (SensorCalibration("a", 1, 1_767_225_600, 1, 0),)


def test_a_swap_needs_no_calibration(tmp_path):
    rows = "a,g,d,pm25,45,-8,2026-01-01\nb,g,d,pm25,45,-8,\n"
    found = listed(tmp_path, HEADER.strip() + ",swapped_at\n" + rows)
    assert found.calibrations == (SensorCalibration("a", 1, 0, swapped_s=1_767_225_600),)


@pytest.mark.parametrize("heads", ["Gain,note", "note,OFFSET", "gain,since", "offset,Valid from"])
def test_a_column_that_may_be_no_calibration_is_refused_in_a_sites_list(tmp_path, heads):
    with pytest.raises(InputError, match=r"may or may not be a calibration.*rename it calibrat"):
        listed(tmp_path, f"{HEADER.strip()},{heads}\na,g,d,pm25,45,-8,3,3\n")
    assert len(read_sensors(tmp_path / "sensors.csv")) == 1
    point = {"type": "Point", "coordinates": [-8, 45]}
    properties = dict(
        zip([*HEADER.split(",")[:4], *heads.split(",")], ["a", "g", "d", "pm25", 3, 3], strict=True)
    )
    features = {"type": "FeatureCollection", "features": [{"geometry": point, "properties": properties}]}
    with pytest.raises(InputError, match="may or may not be a calibration"):
        listed(tmp_path, json.dumps(features), "sensors.geojson")


def test_init_says_what_it_makes_of_each_column(tmp_path):
    heads = "Sensor,gateway_id,district_id,kind,Y,X,Gain,Calibration gain,Owner"
    (path := tmp_path / "list.csv").write_text(f"{heads}\na,g,d,pm25,45,-8,3,0.5,us\n")
    said = vicinal("init", tmp_path / "site", "--sensors", path)
    assert (
        "sensor as sensor_id, gateway_id, district_id, kind, y as lat, x as lon, calibration_gain as gain."
        in said
    )
    assert (
        "not used: gain, owner." in said and "Calibrated as gain × reading + offset: 1, such as 'a'" in said
    )
    assert read_sensor_list(path).calibrations == (SensorCalibration("a", 1, 0, 0.5, 0),)


def test_gains_and_offsets_are_dated(tmp_path):
    header = HEADER.strip() + ",gain,offset,calibrated_from\n"
    rows = "a,g,d,pm25,45,-8,0.52,5.7,\na,g,d,pm25,45,-8,1,0,2026-01-01\nb,g,d,noise,45,-8,,,\n"
    city, calibrations, columns, _ = listed(tmp_path, header + rows)
    assert (len(city), columns.unused) == (2, [])
    assert calibrations == (
        SensorCalibration("a", 1, 0, 0.52, 5.7),
        SensorCalibration("a", 1, 1_767_225_600, 1, 0),
    )
    for row, message in [
        ("a,g,d,pm25,45,-8,2,0,2026-01-01", "already on row 2"),
        ("a,h,d,pm25,45,-8,2,0,2026-02-01", "already on row 2"),
        ("c,g,d,noise,45,-8,2,,", "offset but no gain"),
        ("c,g,d,pm25,45,-8,2,0,2025061610", "run together"),
        ("c,g,d,pm25,45,-8,2,0,2506161000", "run together"),
        ("c,g,d,pm25,45,-8,2,0,1806161000", "run together"),
    ]:
        with pytest.raises(InputError, match=f"row 5: .*{message}"):
            listed(tmp_path, f"{header}{rows}{row}\n")
