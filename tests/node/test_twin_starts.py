"""Starts at which nodes cannot know that they lack a change.

Each has a twin in which no change was made, and in which the nodes must publish. The nodes of both get the
same files and the same messages at the same times, so no rule could stop the one and not the other.
"""

import asyncio
import shutil
from random import Random

import pytest

from tests.node import starting
from vicinal.aio import monotonic_s
from vicinal.core.settings.configuration import Mute
from vicinal.node.cluster import chain_keeper

START_S, WATCHED_S = 100, 60


@pytest.fixture
def inputs_of(tmp_path, monkeypatch):
    """Plays a past on a copy of one site, and returns all that the nodes get at the start that follows."""

    async def at_once(work, *given, **named):
        return work(*given, **named)

    async def nothing(_):
        pass

    monkeypatch.setattr(asyncio, "to_thread", at_once)
    starting.play(tmp_path / "made", nothing)

    def play(past, names, changes):
        root, found = tmp_path / "played", {}
        shutil.rmtree(root, ignore_errors=True)
        shutil.copytree(tmp_path / "made" / "site", root / "site")

        async def story(site):
            await past(site)
            assert site.site.newest.number == 1 + changes and not site.nodes
            await asyncio.sleep(START_S - monotonic_s())
            folders = [folder for name in names for folder in (root / name, site.data(name))]
            files = (path for folder in folders for path in folder.rglob("*") if path.is_file())
            found["files"] = {path: path.read_bytes() for path in files}
            site.calls.clear()
            monkeypatch.setattr(chain_keeper, "SystemRandom", lambda: Random(0))
            await site.start(*names, wait_s=WATCHED_S)
            found["calls"], found["acting"] = list(site.calls), site.acting()

        monkeypatch.setattr(chain_keeper, "SystemRandom", lambda: Random(1))
        starting.play(root, story)
        assert found["files"] and len(found["calls"]) > WATCHED_S
        return found

    return play


def test_nodes_that_all_lost_their_disks_after_an_edit_get_what_a_new_sites_do(inputs_of):
    async def never_run(_):
        pass

    async def edited_and_lost(site):
        await site.start()
        site.report()
        await site.calibrate()
        await site.lose("empty")

    names = "n1", "n2", "n3"
    harmless = inputs_of(never_run, names, changes=0)
    assert inputs_of(edited_and_lost, names, changes=1) == harmless
    assert harmless["acting"] == dict.fromkeys(names, 1)


@pytest.mark.parametrize("disk", ["empty", "copied"])
def test_two_nodes_that_missed_or_lost_a_mute_get_what_they_would_with_no_mute(inputs_of, disk):
    def past(mutes):
        async def story(site):
            await site.start()
            site.report()
            site.copy_disks()
            await site.stop("n3")
            if mutes:
                now_s = starting.now_s()
                await site.apply(mute=lambda *_: (Mute("gateway", "g1", "broken", now_s, now_s + 600),))
            await site.stop("n1")
            await site.lose(disk, "n2")

        return story

    names = "n2", "n3"
    harmless = inputs_of(past(mutes=False), names, changes=0)
    assert inputs_of(past(mutes=True), names, changes=1) == harmless
    assert harmless["acting"] == dict.fromkeys(names, 1)
