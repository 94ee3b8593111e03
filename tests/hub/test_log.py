"""A hub's log, when its bits flip, its disk is full, or it is another release's or another site's."""

import asyncio
import errno
import math
import os
import random
import resource
import shutil
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from types import SimpleNamespace

import numpy as np
import pytest

from vicinal.core.errors import Damaged, TooNew
from vicinal.gateway.inputs.settings import Inputs
from vicinal.hub import database, folder, service
from vicinal.hub.log import CLAIMS, CURSORS, NAME, Cursor, Entry, Log, RowsLost, begin_anew
from vicinal.hub.readings import Block, Readings, compressed, packed

TRIAL, REAL = "0123456789abcdef", "fedcba9876543210"
WINDOWS = range(900_000_000, 900_000_012)
NOTES = {"floor": WINDOWS[0] - 5, "reached": 7_200_000_000, CURSORS: 12}


def block_of(window, seed, stored_s=0.0):
    chance, count = np.random.default_rng([window, seed]), 300 if seed == 3 else 2
    keys, stamps = np.sort(chance.integers(1, 1 << 62, count)), chance.integers(0, 4000, count)
    return packed(window, Readings(keys, stamps.astype("<u4"), chance.random(count, "<f4")), stored_s)[0]


def fill(path, site="site"):
    """Its tables and indexes take several pages each."""
    with closing(Log(path, site)) as log:
        for window in WINDOWS:
            blocks = [block_of(window, seed) for seed in range(16)]
            held = {window - WINDOWS[0] + 1: compressed(b"%d" % window)}
            log.commit(Entry(blocks, [Block(CLAIMS, compressed(b"keys"), stored_s=1.8e9)], held, NOTES))
            if window < WINDOWS[8]:
                log.replace(log.owed(window), [], [block_of(window, seed, 1.8e9) for seed in range(16)])


def contents(log):
    """All that a hub reads to report, by the calls that it uses."""
    found = {("note", name, log.note(name, int, 0)) for name in NOTES} - {("note", name, 0) for name in NOTES}
    found |= {("held", *each) for each in log.held(0).items()} | {("owed", w) for w in log.owed_windows()}
    for window in (CLAIMS, *WINDOWS):
        found |= {("owed", window, each) for each in log.owed(window).values()}
        for number, *bounds in log.ranges(window, owed=False):
            found.add(("settled", window, *bounds, log.blocks([number])[number]))
    return found


def copied_by_a_twin(log):
    for _ in range(5):
        log.check_next()
    found = set()
    for is_recent in True, False:
        blocks, after = log.page((0, 0), log.head.serial, WINDOWS[9], is_recent)
        while blocks:
            found.update(blocks)
            blocks, after = log.page(after, log.head.serial, WINDOWS[9], is_recent)
    return found


def read_and_change(log):
    before = contents(log), copied_by_a_twin(log)
    log.commit(Entry([block_of(WINDOWS[-1], 3), block_of(WINDOWS[-1], 99)]))
    log.owe_again(0.0, WINDOWS[2:4])
    log.forget_older(CLAIMS, 1.7e9)
    return *before, contents(log), log.oldest_settled()


def after_mending(path):
    """As a hub's service does it. Returns whether any damage was named, and what the log then gives."""
    for turn in range(3):
        try:
            with closing(Log(path, "site")) as log:
                return turn > 0, contents(log) if turn else read_and_change(log)
        except RowsLost:
            pass
        except Damaged:
            begin_anew(path, "site", math.inf)
    raise AssertionError("it never opens")


def flips_in(data, count):
    """Half are in the parts of pages that give their structure, and the rest in any byte that is used."""
    chance, used = random.Random(count), np.flatnonzero(np.frombuffer(data, np.uint8)).tolist()
    heads = [*range(108), *(page + at for page in range(4096, len(data), 4096) for at in range(16))]
    indexes = [at for at in used if data[at - at % 4096] in (2, 10) or at < 4096]
    return [(chance.choice(chance.choice([heads, indexes, used])), chance.randrange(8)) for _ in range(count)]


def test_no_flipped_bit_changes_or_hides_anything_unnamed_or_keeps_the_log_shut(tmp_path):
    count = int(os.environ.get("VICINAL_FLIPS", "150"))
    fill(path := tmp_path / NAME)
    sound, (_, truth) = path.read_bytes(), after_mending(path)
    named = kept = 0
    for at, bit in flips_in(sound, count):
        for each in tmp_path.iterdir():
            each.unlink()
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1 << bit]) + sound[at + 1 :])
        is_named, found = after_mending(path)
        if is_named:
            assert found <= truth[0] | truth[2] and ("note", CURSORS, 12) not in found, (at, bit)
            named, kept = named + 1, kept + len(found) / len(truth[0])
        else:
            assert found == truth, (at, bit)
    assert named > count / 2 and kept > 0.8 * named


def test_a_damaged_block_alone_is_deleted_and_nothing_more_is_written_until_the_log_is_opened_again(tmp_path):
    fill(path := tmp_path / NAME)
    with closing(Log(path, "site")) as log:
        truth, block = contents(log), block_of(WINDOWS[1], 0, 1.8e9)
    path.write_bytes(path.read_bytes().replace(block.data, block.data[:-1] + bytes([block.data[-1] ^ 1])))
    with closing(Log(path, "site")) as log:
        for call in log.check_next, lambda: log.commit(Entry(notes=NOTES)):
            with pytest.raises(RowsLost):
                call()
    with closing(Log(path, "site")) as log:
        lost = {("note", CURSORS, 12), ("settled", WINDOWS[1], block.low, block.high, block)}
        assert truth - contents(log) == lost


@pytest.mark.parametrize("damage", ["a block", "the header", "the header, on a full disk"])
def test_the_service_names_each_kind_of_damage_and_the_log_then_opens(tmp_path, monkeypatch, damage):
    fill(path := tmp_path / NAME)
    sound = block_of(WINDOWS[1], 0).data if damage == "a block" else b"SQLite format"
    path.write_bytes(path.read_bytes().replace(sound, bytes(len(sound))))
    hub = service.Hub(SimpleNamespace(name="h1", site="site", twins=()), Inputs(), tmp_path, "localhost")

    async def read(path):
        with closing(Log(path, "site")) as log:
            contents(log)

    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    hub._run_on = read
    with monkeypatch.context() as patch, suppress(OSError):
        if "full" in damage:
            patch.setattr(database.Database, "insert", full)
        asyncio.run(hub._run_or_mend(path))
    asyncio.run(read(path))
    (loss,) = hub.tally.losses.current()
    assert loss.startswith(f"1 {service.LOST_ROWS if damage == 'a block' else service.LOST_LOG}")


@pytest.mark.parametrize("is_new", [True, False])
def test_a_log_that_could_not_be_opened_on_a_full_disk_opens_as_soon_as_there_is_room(tmp_path, is_new):
    if not is_new:
        fill(tmp_path / NAME)
    limits, handler = resource.getrlimit(resource.RLIMIT_FSIZE), signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1, limits[1]))
    try:
        with pytest.raises(OSError) as kept:  # Its traceback keeps the log from the garbage collector.
            Log(tmp_path / NAME, "site")
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)
    Log(tmp_path / NAME, "site").close()
    assert "locked" not in str(kept.value)


FAILING_SYNCS = """
import os, subprocess, sys, time
from pathlib import Path
from vicinal.hub.log import Entry, Log
from vicinal.hub.readings import Block
log = Log(Path(sys.argv[1]), "site")
log.commit(Entry([Block(5, b"confirmed")]))
tracer = subprocess.Popen(["strace", "-e", "inject=fsync,fdatasync:error=EIO", "-p", str(os.getpid())])
with open(sys.argv[1] + ".probe", "w") as probe:
    try:
        while tracer.poll() is None:
            os.fsync(probe)
            time.sleep(0.01)
        sys.exit("cannot trace")
    except OSError:
        pass
try:
    log.commit(Entry([Block(6, b"refused")]))
except OSError:
    log.close()
    print("refused")
"""


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_a_commit_whose_sync_failed_is_not_in_the_log_when_that_is_opened_again(tmp_path):
    command = [sys.executable, "-c", FAILING_SYNCS, tmp_path / NAME]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    if done.stderr.endswith("cannot trace\n"):
        pytest.skip("strace may not attach here")
    assert done.stdout == "refused\n"
    with closing(Log(tmp_path / NAME, "site")) as log:
        assert log.owed_windows() == [5]


def test_a_log_of_format_1_opens_whole_and_its_damage_still_shows(tmp_path):
    blocks, path = [block_of(WINDOWS[0], seed, 1.8e9) for seed in range(3)], tmp_path / NAME
    with closing(sqlite3.connect(path)) as old, old:
        old.executescript(f"{database._STEPS[0]}; PRAGMA user_version = 1")
        for e in blocks:
            row = e.window, e.low, e.high, e.stored_s, e.data
            old.execute("INSERT INTO blocks VALUES (NULL, 0, ?, 1, 4, 0, ?, ?, ?, ?)", row)
        old.execute("INSERT INTO held VALUES (7, ?)", [held := compressed(b"held")])
        old.execute("INSERT INTO notes VALUES ('serial', x'04')")
    for _ in range(2):
        with closing(Log(path, "site")) as log:
            log.owe_again(0.0, WINDOWS)
            assert [each.data for each in log.owed(WINDOWS[0]).values()] == [each.data for each in blocks]
            assert (log.held(0), log.head) == ({7: held}, Cursor(log.head.run, 4))
    path.write_bytes(path.read_bytes().replace(blocks[1].data, blocks[1].data[:-4] + b"harm"))
    with closing(Log(path, "site")) as log, pytest.raises(RowsLost):
        log.owed(WINDOWS[0])


def test_a_later_format_is_refused_and_not_taken_for_damage(tmp_path):
    fill(path := tmp_path / NAME)
    with closing(sqlite3.connect(path)) as later:
        later.executescript(f"CREATE TABLE more (x); PRAGMA user_version = {database.FORMAT + 1}")
    with pytest.raises(TooNew):
        Log(path, "site")


def test_another_sites_files_are_set_aside_and_its_log_gives_nothing_even_if_it_is_put_back(tmp_path):
    assert folder.claim(tmp_path, TRIAL) is None
    fill(tmp_path / NAME, TRIAL)
    (tmp_path / "reported").touch()
    assert folder.claim(tmp_path, TRIAL) is None
    aside = folder.claim(tmp_path, REAL)
    assert {each.name for each in tmp_path.iterdir()} == {f"site-{REAL}", aside.name}
    assert {each.name for each in aside.iterdir()} == {NAME, "reported"}
    (aside / NAME).rename(tmp_path / NAME)
    assert after_mending(tmp_path / NAME) == (True, set())


def test_an_operators_file_is_not_taken_for_another_sites_mark(tmp_path):
    (tmp_path / "site-backup").mkdir()
    (tmp_path / "site-notes.txt").touch()
    (tmp_path / NAME).touch()
    assert folder.claim(tmp_path, REAL) is None
    assert {each.name for each in tmp_path.iterdir()} == {
        "site-backup",
        "site-notes.txt",
        NAME,
        f"site-{REAL}",
    }
