"""An operator's table of bands is read as meant, or refused by its row."""

import msgspec
import pytest

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds
from vicinal.opendata import bands


def read(folder, *rows, first=""):
    text = "".join(f"{row},Band {at},#00e400\n" for at, row in enumerate(rows))
    (folder / "bands.csv").write_text(f"index,kind,unit,from,words,colour\n{text}", encoding="utf-8")
    found = bands.read(folder / "bands.csv", first)
    return {
        (*key, name): [band.start for band in own]
        for key, each in found.items()
        for name, own in each.items()
    }


@pytest.mark.parametrize("spelling", ["pm25,ug/m3", "PM2.5,μg/m³", "pm25,"])
def test_kinds_and_units_may_be_spelled_as_in_other_tables(tmp_path, spelling):
    found = read(tmp_path, f"DAQI,{spelling},0", "DAQI,pm25,µg/m³,36", first="daqi")
    assert found == {("pm25", "µg/m³", "DAQI"): [0, 36]}


def test_another_unit_is_converted(tmp_path):
    assert read(tmp_path, ",temperature,°F,32", ",temperature,°F,86") == {("temperature", "°C", ""): [0, 30]}


@pytest.mark.parametrize(
    ("row", "told"),
    [
        ("Daqi,pm25,µg/m³,36", "row 3: the index 'Daqi' is spelled 'DAQI'"),
        ("DAQI,dust,µg/m³,36", "row 3: kind 'dust'"),
        ("DAQI,pm25,dB,36", "row 3: pm25 cannot be converted"),
        ("DAQI,pm25,mg/m³,36", "several units"),
    ],
)
def test_a_row_that_the_page_could_not_use_is_refused(tmp_path, row, told):
    with pytest.raises(InputError, match=told):
        read(tmp_path, "DAQI,pm25,µg/m³,0", row)


def test_the_usual_table_suits_a_site_that_has_redefined_a_kind(tmp_path):
    kinds = [
        msgspec.structs.replace(each, unit="counts") if each.name == "pm10" else each
        for each in DEFAULT_KINDS
    ]
    found = bands.read(bands.file_of(tmp_path), kinds=Kinds(tuple(kinds)))
    assert {kind for kind, _ in found} == {"pm25", "no2", "ozone", "temperature", "noise"}
