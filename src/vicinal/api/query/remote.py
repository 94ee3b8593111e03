"""Requests between the read services of two nodes."""

from collections.abc import Callable
from functools import cache
from typing import Any

import msgspec

from vicinal.api.query.requests import AnyRequest, Fetch, Heavy, Request
from vicinal.core.errors import Unavailable
from vicinal.schema.upstream import Upstream

NARROW_S = 4.0
"""How much longer an answer may take over a narrow link."""

decode_request: Callable[[bytes], AnyRequest] = msgspec.msgpack.Decoder(AnyRequest).decode
encode = msgspec.msgpack.Encoder().encode


def deadline_s(request: AnyRequest, is_narrow: bool) -> float:
    return request.deadline_s + (NARROW_S if is_narrow else 0.0)


async def ask(upstream: Upstream, node: str, cell: str, request: AnyRequest) -> Any:
    """Beside a narrow link all answers are paced, since this link may yet be found narrow too."""
    is_narrow = bool(upstream.narrow)
    bulk = is_narrow or isinstance(request, Heavy) or (isinstance(request, Fetch) and request.detail)
    answer = await upstream.ask(node, cell, encode(request), deadline_s(request, is_narrow), bulk)
    try:
        return _decoder(type(request)).decode(answer)
    except msgspec.DecodeError as error:
        raise Unavailable(f"node {node} may run another release: {error}") from error


@cache
def _decoder(kind: type[Request]) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(kind.answer)
