"""Answers the commonest reads without aiohttp, which saves a third of their cost.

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
from vicinal.api.http.params import SELECTORS, parse_selection
from vicinal.api.http.routing import CSV, JSON
from vicinal.api.node import ReadNode
from vicinal.api.query.entry import Entry
from vicinal.api.routes.latest import likely_body, newest_body
from vicinal.core.errors import VicinalError

REQUEST_BYTES_MAX = 4096
REQUEST = re.compile(
    rb"GET /v1/(district|sensor)s/([\w.~%-]+)(?:\?([\w.,=&]+))? HTTP/1\.1\r\n"
    rb"((?:[A-Za-z0-9-]+: [ -~]*\r\n)+)\r\n"
)
ROUTES = {"district": "/v1/districts/{id}", "sensor": "/v1/sensors/{id}"}
UNUSUAL = {"content-length", "transfer-encoding", "upgrade", "expect", "origin"}
ANSWER = b"HTTP/1.1 %b\r\nContent-Length: %d\r\nDate: %b\r\n%b%b\r\n%b"
FIXED = "".join(f"{n}: {v}\r\n" for n, v in {"Content-Type": JSON, **middleware.HEADERS}.items()).encode()
CLOSE = b"Connection: close\r\n"


class Read(NamedTuple):
    scope: str
    name: str
    query: tuple[str | None, ...]
    """The `SELECTORS`."""
    authorization: str
    host: str
    last: bool
    """The reader has asked to close the connection afterwards."""


def parse(head: bytes) -> Read | None:
    return _parse(head) if len(head) <= REQUEST_BYTES_MAX else None


def admit(node: ReadNode, read: Read, address: str) -> bytes | None:
    """Takes a place among `limits.requests`, or else returns the refusal."""
    try:
        node.limits.admit(middleware.identify(node, read.authorization, address, read.host))
        node.limits.requests.__enter__()
    except VicinalError as error:
        return _refuse(node, read, error, 0.0)
    return None


async def answer(node: ReadNode, read: Read, began_s: float) -> bytes:
    try:
        selection = parse_selection(node.catalog.kinds, *read.query)
        body = await newest_body(node, read.scope, read.name, selection)
    except Exception as error:
        return _refuse(node, read, error, time.monotonic() - began_s)
    return success(node, read, body, began_s)


def guess(node: ReadNode, read: Read) -> tuple[Entry, bytes] | None:
    """The likely body, and the entry that must be confirmed first. With None, or if it is not, `answer`."""
    try:
        return likely_body(node, read.scope, read.name, parse_selection(node.catalog.kinds, *read.query))
    except Exception:  # `answer` meets it again, and reports it.
        return None


def success(node: ReadNode, read: Read, body: bytes, began_s: float) -> bytes:
    node.traffic.count(ROUTES[read.scope], 200, time.monotonic() - began_s)
    return _response(b"200 OK", FIXED, body, read.last)


def refusal(error: VicinalError) -> bytes:
    """The answer to a request that cannot be parsed. It ends the connection."""
    return _response(*_refusal_parts(error)[1:], True)


def _refuse(node: ReadNode, read: Read, error: Exception, took_s: float) -> bytes:
    node.note_failure(error)
    known = isinstance(error, VicinalError)
    status, *parts = (
        _known_refusal(cast(Hashable, type(error)), str(error)) if known else _refusal_parts(error)
    )
    node.traffic.count(ROUTES[read.scope], status, took_s)
    return _response(parts[0], parts[1], parts[2], read.last)


def _response(status: bytes, headers: bytes, body: bytes, last: bool) -> bytes:
    return ANSWER % (status, len(body), _date(int(time.time())), headers, CLOSE if last else b"", body)


@lru_cache(maxsize=1)
def _date(now_s: int) -> bytes:
    return formatdate(now_s, usegmt=True).encode()


@lru_cache(maxsize=16)
def _known_refusal(kind: type[Exception], detail: str) -> tuple[int, bytes, bytes, bytes]:
    return _refusal_parts(kind(detail))


def _refusal_parts(error: Exception) -> tuple[int, bytes, bytes, bytes]:
    response = middleware.refusal_for(error, "a read of the newest results")
    headers = "".join(f"{n}: {v}\r\n" for n, v in (dict(response.headers) | middleware.HEADERS).items())
    status = f"{response.status} {HTTPStatus(response.status).phrase}"
    return response.status, status.encode(), headers.encode(), cast(bytes, response.body)


@lru_cache(maxsize=4096)
def _parse(head: bytes) -> Read | None:
    if not (match := REQUEST.fullmatch(head)) or not (headers := _headers(match[4])):
        return None
    pairs = [pair.partition("=")[::2] for pair in match[3].decode().split("&")] if match[3] else []
    query = dict(pairs)
    if len(query) < len(pairs) or query.keys() - SELECTORS:
        return None
    try:
        name = unquote(match[2], errors="strict")
    except UnicodeDecodeError:
        return None
    return Read(match[1].decode(), name, tuple(map(query.get, SELECTORS)), *headers)


@lru_cache(maxsize=256)
def _headers(lines: bytes) -> tuple[str, str, bool] | None:
    """The authorization, the host, and whether the connection is to close. None unless they are plain."""
    fields = [line.split(": ", 1) for line in lines.decode().splitlines()]
    headers = {name.lower(): value.strip() for name, value in fields}
    connection = headers.get("connection", "keep-alive").lower()
    plain = len(headers) == len(fields) and "host" in headers and UNUSUAL.isdisjoint(headers)
    if not plain or CSV in headers.get("accept", "") or connection not in ("keep-alive", "close"):
        return None
    return headers.get("authorization", ""), headers["host"], connection == "close"
