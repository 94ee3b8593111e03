"""The spool on a disk that another program has filled."""

import asyncio
import errno
import time

import uvloop

from tests.gateway.centre import Centre
from vicinal.core.report import Outcome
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
