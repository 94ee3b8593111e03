"""A disk that takes time to sync, can be full or damaged, and loses what it has not synced."""

import asyncio
import zlib
from dataclasses import dataclass, field

from vicinal.core.errors import Damaged, Unavailable
from vicinal.replication.pack import split_ids, unpacked
from vicinal.replication.store import SPAN, digest_of


@dataclass
class Platter:
    """What survives a crash."""

    reports: dict = field(default_factory=dict)
    votes: dict = field(default_factory=dict)
    values: dict = field(default_factory=dict)
    token: object = None
    stubs: dict = field(default_factory=dict)
    evicted: set = field(default_factory=set)
    """The windows among `values` of which the disk has only a stub."""

    def copy(self):
        reports = {window: dict(held) for window, held in self.reports.items()}
        return Platter(
            reports, dict(self.votes), dict(self.values), self.token, dict(self.stubs), set(self.evicted)
        )

    def holds(self, report):
        value = self.values.get(report.window)
        return report.id in self.reports.get(report.window, ()) or bool(
            value and report.id in value.used_ids()
        )


class FakeStore:
    """One boot's `Store`. `sync_s` gives each write's delay, and `on_commit` sees each value."""

    def __init__(self, platter, sync_s, on_commit=lambda value: None):
        self.platter = platter
        self.lost = {}
        self.full = self.damaged = self.crashed = False
        self._sync_s = sync_s
        self._on_commit = on_commit
        self._queue = []

    @property
    def pointers(self):
        return {span: stub.pointer for span, stub in self.platter.stubs.items()}

    async def add_reports(self, packs):
        def change():
            for report in unpacked(packs):
                self.platter.reports.setdefault(report.window, {})[report.id] = report

        await self._write(change)

    async def drop_reports(self, window, joined):
        ids = set(split_ids(joined))

        def change():
            kept = {key: one for key, one in self.platter.reports.pop(window, {}).items() if key not in ids}
            if kept:
                self.platter.reports[window] = kept

        await self._write(change)

    async def save_vote(self, vote):
        await self._write(lambda: self.platter.votes.update({(vote.window, vote.serial): vote}))

    async def drop_votes(self, window, serial):
        def change():
            for key in [key for key in self.platter.votes if key[0] == window and key[1] <= serial]:
                del self.platter.votes[key]

        await self._write(change)

    async def commit(self, values):
        def change():
            for value in values:
                self._on_commit(value)
                held = self.platter.values.get(value.window)
                if held is None or held.serial < value.serial:
                    self.platter.values[value.window] = value
                if value.serial >= self.lost.get(value.window, 0):
                    self.lost.pop(value.window, None)

        await self._write(change)

    async def reports(self, *windows):
        await asyncio.sleep(0)
        return [report for window in windows for report in self._read().reports.get(window, {}).values()]

    async def report_ids(self):
        return {window: list(held) for window, held in self._read().reports.items()}

    async def pending(self):
        return {window: len(held) for window, held in self._read().reports.items()}

    async def votes(self):
        return list(self._read().votes.values())

    async def values(self, windows, bytes_max):
        values, size = [], 0
        for window in windows:
            if size >= bytes_max or not (value := await self.value(window)):
                break
            values.append(value)
            size += len(value.summary) + len(value.detail)
        return values

    async def value(self, window):
        await asyncio.sleep(0)
        return self._read().values.get(window)

    async def serials(self, first, end):
        return self._serials(first, end)

    def _serials(self, first, end):
        values = self._read().values
        windows = range(first, end) if end - first < len(values) else values
        return {w: values[w].serial for w in windows if w in values and first <= w < end}

    def digest(self, first, end):
        return digest_of(self._serials(first, end).items())

    async def spans(self):
        pairs = {}
        for window, value in self._read().values.items():
            pairs.setdefault(window // SPAN, []).append((window, value.serial))
        return {span: (len(held), digest_of(held)) for span, held in pairs.items()}

    async def checksums(self, span):
        values = self._read().values.items()
        return {w: (value.serial, zlib.crc32(value.detail)) for w, value in values if w // SPAN == span}

    async def discard(self, span, windows):
        self.lose(windows)

    def lose(self, windows):
        """Damage to committed values alone, which the store mends while it runs."""
        for window in windows:
            self.lost[window] = max(self.lost.get(window, 0), self.platter.values.pop(window).serial)

    async def extent(self):
        values = self._read().values
        return (min(values), max(values)) if values else None

    def _read(self):
        if self.damaged:
            raise Damaged("a checksum failed")
        return self.platter

    async def _write(self, change):
        self._read()
        loop = asyncio.get_running_loop()
        done = loop.create_future()
        self._queue.append((change, done))
        if len(self._queue) == 1:
            loop.call_later(self._sync_s(), self._sync)
        await done

    def _sync(self):
        group, self._queue = self._queue, []
        for change, done in [] if self.crashed else group:
            if not self.full:
                change()
            if not done.done():
                done.set_exception(Unavailable("the disk is full")) if self.full else done.set_result(None)
