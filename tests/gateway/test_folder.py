"""The level and the lock of a gateway's folder."""

import asyncio
import errno
import os
from pathlib import Path

import pytest
import uvloop
from msgspec.structs import replace

from tests.gateway.centre import Centre, until
from tests.gateway.folders import contents
from tests.gateway.listening import gateway_of
from vicinal.core import levels
from vicinal.core.errors import InputError, TooNew
from vicinal.core.timing import Timing
from vicinal.gateway import __main__ as command
from vicinal.gateway import service
from vicinal.gateway.folder import UNMARKED, Folder, locked


def test_a_folders_level_only_rises_and_never_past_the_releases(tmp_path):
    folder = Folder(tmp_path)
    folder.rise(UNMARKED)
    assert folder.level == UNMARKED and not contents(tmp_path)
    folder.rise(levels.NEWEST + 1)
    folder.rise(levels.FIRST)
    assert folder.level == Folder(tmp_path).level == levels.NEWEST


@pytest.mark.parametrize("failing", range(1, 9))
def test_a_rise_that_the_disk_cuts_short_is_not_acted_on_and_can_be_made_again(
    tmp_path, monkeypatch, failing
):
    steps = []

    def counted(real):
        def step(*arguments, **options):
            steps.append(real)
            if len(steps) == failing:
                raise OSError(errno.EIO, "Input/output error")
            return real(*arguments, **options)

        return step

    with locked(tmp_path), monkeypatch.context() as patch:
        folder = Folder(tmp_path)
        for owner, name in (
            (os, "fsync"),
            (Path, "mkdir"),
            (Path, "rename"),
            (Path, "replace"),
            (os, "unlink"),
        ):
            patch.setattr(owner, name, counted(getattr(owner, name)))
        with pytest.raises(OSError, match="Input/output"):
            folder.rise(levels.NEWEST)
        assert folder.level == UNMARKED
    with locked(tmp_path):
        Folder(tmp_path).rise(levels.NEWEST)
    assert Folder(tmp_path).level == levels.NEWEST and list(tmp_path.iterdir()) == [tmp_path / "lock"]


def test_a_second_gateway_is_kept_out_while_the_level_rises(tmp_path):
    with locked(tmp_path):
        Folder(tmp_path).rise(levels.NEWEST)
        with pytest.raises(InputError, match="already running"), locked(tmp_path):
            pass


def test_the_gateway_of_a_new_site_starts_at_its_level_with_no_node_in_reach(tmp_path):
    async def story():
        async with gateway_of(Centre(tmp_path, Timing(1, 1))) as core:
            assert core.level == levels.NEWEST

    uvloop.run(story())


def test_a_gateways_level_rises_only_once_the_nodes_say_that_the_sites_has(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "CHORES_S", 0.05)
    centre = Centre(tmp_path, Timing(1, 1))
    centre.file = replace(centre.file, level=0)

    async def story():
        async with centre.running(), gateway_of(centre) as core:
            await until(lambda: len(centre.windows()) > 3)
            await asyncio.sleep(0.3)
            assert core.level == UNMARKED and (centre.data / "lock").is_file()
            for replica in centre.replicas:
                replica.level = levels.NEWEST
            await until(lambda: core.level == levels.NEWEST)

    uvloop.run(story())
    assert Folder(centre.data).level == levels.NEWEST


@pytest.mark.parametrize("order", [[], ["--hold"], ["--trust-clock"]])
def test_a_folder_of_a_later_level_is_refused_untouched(tmp_path, monkeypatch, order):
    centre = Centre(tmp_path, Timing(1, 1))
    (centre.data / "spool").mkdir(parents=True)
    with monkeypatch.context() as later:
        later.setattr(levels, "NEWEST", levels.NEWEST + 1)
        Folder(centre.data).rise(levels.NEWEST)
    before = contents(centre.data)
    arguments = ["gateway", str(centre.site.path), "--id", "g", "--data", str(centre.data), *order]
    with pytest.raises(TooNew, match=f"is at level {levels.NEWEST + 1}.*install the newer release"):
        command._obey(command._parser().parse_args(arguments))
    assert contents(centre.data) == before
