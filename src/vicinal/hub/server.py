"""A hub's HTTP port: devices' posts, probes and metrics. It is straight on the parser, for speed."""

import asyncio
import contextlib
import math
import socket
import struct
import time
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import lru_cache, partial
from http import HTTPStatus
from typing import NamedTuple, Protocol, cast

import httptools
import msgspec

from vicinal.aio import Background
from vicinal.core.errors import InputError
from vicinal.gateway.inputs import forms, requests
from vicinal.gateway.inputs.certificates import RenewingContext
from vicinal.gateway.inputs.connections import Connections, listeners
from vicinal.gateway.inputs.readings import MESSAGE_BYTES_MAX
from vicinal.gateway.inputs.receiver import REFUSED
from vicinal.gateway.inputs.settings import Inputs, PostSettings
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub.admission import SMALL_BYTES, TOO_MANY
from vicinal.hub.claims import tag_of
from vicinal.hub.core import heading
from vicinal.hub.posting import Post
from vicinal.site.settings import authority, is_loopback

PAGES = b"/healthz", b"/readyz", b"/safe-to-stop", b"/metrics"
HEAD_BYTES_MAX = 16 << 10
PIPELINED_MAX = 256
CONNECTIONS_MAX = 60_000
ARRIVING_BYTES_MAX = 64 << 20
LINGER_S = 2.0
"""After a refusal it reads on for this long, so that a client which is still sending gets the answer."""
_LAST_DATA_RECV = struct.Struct("=52xI")
"""In Linux's `tcp_info`."""
_JSON, _TEXT = b"application/json", b"text/plain; version=0.0.4; charset=utf-8"
_MORE = {
    401: b"WWW-Authenticate: Bearer\r\n",
    429: b"Retry-After: %d\r\n" % requests.RETRY_AFTER_S,
    503: b"Retry-After: 1\r\n",
}


class Owner(Protocol):
    tally: Tally
    notices: Notices

    async def page(self, path: bytes) -> tuple[int, str]: ...

    def take(self, post: Post, waited_s: float, unseen_s: float) -> None:
        """It came at least `waited_s` ago. If more followed it, it may have come up to `unseen_s` ago."""


@dataclass
class _Arriving:
    """The bytes of all bodies that have come in part."""

    size: int = 0


class _Endpoint(NamedTuple):
    source: str
    is_authorized: Callable[[bytes], bool]
    """Takes the header."""
    expected: str

    def admits(self, authorization: bytes, query: bytes) -> bool:
        return self.is_authorized(authorization) or requests.is_token(forms.token_in(query), self.expected)


def _response(status: int, kind: bytes, body: bytes) -> bytes:
    head = status, HTTPStatus(status).phrase.encode(), kind, len(body), _MORE.get(status, b"")
    return b"HTTP/1.1 %d %b\r\nContent-Type: %b\r\nContent-Length: %d\r\n%b\r\n" % head + body


@lru_cache(maxsize=256)
def _answer(status: int, readings: int, *problems: str) -> bytes:
    shown = [each.encode(errors="backslashreplace").decode() for each in problems]
    return _response(status, _JSON, msgspec.json.encode({"readings": readings, "problems": shown}))


def _fitted(response: bytes, method: bytes) -> bytes:
    """The answer to HEAD has no body."""
    return b"".join(response.partition(b"\r\n\r\n")[:2]) if method == b"HEAD" else response


def _waited_s(link: socket.socket) -> float:
    """How long ago its last bytes reached this machine. Zero where the kernel does not say."""
    try:
        info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECV.size)
    except (AttributeError, OSError):
        return 0.0
    return int(_LAST_DATA_RECV.unpack(info)[0]) / 1000


class _Caller(asyncio.Protocol):
    """One connection. Its answers go out in the order of its requests."""

    def __init__(
        self,
        owner: Owner,
        endpoints: dict[bytes, _Endpoint],
        connections: Connections,
        tasks: Background,
        arriving: _Arriving,
    ) -> None:
        self._owner, self._endpoints, self._connections, self._tasks = owner, endpoints, connections, tasks
        self._parser = httptools.HttpRequestParser(self)
        self._answers: deque[list[bytes]] = deque()
        """Each is empty until it is known."""
        self._is_ending = self._is_refused = self._is_held = False
        self._room, self._read_s = HEAD_BYTES_MAX, -math.inf
        self._posts: list[Post] = []
        """Those in the bytes that are being parsed."""
        self._arriving, self._body, self._size = arriving, list[bytes](), 0
        self.on_message_begin()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._use = self._connections.of(transport)

    def connection_lost(self, _error: Exception | None) -> None:
        self._take_body()
        del self._parser  # It refers back, and so would wait for the garbage collector.

    def eof_received(self) -> bool:
        self._is_ending = True
        return bool(self._answers) and self._transport.can_write_eof()

    def pause_writing(self) -> None:
        self._transport.abort()  # It reads none of its answers.

    def data_received(self, data: bytes) -> None:
        if self._is_ending:
            return
        self._room -= len(data)
        try:
            self._feed(data)
        except httptools.HttpParserError:
            self._refuse(HTTPStatus.BAD_REQUEST, "this is not a plain HTTP/1.1 request")
        self._hand_over()
        if self._room < 0:
            self._refuse(HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE, "the request is too large")
        elif len(self._answers) >= PIPELINED_MAX and not self._transport.is_closing():
            self._is_held = True
            self._transport.pause_reading()

    def _feed(self, data: bytes) -> None:
        """The parser skips the body of a request that offers another protocol, such as HTTP/2.

        A server may ignore that offer, so a new parser is given the same request without it.
        """
        while not self._is_ending:
            try:
                self._parser.feed_data(data)
                return
            except httptools.HttpParserUpgrade as upgrade:
                if (method := self._parser.get_method()) == b"CONNECT":
                    raise httptools.HttpParserError from None
                start = b"%b %b HTTP/%b" % (method, self._url, self._parser.get_http_version().encode())
                headers = (b"%b: %b" % each for each in self._headers.items() if each[0] != b"upgrade")
                data = b"\r\n".join([start, *headers, b"", data[upgrade.args[0] :]])
                self._parser = httptools.HttpRequestParser(self)

    def _hand_over(self) -> None:
        before_s, self._read_s = self._read_s, time.monotonic()
        posts, self._posts = self._posts, []
        for post in posts:
            unseen_s = 0.0 if post is posts[-1] else self._read_s - before_s
            self._owner.take(post, _waited_s(self._use.socket), unseen_s)

    def on_message_begin(self) -> None:
        self._url = b""
        self._headers: dict[bytes, bytes] = {}

    def on_url(self, url: bytes) -> None:
        self._url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        if self._parser.should_upgrade():
            return
        self._room = HEAD_BYTES_MAX + 2 * MESSAGE_BYTES_MAX
        self._path, _, self._query = self._url.partition(b"?")
        self._endpoint = endpoint = self._endpoints.get(self._path)
        if not endpoint:
            if self._path not in PAGES:
                self._refuse(HTTPStatus.NOT_FOUND, "post readings to /v1/readings, if inputs.toml has [http]")
        elif not endpoint.admits(self._headers.get(b"authorization", b""), self._query):
            self._owner.tally.add(
                "unauthorized", str((self._transport.get_extra_info("peername") or [""])[0])
            )
            self._refuse(HTTPStatus.UNAUTHORIZED, requests.NO_TOKEN)
        elif (method := self._parser.get_method()) != b"POST" and not (method == b"GET" and self._query):
            self._refuse(HTTPStatus.METHOD_NOT_ALLOWED, "send readings by POST, or in the query of a GET")
        elif b"expect" in self._headers and not self._answers:
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, body: bytes) -> None:
        if self._is_ending or not self._endpoint:
            return  # Only a caller that has shown the token may fill memory.
        self._body.append(body)
        self._size += len(body)
        self._arriving.size += len(body)
        if self._size > MESSAGE_BYTES_MAX:
            self._lose(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, requests.TOO_LARGE)
        elif self._size > SMALL_BYTES and self._arriving.size > ARRIVING_BYTES_MAX:
            self._owner.tally.counts["held_back"] += 1
            self._refuse(HTTPStatus.TOO_MANY_REQUESTS, TOO_MANY)

    def _take_body(self) -> list[bytes]:
        self._arriving.size -= self._size
        parts, self._body, self._size = self._body, [], 0
        return parts

    def on_message_complete(self) -> None:
        if self._parser.should_upgrade():
            return
        self._room, parts = HEAD_BYTES_MAX, self._take_body()
        if self._is_ending:
            return
        if not self._endpoint:
            self._answers.append(page := list[bytes]())
            self._is_ending = not self._parser.should_keep_alive()
            self._tasks.attempt(self._show(self._path, self._parser.get_method(), page))
            return
        body, source = b"".join(parts), self._endpoint.source
        try:
            if encoding := self._headers.get(b"content-encoding"):
                body = requests.inflated(body, encoding.decode("latin-1"))
            if not body.startswith((b"{", b"[")):
                kind = self._headers.get(b"content-type", b"").decode("latin-1")
                body = forms.payload_of(self._query, kind, body)
        except InputError as error:
            self._lose(HTTPStatus.BAD_REQUEST, str(error))
        except requests.TooLarge:
            self._lose(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, requests.TOO_LARGE)
        else:
            key = self._headers.get(b"idempotency-key")
            self._answers.append(answer := list[bytes]())
            self._is_ending = not self._parser.should_keep_alive()
            self._use.is_busy = self._use.has_token = True
            tag = tag_of(source, key, body) if key else 0
            self._posts.append(Post(source, body, 0.0, partial(self._reply, answer), tag))

    def _reply(self, answer: list[bytes], status: int, readings: int, problems: Sequence[str]) -> None:
        answer.append(_answer(status, readings, *problems[: requests.PROBLEMS_SHOWN]))
        self._flush()

    def _lose(self, status: int, problem: str) -> None:
        if not self._is_ending:
            self._owner.tally.losses.add(REFUSED, problem)
        self._refuse(status, problem)

    def _refuse(self, status: int, problem: str) -> None:
        if not self._is_ending:
            self._is_ending, self._is_refused = True, True
            self._take_body()
            self._answers.append([_fitted(_answer(status, 0, problem), self._parser.get_method())])
            self._flush()

    async def _show(self, path: bytes, method: bytes, answer: list[bytes]) -> None:
        status, text = await self._owner.page(path)
        answer.append(_fitted(_response(status, _TEXT, text.encode(errors="replace")), method))
        self._flush()

    def _flush(self) -> None:
        answers, transport = self._answers, self._transport
        while answers and answers[0] and not transport.is_closing():
            (data,) = answers.popleft()
            is_last = self._is_ending and not answers
            transport.write(data.replace(b"\r\n", b"\r\nConnection: close\r\n", 1) if is_last else data)
        if answers or transport.is_closing():
            return
        self._use.is_busy, self._use.used_s = False, time.monotonic()
        if self._is_refused:
            asyncio.get_running_loop().call_later(LINGER_S, transport.close)
        elif self._is_ending:
            transport.close()
        elif self._is_held:
            self._is_held = False
            transport.resume_reading()


def _endpoints(inputs: Inputs) -> dict[bytes, _Endpoint]:
    def endpoint(source: str, settings: PostSettings) -> _Endpoint:
        expected = requests.expected_proof(settings)
        check = lru_cache(256)(lambda header: requests.is_authorized(header.decode("latin-1"), expected))
        return _Endpoint(heading("http", source), check, expected)

    sources = inputs.all_of(PostSettings).items()
    return {f"/v1/readings/{name}".rstrip("/").encode(): endpoint(name, each) for name, each in sources}


async def serve(owner: Owner, inputs: Inputs, host: str, port: int) -> None:
    """Raises `InputError`."""
    settings, tls = inputs.http, None
    if settings and settings.cert_file:
        files, load = [settings.cert_file, settings.key_file], requests.tls_context
        complain = partial(owner.notices.tell, "certificate")
        tls = RenewingContext(files, partial(load, settings.cert_file, settings.key_file), complain)
    elif settings and not is_loopback(host):
        raise InputError("[http] needs a cert_file, or its token would travel to the hubs in the clear")
    connections = Connections(CONNECTIONS_MAX, spares_select=False)
    endpoints = _endpoints(inputs)
    with contextlib.ExitStack() as stack:
        try:
            sockets = listeners(host, port, stack)
        except OSError as error:
            raise InputError(f"cannot serve HTTP on {authority(host, port)}: {error}") from None
        async with Background() as background:
            caller = partial(_Caller, owner, endpoints, connections, background, _Arriving())
            for listener in sockets:
                background.spawn(connections.accept(listener, caller, tls))
            await asyncio.Event().wait()
