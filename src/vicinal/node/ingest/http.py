"""A gateway's connection: HTTP/1.1 with one route, straight on the parser.

Every gateway posts in the same instant, so each microsecond here is multiplied into the window's wait.
"""

import logging
from http import HTTPStatus

import httptools

from vicinal.core.report import BATCH_BYTES_MAX, content_type
from vicinal.node.ingest.handler import UNKNOWN_TOKEN, Ingest
from vicinal.node.ingest.server import Stream

log = logging.getLogger(__name__)
HEAD_BYTES_MAX = 16 << 10


class Inlet:
    """Takes one request at a time. A client that pipelines, or has no token, is disconnected."""

    def __init__(self, ingest: Ingest, stream: Stream) -> None:
        self._ingest = ingest
        self._stream = stream
        self._parser = httptools.HttpRequestParser(self)
        self._answering = False
        self._keep = True
        self._url = b""
        self._headers: dict[bytes, bytes] = {}
        self._gateway = ""
        self._body: list[bytes] = []
        self._room = HEAD_BYTES_MAX

    def data_received(self, data: bytes) -> None:
        self._room -= len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            if b"AskNews" in data[:100]:
                log.error("refusing a node or `vicinal` command of release 0.1.0; upgrade it too")
            self._refuse(HTTPStatus.BAD_REQUEST, b"this is not a plain HTTP/1.1 request")
        if self._room < 0:
            self._refuse_size()

    def on_url(self, url: bytes) -> None:
        self._url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        headers = self._headers
        authorization = headers.get(b"authorization", b"").decode("latin-1")
        if self._answering:
            self._stream.abort()
        elif self._url != b"/v1/reports" or self._parser.get_method() != b"POST":
            self._refuse(HTTPStatus.NOT_FOUND, b"this port takes only POST /v1/reports")
        elif int(headers.get(b"content-length", 0)) > BATCH_BYTES_MAX:
            self._refuse_size()
        elif (caller := self._ingest.identify(authorization, new_connection=not self._gateway)) is None:
            self._refuse(*UNKNOWN_TOKEN)
        elif not self._stream.closing:
            self._gateway, rank = caller
            self._stream.prove(rank)
            self._room += BATCH_BYTES_MAX
            if b"expect" in headers:
                self._stream.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, body: bytes) -> None:
        self._body.append(body)

    def on_message_complete(self) -> None:
        body = b"".join(self._body)
        self._url, self._headers, self._body, self._room = b"", {}, [], HEAD_BYTES_MAX
        if self._stream.closing:
            return
        self._answering, self._keep = True, self._parser.should_keep_alive()
        try:
            self._ingest.take(self._gateway, body, self._respond)
        except Exception:
            log.exception("a batch of reports could not be handled")
            self._refuse(HTTPStatus.INTERNAL_SERVER_ERROR, b"internal error")

    def _refuse_size(self) -> None:
        self._refuse(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, b"a batch is %d bytes at most" % BATCH_BYTES_MAX)

    def _refuse(self, status: int, text: bytes) -> None:
        self._keep = False
        self._respond(status, text)

    def _respond(self, status: int, body: bytes) -> None:
        self._answering = False
        last = b"" if self._keep else b"Connection: close\r\n"
        fields = status, content_type(body).encode(), len(body), last, body
        self._stream.write(b"HTTP/1.1 %d \r\nContent-Type: %b\r\nContent-Length: %d\r\n%b\r\n%b" % fields)
        if not self._keep:
            self._stream.close()
