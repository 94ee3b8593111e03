"""A gateway's connection: HTTP/1.1 with one route, straight on the parser.

Every gateway posts in the same instant, so each microsecond here is multiplied into the window's wait.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import cast

import httptools

from vicinal.aio import monotonic_s
from vicinal.core.report import BATCH_BYTES_MAX, content_type

log = logging.getLogger(__name__)
HEAD_BYTES_MAX = 16 << 10
IDLE_S = 600.0

Submit = Callable[[str | None, bytes], Awaitable[tuple[int, bytes]]]


class Inlet(asyncio.Protocol):
    """Takes one request at a time. A client that pipelines is disconnected."""

    def __init__(self, submit: Submit) -> None:
        self._submit = submit
        self._parser = httptools.HttpRequestParser(self)
        self._answering: asyncio.Task[None] | None = None
        self._url = b""
        self._headers: dict[bytes, bytes] = {}
        self._body: list[bytes] = []
        self._received = 0
        self._lost = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._answered_s = monotonic_s()
        self._watch_idle()

    def connection_lost(self, exc: Exception | None) -> None:
        self._lost = True
        self._idle.cancel()

    def pause_writing(self) -> None:
        """Answers are small, so a full buffer means a client that never reads them."""
        self._transport.abort()

    def data_received(self, data: bytes) -> None:
        self._received += len(data)
        if self._received > BATCH_BYTES_MAX + HEAD_BYTES_MAX:
            self._refuse_size()
            return
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._respond(HTTPStatus.BAD_REQUEST, b"this is not a plain HTTP/1.1 request", keep=False)

    def on_url(self, url: bytes) -> None:
        self._url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        if self._answering:
            self._transport.abort()
        elif (self._parser.get_method(), self._url) != (b"POST", b"/v1/reports"):
            self._respond(HTTPStatus.NOT_FOUND, b"this port takes only POST /v1/reports", keep=False)
        elif int(self._headers.get(b"content-length", 0)) > BATCH_BYTES_MAX:
            self._refuse_size()
        elif b"expect" in self._headers:
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, body: bytes) -> None:
        self._body.append(body)

    def on_message_complete(self) -> None:
        authorization, body = self._headers.get(b"authorization", b"").decode("latin-1"), b"".join(self._body)
        self._url, self._headers, self._body, self._received = b"", {}, [], 0
        if not self._transport.is_closing():
            answer = self._answer(authorization, body, self._parser.should_keep_alive())
            self._answering = asyncio.create_task(answer)

    async def _answer(self, authorization: str, body: bytes, keep: bool) -> None:
        try:
            status, answer = await self._submit(authorization, body)
        except Exception:
            log.exception("a batch of reports could not be handled")
            status, answer = HTTPStatus.INTERNAL_SERVER_ERROR, b"internal error"
        self._answering, self._answered_s = None, monotonic_s()
        self._respond(status, answer, keep)

    def _refuse_size(self) -> None:
        text = b"a batch is %d bytes at most" % BATCH_BYTES_MAX
        self._respond(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, text, keep=False)

    def _respond(self, status: int, body: bytes, keep: bool) -> None:
        if self._lost or self._transport.is_closing():
            return
        head = (
            f"HTTP/1.1 {status:d} \r\nContent-Type: {content_type(body)}\r\nContent-Length: {len(body)}\r\n"
        )
        self._transport.write(head.encode() + (b"\r\n" if keep else b"Connection: close\r\n\r\n") + body)
        if not keep:
            self._transport.close()

    def _watch_idle(self) -> None:
        left_s = self._answered_s + IDLE_S - monotonic_s()
        self._idle = asyncio.get_running_loop().call_later(max(left_s, 1.0), self._watch_idle)
        if left_s <= 0:
            self._transport.abort()
