"""The requests and answers of the commonest reads, without aiohttp, which would triple their cost.

Only a plain request is taken. Any other goes to aiohttp untouched, so this is no second HTTP parser: what it
does not recognise, it need not understand.
"""

import re
import time
from collections.abc import Hashable
from email.utils import formatdate
from functools import lru_cache
from http import HTTPStatus
from typing import NamedTuple, cast
from urllib.parse import unquote

from vicinal.api.http import middleware
from vicinal.api.http.params import SELECTORS
from vicinal.api.http.routing import CSV, JSON
from vicinal.api.query.requests import Spot
from vicinal.core.errors import VicinalError

REQUEST_BYTES_MAX = 4096
OWNER = re.compile(rb"GET /v1/(district|sensor)s/([\w.~%-]+)(?:\?([\w.,=&]+))?")
POINT = re.compile(rb"GET /v1/point\?lat=(-?\d{1,2}(?:\.\d+)?)&lon=(-?\d{1,3}(?:\.\d+)?)(?:&([\w.,=&]+))?")
FIELDS = re.compile(rb"(?:[A-Za-z0-9-]+: [ -~]*\r\n)+\r\n")
ROUTES = {"district": "/v1/districts/{id}", "sensor": "/v1/sensors/{id}", "point": "/v1/point"}
UNUSUAL = {"content-length", "transfer-encoding", "upgrade", "expect"}
ANSWER = b"HTTP/1.1 %b\r\nContent-Length: %d\r\nDate: %b\r\n%b%b\r\n%b"
FIXED = "".join(f"{n}: {v}\r\n" for n, v in {"Content-Type": JSON, **middleware.HEADERS}.items()).encode()

Query = tuple[str | None, ...]
"""The `SELECTORS`."""


class Sender(NamedTuple):
    """What a request's headers say."""

    authorization: str
    host: str
    last: bool
    """The reader has asked to close the connection afterwards."""
    replies: bytes
    """The header lines that they add to the answer."""


class Read(NamedTuple):
    scope: str
    subject: str | Spot
    query: Query
    sender: Sender


def parse(head: bytes, private: bool) -> Read | None:
    """`private` is as in `middleware.add_headers`."""
    target, _, fields = head.partition(b" HTTP/1.1\r\n")
    if len(head) > REQUEST_BYTES_MAX:
        return None
    subject: str | Spot
    if match := OWNER.fullmatch(target):
        scope, subject = match[1].decode(), unquote(match[2].decode())
        if "\N{REPLACEMENT CHARACTER}" in subject:
            return None
    elif match := POINT.fullmatch(target):
        scope, subject = "point", (float(match[1]), float(match[2]))
        if abs(subject[0]) > 90 or abs(subject[1]) > 180:
            return None
    else:
        return None
    query, sender = _query(match[3]), _sender(fields, private)
    return Read(scope, subject, query, sender) if query and sender else None


def success(body: bytes, sender: Sender) -> bytes:
    return ANSWER % (b"200 OK", len(body), _date(int(time.time())), FIXED, sender.replies, body)


def refusal(error: Exception, replies: bytes = b"Connection: close\r\n") -> tuple[int, bytes]:
    """The status, and the whole answer."""
    known = isinstance(error, VicinalError)
    status, line, headers, body = (
        _known_refusal(cast(Hashable, type(error)), str(error)) if known else _refusal_parts(error)
    )
    return status, ANSWER % (line, len(body), _date(int(time.time())), headers, replies, body)


@lru_cache(maxsize=1)
def _date(now_s: int) -> bytes:
    return formatdate(now_s, usegmt=True).encode()


@lru_cache(maxsize=16)
def _known_refusal(kind: type[Exception], detail: str) -> tuple[int, bytes, bytes, bytes]:
    return _refusal_parts(kind(detail))


def _refusal_parts(error: Exception) -> tuple[int, bytes, bytes, bytes]:
    response = middleware.refusal_for(error, "a read of the newest results")
    headers = _lines(dict(response.headers) | middleware.HEADERS)
    status = f"{response.status} {HTTPStatus(response.status).phrase}"
    return response.status, status.encode(), headers, cast(bytes, response.body)


def _lines(headers: dict[str, str]) -> bytes:
    return "".join(f"{name}: {value}\r\n" for name, value in headers.items()).encode()


@lru_cache(maxsize=256)
def _query(text: bytes | None) -> Query | None:
    pairs = [pair.partition("=")[::2] for pair in text.decode().split("&")] if text else []
    query = dict(pairs)
    return None if len(query) < len(pairs) or query.keys() - SELECTORS else tuple(map(query.get, SELECTORS))


@lru_cache(maxsize=1024)
def _sender(lines: bytes, private: bool) -> Sender | None:
    """None unless the headers are plain."""
    if not FIELDS.fullmatch(lines):
        return None
    fields = [line.split(": ", 1) for line in lines.decode().splitlines()[:-1]]
    headers = {name.lower(): value.strip() for name, value in fields}
    connection = headers.get("connection", "keep-alive").lower()
    plain = len(headers) == len(fields) and "host" in headers and UNUSUAL.isdisjoint(headers)
    if not plain or CSV in headers.get("accept", "") or connection not in ("keep-alive", "close"):
        return None
    replies, last = middleware.cross_origin(private, headers.get("origin")), connection == "close"
    if last:
        replies["Connection"] = "close"
    return Sender(headers.get("authorization", ""), headers["host"], last, _lines(replies))
