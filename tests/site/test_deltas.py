"""A chain whose edits have only their differences must read as its twin, whose edits have everything."""

import shutil
from dataclasses import replace
from random import Random

import msgspec
import numpy as np
import pytest

from tests.admin.editing import decide, write
from tests.site.cities import files_in, grid_city, rows_of
from vicinal.admin import proposal
from vicinal.admin.changes import work_out
from vicinal.admin.request import Request
from vicinal.core.errors import Damaged, InputError
from vicinal.core.reports.report import FORMAT
from vicinal.core.sensors.labels import Labels
from vicinal.core.settings.configuration import Mute, SensorCalibration
from vicinal.hub import lists
from vicinal.recording.sensors import city_of
from vicinal.site import plan, sensor_file, shrinking
from vicinal.site.auth.ca import Authority
from vicinal.site.cell_history import CellHistory
from vicinal.site.edited_list import EditedList, changed_rows
from vicinal.site.files import wrapped_format
from vicinal.site.hub_index import ListReader, index_of, path_in
from vicinal.site.list_history import GatewayHistories
from vicinal.site.plan import Contents, checked_header, pack_configuration, read_learned
from vicinal.site.provisioning.create import create_site
from vicinal.site.rosters import Rosters
from vicinal.site.schedules import Changes, limits_of, schedule_of
from vicinal.site.site import Site
from vicinal.site.soundness import check_usable

HUBS = "a.example:8443", "b.example:8443"
EDITS = 30


class Register:
    """An operator's list, which changes at random. A third of the gateways' sensors are on hubs instead."""

    def __init__(self, seed):
        self.random, self.mutes, self.lateness_days = Random(seed), (), 35
        rows = (list(row) for row in rows_of(grid_city(36, 4)))
        self.rows = {
            (row[0], int(row[3])): [row[1] * bool(int(row[1][1:]) % 3), row[2], *row[4:]] for row in rows
        }
        self.gains, self.owners, self.retired = {}, dict.fromkeys(self.rows, "city"), {}
        self.gains[next(iter(self.rows))] = 2.0

    def contents(self):
        city = city_of([(name, *row[:2], kind, *row[2:]) for (name, kind), row in self.rows.items()])
        city = replace(city, traits=np.array([60 * (name[0] == "n") for name in city.sensor_ids], np.uint32))
        gains = (SensorCalibration(*key, 0, 1, gain) for key, gain in self.gains.items() if key in self.rows)
        labels = Labels.of(city, ["owner"], ([self.owners.get(key, "")] for key in self.rows))
        return Contents(city, calibrations=tuple(sorted(gains)), labels=labels)

    def change(self, number):
        random = self.random
        key, like = random.sample(sorted(self.rows), 2)
        self.lateness_days += random.random() < 0.1
        match random.randrange(10):
            case 0:
                self.retired[key] = self.rows.pop(key)
            case 1:
                self.rows |= [self.retired.popitem()] if self.retired else []
            case 2:
                self.rows[f"new {number}", 0] = list(self.rows[like])
            case 3:
                self.rows[f"new {number}", 1] = [f"pole {number}", f"suburb {number}", *self.rows[like][2:]]
            case 4:
                self.rows[key][0], self.rows[key][2] = self.rows[like][0], self.rows[like][2]
            case 5:
                self.gains[key] = random.random()
            case 6:
                self.owners[key] = random.choice(["", "firm"])
            case 7:
                self.mutes = (*self.mutes[random.random() < 0.4 :], Mute("sensor", key[0], "", number, 2e9))
            case 8:
                self.rows.setdefault((key[0], (key[1] + 1) % 3), list(self.rows[key]))
            case 9:
                place = random.randrange(2)
                for gone in [each for each, row in self.rows.items() if row[place] == self.rows[like][place]][
                    :8
                ]:
                    self.retired[gone] = self.rows.pop(gone)


def follow(site, register, window, recut):
    request = Request(lambda _: register.contents(), recut=recut)
    wanted = msgspec.structs.replace(site.shared, mutes=register.mutes, lateness_days=register.lateness_days)
    write(site, window, work_out(site, request, site.shared, wanted, 1e9))


@pytest.fixture(scope="module", params=range(4))
def twins(request, tmp_path_factory):
    """With an odd seed, parts soon get files again, and lists patches."""
    root, register = tmp_path_factory.mktemp("twins"), Register(request.param)
    site = create_site(root / "site", register.contents(), sensors_max=60, hubs=HUBS)
    twin, window = Site.open(shutil.copytree(site.path, root / "twin")), 0
    for number in range(EDITS):
        for _ in range(register.random.randint(1, 3)):
            register.change(number)
        window += register.random.choice((1, 1, 1, 0)) or number == 12 or not number
        with pytest.MonkeyPatch.context() as patch:
            if request.param % 2:
                patch.setattr(shrinking, "EDITED_ROWS", 0)
            follow(site, register, window, recut=number == 12)
            patch.setattr(proposal, "shrunk", lambda header, contents, *_: (header, contents))
            follow(twin, register, window, recut=number == 12)
    assert sum(isinstance(each.sensor_file, EditedList) for each in site.configurations) > EDITS / 2
    return Site.open(site.path), Site.open(twin.path)


def table_of(city):
    return [(*row, traits) for row, traits in zip(rows_of(city), city.traits.tolist(), strict=True)]


def test_every_configuration_has_the_same_parts(twins):
    for ours, theirs in zip(*(each.configurations for each in twins), strict=True):
        for name in "cells", "signed_settings", "calibrations", "retired", "labels", "listed_in":
            assert getattr(ours, name) == getattr(theirs, name)
        assert dict(ours.labels.sensors) == theirs.labels.sensors
        assert table_of(ours.city) == table_of(theirs.city)
        for cell in ours.cells:
            assert twins[0].layout(cell.id, ours.name).same_as(twins[1].layout(cell.id, theirs.name))


def test_every_list_gives_the_same_answers(twins):
    ever = twins[1].configurations
    ids, gateways, districts = (
        sorted({name for each in ever for name in getattr(each.city, column)})
        for column in ("sensor_ids", "gateway_ids", "district_ids")
    )
    for pair in list(zip(*(each.configurations for each in twins), strict=True))[::3]:
        ours, theirs = (
            [
                (each.gateway_ids, each.district_ids, each.has_traits(), each.district_sizes(gateways)),
                [(each.roster(name), each.digest_and_kinds(name)) for name in gateways],
                [each.districts_of(name) for name in ids],
                [table_of(each.like(name.upper())) for name in ids[::5]],
                [table_of(each.of_district(name)) for name in districts],
                sorted(each.positions(gateways[::2], districts[::2]).tolist()),
            ]
            for each in (configuration.sensors for configuration in pair)
        )
        assert ours == theirs


def test_gateways_get_the_same_terms_and_any_old_roster_is_found(twins):
    site, twin = twins
    recent = GatewayHistories(Changes.of(site).configurations, lambda each: limits_of(site, each))
    every, rosters = Changes.of(twin).configurations, Rosters(site)
    assert len(recent.general) < len(every)
    for name in {name for each in twin.configurations for name in each.sensors.gateway_ids}:
        ours, theirs = (
            schedule_of(own, 9, chain, lambda each, name=name: each.sensors.roster(name), FORMAT)
            for own, chain in ((site, recent.of(name)), (twin, every))
        )
        assert ours == theirs
        for each in twin.configurations:
            if roster := each.sensors.roster(name):
                assert rosters.search(name, roster.digest(), each.first_window).sensors == roster.sensors


def test_hubs_get_the_same_lists_whether_or_not_they_have_followed_each_edit(twins):
    site, twin = twins
    follower = ListReader(lambda name: path_in(site, name))
    for count in range(1, EDITS + 2):
        ours, theirs = (Site(each.path, each.settings, each.configurations[:count]) for each in twins)
        now_s = 0 if count % 2 else 10 * (count // 2) + 86_400 * ours.shared.lateness_days
        wanted = ListReader(lambda name: path_in(twin, name)).read(index_of(theirs, now_s))
        assert follower.read(index_of(ours, now_s)) == wanted


def test_a_hub_knows_each_devices_kinds_in_each_term(twins):
    terms = ListReader(lambda name: path_in(twins[0], name)).read(index_of(twins[0], 0)).terms
    groups = lists._groups_by_term(terms)
    *_, newest = every = [lists._kind_bits(each.values()) for each in groups]
    for bits, other in zip(every, lists._differences(terms, groups, newest), strict=True):
        assert other == {
            name: bits.get(name, 0) for name in bits | newest if bits.get(name) != newest.get(name)
        }


def test_a_cells_history_has_all_its_sensors_and_each_list_that_changes_them(twins):
    site, twin = twins

    def owned(cell, configuration):
        layout = twin.layout(cell, twin.configurations[configuration.number - 1].name)
        return table_of(layout.city)[: layout.owned]

    for recut in site.plans:
        for cell in recut.cells:
            history = CellHistory(site, cell.id, site.last_of(recut))
            rows, numbers = [owned(cell.id, each) for each in history.configurations], history.lists()
            for each, before, after in zip(history.configurations[1:], rows, rows[1:], strict=False):
                assert each in numbers or before == after
            last = {(row[0], row[2], row[3], row[6]): row for each in rows for row in each}
            assert sorted(table_of(history.sensors())) == sorted(last.values())


@pytest.fixture
def site(tmp_path):
    return create_site(tmp_path / "site", grid_city(400), sensors_max=900)


def moved(city, count=1):
    return replace(city, lat=city.lat + 1e-6 * (np.arange(len(city)) < count))


def test_a_small_edit_is_one_small_file_and_lays_out_only_its_own_cells(site):
    decide(site, 1)
    before = {cell.id: site.layout(cell.id, site.newest.name) for cell in site.newest.cells}
    decide(site, 2, moved(city := site.newest.city))
    assert files_in(site.path / "plans") == {"000001.plan", "000001.city", "000002.plan", "000003.plan"}
    assert site.newest.path.stat().st_size < 1000
    gateway = city.gateway_ids[city.gateway[0]]
    changed = [cell for cell in before if site.layout(cell, site.newest.name) is not before[cell]]
    assert changed == [cell.id for cell in site.newest.cells if gateway in cell.gateways + cell.halo]


@pytest.mark.parametrize("level", [1, 2, 3])
def test_below_level_4_no_edit_has_differences(tmp_path, level):
    site = create_site(tmp_path / "site", city := grid_city(), level=level)
    decide(site, 1, moved(city))
    assert (
        "000002.city" in files_in(site.path / "plans") and b"differences" not in site.newest.path.read_bytes()
    )
    assert wrapped_format(site.newest.path.read_bytes()) == {1: 5, 2: 5, 3: 7}[level]


def test_edits_follow_a_patch_and_a_patch_has_the_edits_before_it(site, monkeypatch):
    monkeypatch.setattr(sensor_file, "PATCH_FROM_SENSORS", 0)
    monkeypatch.setattr(sensor_file, "PATCH_SHARE_MAX", 1)
    monkeypatch.setattr(shrinking, "ORDERED_SENSORS_MAX", 0)
    city = site.newest.city
    for window, (first, count) in enumerate([(0, 1), (1, 200), (5, 3), (300, 2), (400, 200), (0, 1)], 1):
        changed = (first <= np.arange(len(city))) & (np.arange(len(city)) < first + count)
        decide(site, window, city := replace(city, lat=city.lat + 1e-6 * changed))
        newest = Site.open(site.path).newest
        assert isinstance(newest.sensor_file, EditedList) == (count < 100)
        assert bool(newest.sensor_file.stored.base) == (window > 1)
        assert sorted(rows_of(newest.city)) == sorted(rows_of(city))
        assert all(newest.sensors.roster(name) == city.roster(at) for name, at in city.gateway_index.items())


def test_an_edit_is_not_read_after_another_change_than_it_was_made_for(site, tmp_path):
    rival = Site.open(shutil.copytree(site.path, tmp_path / "rival"))
    decide(rival, 1, moved(site.newest.city, 2))
    for window in 1, 2:
        decide(site, window, moved(site.newest.city), tmp_path / "data" / "site")
    with pytest.raises(InputError, match="made after another change 2"):
        checked_header(site.newest.packed(), rival.newest, rival.path)
    assert not read_learned(tmp_path / "data", rival.newest)
    shutil.copy(site.newest.path, rival.path / "plans")
    with pytest.raises(Damaged, match="another configuration"):
        Site.open(rival.path)


def test_a_node_keeps_a_long_chain_so_that_its_first_bundle_reads_it(site, tmp_path, monkeypatch):
    monkeypatch.setattr(plan, "MANY_EDITS", 2)
    bundle, city = shutil.copytree(site.path, tmp_path / "bundle"), site.newest.city
    for window, count in enumerate((1, 1000, 1), 1):
        decide(site, window, city := moved(city, count))
    plan.keep_configurations(site.configurations, tmp_path / "data")
    assert rows_of(Site.open(bundle, tmp_path / "data").newest.city) == rows_of(city)
    assert len(files_in(tmp_path / "data")) == 4


MISFITS = {
    "other gateways": lambda cell: {"gateways": cell.gateways[:5] + cell.gateways[6:]},
    "in no cell": lambda cell: {"districts": cell.districts[1:]},
    "cannot use it": lambda cell: {"halo": (*cell.halo, "nowhere")},
}


@pytest.mark.parametrize("problem", MISFITS)
def test_cells_that_do_not_fit_an_edited_list_are_refused(site, problem):
    city = moved(site.newest.city)
    change = work_out(site, Request(lambda _: Contents(city)), site.shared, site.shared, 1e9)
    first, *others = change.cells
    change = replace(change, cells=[msgspec.structs.replace(first, **MISFITS[problem](first)), *others])
    with pytest.raises(InputError, match=problem):
        write(site, 9, change)


SPOILED = {
    "does not name": lambda rows, rank: {rank + 1: None},
    "out of place": lambda rows, rank: {rank: msgspec.structs.replace(rows[rank], gateway="g9")},
    "listed twice": lambda rows, rank: {9999: msgspec.structs.replace(rows[rank], rank=9999)},
    "no known kind": lambda rows, rank: {rank: msgspec.structs.replace(rows[rank], kind=29)},
}


@pytest.mark.parametrize("problem", SPOILED)
def test_an_unsound_delta_is_refused(site, problem):
    city = moved(site.newest.city)
    change = work_out(site, Request(lambda _: Contents(city)), site.shared, site.shared, 1e9)
    header, contents = shrinking.shrunk(
        change.header(site, 9), change.contents, site.newest, change.list_edit
    )
    rows = changed_rows(delta := header.differences.parts["city"])
    data = msgspec.msgpack.encode(SPOILED[problem](rows, *rows))
    header.differences.parts["city"] = msgspec.structs.replace(delta, data=data)
    with pytest.raises(InputError, match=problem):
        check_usable(pack_configuration(header, contents, Authority.load(site.path).sign), site, 1)
