import time
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.admin.editing import decide, proposed
from tests.node.changing import city_of, rows_of
from tests.site.cities import files_in, grid_city, vicinal
from vicinal.admin.apply import _founding
from vicinal.admin.dating import dated_header, work_out_in_time
from vicinal.admin.request import Request
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quantities.kinds import Kind
from vicinal.core.settings.configuration import District, SensorCalibration
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.recording.sensors import write_sensors
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.plan import Contents
from vicinal.site.provisioning import enrolment
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import LINK_OFFSET
from vicinal.site.shared import wanted_settings
from vicinal.site.site import Site


@pytest.fixture
def site(tmp_path):
    """Several cells."""
    made = create_site(tmp_path / "site", grid_city(64), sensors_max=130)
    assert made.founding and len(made.newest.cells) == 3
    return made


def rows(site):
    return rows_of(site.newest.city)


def append(path, text):
    path.write_text((path.read_text() if path.exists() else "") + text)


def owner_of(site, configuration):
    owners = {}
    for cell in configuration.cells:
        layout = site.layout(cell.id, configuration.name)
        for sensor in layout.city.sensor_ids[: layout.owned]:
            assert owners.setdefault(sensor, cell.id) == cell.id
    return owners


@pytest.mark.parametrize("seed", range(4))
def test_through_any_run_of_changes_a_sensor_has_one_row_and_one_cell_until_a_recut(site, seed):
    random, every, homes, edits = Random(seed), rows(site), {}, 0
    for window in range(1, 25):
        listed = rows(site)
        sensor, other = random.sample(sorted(every), 2)
        match random.randrange(4):
            case 0:
                listed.pop(sensor, None)
                listed.pop(next(iter(listed)))
            case 1:
                listed[random.choice(sorted(every.keys() - listed.keys()) or [sensor])] = list(every[other])
            case 2:
                listed[f"new {window}"] = [f"new {window}", f"new {window}", *every[other][2:]]
            case 3:
                listed[sensor] = [*every[other][:2], *every[sensor][2:]]
        homes |= owner_of(site, site.newest)
        change = decide(site, window, city_of(listed))
        homes, edits = ({}, edits) if change.recut_because else (homes, edits + 1)
        owners = owner_of(site, site.newest)
        assert owners.keys() == listed.keys()
        assert all(homes.get(name, cell) == cell for name, cell in owners.items())
        assert all(site.lists.homes("sensor", name)[0] == cell for name, cell in (homes | owners).items())
    assert 8 < edits < 24
    reopened = Site.open(site.path)
    assert [owner_of(reopened, each) for each in reopened.configurations] == [
        owner_of(site, each) for each in site.configurations
    ]


def test_a_retired_sensor_that_returns_to_another_cell_needs_a_recut(site):
    listed = rows(site)
    sensor, row = listed.popitem()
    elsewhere = next(cell for cell in site.newest.cells if row[1] not in cell.districts).districts[0]
    assert not decide(site, 1, city_of(listed)).recut_because
    assert not proposed(site, city_of(listed | {sensor: row})).recut_because
    moved = city_of(listed | {sensor: [row[0], elsewhere, *row[2:]]})
    assert "goes to a district of another cell" in proposed(site, moved).recut_because


def test_a_cell_that_outgrows_its_size_is_cut_again(site):
    listed = rows(site)
    more = {f"more {at}": listed["s0"] for at in range(60)}
    assert "would have" in proposed(site, city_of(listed | more)).recut_because


def test_an_edit_stores_and_lays_out_only_what_it_changes(site):
    first, second, _ = (cell.id for cell in site.newest.cells)
    before = {cell: site.layout(cell, None) for cell in (first, second)}
    append(site.path / "alerts.toml", "default_rules = ['smoke']")
    assert decide(site, 5).lines == ["Rules removed: 3 (dense-smoke, extreme-heat, heat)"]
    assert files_in(site.path / "plans") == {"000001.plan", "000001.city", "000002.plan"}
    assert all(site.layout(cell, site.newest.name) is layout for cell, layout in before.items())
    assert [site.due(window).number for window in (4, 5)] == [1, 2]
    assert site.listing.number == 1


def test_a_list_cannot_take_away_a_district_that_a_rule_names(site):
    old = site.newest.city.district_ids[0]
    rule = "[[rules]]\nname = 'warm'\nkind = 'temperature'\nthreshold = 30\ndistricts = ['{}']\n"
    (site.path / "alerts.toml").write_text(rule.format(old))
    decide(site, 5)
    renamed = {name: ["north" if cell == old else cell for cell in row] for name, row in rows(site).items()}
    with pytest.raises(InputError, match=f"rule warm: the sensor list has no district '{old}'"):
        proposed(site, city_of(renamed))
    (site.path / "alerts.toml").write_text(rule.format("north"))
    decide(site, 6, city_of(renamed))
    assert "north" in site.newest.city.district_ids


def test_a_block_that_names_an_unknown_configuration_is_not_read(site):
    decide(site, 5, city_of(dict(list(rows(site).items())[1:])))
    for name in [(3, site.newest.name[1]), (2, b"another"), (0, b"")]:
        with pytest.raises(Unavailable, match="lacks configuration"):
            site.layout(site.newest.cells[0].id, name)


def test_a_change_cannot_begin_before_the_last(site):
    append(site.path / "alerts.toml", "default_rules = false")
    decide(site, 5)
    with pytest.raises(InputError, match="begins before"):
        decide(site, 4, recut=True)


def test_kinds_keep_their_codes_and_reach_the_gateways_that_need_them(site):
    append(site.path / "site.toml", "\n[kinds.wind]\nunit = 'm/s'\nrange = [0, 80]\n")
    wind = proposed(site).settings.kinds.named("wind").code
    listed = rows(site) | {"vane": ["g0", rows(site)["s0"][1], wind, 50.0, 4.0]}
    decide(site, 1, city_of(listed))
    append(site.path / "site.toml", "\n[kinds.argon]\nunit = '%'\nrange = [0, 100]\n")
    assert decide(site, 2).lines == ["Kinds added: 1 (argon)"]
    assert (site.shared.kinds[wind].name, site.shared.kinds[wind + 1].name) == ("wind", "argon")
    enrolment.update_gateways(site)
    assert GatewayFile.load(site.path, "g0").kind_table[wind].name == "wind"
    assert GatewayFile.read(site.path, "g1").format == 1

    (site.path / "site.toml").write_text((site.path / "site.toml").read_text().replace("m/s", "knots"))
    with pytest.raises(InputError, match="unit and averaging of wind cannot change"):
        proposed(site)


def test_a_kind_keeps_its_unit_after_its_sensors_are_retired(site):
    without, settings = rows(site), site.path / "site.toml"
    append(settings, "\n[kinds.wind]\nunit = 'mph'\nrange = [0, 80]\n")
    wind = decide(site, 1).settings.kinds.named("wind").code
    settings.write_text(settings.read_text().replace("mph", "m/s"))
    decide(site, 2, city_of(without | {"vane": ["g0", without["s0"][1], wind, 50.0, 4.0]}))
    decide(site, 3, city_of(without))
    settings.write_text(settings.read_text().replace("m/s", "knots"))
    with pytest.raises(InputError, match="unit and averaging of wind cannot change"):
        proposed(site)


def test_a_swap_is_a_change_of_its_own_and_counts_from_its_date(site):
    city = city_of(rows(site))
    swap = SensorCalibration("s1", int(rows(site)["s1"][2]), 0, swapped_s=1000)
    (line,) = proposed(site, city, (swap,)).lines
    assert line.startswith("Swaps of devices") and "s1" in line
    decide(site, 1, city, calibrations=(swap,))
    configuration = site.of_cell(site.lists.homes("sensor", "s1")[0], site.newest.name)
    assert configuration.swapped_s(99) is None
    assert configuration.swapped_s(100).nonzero()[0].tolist() == configuration.layout.city.places("s1")


def test_a_calibration_holds_until_the_date_of_the_next(site):
    cell = site.lists.homes("sensor", "s1")[0]
    city = city_of(rows(site) | {"s1": [*rows(site)["s1"][:2], Kind.PM25, *rows(site)["s1"][3:]]})
    decide(site, 1, city, calibrations=(SensorCalibration("s1", Kind.PM25, 0, 0.5, 1),))
    decide(site, 2, city, calibrations=(SensorCalibration("s1", Kind.PM25, 1000, 0.7, 2),))
    configuration = site.of_cell(cell, site.newest.name)
    (at,) = configuration.layout.city.places("s1")
    assert [[each[at] for each in configuration.calibration(w)] for w in (99, 100)] == [[0.5, 1], [0.7, 2]]
    assert np.count_nonzero(configuration.calibration(100)[1]) == 1
    assert site.of_cell(cell, None).calibration(100) is None
    assert proposed(site, city, (SensorCalibration("s1", Kind.PM25, 1000, 0.7, 2),)).lines == []
    with pytest.raises(InputError, match="no gain"):
        proposed(site, city, (SensorCalibration("s1", Kind.NOISE, 0, 2),))


def test_a_calibration_that_has_not_begun_goes_with_its_date(site):
    city = city_of(rows(site) | {"s1": [*rows(site)["s1"][:2], Kind.PM25, *rows(site)["s1"][3:]]})
    present, early, postponed = (SensorCalibration("s1", Kind.PM25, at, 2 + at) for at in (0, 2000, 3000))
    decide(site, 1, city, calibrations=(present,), now_s=1000)
    decide(site, 2, city, calibrations=(early,), now_s=1000)
    assert proposed(site, city, (postponed,), now_s=1500).contents.calibrations == (present, postponed)
    assert proposed(site, city, (postponed,), now_s=2500).contents.calibrations == (present, early, postponed)


def test_a_calibration_that_begins_while_a_change_waits_goes_on(site):
    city = city_of(rows(site) | {"s1": [*rows(site)["s1"][:2], Kind.PM25, *rows(site)["s1"][3:]]})
    early, later = (SensorCalibration("s1", Kind.PM25, at, 2 + at) for at in (2000, 9000))
    decide(site, 1, city, calibrations=(early,), now_s=1000)
    for lead_s, kept in (100, (later,)), (900, (early, later)):
        request = Request(lambda _: Contents(city, calibrations=(later,)), lead_s=lead_s)
        assert work_out_in_time(site, request, site.shared, site.shared, 1500).contents.calibrations == kept


def test_a_change_that_is_held_up_until_such_a_calibration_has_begun_is_not_made(site):
    city = city_of(rows(site) | {"s1": [*rows(site)["s1"][:2], Kind.PM25, *rows(site)["s1"][3:]]})
    early, later = (SensorCalibration("s1", Kind.PM25, at, 2 + at) for at in (2000, 9000))
    decide(site, 1, city, calibrations=(early,), now_s=1000)
    change = proposed(site, city, (later,), now_s=1980)
    assert dated_header(site, change, 0, 1990).first_window == 199
    with pytest.raises(Unavailable, match="a calibration that it drops had begun"):
        dated_header(site, change, 0, 2030)


def test_nodes_that_are_being_added_have_no_vote_on_the_first_settings(site):
    first, edited = site.founding, replace(site.founding, lateness_days=2)
    assert _founding(site, {"n1": first, "n8": edited, "n9": edited}) == first


def test_after_an_earlier_releases_apply_most_nodes_give_the_first_settings(site):
    decide(site, 1)
    guess, other = site.founding, replace(site.founding, lateness_days=2)
    assert _founding(site, {"n1": other, "n2": guess, "n3": guess}) == guess
    assert _founding(site, {"n1": guess, "n2": other, "n3": other}) == other
    assert _founding(site, {"n1": guess, "n2": other}) == other
    assert _founding(site, {"n1": guess, "n2": guess, "n3": guess}) is None


def test_boundaries_must_name_the_lists_districts(site):
    with pytest.raises(InputError, match="--district-id-property"):
        proposed(site, districts={"7": District("Docks")})
    decide(site, 1, districts={"d0-0": District("Docks")})
    decide(site, 2, recut=True)
    assert Site.open(site.path).newest.districts["d0-0"].name == "Docks"


def test_a_dry_run_writes_nothing_and_says_what_it_needs(site, tmp_path):
    write_sensors(city_of(dict(list(rows(site).items())[1:])), tmp_path / "list.csv")
    before = {path: path.stat().st_mtime_ns for path in site.path.rglob("*")}
    printed = vicinal("apply", site.path, "--sensors", tmp_path / "list.csv", "--dry-run")
    assert "Sensors retired: 1 (s0)" in printed and "This is an edit" in printed
    assert "It needs all of n1, n2, n3" in printed and "no answer from" in printed
    printed = vicinal("apply", site.path, "--cell-sensors", 1000, "--dry-run")
    assert "This is a recut" in printed and "every node that holds a cell" in printed
    assert {path: path.stat().st_mtime_ns for path in site.path.rglob("*")} == before


def test_a_dry_run_refuses_a_recut_that_must_wait_for_the_last(site):
    decide(site, site.settings.timing.window_at(time.time()) + 8640, recut=True)
    assert "only begins at" in vicinal("apply", site.path, "--cell-sensors", 1000, "--dry-run", code=2)


def test_history_is_never_deleted_as_a_side_effect(site):
    settings = site.path / "site.toml"
    settings.write_text(settings.read_text().replace("# retention_days = 400", "retention_days = 40"))
    with pytest.raises(InputError, match="shortens the retention"):
        proposed(site, site.newest.city)
    assert proposed(site).lines == ["retention_days: 40, in place of unset"]


def test_a_recut_is_made_when_asked_for_unless_it_has_just_been_made(site):
    assert decide(site, 1, recut=True).recut_because == "it was asked for"
    assert not proposed(site, recut=True).lines


def test_a_site_on_the_default_rules_of_an_earlier_release_takes_up_the_present_ones(site):
    rules = (replace(rule, chance=0.47 if rule.kind == "pm25" else 0.43) for rule in DEFAULT_RULES)
    earlier = replace(site.shared, rules=tuple(rules))
    own = replace(earlier, rules=earlier.rules[:1])
    assert wanted_settings(site.path, site.settings, earlier).rules == DEFAULT_RULES
    assert wanted_settings(site.path, site.settings, own).rules == own.rules


def test_a_retired_node_that_never_held_a_cell_is_gone_at_once(tmp_path):
    site = create_site(tmp_path / "site", grid_city(4), [f"host{n}.invalid:8400" for n in range(5)])
    holder, spare = site.newest.cells[0].replicas[0], "n5"
    assert not site.cells_of(spare)
    decide(site, 1, retire_nodes=(holder, spare), recut=True)
    assert site.gone == Site.open(site.path).gone == {spare}


def test_an_added_nodes_link_port_is_not_that_of_a_stopped_gateway(site):
    ports = [GatewayFile.read(site.path, name).udp_port for name in site.newest.city.gateway_ids]
    nodes = {port for node in site.settings.nodes for port in (node.port, node.link_port)}
    port = next(port for port in ports if port - LINK_OFFSET not in nodes)
    added = proposed(site, add_nodes=(f"127.0.0.1:{port - LINK_OFFSET}",)).nodes[-1]
    assert added.port == port - LINK_OFFSET and added.link_port not in ports
