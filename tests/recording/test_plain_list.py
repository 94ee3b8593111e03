"""The reader of columns must give what the reader of rows gives, or leave the list to it."""

from hypothesis import given, settings
from hypothesis import strategies as st

from tests.site.cities import rows_of
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors.packed_ids import PackedIds
from vicinal.core.settings.configuration import District
from vicinal.recording import plain_list, sensors
from vicinal.recording.list_columns import ListFormat

HEADER = [
    "sensor_id",
    "gateway_id",
    "district_id",
    "kind",
    "lat",
    "lon",
    "gain",
    "note",
    "role",
    "reading_period_s",
]
WARDS = {
    "ward": District("Ward", [[[(4.0, 49.9), (4.2, 49.9), (4.2, 50.0035), (4.0, 50.0035), (4.0, 49.9)]]])
}
ODD = [
    "",
    " s0",
    "s0",
    "s0\u00a0",
    '"s9"',
    'a"b',
    "G0",
    "NA",
    "1E+11",
    "e\u0301",
    "PM2.5",
    "x" * 201,
    "a\tb",
    "a\rb",
]
ODD += ["0", "nan", "inf", "91", "-50", "5e1", "+50", "50.", "5_0", "0x32", "50,0", "50;0", "1.1", "\ufeffs9"]
ODD += ["noise| PM2.5", "pm25+pm25", "|", "evidence", "Member", "60"]


def both(folder, changes, separator=",", newline="\n"):
    rows = [[f"s{at}", f"g{at % 2}", "d", "pm25", f"50.00{at}", "4.1", *[""] * 4] for at in range(6)]
    for row, column, cell in changes:
        rows[row][column] = cell
    path = folder / "sensors.csv"
    path.write_bytes(newline.join(map(separator.join, [["Sensors"], [], HEADER, *rows])).encode("utf-8-sig"))
    arguments = path, DEFAULT_KINDS, ListFormat(boundaries=WARDS), True
    return (fast := sensors._by_columns(*arguments)), fast and sensors._by_rows(*arguments)


def test_a_plain_list_is_read_by_columns(tmp_path):
    assert len(both(tmp_path, [])[0].city) == 6
    fast, slow = both(tmp_path, [(1, 2, ""), (1, 3, "noise; pm25"), (2, 8, "evidence")])
    assert len(fast.city) == 7 and rows_of(fast.city) == rows_of(slow.city)
    assert fast.city.district_ids == ["d", "ward"] and fast.city.is_evidence.argmax() == 3


def test_ids_of_any_width_are_packed_across_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(plain_list, "BLOCK_BYTES", 1000)
    ids = [f"{stem}{at}" for at in range(100) for stem in ("s", "\u00fc\u4e2d", "\U0001f321", "x" * 198)]
    lines = [",".join(HEADER[:6]), *(f"{name},g,d,pm25,50,4" for name in ids)]
    (path := tmp_path / "sensors.csv").write_text("\n".join(lines), encoding="utf-8")
    read = sensors.read_sensor_list(path).city.sensor_ids
    assert isinstance(read, PackedIds) and read == ids


@settings(derandomize=True, deadline=None, max_examples=400)
@given(
    st.lists(st.tuples(st.integers(0, 5), st.integers(0, 9), st.sampled_from(ODD)), max_size=2),
    st.sampled_from(",;\t"),
    st.sampled_from(["\n", "\r\n", "\r"]),
)
def test_the_two_readers_agree(tmp_path_factory, changes, separator, newline):
    fast, slow = both(tmp_path_factory.getbasetemp(), changes, separator, newline)
    assert not fast or (rows_of(fast.city), *fast[1:]) == (rows_of(slow.city), *slow[1:])
    assert not fast or fast.city.traits.tolist() == slow.city.traits.tolist()
