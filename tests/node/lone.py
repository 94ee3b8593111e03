"""A node on its own."""

import asyncio
import contextlib
import errno
import sqlite3
import subprocess
import time

from msgspec.structs import replace

from tests.node.tier import Tier
from vicinal.node import node
from vicinal.node.workers import pool
from vicinal.replication.store import SPAN
from vicinal.site.settings import write_settings
from vicinal.site.site import Site
from vicinal.storage.files import CellFiles
from vicinal.storage.reader import BlockReader


class Lone:
    def __init__(self, path, monkeypatch):
        write_settings(path, replace(Tier(path, nodes=1).site.settings, lateness_days=1, retention_days=2))
        self.site = Site.open(path)
        self.cell, self.data = self.site.plans[0].cells[0].id, self.site.data_dir("n1")
        self.children = {"worker": [], "reader": []}
        self.forks_to_fail = 0
        popen = subprocess.Popen

        def start(command, **given):
            role = "worker" if command[2] == pool.WORKER else "reader"
            if role == "reader" and self.forks_to_fail:
                self.forks_to_fail -= 1
                raise OSError(errno.ENOMEM, "Cannot allocate memory")
            self.children[role].append(popen(command, **given))
            return self.children[role][-1]

        monkeypatch.setattr(subprocess, "Popen", start)

    @contextlib.asynccontextmanager
    async def running(self):
        self.node = node.Node(self.site, "n1", self.data)
        self.site.keep_settings(self.data)
        self._task = asyncio.create_task(self.node.run())
        try:
            yield
        finally:
            self._task.cancel()
            await asyncio.wait([self._task])

    async def until(self, condition):
        async with asyncio.timeout(60):
            while not condition():
                assert not self._task.done(), self._task.exception()
                await asyncio.sleep(0.1)

    def extent(self):
        with contextlib.closing(BlockReader(self.data, self.cell)) as reader:
            return reader.extent() or (0, 0)

    async def publishes(self):
        now = int(time.time())
        await self.until(lambda: self.extent()[1] > now)

    def damage(self, table, window):
        path = CellFiles(self.data, self.cell).history(window // SPAN).path
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
            connection.execute(f"UPDATE {table} SET crc = crc + 1 WHERE window = ?", (window,))

    def repaired(self):
        return (CellFiles(self.data, self.cell).folder / "damaged").exists()
