"""Requests between the read services of two nodes."""

from collections.abc import Callable
from functools import cache
from typing import Any

import msgspec

from vicinal.api.query.requests import AnyRequest, Fetch, Heavy, Request
from vicinal.core.errors import Unavailable
from vicinal.schema.upstream import Upstream

decode_request: Callable[[bytes], AnyRequest] = msgspec.msgpack.Decoder(AnyRequest).decode
encode = msgspec.msgpack.Encoder().encode


async def ask(upstream: Upstream, node: str, cell: str, request: AnyRequest) -> Any:
    bulk = isinstance(request, Heavy) or (isinstance(request, Fetch) and request.detail)
    answer = await upstream.ask(node, cell, encode(request), request.deadline_s, bulk)
    try:
        return _decoder(type(request)).decode(answer)
    except msgspec.DecodeError as error:
        raise Unavailable(f"node {node} may run another release: {error}") from error


@cache
def _decoder(kind: type[Request]) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(kind.answer)
