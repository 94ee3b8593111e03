"""Sends large answers in pieces, so that neither their size nor a slow reader holds up anyone else."""

import asyncio
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from contextlib import ExitStack

from aiohttp import HttpVersion11, web

from vicinal.api.http import admission
from vicinal.api.http.catching_up import prepare
from vicinal.core.errors import InputError

PIECE_BYTES = 128 << 10
LIMITS = web.AppKey("limits", admission.Limits)


def content_type(media: str) -> str:
    return f"{media}; charset=utf-8" if media.startswith("text/") else media


async def send(
    request: web.Request, media: str, parts: Sequence[bytes], headers: Mapping[str, str] | None = None
) -> web.StreamResponse:
    size, headers = sum(map(len, parts)), {**(headers or {}), "Content-Type": content_type(media)}
    if size <= PIECE_BYTES:
        return web.Response(body=b"".join(parts), headers=headers)
    response = web.StreamResponse(headers=headers)
    response.content_length = size
    if request.method != "HEAD":
        await write(request, response, parts)
    return response


async def write(request: web.Request, response: web.StreamResponse, parts: Sequence[bytes]) -> bool | None:
    """Sends the parts, and returns whether the reader took them quickly. None if they are too small to tell.

    Raises `ConnectionError` if the reader has gone, or was dropped for being slow.
    """
    if sum(map(len, parts)) <= PIECE_BYTES:
        await prepare(request, response)
        await response.write(b"".join(parts))
        return None
    shared, break_off = request.app[LIMITS], request.transport.abort if request.transport else None
    with shared.transfers.sending(parts, break_off) as transfer:  # It may refuse, so the status comes after.
        await prepare(request, response)
        for piece in _pieces(parts):
            async with shared.pieces:
                await asyncio.sleep(0)
            await response.write(piece)
            transfer.sent += len(piece)
        return not transfer.is_slow()


async def stream(request: web.Request, media: str, pages: AsyncIterator[bytes]) -> web.StreamResponse:
    """Sends an answer of no known length, in such a way that the reader can tell if it breaks off.

    HTTP/1.0, which nginx speaks by default, has no chunks. So there the answer is made whole first.
    """
    response = web.StreamResponse(headers={"Content-Type": content_type(media)})
    if request.method == "HEAD":
        return response
    if request.version < HttpVersion11:
        return await send(request, media, await _gathered(request.app[LIMITS], pages))
    async for page in pages:
        await write(request, response, [page])
    return response


async def _gathered(shared: admission.Limits, pages: AsyncIterator[bytes]) -> list[bytes]:
    parts: list[bytes] = []
    with ExitStack() as held:
        async for page in pages:
            parts.append(page)
            if sum(map(len, parts)) > admission.GATHERED_BYTES_MAX:
                raise InputError(
                    f"an answer of over {admission.GATHERED_BYTES_MAX >> 20} MiB needs HTTP/1.1; ask for "
                    "less, or give nginx `proxy_http_version 1.1`"
                )
            held.enter_context(shared.transfers.sending([page]))
    return parts


def _pieces(parts: Sequence[bytes]) -> Iterator[bytes | memoryview]:
    """Cuts the parts into writes. Small parts are joined, and large ones are cut without a copy."""
    small: list[bytes | memoryview] = []
    room = PIECE_BYTES
    for part in parts:
        rest = memoryview(part)
        while len(rest) >= room:
            yield b"".join([*small, rest[:room]]) if small else rest[:room]
            small, rest, room = [], rest[room:], PIECE_BYTES
        if rest:
            small.append(rest)
            room -= len(rest)
    yield b"".join(small)
