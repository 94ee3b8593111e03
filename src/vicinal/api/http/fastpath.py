"""Answers the commonest read before aiohttp sees it, which saves a third of its cost.

Only a request that arrives alone, whole and plain is taken. Any other goes to aiohttp untouched, on the same
connection, so this is no second HTTP parser: what it does not recognise, it need not understand.
"""

import asyncio
import itertools
import re
import time
from collections import OrderedDict
from email.utils import formatdate
from functools import lru_cache
from http import HTTPStatus
from typing import NamedTuple, cast
from urllib.parse import unquote
from weakref import WeakValueDictionary

from aiohttp import web
from aiohttp.abc import AbstractAccessLogger

from vicinal.api.http import admission
from vicinal.api.http.middleware import HEADERS, admit, refusal_for
from vicinal.api.http.params import parse_selection
from vicinal.api.http.routing import JSON
from vicinal.api.node import ReadNode
from vicinal.api.routes.latest import newest_body
from vicinal.schema.errors import Overloaded, RateLimited

IDLE_S = 75.0
REQUEST_BYTES_MAX = 4096
REQUEST = re.compile(rb"GET ([!-~]+) HTTP/1\.1\r\n((?:[A-Za-z0-9-]+: [ -~]*\r\n)+)\r\n")
TARGET = re.compile(rb"/v1/(district|sensor)s/([\w.~%-]+)(?:\?([\w.,=&]+))?")
PARAMETERS = ("confidence", "kind", "stat")
ROUTES = {"district": "/v1/districts/{id}", "sensor": "/v1/sensors/{id}"}
FRAMING = {"content-length", "transfer-encoding", "upgrade", "expect"}
HEAD = b"HTTP/1.1 %d %b\r\nContent-Length: %d\r\nDate: %b\r\n%b\r\n%b"
FIXED = "".join(f"{name}: {value}\r\n" for name, value in {"Content-Type": JSON, **HEADERS}.items()).encode()

_lanes: "WeakValueDictionary[int, Lane]" = WeakValueDictionary()


class _Read(NamedTuple):
    authorization: str
    scope: str
    name: str
    query: tuple[str | None, ...]


class Finished(AbstractAccessLogger):
    """Logs nothing. It is how aiohttp tells that it has sent the whole of an answer."""

    def log(self, request: web.BaseRequest, response: web.StreamResponse, time: float) -> None:
        if lane := _lanes.get(id(request.protocol)):
            lane.passed_on -= 1
            lane.timer.cancel()


class Lane(asyncio.Protocol):
    """One connection. At any moment either the lane or aiohttp may write to it, never both."""

    def __init__(self, node: ReadNode, server: web.Server, connections: "OrderedDict[Lane, None]") -> None:
        """`connections` are all those of the listener, the one that was last heard from at the end."""
        self._open = connections
        self.passed_on = 0
        """Whole requests that aiohttp has yet to answer."""
        self._node = node
        self._inner = server()
        self._framed = True
        """Whether the next bytes are known to begin a request. Once not, aiohttp keeps the connection."""
        self._writable = True
        self._answering: asyncio.Task[None] | None = None
        self._held = b""
        self._active_s = 0.0
        _lanes[id(self._inner)] = self

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._remote = str((transport.get_extra_info("peername") or ("",))[0])
        self._inner.connection_made(transport)
        self.timer = asyncio.get_running_loop().call_later(IDLE_S, self._close_if_idle)
        self.timer.cancel()
        self._open[self] = None
        if len(self._open) > admission.CONNECTIONS_MAX:
            self._make_room()

    def connection_lost(self, exc: Exception | None) -> None:
        self.timer.cancel()
        self._open.pop(self, None)
        if task := self._leave():
            task.cancel()
        self._inner.connection_lost(exc)

    def pause_writing(self) -> None:
        self._writable = False
        self._inner.pause_writing()

    def resume_writing(self) -> None:
        self._writable = True
        self._inner.resume_writing()

    def data_received(self, data: bytes) -> None:
        if self._answering:
            if not self._held:
                self._transport.pause_reading()
            self._held += data
            return
        whole, read = _parse(data) if self._framed and len(data) <= REQUEST_BYTES_MAX else (False, None)
        self._framed = whole
        if self in self._open:
            self._open.move_to_end(self)
        if read and self._writable and not self.passed_on:
            self._take(read)
        else:
            self.passed_on += 1
            self._inner.data_received(data)

    def hang_up(self) -> None:
        """Cancels whatever is being answered."""
        self._transport.abort()

    def _take(self, read: _Read) -> None:
        """A refusal is sent at once, so that it costs far less than an answer."""
        self._keep_open(time.perf_counter())
        try:
            admit(self._node, read.authorization, self._remote)
            self._node.limits.requests.__enter__()
        except Exception as error:
            self._send(read, *_refusal(error, read))
        else:
            self._answering = asyncio.create_task(self._answer(read))

    async def _answer(self, read: _Read) -> None:
        try:
            body = await newest_body(self._node, read.scope, read.name, parse_selection(*read.query))
            answer = HTTPStatus.OK, FIXED, body
        except Exception as error:
            answer = _refusal(error, read)
        if self._leave():
            self._send(read, *answer)

    def _leave(self) -> "asyncio.Task[None] | None":
        """Gives back the read's place, even if its task never began."""
        task, self._answering = self._answering, None
        if task:
            self._node.limits.requests.__exit__()
        return task

    def _send(self, read: _Read, status: HTTPStatus, headers: bytes, body: bytes) -> None:
        self._node.traffic.count(ROUTES[read.scope], status.value, time.perf_counter() - self._active_s)
        if not self._transport.is_closing():
            date = _date(int(time.time()))
            self._transport.write(HEAD % (status, status.phrase.encode(), len(body), date, headers, body))
            if held := self._held:
                self._held = b""
                self._transport.resume_reading()
                self.data_received(held)

    def _make_room(self) -> None:
        """Closes the connection that has been idle longest. That is this one, if the oldest are all busy."""
        oldest = itertools.islice(self._open, admission.SUBSCRIBERS_MAX + admission.WAITERS_MAX + 1)
        idle = next((lane for lane in oldest if not lane._answering and lane.passed_on <= 0), self)
        del self._open[idle]
        idle.hang_up()

    def _keep_open(self, now_s: float) -> None:
        """aiohttp would take the connection for idle, so its timer gives way to ours until it answers."""
        self._active_s = now_s
        self._inner.keep_alive(True)
        if self.timer.cancelled():
            self.timer = asyncio.get_running_loop().call_later(IDLE_S, self._close_if_idle)

    def _close_if_idle(self) -> None:
        if (
            (self._framed and self.passed_on)
            or self._answering
            or time.perf_counter() - self._active_s < IDLE_S
        ):
            self.timer = asyncio.get_running_loop().call_later(IDLE_S, self._close_if_idle)
        else:
            self.hang_up()


@lru_cache(maxsize=1)
def _date(now_s: int) -> bytes:
    return formatdate(now_s, usegmt=True).encode()


def _refusal(error: Exception, read: _Read) -> tuple[HTTPStatus, bytes, bytes]:
    if isinstance(error, Overloaded | RateLimited):
        return _busy(isinstance(error, RateLimited), str(error))
    return _parts(refusal_for(error, f"a read of {read.scope} {read.name!r}"))


@lru_cache(maxsize=16)
def _busy(limited: bool, detail: str) -> tuple[HTTPStatus, bytes, bytes]:
    return _parts(refusal_for(RateLimited(detail) if limited else Overloaded(detail), "a read"))


def _parts(refusal: web.Response) -> tuple[HTTPStatus, bytes, bytes]:
    headers = "".join(f"{name}: {value}\r\n" for name, value in (dict(refusal.headers) | HEADERS).items())
    return HTTPStatus(refusal.status), headers.encode(), cast(bytes, refusal.body)


@lru_cache(maxsize=1024)
def _parse(data: bytes) -> tuple[bool, _Read | None]:
    """Whether it is one whole request, and what it asks if the lane can answer that."""
    request = REQUEST.fullmatch(data)
    if request is None or (headers := _headers(request[2])) is None:
        return False, None
    read = _read(request[1]) if headers[0] else None
    return True, _Read(headers[1], *read) if read else None


@lru_cache(maxsize=256)
def _headers(lines: bytes) -> tuple[bool, str] | None:
    """Whether they are plain, and the authorization. None if the request may go on after them."""
    fields = [line.split(": ", 1) for line in lines.decode().splitlines()]
    headers = {name.lower(): value.strip() for name, value in fields}
    if not FRAMING.isdisjoint(headers):
        return None
    plain = len(headers) == len(fields) and "host" in headers and "origin" not in headers
    return plain and headers.get("connection", "keep-alive").lower() == "keep-alive", headers.get(
        "authorization", ""
    )


def _read(target: bytes) -> tuple[str, str, tuple[str | None, ...]] | None:
    """The scope, the id and the `PARAMETERS`, if that is all that is asked."""
    if not (match := TARGET.fullmatch(target)):
        return None
    pairs = [pair.partition("=")[::2] for pair in match[3].decode().split("&")] if match[3] else []
    query = dict(pairs)
    if len(query) < len(pairs) or query.keys() - PARAMETERS:
        return None
    try:
        return match[1].decode(), unquote(match[2], errors="strict"), tuple(map(query.get, PARAMETERS))
    except UnicodeDecodeError:
        return None
