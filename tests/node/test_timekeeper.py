"""What a node keeps on disk about time, and what it makes of those files when it starts."""

import asyncio
import errno
import shutil
import time
from contextlib import closing
from pathlib import Path

import pytest

from tests.admin.editing import decide
from tests.site.cities import grid_city
from vicinal.node.timekeeper import Restart, Timekeeper
from vicinal.replication.store import Value
from vicinal.replication.timeline import Retraction, Stretch, Timeline
from vicinal.site.provisioning.create import create_site
from vicinal.storage import damage, uptime
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles

DOUBTED = Retraction(10, 20, 1000, at_s=100, step_s=900)


@pytest.fixture
def start(tmp_path):
    """Starts a lone node whose gateway has the right time."""
    site = create_site(tmp_path / "site", grid_city(4), ["127.0.0.1:8400"])

    def start(timeline=None):
        keeper = Timekeeper(site, "n1", tmp_path, list)
        keeper.clock.timeline = timeline or keeper.clock.timeline
        keeper.clock.hear_gateway("g", time.time(), time.monotonic())
        return keeper

    return start


def run_until_restart(keeper):
    async def run():
        async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
            running = tasks.create_task(keeper.run())
            while not running.done():
                keeper.clock.hear_gateway("g", time.time(), time.monotonic())
                await asyncio.sleep(0.05)

    with pytest.raises(ExceptionGroup) as raised:
        asyncio.run(run())
    assert raised.group_contains(Restart)


def retract(keeper, retraction):
    keeper.clock.timeline = keeper.clock.timeline.retracting(time.time(), retraction)
    run_until_restart(keeper)


@pytest.mark.parametrize("seen", [False, True])
def test_the_next_start_knows_the_time_that_was_left_only_while_a_retraction_is_in_doubt(start, seen):
    retract(start(), Retraction(10, 20, 1000, at_s=100, step_s=900, seen=seen))
    offset_s = None if seen else pytest.approx(time.time() - time.monotonic(), abs=1)
    assert start().clock.left_offset_s == offset_s


def test_a_reboot_ends_what_was_known_and_a_suspension_does_not(tmp_path, monkeypatch):
    monkeypatch.setattr(uptime, "suspended_s", lambda: 5.0)
    uptime.save_offset(tmp_path, 1000.0)
    monkeypatch.setattr(uptime, "suspended_s", lambda: 305.0)
    assert uptime.read_offset_s(tmp_path) == 1300.0
    monkeypatch.setattr(uptime, "boot_id", lambda: "another")
    assert uptime.read_offset_s(tmp_path) is None


def flip(path):
    data = bytearray(path.read_bytes())
    data[-2] ^= 1
    path.write_bytes(data)


def make_a_folder(path):
    path.unlink()
    path.mkdir()


SPOILERS = {
    "missing": Path.unlink,
    "empty": lambda path: path.write_bytes(b""),
    "cut short": lambda path: path.write_bytes(path.read_bytes()[:-5]),
    "flipped": flip,
    "another file": lambda path: shutil.copy(path.with_name("timeline"), path),
    "a folder": make_a_folder,
}


@pytest.mark.parametrize("how", SPOILERS)
def test_a_spoiled_file_of_uptime_tells_nothing_and_stops_nothing(start, tmp_path, how):
    retract(start(), DOUBTED)
    SPOILERS[how](tmp_path / uptime.NAME)
    keeper = start()
    assert keeper.clock.left_offset_s is None
    retract(keeper, Retraction(10, 20, 2000, at_s=100, step_s=900))
    assert (start().clock.left_offset_s is None) == (how == "a folder")


def test_a_disk_with_no_room_for_the_uptime_does_not_hold_up_a_retraction(start, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(uptime, "write_atomic", full)
    retract(start(), DOUBTED)
    clock = start().clock
    assert (clock.timeline.retractions, clock.restart_due, clock.left_offset_s) == ((DOUBTED,), False, None)


@pytest.mark.parametrize("hours", [1, 7])
def test_a_leap_too_long_to_retract_is_a_problem_until_its_note_is_deleted(start, tmp_path, hours):
    ahead_s = int(time.time()) + 300
    leapt_s = ahead_s - hours * 3600
    stretches = Stretch(leapt_s - 99_000, leapt_s - 300), Stretch(leapt_s, ahead_s, 0, True, 98_700)
    run_until_restart(start(Timeline(stretches)))
    notes = damage.problems(CellFiles(tmp_path, "p1-c1").folder)
    assert ["s too late" in note for note in notes] == [True] * (hours > 6)


@pytest.mark.parametrize(("published_s", "end_s"), [(990, 1000), (1040, 1040), (9000, 1000)])
def test_a_start_adds_what_was_published_since_the_timeline_was_saved(tmp_path, published_s, end_s):
    site = create_site(tmp_path / "site", grid_city(4), ["127.0.0.1:8400"])
    keeper = Timekeeper(site, "n1", tmp_path, list)
    keeper.clock.timeline = Timeline((Stretch(0, 1000),))
    keeper._save(())
    with closing(Disk(CellFiles(tmp_path, "p1-c1"))) as disk:
        disk.commit([Value(published_s // 10 - 1, 1, b"", b"", b"")])
    assert Timekeeper(site, "n1", tmp_path, list).clock.timeline.stretches == (Stretch(0, end_s),)


def test_the_first_node_of_a_site_that_has_moved_in_a_leap_corrects_its_own_cell(tmp_path):
    site, ahead_s = create_site(tmp_path / "site", grid_city(4), ["127.0.0.1:8400"]), int(time.time()) + 3600
    added = tuple(f"127.0.0.1:{8410 + at}" for at in range(3))
    decide(site, ahead_s // 10, add_nodes=added, retire_nodes=("n1",))
    clock, at_s = Timekeeper(site, "n1", tmp_path, list).clock, time.monotonic()
    clock.timeline = Timeline((Stretch(0, ahead_s - 3640), Stretch(ahead_s - 40, ahead_s, 0, True, 9000)))
    clock.hear_peer("n2", time.time(), at_s, at_s, witnessed_s=time.time())
    assert clock.correction and clock.correction.seen
