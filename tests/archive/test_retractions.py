"""A retraction is made while a store is down. Queries use the folder `second`, which lacks it."""

import pytest

from tests.archive.keeper import Keeper, window_at
from tests.archive.lone import queried
from vicinal.admin.clocks import header_of
from vicinal.core.settings.configuration import TimeEntry
from vicinal.site import paths
from vicinal.site.auth.ca import Authority
from vicinal.site.plan import Contents, pack_configuration, write_packed
from vicinal.site.site import Site

OLD = window_at(3)
WINDOWS = "SELECT count(DISTINCT window_start) FROM windows"


@pytest.fixture
def site(tmp_path, monkeypatch):
    with Keeper(tmp_path, monkeypatch, (3, 6), mirror_url=str(tmp_path / "b")) as site:
        yield site


def retract(site):
    header = header_of(site.site, TimeEntry(site.now_s, 0, (OLD, OLD + 1), 1000))
    packed = pack_configuration(header, Contents(), Authority.load(site.first).sign)
    for folder in (site.first, site.data / paths.LEARNED):
        write_packed(folder, packed)
    site.settle()


def windows(folder):
    return queried(Site.open(folder), WINDOWS)[0][0]


def warned_of(site):
    return [name for name in "ab" if f"{site.root / name} may not have been told of a retr" in site.status()]


def test_with_an_old_folder_a_store_that_missed_a_retraction_is_the_same_input_as_with_none(site):
    def inputs():
        folders = site.second, site.root / "a", site.root / "b"
        return {path: path.read_bytes() for each in folders for path in each.rglob("*") if path.is_file()}

    site.shares.down |= {site.root / "a", site.root / "b"}
    site.settle()
    harmless = inputs()
    retract(site)
    assert inputs() == harmless
    site.shares.down.clear()
    assert (windows(site.second), windows(site.first)) == (4, 2)


@pytest.mark.parametrize("down", ["a", "b", "ab"])
@pytest.mark.parametrize("restarts", [False, True])
def test_status_warns_of_a_store_that_lacks_a_retraction_until_it_is_told(site, down, restarts):
    site.shares.down |= {site.root / name for name in down}
    assert not warned_of(site.settle())
    retract(site)
    if restarts:
        site.back_up("backup")
    assert warned_of(site.settle()) == list(down)
    site.shares.down.clear()
    assert not warned_of(site.settle())
    for lost in "ab":
        site.shares.down = {site.root / lost}
        assert windows(site.second) == 2 and not warned_of(site.settle(20))


def test_a_mirror_that_answers_alone_is_told_of_a_retraction(site):
    site.shares.down.add(site.root / "a")
    retract(site)
    assert windows(site.second) == 2
