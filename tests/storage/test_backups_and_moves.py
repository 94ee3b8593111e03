"""Backups of nodes whose cells move, whether or not the site's folder knows of the move."""

import shutil

import pytest
from msgspec.structs import replace

from tests.site.cities import grid_city
from tests.storage.contract import BASE, value_of
from tests.storage.using import use
from tests.storage.writer import CELL
from vicinal.core.errors import InputError
from vicinal.site import paths
from vicinal.site.plan import Contents, Step, pack_configuration, write_packed
from vicinal.site.pool import Move
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.storage.datadir import claim
from vicinal.storage.files import CellFiles
from vicinal.storage.maintenance.backup import back_up
from vicinal.storage.maintenance.restore import restore

SPARE = "n7"


@pytest.fixture
def site(tmp_path):
    """Two cells on three nodes each, and a spare. Only `CELL` has a window."""
    nodes = [f"127.0.0.1:{port}" for port in range(9100, 9107)]
    city = grid_city(8)
    site = create_site(tmp_path / "site", city, nodes, spares=1, sensors_max=len(city) * 2 // 3)
    for node in site.membership.nodes:
        with claim(data := site.data_dir(node), site.id, node):
            if node in site.cell(CELL).replicas:
                use(data, lambda store: store.commit([value_of(BASE)]))
    return site


def move(site, *folders, source=False):
    """The spare takes over from the cell's first replica, as these folders learn."""
    leaver, *others = site.cell(CELL).replicas
    moves = {CELL: Move(SPARE, (leaver,))} if source else {}
    pool = replace(site.newest.pool, spares=(leaver,), moves=moves)
    step = Step(2, site.newest.first_window, 0.0, {CELL: (SPARE, *others)}, pool)
    for folder in folders:
        write_packed(folder, pack_configuration(step.header(site.newest), Contents(), None))


def saved(site, node, **options):
    data, out = site.data_dir(node), site.path.parent / "backup"
    back_up(Site.open(site.path, data), node, data, out, **options)
    return out


def restored(site, node, backup):
    return restore(Site.start(site.path, backup), node, backup, site.path.parent / "restored").windows


def test_a_replaced_node_whose_cell_is_erased_gets_back_what_it_knew(site, tmp_path):
    leaver = site.cell(CELL).replicas[0]
    move(site, site.data_dir(leaver) / paths.LEARNED)
    shutil.rmtree(CellFiles(site.data_dir(leaver), CELL).folder)
    assert restored(site, leaver, saved(site, leaver)) == {}
    assert SPARE in Site.start(site.path, tmp_path / "restored").cell(CELL).replicas


@pytest.mark.parametrize("since_an_heir", [False, True])
def test_a_spare_is_restored_from_its_own_backup(site, since_an_heir):
    backup = saved(site, SPARE)
    move(site, *[site.path] * since_an_heir)
    assert restored(site, SPARE, backup) == {}


@pytest.mark.parametrize("source", [False, True])
def test_a_cell_that_has_moved_away_is_kept_until_it_is_erased(site, source):
    leaver = site.cell(CELL).replicas[0]
    move(site, site.data_dir(leaver) / paths.LEARNED, source=source)
    assert restored(site, leaver, saved(site, leaver)) == {CELL: 1}


@pytest.mark.parametrize("folder_knows", [False, True])
@pytest.mark.parametrize("on_the_heir", [False, True])
def test_a_backup_from_before_a_replacement_serves_both_nodes(site, folder_knows, on_the_heir):
    backup = saved(site, leaver := site.cell(CELL).replicas[0])
    move(site, *[site.path] * folder_knows)
    assert restored(site, SPARE if on_the_heir else leaver, backup) == {CELL: 1}


@pytest.mark.parametrize("of_the_spare", [False, True])
def test_a_backup_of_a_node_that_shares_no_cell_is_refused(site, of_the_spare):
    backup = saved(site, SPARE if of_the_spare else site.cell(CELL).replicas[0])
    with pytest.raises(InputError, match="has none of the cells"):
        restored(site, site.cell("p1-c2").replicas[0], backup)


def test_a_cell_that_is_erased_during_a_backup_is_left_out(site, tmp_path):
    leaver = site.cell(CELL).replicas[0]

    def erasing(spans, cell):
        CellFiles(site.data_dir(leaver), cell).folder.rename(tmp_path / "erased")
        return spans

    backup = saved(site, leaver, progress=erasing)
    assert not CellFiles(backup, CELL).folder.exists()
    assert restored(site, leaver, backup) == {}
