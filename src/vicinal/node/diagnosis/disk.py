"""Tests the node's data folder with a small synced write, whether or not anything else writes there."""

import asyncio
import os
import time
from collections import deque
from pathlib import Path
from statistics import median_low

from vicinal.aio import monotonic_s, until_tick_s
from vicinal.replication.peers import IDLE_S
from vicinal.schema.vitals import DiskVitals
from vicinal.storage import space

NAME = "probe"
STUCK_S = 2.0
"""A write in progress counts as slow once it has lasted this long,"""
HUNG_S = 10.0
"""and as failed after this long."""


class DiskProbe:
    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir
        self._syncs_s: deque[float] = deque([0.0] * 3, maxlen=3)
        self._began_s: float | None = None
        self._last = DiskVitals(str(data_dir))

    def vitals(self) -> DiskVitals:
        last, stuck_s = self._last, 0.0 if self._began_s is None else monotonic_s() - self._began_s
        error = f"a write has hung for {stuck_s:.0f} s" if stuck_s > HUNG_S else last.error
        sync_s = max(median_low(self._syncs_s), stuck_s if stuck_s > STUCK_S else 0.0)
        return DiskVitals(last.folder, last.free_bytes, last.is_low, last.is_full, error, sync_s)

    async def run(self) -> None:
        while True:
            self._began_s = monotonic_s()
            self._last = await asyncio.to_thread(_probe, self._data_dir)
            self._began_s = None
            self._syncs_s.append(self._last.sync_s)
            await asyncio.sleep(until_tick_s(IDLE_S))


def _probe(data_dir: Path) -> DiskVitals:
    """It times itself, so that a busy event loop does not count against the disk."""
    error, began_s = "", time.monotonic()
    try:
        with os.fdopen(os.open(data_dir / NAME, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
            file.write(b"\n")
            os.fsync(file.fileno())
    except OSError as failure:
        error = failure.strerror or repr(failure)
    sync_s, is_low = time.monotonic() - began_s, space.warning(data_dir) is not None
    return DiskVitals(
        str(data_dir), space.free_bytes(data_dir), is_low, space.is_full(data_dir), error, sync_s
    )
