"""The spool on a disk that another program has filled."""

import asyncio
import errno
import random
import time
from pathlib import Path

import pytest
import uvloop

from tests.gateway.centre import Centre
from tests.gateway.closing import uncounted
from tests.gateway.pole import KINDS, START, Pole
from vicinal.core.reports.report import Outcome
from vicinal.core.timing import Timing
from vicinal.gateway.notices import Notices
from vicinal.gateway.service import Gateway
from vicinal.gateway.spool.segment import Segment
from vicinal.gateway.spool.spool import Spool, read_spool


def full_while(monkeypatch, condition):
    append = Segment.append

    def appending(segment, records):
        if condition():
            raise OSError(errno.ENOSPC, "No space left on device")
        return append(segment, records)

    monkeypatch.setattr(Segment, "append", appending)


def test_a_write_deletes_only_as_many_acknowledged_files_as_it_needs(tmp_path, monkeypatch):
    spool = Spool(tmp_path, Notices("g"))
    _, *stored = (spool.add(window, 7, b"report", b"") for window in (0, 400, 800, 1200))
    spool.settle([(entry, Outcome.STORED) for entry in stored], 0)
    full_while(monkeypatch, lambda: len(list(tmp_path.glob("spool/*.spool"))) > 2)
    spool.add(1600, 7, b"report", b"")
    assert [entry.window for entry in read_spool(tmp_path)] == [0, 1200, 1600]


def test_an_incomplete_window_can_still_be_added_to_once_its_file_has_made_room(tmp_path, monkeypatch):
    spool = Spool(tmp_path, Notices("g"))

    def store_and_make_room(*records):
        spool.settle(
            [(spool.add(window, 7, b"report", sheet), Outcome.STORED) for window, sheet in records], 0
        )
        with monkeypatch.context() as patch:
            full_while(patch, (tmp_path / "spool/0.spool").exists)
            spool.add(400, 7, b"report", b"")
        return [(record := spool.newest(window, 7)) and record.sheet for window in (1, 2)]

    assert store_and_make_room((1, b"part"), (1, b"more"), (2, b"part"), (2, b"")) == [b"more", None]
    assert store_and_make_room((1, b"")) == [None, None]


def test_a_stop_writes_the_reports_that_a_full_disk_left_in_memory(tmp_path, monkeypatch):
    centre, full = Centre(tmp_path, Timing(3600, 3600)), True
    full_while(monkeypatch, lambda: full)

    async def story():
        nonlocal full
        gateway = Gateway(centre.file, centre.data, listen=False)
        task = asyncio.create_task(gateway.run())
        await gateway.ready.wait()
        gateway._core.spool.add(int(time.time()) // 3600 - 5, 7, b"report", b"")
        assert not read_spool(centre.data)
        full = False
        gateway.stop()
        await task

    uvloop.run(story())
    assert [entry.report for entry in read_spool(centre.data)] == [b"report"]


@pytest.fixture
def pole(tmp_path, monkeypatch):
    pole = Pole(tmp_path, monkeypatch, Timing(10, 5))
    pole.prove()
    pole.intake.keep_spares()
    return pole


@pytest.mark.parametrize("restart", [False, True])
def test_a_trace_that_could_not_be_written_refuses_no_later_window(pole, monkeypatch, restart):
    def no_room(path, mode="r", *rest, plain=Path.open, **options):
        if path.suffix == ".gone" and mode != "rb":
            raise OSError(errno.ENOSPC, "No space left on device")
        return plain(path, mode, *rest, **options)

    pole.post([("s000", START + 1, 20)])
    pole.run(15)
    pole.tidy()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", no_room)
        patch.setattr(pole, "disk_full", True)
        pole.run(50)
    assert list(pole.folder.glob("spool/*.gone"))
    if restart:
        pole.start()
        pole.prove()
    pole.run(20)
    pole.post([("s000", START + 6, 30), ("s000", START + 81, 21)])
    pole.run(20)
    assert pole.result("s000", START + 81)[0] == 1
    assert uncounted(pole) == [("s000", START + 6, 30)] if restart else pole.result("s000", START) == (2, 25)


def test_a_reading_that_cannot_count_stays_in_the_log_until_it_is_kept_by_name(pole):
    pole.post([(sensor, START + second, 20) for sensor in KINDS for second in (1, 6)])
    pole.run(60)
    pole.tidy()
    pole.disk_full = True
    assert pole.core.spool.recent.drop_oldest()
    pole.post([("s000", START + 3, 60)])
    pole.run(30)
    assert pole.result("s000", START) == (2, 20)
    pole.tidy()
    pole.disk_full = False
    for _ in range(2):
        pole.start()
        pole.prove()
        pole.run(10)
    assert uncounted(pole) == [("s000", START + 3, 60)]


@pytest.mark.parametrize("forgets_by", ["restart", "want of memory"])
def test_the_rest_of_a_window_whose_report_never_reached_the_disk_is_refused(pole, monkeypatch, forgets_by):
    monkeypatch.setattr("vicinal.gateway.spool.message_log.SPARE_BYTES", 40)
    if forgets_by == "want of memory":
        monkeypatch.setattr("vicinal.gateway.spool.unsaved.UNSAVED_BYTES_MAX", 600)
    pole.disk_full = True
    pole.post([("s000", START + 1, 20)])
    pole.run(100)
    pole.tidy()
    assert not list(pole.folder.glob("messages/*.log"))
    pole.disk_full = False
    if forgets_by == "restart":
        pole.start()
        pole.prove()
    pole.post([("s000", START + 6, 30), ("s001", START + 6, 31)])
    pole.run(10)
    assert uncounted(pole) == [("s000", START + 6, 30)] and pole.result("s001", START)[0] == 1


def test_a_notice_says_when_a_reading_is_not_even_kept_by_name(pole, monkeypatch):
    monkeypatch.setattr("vicinal.gateway.spool.uncounted.BYTES_MAX", 10)
    for value in (1, 2):
        pole.core.spool.keep_uncounted("s000/temperature", START, value)
    assert "is full" in pole.core.notices.current()["uncounted"] and len(uncounted(pole)) == 1


def test_a_crash_on_a_full_disk_calls_no_counted_reading_uncounted(pole):
    pole.disk_full = True
    for second in range(0, 120, 10):
        pole.post([("s000", START + second + 1, 20)])
        pole.run(10)
        pole.tidy()
    pole.disk_full = False
    pole.start()
    pole.prove()
    pole.run(10)
    assert all(pole.result("s000", START + second) for second in range(0, 120, 10))
    assert not (pole.folder / "uncounted.csv").exists() and not pole.core.dropped()


@pytest.mark.parametrize("seed", range(40))
def test_after_a_crash_on_a_full_disk_each_late_reading_counts_or_is_named(pole, seed):
    rng, sent = random.Random(seed), set()
    pole.disk_full = True
    for _ in range(rng.randrange(10, 40)):
        stamp_s = pole.true_s // 5 * 5 - rng.choice([0, 0, 0, 15, 25])
        sent.add(reading := (rng.choice(["s000", "s003"]), stamp_s, 20))
        pole.post([reading])
        pole.run(rng.choice([0.1, 3, 6]), online=rng.random() < 0.7)
        if rng.random() < 0.6:
            pole.tidy()
    pole.disk_full = False
    pole.start()
    pole.prove()
    pole.run(30)
    named = set(uncounted(pole)) if (pole.folder / "uncounted.csv").exists() else set()
    for sensor, stamp_s, _ in (others := sent - named):
        beside = [each for each in others if each[0] == sensor and each[1] // 10 == stamp_s // 10]
        assert pole.result(sensor, stamp_s)[0] >= len(beside)
