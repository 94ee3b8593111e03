"""Devices with no gateway: their hidden groups, and the hubs' files and lists."""

import json
import time
from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.site.cities import city_of, country, files_in, vicinal, write_list
from vicinal.core.errors import InputError
from vicinal.core.reports.report import check_gateway_size
from vicinal.core.sensors.grouping import DEVICES_AT_FIRST, DEVICES_MAX, grouped
from vicinal.core.sensors.groups import hub_sender, is_group
from vicinal.recording.list_columns import ListFormat
from vicinal.recording.sensors import read_sensor_list, read_sensors, write_sensors
from vicinal.site.auth import credentials
from vicinal.site.auth.grants import Role, read_signed
from vicinal.site.auth.tokens import Access
from vicinal.site.hub_file import HubFile
from vicinal.site.hub_index import lists_of
from vicinal.site.hub_store import ListStore
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.enrolment import remove_from_settings
from vicinal.site.provisioning.hubs import has_hubs
from vicinal.site.site import Site

HUBS = "a.example:8443,b.example:8443"


def homes(city):
    return {name: city.gateway_ids[at] for name, at in zip(city.sensor_ids, city.gateway, strict=True)}


def check_groups(city, size_max):
    for name, members in zip(city.gateway_ids, city.members, strict=True):
        assert name and len(set(city.district[members])) == 1
        assert len(set(city.names(members))) <= size_max
        check_gateway_size(name, city.kind[members].tolist())
    assert len({*zip(city.sensor_ids, city.gateway.tolist(), strict=True)}) == len(set(city.sensor_ids))


def test_devices_with_no_gateway_get_compact_groups_and_the_others_keep_theirs():
    city = grouped(city_of(country(poles=5)))
    check_groups(city, DEVICES_AT_FIRST)
    assert [homes(city)[f"dev{n}"] for n in range(5)] == [f"pole{n}" for n in range(5)]
    groups = [each for name, each in zip(city.gateway_ids, city.members, strict=True) if is_group(name)]
    assert len(groups) == 12 and max(np.ptp(city.lat[each]) for each in groups) < 0.7


def test_a_group_of_devices_with_many_kinds_fits_one_report():
    rows = [(f"dev{n}", "", "d", kind, 50 + n / 1e3, 4.0) for n in range(64) for kind in range(40)]
    check_groups(city := grouped(city_of(rows)), DEVICES_AT_FIRST)
    assert len(city.gateway_ids) == 2


def test_an_edit_moves_no_other_device_and_a_newcomer_joins_its_nearest_neighbour():
    old = grouped(city_of(rows := country()))
    near, far = rows[0], next(row for row in rows if row[2] == rows[0][2] and row[4] > rows[0][4] + 0.5)
    edited = [("new", *near[1:4], near[4] + 1e-5, near[5]), ("alone", "", "d9", "pm25", 51.0, 9.0)]
    edited += [(*row[:4], *near[4:]) if row[0] == far[0] else row for row in rows[::-1] if row[0] != "dev7"]
    before, after = homes(old), homes(grouped(city_of(edited), old))
    assert after.pop("new") == after.pop(far[0]) == before[near[0]] != before[far[0]]
    assert after.pop("alone") not in before.values()
    assert after.items() < before.items()


def test_a_group_splits_only_once_it_has_over_128_devices():
    rows = country(DEVICES_MAX + 1, districts=1)
    first = grouped(city_of(rows[:20]))
    full = grouped(city_of(rows[:-2]), first)
    assert full.gateway_ids == first.gateway_ids
    check_groups(split := grouped(city_of(rows), full), DEVICES_AT_FIRST)
    assert len(split.gateway_ids) == 3 and first.gateway_ids[0] in split.gateway_ids


@settings(max_examples=25, deadline=None)
@given(st.lists(st.tuples(st.integers(1, 500), st.integers(0, 3), st.integers(0, 9)), min_size=2, max_size=4))
def test_groups_stay_sound_through_any_edits_and_the_same_list_changes_nothing(edits):
    city = None
    for devices, seed, poles in edits:
        check_groups(
            city := grouped(given := city_of(country(devices, 2, 2, poles, seed)), city), DEVICES_MAX
        )
        assert homes(grouped(given, city)) == homes(city)


@pytest.mark.parametrize("quoted", [False, True])
def test_a_list_needs_no_gateway_column_only_with_hubs(tmp_path, quoted):
    rows = [(f'"{row[0]}"' if quoted else row[0], *row[1:]) for row in country()]
    bare, blank = write_list(tmp_path / "bare.csv", rows, False), write_list(tmp_path / "blank.csv", rows)
    for path in bare, blank:
        listed = read_sensor_list(path, form=ListFormat(hubs=True)).city
        assert homes(listed) == homes(grouped(city_of(country())))
    with pytest.raises(InputError, match=r"no column 'gateway_id'.*--hubs"):
        read_sensor_list(bare)
    with pytest.raises(InputError, match="gateway_id is empty"):
        read_sensor_list(blank)
    with pytest.raises(InputError, match="no column 'mast'"):
        read_sensor_list(bare, form=ListFormat({"gateway_id": "mast"}, hubs=True))


@pytest.mark.parametrize("poles", [0, 3])
def test_a_written_list_names_no_group_and_reads_the_same(tmp_path, poles):
    write_sensors(city := grouped(city_of(country(poles=poles))), path := tmp_path / "sensors.csv")
    assert "group" not in path.read_text() and ("gateway_id" in path.read_text()) == bool(poles)
    assert homes(read_sensors(path)) == homes(city)


def test_only_a_real_gateway_must_be_near_its_sensors(tmp_path):
    rows = [(f"dev{n}", "", "d", "pm25", 50 + n / 1e4 + 0.4 * (n == 9), 4.0) for n in range(10)]
    rows += [(f"s{n}", "pole", "d", "pm25", 50 + n / 1e4 + 0.3 * (n == 9), 4.0) for n in range(10)]
    with pytest.raises(InputError, match="row 21: position") as refusal:
        read_sensor_list(write_list(tmp_path / "list.csv", rows), form=ListFormat(hubs=True))
    assert "row 11" not in str(refusal.value)


@pytest.fixture
def site(tmp_path):
    listed = write_list(tmp_path / "list.csv", country(poles=2))
    said = vicinal("init", tmp_path / "site", "--sensors", listed, "--hubs", HUBS, "--cell-sensors", 500)
    assert "Gateways: 2." in said and "h2  devices b.example:8443" in said and "group" not in said
    return Site.open(tmp_path / "site")


def test_a_bundle_has_all_that_a_hub_needs_and_no_other_secret(site, tmp_path):
    (site.path / "inputs.toml").write_text('[http]\nhost = "0.0.0.0"\n')
    for holder in ("--hub", "h1"), ("--hub", "h2"), ("--gateway", "pole0"):
        vicinal("bundle", site.path, *holder, "--out", tmp_path / holder[1])
    assert files_in(site.path / "gateways") == {"pole0.json", "pole1.json"}
    own = {name for name in files_in(tmp_path / "h1") if not name.startswith("hub-lists/")}
    assert own == {"hubs/h1.json", "hubs/h1.pem", "inputs.toml", "inputs/hubs.token"}
    assert "inputs/hubs.token" not in files_in(tmp_path / "pole0")
    assert len({(tmp_path / hub / "inputs/hubs.token").read_text() for hub in ("h1", "h2")}) == 1
    first, second = (HubFile.load(tmp_path / hub, hub) for hub in ("h1", "h2"))
    assert first.secret == second.secret and first.token != second.token and first.twins == (second.own,)
    lists = ListStore(first, tmp_path / "data").lists
    assert lists == lists_of(site, time.time()) and lists.foreign == {"dev0", "dev1"}
    assert Counter(name for each in lists.terms[0].groups for name in each.roster.sensors) == {
        f"dev{n}": 2 for n in range(2, 600)
    }


def test_a_hubs_token_is_only_a_hubs_until_it_is_revoked(site):
    def sender():
        header = f"Bearer {token}"
        assert not Access(site.path).node(header)
        return Access(site.path).gateway(header)

    token = HubFile.load(site.path, "h1").token
    assert sender() == hub_sender("h1")
    credentials.rotate(site, Role.HUB, "h1", 3600)
    assert sender() == hub_sender("h1") and HubFile.load(site.path, "h1").token != token
    assert not read_signed(site.path).merged.revoked_serials()
    credentials.revoke(site, Role.HUB, "h1")
    assert sender() is None and Access(site.path).hubs == ["h2"] and not Access(site.path).problems()
    assert len(read_signed(site.path).merged.revoked_serials()) == 2


def test_hubs_are_added_and_retired_and_no_name_is_given_twice(site):
    def names():
        return [hub.name for hub in Site.open(site.path).settings.hubs]

    change = "apply", site.path, "--retire-hub", "h2", "--add-hub", "c.example:8443"
    assert "Hub added: h3" in vicinal(*change, "--dry-run") and names() == ["h1", "h2"]
    for _ in range(2):
        vicinal(*change)
        assert names() == Access(site.path).hubs == ["h1", "h3"]
    assert [hub.host for hub in HubFile.load(site.path, "h1").twins] == ["c.example"]
    assert "no hub for" in vicinal("apply", site.path, "--retire-hub", "h1", "--retire-hub", "h3", code=2)


def test_an_added_hub_on_a_host_of_its_own_gets_the_link_port_of_the_others(site):
    first = site.settings.hubs[0]
    vicinal("apply", site.path, "--add-hub", f"c.example:{first.port}")
    assert Site.open(site.path).settings.hubs[-1].link_port == first.link_port


def test_adding_a_hub_can_be_repeated_after_it_stopped_before_the_hubs_file(site, tmp_path):
    change = "apply", site.path, "--add-hub", "c.example:8443"
    vicinal(*change)
    (site.path / "hubs/h3.json").unlink()
    vicinal(*change)
    vicinal("bundle", site.path, "--hub", "h3", "--out", tmp_path / "h3")
    assert HubFile.load(tmp_path / "h3", "h3").own.host == "c.example"


def test_a_folder_that_knows_hubs_only_by_their_credentials_takes_devices_but_makes_no_twins(site, tmp_path):
    remove_from_settings(site.path / "site.toml", "hub", {"h2"})
    for command in ("apply", "--add-hub", "c.example:1"), ("bundle", "--hub", "h1", "--out", tmp_path / "h1"):
        assert "lacks h2, which another copy" in vicinal(command[0], site.path, *command[1:], code=2)
    remove_from_settings(site.path / "site.toml", "hub", {"h1"})
    assert has_hubs(site.path, Site.open(site.path).settings)


def test_a_site_below_level_4_has_no_hubs(tmp_path):
    with pytest.raises(InputError, match="a hub needs level 4"):
        create_site(tmp_path / "site", grouped(city_of(country())), hubs=HUBS.split(","), level=3)
    create_site(tmp_path / "site", city_of(country(2, poles=2)), level=3)
    before = json.loads((tmp_path / "site/credentials.json").read_text())
    assert "needs level 4" in vicinal("apply", tmp_path / "site", "--add-hub", "a.example:1", code=2)
    assert json.loads((tmp_path / "site/credentials.json").read_text()) == before


@pytest.mark.parametrize(
    ("periods_s", "options", "window_s", "said"),
    [
        ((60, 145, 145, 300), ("--hubs", HUBS), 300, "Windows last 300 s, to suit"),
        ((*[50] * 19, 3600), ("--hubs", HUBS), 60, "Windows last 60 s, to suit"),
        ((60, 300), ("--hubs", HUBS, "--window", 20), 20, "Cells: 1.\n  n1"),
        ((145,), (), 10, "make the site again with --window 180 --period 180."),
        (("",), ("--hubs", HUBS), 10, "If the devices are slower, make the site again"),
    ],
)
def test_init_proposes_the_window_from_the_lists_periods(tmp_path, periods_s, options, window_s, said):
    rows = [f"s{n},g,d,pm25,50,{4 + n / 1e4},{periods_s[n % len(periods_s)]}\n" for n in range(40)]
    (listed := tmp_path / "list.csv").write_text(
        "sensor_id,gateway_id,district_id,kind,lat,lon,reading_period_s\n" + "".join(rows)
    )
    assert said in vicinal("init", tmp_path / "site", "--sensors", listed, *options)
    assert Site.open(tmp_path / "site").timing.window_s == window_s


def test_imported_devices_need_no_gateways_and_are_replayed_and_scored(tmp_path):
    rows = (
        f"dev{n},{50 + n / 500},4,2024-01-01T00:{minute:02}:00Z,{10 + n % 3}\n"
        for n in range(70)
        for minute in range(3)
    )
    (table := tmp_path / "table.csv").write_text("sensor_id,lat,lon,time,pm\n" + "".join(rows))
    vicinal("import", table, "--pm25", "pm", "--hubs", "--out", folder := tmp_path / "recording")
    assert (folder / "sensors.csv").read_text("utf-8-sig").startswith("sensor_id,district_id,")
    vicinal("replay", folder, "--out", results := tmp_path / "r.parquet", "--window", 60, "--period", 60)
    assert "group" not in vicinal("score", folder, results)
