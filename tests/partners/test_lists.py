"""What a sensor list may state, and what it is told when that makes no sense."""

import msgspec
import pytest

from tests.admin.editing import decide, proposed
from vicinal.admin import differences
from vicinal.core.errors import InputError
from vicinal.core.sensors.traits import Traits
from vicinal.core.settings.configuration import SensorCalibration
from vicinal.core.timing import Timing
from vicinal.recording.list_columns import ListFormat
from vicinal.recording.sensors import read_sensor_list, read_sensors, write_sensors
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.list_edit import ListEdit
from vicinal.site.plan import Contents
from vicinal.site.provisioning.create import create_site

HEADER = (
    "sensor_id,gateway_id,district_id,kind,lat,lon,role,reading_period_s,reading_type,calibration_humidity\n"
)
OURS = "ours,g,d,pm25,50,4,,,,\n"
STATION = "ref,partners,d,pm25,50.001,4,Evidence,3600,mean_end,\n"
SLOW = "slow,g,d,pm25,50.002,4,member,120,sample,\n"


def listed(tmp_path, *rows, header=HEADER, **form):
    (path := tmp_path / "sensors.csv").write_text(header + "".join(rows))
    return read_sensor_list(path, form=ListFormat(**form))


def site_of(tmp_path, *rows, **options):
    found = listed(tmp_path, *rows)
    return create_site(tmp_path / "site", Contents(found.city, calibrations=found.calibrations), **options)


def cells(city):
    return [Traits.unpacked(each).cells() for each in city.traits.tolist()]


@pytest.mark.parametrize("first", [OURS, OURS.replace("ours", '"ours"')], ids=["by columns", "by rows"])
def test_traits_pass_through_a_site_and_a_recordings_list(tmp_path, first):
    wanted = [(None, "sample", "member"), (3600, "mean_end", "evidence"), (120, "sample", "member")]
    site = site_of(tmp_path, first, STATION, SLOW)
    write_sensors(site.newest.city, tmp_path / "again.csv")
    assert cells(site.newest.city) == cells(read_sensors(tmp_path / "again.csv")) == wanted
    formats = {name: GatewayFile.load(site.path, name).format for name in ("g", "partners")}
    assert formats == {"g": 1, "partners": 3}, "only means need a new gateway"


@pytest.mark.parametrize("quote", ["", '"'])
def test_an_asset_lists_own_columns_of_those_names_state_nothing(tmp_path, quote):
    header = "sensor_id,gateway_id,district_id,reading_type,lat,lon,role,period\n"
    rows = f"a,g,d,pm25,50,4,{quote}roadside{quote},2019-2021\n", "b,g,d,noise,50,4,member,60\n"
    found = listed(tmp_path, *rows, header=header, columns={"kind": "reading_type"})
    assert not found.city.traits.any() and sorted(found.columns.unused) == ["period", "role"]


@pytest.mark.parametrize(
    ("row", "problem"),
    [
        ("x,g,d,pm25,50,4,reference,,,", "row 4: role must be member or evidence, not 'reference'"),
        ("x,g,d,pm25,50,4,,3600,mean,", "row 4: reading_type must be sample, mean_start or mean_end"),
        ("x,g,d,pm25,50,4,,,mean_end,", "row 4: a mean needs its period"),
        ("x,g,d,pm25,50,4,,1h,,", "row 4: reading_period_s must be a number"),
        ("x,g,d,pm25,50,4,,0,,", "row 4: reading_period_s must be whole seconds"),
        ("x,g,d,pm25,50,4,,1.000,,", "row 4: reading_period_s must be whole seconds"),
        ("x,g,d,pm25,50,4,,86400,mean_end,", "'x' gives means of 86,400 s.*divide an hour"),
        ("x,g,d,pm25,50,4,,15,mean_end,", r"a multiple of the site's window \(10 s\)"),
        ("x,g,d,pm25,50,4,,3,mean_end,", r"divide its window \(10 s\)"),
        ("x,g,far,pm25,50,4,evidence,,,", "row 4: district 'far' has only evidence"),
        ("x,g,d,pm25,50,4,,,,-0.1", "'x' is corrected for humidity, so list it with the kind humidity"),
        ("x,g,d,noise,50,4,,,,-0.1", "row 4: noise cannot be corrected for humidity"),
        ("x,g,d,pm25,50,4,,600,mean_end,-0.1\nx,g,d,humidity,50,4,,,,", "if either is a mean, both must be"),
        ("x,g,d,pm25,50,4,,,,-0.1\nx,partners,d,humidity,50,4,,,,", "needs the same gateway"),
    ],
)
def test_what_makes_no_sense_is_named_and_makes_no_site(tmp_path, row, problem):
    with pytest.raises(InputError, match=problem):
        site_of(tmp_path, OURS, STATION, row + "\n", timing=Timing())
    assert not (tmp_path / "site").exists()


def test_a_list_that_states_a_period_must_spell_its_roles_right(tmp_path):
    with pytest.raises(InputError, match="role must be member or evidence"):
        listed(tmp_path, OURS, SLOW.replace("member", "reference"))


def test_level_1_refuses_traits_and_keeps_its_encoding(tmp_path):
    with pytest.raises(InputError, match="upgrade --finish"):
        site_of(tmp_path, OURS, SLOW, level=1)
    assert SensorCalibration("a", 1, 0.0, 2.0).stored() == ("a", 1, 0.0, 2.0, 0.0, 0.0)
    assert b"traits" not in msgspec.msgpack.encode(listed(tmp_path, OURS).city.roster(0))


def test_a_new_role_or_period_is_an_edit_that_is_named(tmp_path):
    old = site_of(tmp_path, OURS, STATION, SLOW).newest.sensors
    edit = ListEdit.of(old, listed(tmp_path, OURS, STATION, SLOW.replace("member,120", "evidence,60")).city)
    assert edit.gateways == {"g"} and differences.districts_concerned(old, edit, (), ()) == {"d"}
    assert differences.lines_of(differences.of_lists(edit, ["d"])) == [
        "Sensors with another reading_period_s: 1 (slow)",
        "Sensors with another role: 1 (slow)",
    ]


def test_apply_names_a_new_rule_whose_kind_only_evidence_has(tmp_path):
    site = site_of(tmp_path, OURS, STATION.replace("pm25", "pm25; no2"))
    decide(site, 10)
    rule = '[[rules]]\nname = "{0}-high"\nkind = "{0}"\nthreshold = 200\n'
    (site.path / "alerts.toml").write_text(rule.format("pm25") + rule.format("no2"))
    wanted = "Rules that watch nothing, as no district has a member of the kind: 1 (no2-high)"
    assert wanted in proposed(site).lines


@pytest.mark.parametrize("empty", ["NA", "NULL", "<Null>"])
def test_optional_cells_may_be_empty_as_r_and_databases_write_that(tmp_path, empty):
    rows = OURS.replace("pm25", "pm25; no2"), STATION, SLOW
    filled = [",".join(cell or empty for cell in row.strip().split(",")) + "\n" for row in rows]
    found = listed(tmp_path, *filled)
    assert (cells(found.city), found.calibrations) == (cells(listed(tmp_path, *rows).city), ())
