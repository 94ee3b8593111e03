"""One kept-alive HTTP connection. A full client costs more for each read than the node does."""

import asyncio
import ssl
from typing import cast

import httptools


class Wire(asyncio.Protocol):
    def __init__(self) -> None:
        self._transport: asyncio.Transport
        self._parser = httptools.HttpResponseParser(self)
        self._chunks: list[bytes] = []
        self._answer: asyncio.Future[tuple[int, bytes]] | None = None

    @classmethod
    async def open(cls, host: str, port: int, context: ssl.SSLContext | None, source: str = "") -> "Wire":
        loop, local = asyncio.get_running_loop(), (source, 0) if source else None
        return (await loop.create_connection(cls, host, port, ssl=context, local_addr=local))[1]

    @property
    def closed(self) -> bool:
        return self._transport.is_closing()

    async def exchange(self, request: bytes, timeout_s: float) -> tuple[int, bytes]:
        """The status and the body. Raises `ConnectionError`, and is then closed."""
        loop = asyncio.get_running_loop()
        self._chunks, self._answer = [], loop.create_future()
        self._transport.write(request)
        timer = loop.call_later(timeout_s, self.close)
        try:
            return await self._answer
        finally:
            timer.cancel()

    def close(self) -> None:
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._answer and not self._answer.done():
            self._answer.set_exception(ConnectionError("no answer"))

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_body(self, body: bytes) -> None:
        self._chunks.append(body)

    def on_message_complete(self) -> None:
        if self._answer and not self._answer.done():
            self._answer.set_result((self._parser.get_status_code(), b"".join(self._chunks)))
        if not self._parser.should_keep_alive():
            self.close()
