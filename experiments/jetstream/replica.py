"""A replica whose reports and blocks go through the log, in place of our quorum writes and Paxos.

Every node applies the log in order. The first block for a window's next serial wins, which is a
compare-and-set. Winners are copied to our own store, where the worker and the read service look for them.
Turns, late work and the agreed clock are the product's own.
"""

import asyncio
import hashlib
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from vicinal.replication.tasks import monotonic_s, together

from experiments.jetstream.log import Log
from vicinal.core.errors import Unavailable
from vicinal.replication.messages import Share
from vicinal.replication.replica import Replica
from vicinal.replication.store import Claim, Filed, Store, Value

HOLD_S = 12.0
"""Reports are held through an election, so that they need not wait for their gateways to try again."""
SETTLE_S = 0.4
"""After an election, the held reports get this long to land before a block is built."""
REPORTS, BLOCK = b"r", b"b"


class LooseReports:
    """Keeps waiting reports in memory, since the stream has them on disk."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._reports: dict[int, dict[bytes, Filed]] = {}

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    async def add_reports(self, reports: Sequence[Filed]) -> None:
        for report in reports:
            self._reports.setdefault(report.window, {})[report.id] = report

    async def reports(self, window: int) -> list[Filed]:
        return list(self._reports.get(window, {}).values())

    async def drop_reports(self, window: int, ids: Iterable[bytes]) -> None:
        for each in ids:
            self._reports[window].pop(each, None)
        if not self._reports[window]:
            del self._reports[window]


class LogReplica(Replica):
    def __init__(self, port: int, data_dir: Path, seat: Any, store: Store, *rest: Any) -> None:
        super().__init__(seat, LooseReports(store), *rest)
        self.proposer.advance = self._advance
        self._port = port
        self._cursor = data_dir / f"{seat.cell}.cursor"
        self._places: dict[int, int] = {}
        """For each window with waiting reports, the place of the first."""
        applied = 0
        with suppress(OSError, ValueError):
            applied = 0 if store.problems else int(self._cursor.read_text())
        self._log = Log(seat.cell, applied, self._background)

    async def keep_up(self) -> None:
        try:
            await self._log.connect(self._port)
            loops = [self._log.follow(self._apply), self._tend(), self.turns.run(), self._late.run()]
            await together(*loops, *map(self._greet, self.seat.peers))
        finally:
            await self._log.close()

    def majority(self) -> bool:
        return self._log.healthy and self._clock.now_s(monotonic_s()) is not None

    async def confirm(self, claims: list[Claim]) -> list[bool]:
        self.peers.check_reachable()
        await self._log.barrier()
        ledger = self.ledger
        return [
            each.digest == await ledger.read(ledger.store.digest(each.first, each.end)) for each in claims
        ]

    async def _replicate(self, reports: list[tuple[Filed, str]]) -> None:
        await self._append(REPORTS, Share.of(reports), HOLD_S)

    async def _append(self, kind: bytes, content: Share | Value, patience_s: float) -> int:
        entry = kind + msgspec.msgpack.encode(content)
        return await self._log.append(entry, hashlib.sha1(entry).hexdigest(), patience_s)

    async def _advance(self, window: int) -> None:
        ledger = self.ledger
        await self._log.barrier()
        await asyncio.sleep(max(0.0, self._log.outage_s + SETTLE_S - monotonic_s()))
        previous = await ledger.read(ledger.store.value(window))
        used = previous.used_ids() if previous else set()
        reports = [one for one in await ledger.store.reports(window) if one.id not in used]
        if previous and not reports:
            await ledger.settle(previous)
            return
        self.proposer.building.append(window)
        try:
            summary, detail = await self._builder.build(window, previous, [one.body for one in reports])
        finally:
            self.proposer.building.remove(window)
        ids = (previous.used if previous else b"") + b"".join(report.id for report in reports)
        value = Value(window, previous.serial + 1 if previous else 1, ids, summary, detail)
        await self._log.until_applied(await self._append(BLOCK, value, HOLD_S))

    async def _apply(self, place: int, entry: bytes) -> None:
        if entry[:1] == REPORTS:
            share = msgspec.msgpack.decode(entry[1:], type=Share)
            await self.ledger.add_reports(share.reports)
            for report, gateway in zip(share.reports, share.gateways, strict=True):
                self._places.setdefault(report.window, place)
                self.expect(report.window, gateway)
            return
        value = msgspec.msgpack.decode(entry[1:], type=Value)
        if value.serial == await self.ledger.serial(value.window) + 1:
            await self.ledger.commit([value])

    async def _tend(self) -> None:
        """Creates the stream, notices when our own server has caught up, and saves where to replay from."""
        while True:
            with suppress(Unavailable, OSError):
                if not self._log.applied and not self._log.healthy:
                    with suppress(Unavailable):
                        await self._log.create()
                await self._log.barrier()
                if not self.trust.caught_up:
                    cluster = await self._log.cluster()
                    current = [each["name"] for each in cluster.get("replicas", ()) if each["current"]]
                    if self.seat.node in (cluster.get("leader"), *current):
                        self.trust.catch_up()
                self._places = {w: place for w, place in self._places.items() if w in self.ledger.waiting}
                self._cursor.write_text(str(min([self._log.applied + 1, *self._places.values()]) - 1))
            await asyncio.sleep(1.0 if self.trust.caught_up else 0.2)
