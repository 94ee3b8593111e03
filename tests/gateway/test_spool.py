"""The spool under torn writes, a full disk and its own limits."""

import errno
import os
import time
from pathlib import Path

import pytest

from tests.gateway.street import make_roster
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.reports.report import BATCH_BYTES_MAX, Outcome
from vicinal.core.timing import Timing
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import KEEP_S, Spool, read_spool
from vicinal.gateway.windowing.aggregate import Aggregator

ORIGIN = 1000


def open_spool(path, **options):
    notices = Notices("g")
    spool = Spool(path, notices, **options)
    spool.trust(ORIGIN)
    return spool, notices


def body(window):
    return f"report {window}".encode() * 3


def fill(spool, windows, origin=ORIGIN):
    return [spool.add(window, origin, body(window), b"") for window in windows]


def due(spool):
    entries = spool.due(10_000, 10**9, ())
    assert all(entry.report == body(entry.window) for entry in entries)
    return [entry.window for entry in entries]


def test_only_unsettled_reports_are_due_oldest_first_across_a_restart(tmp_path):
    spool, _ = open_spool(tmp_path)
    entries = fill(spool, [2000, 5, 1500, 3, 400, 800, 4])
    spool.settle([(entries[1], Outcome.STORED), (entries[4], Outcome.STORED)], 77.0)
    assert due(spool) == due(open_spool(tmp_path)[0]) == [3, 4, 800, 1500, 2000]
    assert {e.window: e.settled_s for e in read_spool(tmp_path) if e.outcome is Outcome.STORED} == {
        5: 77,
        400: 77,
    }


@pytest.mark.parametrize("tail", [b"", bytes(300), b"\xff" * 300])
def test_a_write_torn_at_any_byte_loses_only_its_own_report(tmp_path, tail):
    ends = [entry.offset for entry in fill(open_spool(tmp_path)[0], range(4))][1:]
    path = tmp_path / "spool/0.spool"
    whole = path.read_bytes()
    for cut in range(ends[-1] - 1):
        path.write_bytes(whole[:cut] + tail)
        spool, notices = open_spool(tmp_path)
        assert ("damage" in notices.current()) == (bool(tail) or cut not in [0, *ends])
        fill(spool, [9])
        intact = [w for w, end in enumerate(ends) if path.read_bytes()[:end] == whole[:end]]
        assert due(spool) == due(open_spool(tmp_path)[0]) == [*intact, 9]


@pytest.mark.parametrize("restart", [False, True])
def test_a_flipped_bit_anywhere_is_found_and_never_sent(tmp_path, restart):
    fill(open_spool(tmp_path)[0], range(3))
    path = tmp_path / "spool/0.spool"
    whole = path.read_bytes()
    for place in range(len(whole)):
        path.write_bytes(whole)
        spool, notices = open_spool(tmp_path)
        due(spool)
        path.write_bytes(whole[:place] + bytes([whole[place] ^ 4]) + whole[place + 1 :])
        if restart:
            spool, notices = open_spool(tmp_path)
        assert due(spool) == [w for w in range(3) if w != place * 3 // len(whole)]
        assert "damage" in notices.current() and spool.backlog() == 2


def test_reports_of_an_unconfirmed_clock_wait_until_that_clock_is_vouched_for(tmp_path):
    spool, notices = open_spool(tmp_path)
    fill(spool, [1], origin=5000)
    fill(spool, [2], origin=6000)
    assert due(spool) == [] and spool.backlog() == 0
    spool.trust(6001)
    assert due(spool) == due(Spool(tmp_path, notices)) == [2]


def test_a_full_disk_holds_reports_in_memory_and_writes_them_later(tmp_path, monkeypatch):
    spool, notices = open_spool(tmp_path)
    first = fill(spool, [1])
    real_open = Path.open

    def full(path, mode="r", *args, **options):
        if "a" in mode:
            raise OSError(errno.ENOSPC, "No space left on device")
        return real_open(path, mode, *args, **options)

    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", full)
        entries = first + fill(spool, [2, 3])
        assert due(spool) == [1, 2, 3] and "No space" in notices.current()["disk"]
        spool.settle([(entry, Outcome.STORED) for entry in entries[:2]], 0)
        assert due(spool) == [3]
    spool.save_unsaved()
    assert due(spool) == [3] and 3 in due(open_spool(tmp_path)[0])


def let_pass(monkeypatch, seconds):
    later_s = time.monotonic() + seconds
    monkeypatch.setattr(time, "monotonic", lambda: later_s)


def test_only_long_acknowledged_files_are_deleted(tmp_path, monkeypatch):
    spool, _ = open_spool(tmp_path)
    old, recent, refused, _ = fill(spool, [0, 400, 800, 1200])
    spool.settle([(old, Outcome.STORED), (refused, Outcome.REFUSED)], 0)
    let_pass(monkeypatch, KEEP_S - 600)
    spool.settle([(recent, Outcome.STORED)], 0)
    spool.tidy()
    assert len(read_spool(tmp_path)) == 4
    let_pass(monkeypatch, 601)
    spool.tidy()
    assert [entry.window for entry in read_spool(tmp_path)] == [400, 800, 1200]

    spool, _ = open_spool(tmp_path)
    for passed_s, windows in ((KEEP_S - 1, [400, 800, 1200]), (2, [800, 1200])):
        let_pass(monkeypatch, passed_s)
        spool.tidy()
        assert [entry.window for entry in read_spool(tmp_path)] == windows


def test_at_its_limit_it_sheds_acknowledged_reports_and_no_others(tmp_path):
    spool, notices = open_spool(tmp_path, bytes_max=200)
    spool.settle([(fill(spool, [400, 800, 1200, 1600])[2], Outcome.STORED)], 0)
    spool.tidy()
    assert due(spool) == [400, 800, 1600] and not (notices.current() or spool.is_full)
    fill(spool, [400_000], origin=ORIGIN + 40 * 86_400)
    spool.settle([(fill(spool, [2000])[0], Outcome.REFUSED)], 0)
    spool.tidy()
    assert [entry.window for entry in read_spool(tmp_path)] == [400, 800, 1600, 2000, 400_000]
    assert spool.is_full and "full" in notices.current()
    spool.settle([(entry, Outcome.STORED) for entry in spool.due(9, 9000, ())], 0)
    spool.tidy()
    assert not (spool.is_full or notices.current())


def test_the_newest_acknowledged_window_outlasts_a_restart(tmp_path):
    spool, notices = open_spool(tmp_path)
    old, new, _ = fill(spool, [1, 400, 800])
    assert spool.acknowledged is None
    spool.settle([(new, Outcome.STORED)], 50.0)
    spool.settle([(old, Outcome.STORED)], 60.0)
    assert spool.acknowledged == Spool(tmp_path, notices).acknowledged == (400, 50.0)


def test_a_batch_keeps_to_the_size_limit(tmp_path):
    spool, _ = open_spool(tmp_path)
    for window in range(8):
        spool.add(window, ORIGIN, bytes(BATCH_BYTES_MAX // 4), b"")
    assert len(spool.due(64, 100, ())) == 3


def test_it_carries_on_if_its_files_are_deleted_under_it(tmp_path):
    spool, _ = open_spool(tmp_path)
    gone = fill(spool, [1, 2])
    (tmp_path / "spool/0.spool").unlink()
    fill(spool, [3])
    spool.settle([(gone[0], Outcome.STORED)], 0)
    assert due(spool) == [3] and spool.backlog() == 1


def test_a_passing_failure_to_read_drops_no_report(tmp_path, monkeypatch):
    spool, notices = open_spool(tmp_path)
    fill(spool, [1, 2, 3])

    def refuse(*_):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", refuse)
        assert due(spool) == []
        let_pass(patch, KEEP_S + 1)
        spool.tidy()
    assert due(spool) == [1, 2, 3]
    assert "unreadable" in notices.current()


@pytest.mark.parametrize("then", ["write", "send", "tidy"])
def test_a_file_cut_short_while_it_runs_is_told_with_its_losses(tmp_path, then):
    spool, notices = open_spool(tmp_path)
    cut = fill(spool, range(5))[2].offset
    os.truncate(tmp_path / "spool/0.spool", cut)
    {"write": lambda: fill(spool, [9]), "send": lambda: due(spool), "tidy": lambda: spool.tidy()}[then]()
    assert "3 undelivered reports are lost" in notices.current()["lost"]
    assert due(spool)[:2] == [0, 1]


def test_another_sites_reports_are_set_aside(tmp_path):
    spool, _ = open_spool(tmp_path)
    for window, site in ((1, "trial"), (400, "real")):
        spool.add(window, ORIGIN, Aggregator(make_roster(3), Timing(), Kinds(), site).silence(window), b"")
    spool, notices = open_spool(tmp_path, site="real")
    assert [entry.window for entry in spool.due(9, 999, ())] == [400]
    assert "another site" in notices.current()["foreign"] and any(tmp_path.glob("spool-of-trial/*.spool"))


def test_a_file_that_was_acknowledged_long_ago_comes_back_for_late_readings(tmp_path, monkeypatch):
    spool, _ = open_spool(tmp_path)
    entries = [spool.add(window, ORIGIN, b"report", b"sheet") for window in (0, 400, 800)]
    spool.settle([(entry, Outcome.STORED) for entry in entries], 0)
    monkeypatch.setattr("vicinal.gateway.spool.old_segments.BYTES_MAX", spool.size() - 1)
    let_pass(monkeypatch, KEEP_S + 1)
    spool.tidy()
    spool = Spool(tmp_path, Notices("g"))
    assert not spool.size() and spool.newest(0, ORIGIN + 99) is None
    assert spool.newest(400, ORIGIN + 99).sheet == b"sheet"
    spool.add(800, ORIGIN, b"fuller", b"")
    assert [entry.report for entry in read_spool(tmp_path)] == [b"report", b"report", b"fuller"]
