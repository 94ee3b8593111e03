"""What lets the release before this one run beside it, and keeps it from a site that has moved on."""

import pytest
from msgspec.structs import replace

from vicinal.admin.dating import empty_edit
from vicinal.core import levels
from vicinal.core.errors import InputError, TooNew
from vicinal.node.cluster import start_read
from vicinal.site import paths, shared
from vicinal.site.plan import Contents, write_configuration
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.synth import make_city


@pytest.fixture
def site(tmp_path):
    return create_site(tmp_path / "site", make_city(4, 1), level=1)


def append(site, **fields):
    write_configuration(site.path, replace(empty_edit(site, 1e9), **fields), Contents())
    return Site.open(site.path)


def test_a_new_site_starts_at_the_newest_level(tmp_path):
    assert create_site(tmp_path / "site", make_city(4, 1)).level == levels.NEWEST


def test_the_level_only_rises_and_a_block_keeps_that_of_its_configuration(site, monkeypatch):
    monkeypatch.setattr(levels, "NEWEST", 2)
    site = append(append(site, level=2), level=1)
    cell = site.newest.cells[0].id
    assert [site.of_cell(cell, each.name).level for each in site.configurations] == [1, 2, 2]
    assert site.level == 2


def test_a_release_below_the_sites_level_refuses_to_open_it(site):
    with pytest.raises(TooNew, match=f"is at level {levels.NEWEST + 1}.*install the newer release"):
        append(site, level=levels.NEWEST + 1)


def test_a_feature_of_a_higher_level_names_the_command_that_raises_it():
    levels.require(2, 2, "it")
    with pytest.raises(InputError, match="vicinal upgrade --finish"):
        levels.require(1, 2, "it")


def test_a_node_goes_back_from_a_release_that_had_more_settings(site, tmp_path):
    data, founding = tmp_path / "data", replace(site.founding, lateness_days=7)
    shared.keep_started(data, shared.Started({"nodes": [], "of_a_later_release": 1}, founding))
    started = Site.start(site.path, data)
    started.keep_settings(data)
    assert Site.open(site.path, data).founding == founding
    kept = (data / paths.LEARNED / "settings").stat().st_ino
    started.keep_settings(data)
    assert (data / paths.LEARNED / "settings").stat().st_ino == kept


def test_the_default_settings_are_encoded_as_at_level_1(site):
    """Until the first `apply`, a starting node counts only peers whose settings have the same digest."""
    assert start_read._digest(site.founding).hex()[:16] == "8a4ef96a575f7fea"
