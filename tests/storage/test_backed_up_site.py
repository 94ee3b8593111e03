"""A backup has the configurations and the settings that its history was made under."""

import os
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace

from tests.admin.editing import decide
from tests.site.cities import grid_city, vicinal
from tests.storage.contract import BASE, value_of
from tests.storage.using import use
from vicinal.core.errors import Damaged, InputError
from vicinal.site import paths
from vicinal.site.provisioning.create import create_site
from vicinal.site.settings import write_settings
from vicinal.site.site import Site
from vicinal.storage.datadir import claim
from vicinal.storage.maintenance.backup import back_up
from vicinal.storage.maintenance.restore import restore


@pytest.fixture
def site(tmp_path):
    site = create_site(tmp_path / "site", grid_city(4))
    with claim(data := site.data_dir("n1"), site.id, "n1"):
        site.keep_settings(data)
        use(data, lambda store: store.commit([value_of(BASE)]))
    return site


@pytest.mark.parametrize("harm", ["a flipped bit", "a lost edit", "both lost"])
def test_a_configuration_that_cannot_be_read_stops_a_backup(site, tmp_path, harm):
    data = site.data_dir("n1")
    decide(site, BASE + 5, grid_city(5), data / paths.LEARNED)
    decide(site, BASE + 9, folder=data / paths.LEARNED, recut=True)
    shutil.copytree(data / "cells/p1-c1", data / "cells/p3-c1")
    edit, recut = (paths.plan_file(data / paths.LEARNED, number) for number in (2, 3))
    if harm == "a flipped bit":
        edit.write_bytes(edit.read_bytes()[:-1] + bytes([edit.read_bytes()[-1] ^ 1]))
    else:
        edit.unlink()
    if harm == "both lost":
        recut.unlink()
    with pytest.raises(Damaged, match=r"000002\.plan is damaged or missing"):
        back_up(Site.open(site.path, data), "n1", data, tmp_path / "backup")


def test_a_restored_node_has_the_settings_that_it_first_started_with(site, tmp_path):
    back_up(site, "n1", site.data_dir("n1"), tmp_path / "backup")
    write_settings(site.path, replace(site.settings, lateness_days=2))
    vicinal("restore", site.path, tmp_path / "backup", "--node", "n2")
    assert Site.start(site.path, site.data_dir("n2")).founding == site.founding


@pytest.mark.parametrize("name", ["000002.plan", "000002.city", "000003.plan"])
def test_a_restore_names_a_configurations_missing_file(site, tmp_path, name):
    data, backup = site.data_dir("n1"), tmp_path / "backup"
    for first_window in (5, 6):
        decide(site, BASE + first_window, grid_city(first_window), data / paths.LEARNED)
    back_up(site, "n1", data, backup)
    (backup / paths.LEARNED / paths.PLANS / name).unlink()
    [loss] = restore(Site.start(site.path, backup), "n2", backup, tmp_path / "restored").losses
    assert f"{name} is damaged or missing" in loss


@pytest.mark.parametrize("name", ["timeline", "site/settings"])
@pytest.mark.parametrize("is_lost", [False, True])
def test_a_restore_names_a_lost_or_damaged_record(site, tmp_path, name, is_lost):
    (site.data_dir("n1") / "timeline").write_bytes(b"when the site ran")
    back_up(site, "n1", site.data_dir("n1"), backup := tmp_path / "backup")
    (backup / name).unlink() if is_lost else (backup / name).write_bytes(b"?")
    [loss] = restore(site, "n2", backup, tmp_path / "restored").losses
    assert f"{name} is damaged or missing" in loss


def test_a_restore_that_was_killed_can_be_run_again_but_not_one_that_still_runs(site, tmp_path):
    back_up(site, "n1", site.data_dir("n1"), backup := tmp_path / "backup")
    (data := tmp_path / "restored").mkdir()
    stalled = "with new_folder(Path(sys.argv[1])) as draft: print(draft, flush=True); input()"
    program = f"import sys; from vicinal.site.files import Path, new_folder\n{stalled}"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", program, data], **pipes) as first:
        first.stdout.readline()
        with pytest.raises(InputError, match="not an empty folder"):
            restore(site, "n1", backup, data)
        first.kill()
    assert restore(site, "n1", backup, data).windows == {"p1-c1": 1} and not list(data.glob(".*"))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
def test_what_root_restores_belongs_to_the_owner_of_the_nodes_folder(site, tmp_path):
    back_up(site, "n1", site.data_dir("n1"), tmp_path / "backup")
    (state := tmp_path / "state").mkdir()
    os.chown(state, 1234, 1234)
    restore(site, "n1", tmp_path / "backup", state / "n1")
    assert {path.stat().st_uid for path in state.rglob("*")} == {1234}
