import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.recording.folders import HEADER, SENSORS, write
from vicinal.core.errors import InputError
from vicinal.recording.sensors import city_of, read_sensors, write_sensors

SAVED_AS = {
    "plain": SENSORS,
    "excel": "\ufeff" + SENSORS.replace("\n", "\r\n") + ",,,,,\r\n\r\n",
    "old mac": SENSORS.replace("\n", "\r"),
    "european": "sep=;\n" + SENSORS.replace(",", ";").replace(".", ","),
    "tabs": SENSORS.replace(",", "\t"),
    "typed": "Sensors, June\n\nSensor ID, Gateway ID, District ID, KIND, Lat, Lon\n"
    + SENSORS.removeprefix(HEADER).replace(",", " , ").replace("pm25", "PM2.5"),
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
        ("b,02,Dock,noise,45,-8", "'b' is already on row 3"),
        ("c,02,Dock,humidity,45,-8", "'humidity' is not one of"),
        ("c,02,Dock,noise,0,0", "0,0"),
        ("c,02,Dock,noise,145,-8", "off the globe"),
        ("c,02,Dock,noise,nan,-8", "lat must be a number"),
        ("c,02,Dock,noise,45", "lon must be a number"),
        ("c,,Dock,noise,45,-8", "gateway_id is empty"),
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
    ],
)
def test_an_unusable_file_says_why(tmp_path, content, message):
    (tmp_path / "sensors.csv").write_bytes(content)
    with pytest.raises(InputError, match=message):
        read_sensors(tmp_path / "sensors.csv")


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(st.text("0ab,;|\"' é=", min_size=1).map(str.strip).filter(bool), min_size=1, unique=True))
def test_ids_survive_writing_and_reading(tmp_path_factory, ids):
    path = tmp_path_factory.mktemp("city") / "sensors.csv"
    write_sensors(city_of([(name, name, name, 1, 0.1 + 0.2, -8.0) for name in ids]), path)
    city = read_sensors(path)
    assert (city.sensor_ids, city.district_ids, city.lat[0]) == (ids, sorted(ids), 0.1 + 0.2)
