"""Readers of every node: one that waits for each window, a subscriber, and others that browse."""

import asyncio
import contextlib
import json
import random
import time
from datetime import datetime
from functools import cache
from typing import Any
from urllib.parse import quote

import aiohttp
import pyarrow.ipc

from verification.blackbox.deployment import HOST
from verification.blackbox.record import Record
from verification.ledger.senders import Senders
from verification.ledger.site import NODES, Site
from verification.ledger.town import DISTRICTS, WINDOW_S, window_of

FIELDS = ("version", "status", "mean", "lo", "hi", "observed")


@cache
def unix(moment: str | datetime) -> int:
    return int((datetime.fromisoformat(moment) if isinstance(moment, str) else moment).timestamp())


def compact(results: list[dict[str, Any]]) -> list[list[Any]]:
    return [[row["id"], row["kind"], unix(row["window_start"]), *map(row.get, FIELDS)] for row in results]


class Readers:
    def __init__(self, site: Site, record: Record, senders: Senders, seed: int) -> None:
        self._site, self._record, self._senders = site, record, senders
        self._chance = random.Random(f"readers {seed}")
        self.first = 0
        """The first window that is waited for."""

    async def run(self) -> None:
        connector = aiohttp.TCPConnector(limit=0, force_close=True)
        self._http = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(sock_read=18), connector=connector)
        self.first = window = window_of(time.time()) + WINDOW_S
        async with self._http, asyncio.TaskGroup() as tasks:
            tasks.create_task(self._subscribe())
            for node in NODES:
                tasks.create_task(self._browse(node))
            while True:
                await asyncio.sleep(window + WINDOW_S - 0.2 - time.time())
                for node in NODES:
                    tasks.create_task(self._wait_for(node, window))
                window += WINDOW_S

    def _url(self, node: str, path: str) -> str:
        return f"http://{HOST}:{self._site.port(node)}{path}"

    async def read(self, node: str, path: str, purpose: str, **notes: Any) -> int:
        """Records all pages of an answer as one. The status is 0 if none came."""
        asked, rows, gaps, page, status, error = time.time(), [], [], path, 0, ""
        try:
            while page:
                async with self._http.get(self._url(node, page)) as answer:
                    body, status = await answer.read(), answer.status
                if status != 200:
                    error = body.decode()
                    break
                if "format=arrow" in path:
                    table = pyarrow.ipc.open_stream(body).read_all()
                    rows += compact(table.to_pylist())
                    gaps += json.loads((table.schema.metadata or {}).get(b"gaps", "[]"))
                    page = answer.headers.get("Link", "")[1:].partition(">")[0]
                else:
                    parsed = json.loads(body)
                    rows += compact(parsed["results"])
                    gaps += parsed.get("gaps") or []
                    page = parsed.get("next")
        except (aiohttp.ClientError, TimeoutError) as failure:
            status, error = 0, repr(failure)
        answered = {"status": status, "rows": rows, "gaps": gaps, "error": error}
        self._record.add("read", node=node, path=path, purpose=purpose, asked=asked, **answered, **notes)
        return status

    async def _wait_for(self, node: str, window: int) -> None:
        path = f"/v1/windows/{window}?scope=district&stat=avg&wait=16"
        while time.time() < window + 45 and await self.read(node, path, "deadline", window=window) != 200:
            await asyncio.sleep(0.5)

    async def history(self, node: str, name: str, start: int, stop: int, form: str) -> int:
        scope = "districts" if name in DISTRICTS else "sensors"
        path = f"/v1/{scope}/{name}/history?stat=avg&from={start}&to={stop}&format={form}"
        return await self.read(node, path, "history", id=name, start=start, stop=stop)

    async def _browse(self, node: str) -> None:
        chance = self._chance
        while True:
            await asyncio.sleep(chance.uniform(0.1, 0.5))
            now = window_of(time.time())
            name = chance.choice(
                [*self._senders.sensors, *sorted(self._senders.edited) * 10, *DISTRICTS * 20]
            )
            recent = now - chance.randrange(2, 12) * WINDOW_S
            start = chance.choice([recent, recent, self.first, chance.choice([recent, *self._senders.past])])
            match chance.randrange(8):
                case 0:
                    await self.read(node, f"/v1/windows/{start}?stat=avg&format=arrow", "window")
                case 1 | 2:
                    await self.read(node, "/v1/districts?stat=avg", "newest")
                case 3:
                    await self.read(node, f"/v1/sensors/{name}?stat=avg", "newest")
                case _:
                    stop = chance.choice([start + 10 * WINDOW_S, max(now, start + WINDOW_S)])
                    await self.history(node, name, start, stop, chance.choice(["json", "arrow"]))

    async def _subscribe(self) -> None:
        """Moves between nodes. Rows that it already has are left out of the record."""
        had: dict[tuple[Any, ...], list[Any]] = {}
        place = f"from={self.first}"
        while True:
            await asyncio.sleep(0.3)
            node, leaves = self._chance.choice(NODES), time.time() + self._chance.uniform(5, 40)
            url = self._url(node, f"/v1/changes?scope=sensor&stat=avg&{place}")
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with self._http.get(url, read_bufsize=1 << 22) as answer:
                    if answer.status != 200:
                        self._record.add("unsubscribed", status=answer.status, error=await answer.text())
                        continue
                    while time.time() < leaves and (event := await answer.content.readuntil(b"\n\n")):
                        if not event.endswith(b"\n\n"):
                            break
                        fields = dict(line.partition(": ")[::2] for line in event.decode().splitlines())
                        if fields.get("event") == "results":
                            rows = compact(json.loads(fields["data"])["results"])
                            rows = [row for row in rows if had.get(tuple(row[:3])) != row]
                            had |= {tuple(row[:3]): row for row in rows}
                            self._record.add("change", node=node, rows=rows)
                        if "id" in fields:
                            place = f"cursor={quote(fields['id'])}"
