"""Calls the read services of other nodes, with this node's token."""

from functools import cache, partial
from typing import Any

import aiohttp
import msgspec

from vicinal.api.http.routing import MSGPACK
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.lines import Lines
from vicinal.api.query.requests import AnyRequest, Heavy, Pulse, Request
from vicinal.core.errors import Unavailable
from vicinal.site.auth.tls import client_context
from vicinal.site.auth.tokens import node_token

ASK_PATH = "/v1/cells/{cell}/ask"
PLAN_HEADER = "Vicinal-Plan"
"""The newest plan that the asking node knows."""
QUICK_LINES = 8
"""To each replica of each cell. A peer may sit on one cell's questions, and must still hear the others'."""
CONNECTIONS_MAX = 64
"""To each peer. Heavy questions have as many again, so that they cannot shut out the quick ones."""


class Peers:
    def __init__(self, catalog: Catalog, name: str) -> None:
        self._catalog = catalog
        self._name = name
        self._token: str | None = None
        self._lines: dict[tuple[str, str], Lines] = {}
        tls = client_context(catalog.site.path)
        pools = (aiohttp.TCPConnector(limit=0, limit_per_host=CONNECTIONS_MAX, ssl=tls) for _ in range(2))
        self._quick, self._heavy = (aiohttp.ClientSession(connector=pool) for pool in pools)

    async def ask(self, peer: str, cell: str, question: AnyRequest) -> Any:
        call = partial(self._call, peer, ASK_PATH.format(cell=cell), msgspec.msgpack.encode(question))
        if isinstance(question, Heavy):  # Its work costs more than a connection, so it ends with its reader.
            body = await call(self._heavy)
        elif isinstance(question, Pulse):  # It holds its line while it waits for a commit.
            body = await self._lines_to(peer, f"{cell} pulse", 1).call(partial(call, self._quick))
        else:
            body = await self._lines_to(peer, cell, QUICK_LINES).call(partial(call, self._quick))
        try:
            return _decoder(type(question)).decode(body)
        except msgspec.DecodeError as error:
            raise Unavailable(f"node {peer} may run another release: {error}") from error

    async def get(self, peer: str, path: str) -> bytes:
        return await self._lines_to(peer, path, 1).call(partial(self._call, peer, path, None, self._quick))

    async def close(self) -> None:
        for lines in self._lines.values():
            lines.close()
        await self._quick.close()
        await self._heavy.close()

    def _lines_to(self, peer: str, subject: str, count: int) -> Lines:
        if (peer, subject) not in self._lines:
            self._lines[peer, subject] = Lines(peer, count)
        return self._lines[peer, subject]

    async def _call(self, peer: str, path: str, body: bytes | None, session: aiohttp.ClientSession) -> bytes:
        site = self._catalog.site
        names = [node.name for node in site.settings.nodes]
        if peer not in names:
            raise Unavailable(f"node {peer} has left the site")
        try:
            self._token = self._token or node_token(site.path, self._name)
            async with session.request(
                "GET" if body is None else "POST",
                site.reader_urls()[names.index(peer)] + path,
                data=body,
                headers={
                    "Authorization": f"Bearer {self._token}",
                    "Content-Type": MSGPACK,
                    PLAN_HEADER: str(len(site.plans)),
                },
                server_hostname=peer if site.settings.reader_tls else None,
                allow_redirects=False,
            ) as response:
                answer = await response.read()
            if response.status == 401:
                self._token = None
            if response.status != 200:
                raise Unavailable(f"node {peer}: {msgspec.json.decode(answer, type=dict).get('detail')}")
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise Unavailable(f"node {peer} does not answer: {error}") from error
        return answer


@cache
def _decoder(kind: type[Request]) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(kind.answer)
