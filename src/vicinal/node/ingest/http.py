"""A gateway's connection: HTTP/1.1 with one route, straight on the parser.

Every gateway posts in the same instant, and each sends the same head as last time but for the length.
Such a request needs no parsing.
"""

import re
from collections.abc import Callable
from http import HTTPStatus
from time import monotonic
from typing import Protocol

import httptools

from vicinal.core.reports.report import BATCH_BYTES_MAX, content_type
from vicinal.node.ingest.server import IN_USE_S, Stream
from vicinal.site.auth.bearer import bearer_proof

HEAD_BYTES_MAX = 16 << 10
_END_OF_HEAD = re.compile(rb"(?<=\r\nContent-Length: )([0-9]{1,5})\r\n\r\n")
UNKNOWN_TOKEN = HTTPStatus.UNAUTHORIZED, b"send the gateway's own token as `Authorization: Bearer TOKEN`"

Reply = Callable[[int, bytes], None]
"""Takes the answer's status and body: a `Receipt`, or text if the batch as a whole fails."""


class Handler(Protocol):
    """`Ingest`, or a front end's `Relay` to it."""

    def identify(self, proof: str, new_connection: bool) -> tuple[str, int] | None: ...

    def take(self, gateway: str, body: bytes, reply: Reply, waited_s: float, /) -> None: ...


class Inlet:
    """Takes one request at a time. A client that pipelines, or has no token, is disconnected."""

    __slots__ = ("_answering", "_gateway", "_head", "_ingest", "_keep", "_parser", "_proof", "_stream")

    def __init__(self, ingest: Handler, stream: Stream) -> None:
        self._ingest = ingest
        self._stream = stream
        self._parser: _Parser | None = None
        """Only while a request is being read."""
        self._head = b""
        """The head of the last request, up to the digits of its length, if it ended with them."""
        self._proof = self._gateway = ""
        self._answering, self._keep = False, True

    def data_received(self, data: bytes) -> None:
        if (parser := self._parser) is None:
            head = self._head
            end = _END_OF_HEAD.match(data, len(head)) if head and data.startswith(head) else None
            if end and len(body := data[end.end() :]) == int(end[1]):
                if self.begin(self._proof):
                    self.finish(body, True, head)
                return
            parser = self._parser = _Parser(self, self._stream)
        parser.feed(data)
        if parser.idle:
            self._parser = None

    def begin(self, proof: str) -> bool:
        """Called at the end of a head. Returns whether the request may go on."""
        if self._answering:
            self._stream.abort()
        elif (caller := self._ingest.identify(proof, not self._gateway)) is None:
            self.refuse(*UNKNOWN_TOKEN)
        elif not self._stream.closing:
            (self._gateway, rank), self._proof = caller, proof
            self._stream.prove(rank)
        return not self._stream.closing

    def finish(self, body: bytes, keep: bool, head: bytes, took_s: float = 0.0) -> None:
        """The request `took_s` to come, which must not pass for an error of the gateway's clock."""
        self._answering, self._keep, self._head = True, keep, head
        self._ingest.take(self._gateway, body, self._respond, took_s)

    def refuse(self, status: int, text: bytes) -> None:
        self._keep = False
        self._respond(status, text)

    def _respond(self, status: int, body: bytes) -> None:
        self._answering = False
        self._keep &= status != UNKNOWN_TOKEN[0]
        last = b"" if self._keep else b"Connection: close\r\n"
        fields = status, content_type(body).encode(), len(body), last, body
        self._stream.write(b"HTTP/1.1 %d \r\nContent-Type: %b\r\nContent-Length: %d\r\n%b\r\n%b" % fields)
        if not self._keep:
            self._stream.close()


class _Parser:
    """Reads a request in any form."""

    def __init__(self, inlet: Inlet, stream: Stream) -> None:
        self._inlet, self._stream = inlet, stream
        self._parser = httptools.HttpRequestParser(self)
        self.idle, self._began_s, self._took_s = False, monotonic(), 0.0
        self._start = self._url = b""
        self._headers: dict[bytes, bytes] = {}
        self._body: list[bytes] = []
        self._room = HEAD_BYTES_MAX

    def feed(self, data: bytes) -> None:
        self._took_s = monotonic() - self._began_s if self._start else 0.0
        self._start = self._start or data
        self._room -= len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._inlet.refuse(HTTPStatus.BAD_REQUEST, b"this is not a plain HTTP/1.1 request")
        if self._room < 0:
            self._refuse_size()
        if self.idle or self._stream.closing:
            del self._parser  # It refers back, and so would wait for the garbage collector.

    def on_message_begin(self) -> None:
        if self.idle:
            self._stream.abort()

    def on_url(self, url: bytes) -> None:
        self._url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        headers = self._headers
        if self._url != b"/v1/reports" or self._parser.get_method() != b"POST":
            self._inlet.refuse(HTTPStatus.NOT_FOUND, b"this port takes only POST /v1/reports")
        elif int(headers.get(b"content-length", 0)) > BATCH_BYTES_MAX:
            self._refuse_size()
        elif self._inlet.begin(bearer_proof(headers.get(b"authorization", b"").decode("latin-1"))):
            self._room += BATCH_BYTES_MAX
            if b"expect" in headers:
                self._stream.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, body: bytes) -> None:
        self._body.append(body)
        if self._took_s > IN_USE_S / 2 and not self._stream.closing:
            self._stream.prove(self._stream.rank)  # It is slow, but not idle.

    def on_message_complete(self) -> None:
        self.idle = True
        if not self._stream.closing:
            end = _END_OF_HEAD.search(self._start, 0, self._start.find(b"\r\n\r\n") + 4)
            head = self._start[: end.start()] if end else b""
            self._inlet.finish(b"".join(self._body), self._parser.should_keep_alive(), head, self._took_s)

    def _refuse_size(self) -> None:
        self._inlet.refuse(
            HTTPStatus.REQUEST_ENTITY_TOO_LARGE, b"a batch is %d bytes at most" % BATCH_BYTES_MAX
        )
