"""Times one cell's store at Harbourview's size, checking what it returns: `python benchmarks/storage.py`."""

import asyncio
import os
import statistics
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import uvloop

from vicinal.node.node import SWITCH_INTERVAL_S
from vicinal.replication.pack import packed
from vicinal.replication.store import FOREVER, SPAN, StoredReport, Value, Vote, digest_of
from vicinal.storage.reader import BlockReader
from vicinal.storage.store import SqliteStore

CELL, BASE = "p1-c1", 500_000 * SPAN
SENSORS, GATEWAYS, REPORT_BYTES, SUMMARY_BYTES, BYTES_PER_SENSOR = 40_000, 800, 420, 6000, 6
HISTORY_DAYS = 30
times_ms: dict[str, list[float]] = {}


async def timed(name, call):
    start_s = time.perf_counter()
    result = call()
    result = await result if asyncio.iscoroutine(result) else result
    times_ms.setdefault(name, []).append((time.perf_counter() - start_s) * 1000)
    return result


async def one_window(store, window, load):
    reports = [StoredReport.of(window, os.urandom(REPORT_BYTES)) for _ in range(GATEWAYS)]
    ids = [report.id for report in reports]
    detail = os.urandom(SENSORS * BYTES_PER_SENSOR - SUMMARY_BYTES - 8 * GATEWAYS)
    value = Value(window, 1, b"".join(ids), os.urandom(SUMMARY_BYTES), detail)
    await timed(f"add 800 reports, {load}", lambda: store.add_reports(packed(reports)))
    assert set(await timed(f"read them, {load}", lambda: store.reports(window))) == set(reports)
    await timed(f"save a vote, {load}", lambda: store.save_vote(Vote(window, 1, value=value)))
    await timed(f"commit, {load}", lambda: store.commit([value]))
    assert await timed(f"read a block, {load}", lambda: store.value(window)) == value
    assert await timed("digest of the newest", lambda: store.digest(window, FOREVER)) == digest_of(
        [(window, 1)]
    )
    await asyncio.gather(store.drop_reports(window, b"".join(ids)), store.drop_votes(window, 1))


async def keep_busy():
    """Holds the interpreter as a burst of requests does."""
    while True:
        sum(range(100_000))
        await asyncio.sleep(0)


async def one_hour(folder):
    store = await SqliteStore.open(folder, CELL)
    for window in range(BASE, BASE + SPAN - 20):
        await one_window(store, window, "idle")
    busy = asyncio.create_task(keep_busy())
    for window in range(BASE + SPAN - 20, BASE + SPAN):
        await one_window(store, window, "busy")
    await timed("scrub an hour, busy", lambda: store.scrub(BASE, BASE + 1))
    busy.cancel()
    await timed("scrub an hour, idle", lambda: store.scrub(BASE, BASE + 1))
    await store.close()
    size = sum(path.stat().st_size for path in folder.rglob("history/*"))
    print(f"{size / SPAN / SENSORS:.3f} bytes a sensor on disk, for blocks of {BYTES_PER_SENSOR}")


async def long_history(folder):
    store, end = await SqliteStore.open(folder, CELL), BASE + HISTORY_DAYS * 24 * SPAN
    for first in range(BASE, end, SPAN):
        values = [Value(window, 1, b"", b"s", b"d") for window in range(first, first + SPAN)]
        await timed("start a file, with 360 tiny blocks", lambda values=values: store.commit(values))
    expected = digest_of((window, 1) for window in range(BASE + 1, end))
    for _ in range(5):
        await store.close()
        store = await timed(f"open {HISTORY_DAYS} days", lambda: SqliteStore.open(folder, CELL))
        digest = await timed(f"digest of {HISTORY_DAYS} days", lambda s=store: s.digest(BASE + 1, FOREVER))
        assert digest == expected
        with closing(BlockReader(folder, CELL)) as reader:
            spans = await timed(
                f"reader: spans of {HISTORY_DAYS} days", lambda: asyncio.to_thread(reader.spans)
            )
            assert spans == await store.spans()
    await store.close()


def main():
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    for stage in (one_hour, long_history):
        with tempfile.TemporaryDirectory() as folder:
            uvloop.run(stage(Path(folder)))
    print(f"{'ms':40} {'median':>9} {'worst':>9}")
    for name, times in times_ms.items():
        print(f"{name:40} {statistics.median(times):9.3f} {max(times):9.3f}")


if __name__ == "__main__":
    main()
