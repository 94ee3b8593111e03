"""Stored lists, whole or patched, must answer as the plain list does."""

import subprocess
import sys
import time
from collections import Counter
from dataclasses import replace

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.admin.editing import decide
from tests.node.tier import until
from tests.site.cities import rows_of
from vicinal.core.errors import Damaged
from vicinal.core.sensors.packed_ids import PackedIds
from vicinal.recording.sensors import city_of
from vicinal.site import cell_lists, paths, sensor_file
from vicinal.site.cells import gateway_replicas, layout_of
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.list_edit import ListEdit
from vicinal.site.provisioning import enrolment, last_update
from vicinal.site.provisioning.create import create_site
from vicinal.site.rosters import ListedGateways
from vicinal.site.sensor_file import SensorFile, encode_sensors
from vicinal.site.site import Site
from vicinal.synth import make_city

IDS, GATEWAYS, DISTRICTS = ["a", "A", "b", "é", "c d", "e"], ["g1", "g2", "g3", "g4"], ["d1", "d2", "d3"]
DEGREES = st.sampled_from([1.0, -1.0, 2.5])
LISTS = st.dictionaries(
    st.tuples(st.sampled_from(IDS), st.integers(0, 1)),
    st.tuples(st.sampled_from(GATEWAYS), st.sampled_from(DISTRICTS), DEGREES, DEGREES),
    min_size=1,
)


def listed(sensors):
    return city_of([(name, *rest[:2], kind, *rest[2:]) for (name, kind), rest in sensors.items()])


def check_answers(sensors, city):
    rows = sorted(rows_of(city))
    assert sorted(rows_of(sensors.whole())) == rows
    assert (sensors.gateway_ids, sensors.district_ids) == (city.gateway_ids, city.district_ids)
    for name in IDS:
        assert sensors.districts_of(name) == {row[3]: row[2] for row in rows if row[0] == name}
        assert set(sensors.like(f" {name.upper()}").sensor_ids) >= {name}.intersection(city.sensor_ids)
    for name in DISTRICTS:
        own = [row for row in rows if row[2] == name]
        assert sorted(rows_of(sensors.of_district(name))) == own
        assert sorted(map(tuple, sensors.positions(GATEWAYS, [name]))) == sorted(row[4:] for row in own)
    for name in GATEWAYS:
        own = [row for row in rows if row[1] == name]
        roster = city.roster(city.gateway_index[name]) if own else None
        assert sorted(rows_of(sensors.of_gateways([name]))) == own
        assert sensors.district_sizes([name]) == Counter(row[2] for row in own)
        assert sensors.roster(name) == roster
        assert sensors.digest_and_kinds(name) == (roster and (roster.digest(), bytes(roster.kinds)))


def stored(path, sensors, level=2, base=None):
    path.write_bytes(encode_sensors(sensors, level))
    return SensorFile(path, base)


@pytest.fixture(scope="module")
def patching():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(sensor_file, "PATCH_FROM_SENSORS", 0)
        patch.setattr(sensor_file, "PATCH_SHARE_MAX", 10)
        yield


@settings(deadline=None)
@given(LISTS, st.sampled_from([1, 2]))
def test_a_whole_list_of_either_format_answers_as_the_plain_one(tmp_path_factory, sensors, level):
    opened = stored(tmp_path_factory.getbasetemp() / "whole", city := listed(sensors), level).open()
    assert rows_of(opened.whole()) == rows_of(city)
    check_answers(opened, city)


@settings(deadline=None)
@given(LISTS, st.lists(st.tuples(st.sampled_from(IDS + GATEWAYS), LISTS), min_size=1, max_size=3))
def test_patches_answer_as_the_plain_list_and_hold_only_what_changed(
    tmp_path_factory, patching, sensors, edits
):
    folder = tmp_path_factory.getbasetemp()
    file = base = stored(folder / "base", city := listed(sensors))
    for gone, changed in edits:
        sensors = {key: rest for key, rest in sensors.items() if gone not in key + rest} | changed
        before, after = set(rows_of(city)), set(rows_of(city := listed(sensors)))
        edit, ids = ListEdit.of(file.open(), city), {row[0] for row in before ^ after}
        assert edit.gateways == {row[1] for row in before ^ after}
        for part, whole in (edit.before, before), (edit.after, after):
            assert {row for row in whole if row[0] in ids} <= set(rows_of(part)) <= whole
        file = stored(folder / "patch", file.patch_for(city, edit.gateways), base=base)
        check_answers(file.open(), city)


@pytest.mark.parametrize("level", [1, 2])
def test_a_site_stores_an_edit_as_a_patch_only_from_level_2(tmp_path, patching, level):
    site = create_site(tmp_path / "site", city := make_city(40), sensors_max=700, level=level)
    for number in 2, 3:
        decide(site, number, city := city.take(city.of_gateways(city.gateway_ids)[1:]))
    site = Site.open(site.path)
    sizes = [each.sensor_file.path.stat().st_size for each in site.configurations]
    assert (10 * max(sizes[1:]) < sizes[0]) == (level == 2)
    layouts = [site.layout(cell.id, site.newest.name) for cell in site.newest.cells]
    assert sorted(row for each in layouts for row in rows_of(each.city)[: each.owned]) == sorted(
        rows_of(city)
    )
    replicas = [each.replicas for each in map(ListedGateways(site.newest).get, city.gateway_ids)]
    assert replicas == gateway_replicas(city, site.newest.cells)


def test_a_mapped_file_that_is_overwritten_is_checked_again_and_one_that_is_deleted_is_not(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(sensor_file, "MAPPED_FROM_BYTES", 1)
    file = stored(path := tmp_path / "list", city := make_city(8))
    file.open()
    path.write_bytes((whole := path.read_bytes())[:100])
    with pytest.raises(Damaged):
        file.open()
    path.write_bytes(whole)
    file.open()
    path.unlink()
    assert rows_of(file.open().whole()) == rows_of(city)


@settings(deadline=None)
@given(st.lists(st.text()), st.data())
def test_packed_ids_read_as_the_list_does(ids, data):
    packed, part = PackedIds.of(ids), data.draw(st.slices(len(ids)))
    assert (list(packed), len(packed), packed[part]) == (ids, len(ids), ids[part])
    assert [packed[at] for at in range(-len(ids), len(ids))] == 2 * ids
    assert packed == ids != PackedIds.of([*ids, ""])
    for at in len(ids), -len(ids) - 1:
        with pytest.raises(IndexError):
            packed[at]


def test_a_patch_costs_only_its_own_cells_a_new_layout(tmp_path, patching, monkeypatch):
    site = create_site(tmp_path / "site", city := make_city(300, 0, 4), sensors_max=100)
    before = {cell.id: site.layout(cell.id, None) for cell in site.newest.cells}
    gateway, made = city.gateway_ids[city.gateway[0]], []
    decide(site, 2, replace(city, lat=city.lat + 1e-9 * (np.arange(len(city)) == 0)))
    monkeypatch.setattr(cell_lists, "layout_of", lambda *given: made.append(given[1].id) or layout_of(*given))
    changed = [cell for cell in before if site.layout(cell, site.newest.name) is not before[cell]]
    assert made == changed == [cell.id for cell in site.newest.cells if gateway in cell.gateways + cell.halo]
    assert len(made) < len(before)


@pytest.mark.parametrize("level", [3, 4])
def test_a_large_site_reads_only_the_gateways_files_that_may_be_outdated(
    tmp_path, patching, monkeypatch, level
):
    monkeypatch.setattr(last_update, "GATEWAYS_MIN", 0)
    site = create_site(tmp_path / "site", city := make_city(40), sensors_max=700, level=level)
    edited, lost, restored = city.gateway_ids[:3]
    patched = [edited] if level == 3 else []
    note, sensors = site.path / last_update.NAME, city.of_gateways(city.gateway_ids)

    def outdated():
        return last_update.maybe_outdated(site, last_update.basis(site, time.time()))

    def update():
        enrolment.update_gateways(site)
        until(lambda: note.touch() or outdated() == patched)  # File times are coarse.

    decide(site, 2, city := city.take(np.setdiff1d(sensors, city.of_gateways([edited])[:1])))
    until(lambda: note.touch() or outdated() == [edited])
    update()
    paths.gateway_file(site.path, lost).unlink()
    stale = msgspec.structs.replace(GatewayFile.read(site.path, restored), lateness_days=999)
    paths.gateway_file(site.path, restored).write_bytes(stale.encode())
    assert outdated() == [*patched, lost, restored]
    update()
    decide(site, 3, city := city.take(np.setdiff1d(np.arange(len(city)), city.of_gateways([lost])[:1])))
    assert outdated() == [*patched, lost]
    patched += [lost] if patched else []
    update()
    files = [GatewayFile.read(site.path, name) for name in city.gateway_ids]
    assert [file.roster for file in files] == list(map(city.roster, range(len(files))))
    assert {file.lateness_days for file in files} == {site.shared.lateness_days}
    assert last_update.maybe_outdated(site, b"other limits or replicas") == city.gateway_ids


OVERWRITE = """
import sys
from pathlib import Path
from vicinal.site import sensor_file, site
sensor_file.MAPPED_FROM_BYTES = 1
listed = site.Site.open(Path(sys.argv[1], "site"), Path(sys.argv[1])).newest
sensors = listed.sensors
listed.sensor_file.path.write_bytes(b"")
print(len(sensors.whole()))
"""


def test_a_node_survives_a_bundle_that_is_copied_over_a_list_in_use(tmp_path):
    create_site(tmp_path / "site", city := make_city(8), ["a.invalid:1"])
    done = subprocess.run([sys.executable, "-c", OVERWRITE, tmp_path], capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (0, f"{len(city)}\n"), done.stderr
