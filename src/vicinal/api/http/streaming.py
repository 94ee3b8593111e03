"""Sends large answers in pieces, so that neither their size nor a slow reader holds up anyone else."""

import asyncio
from collections.abc import Mapping, Sequence

from aiohttp import web

from vicinal.api.http import admission

PIECE_BYTES = 256 << 10
LIMITS = web.AppKey("limits", admission.Limits)


async def send(
    request: web.Request, media: str, parts: Sequence[bytes], headers: Mapping[str, str] | None = None
) -> web.StreamResponse:
    size = sum(map(len, parts))
    if size <= PIECE_BYTES:
        return web.Response(body=b"".join(parts), content_type=media, headers=headers)
    response = web.StreamResponse(headers=headers)
    response.content_type, response.content_length = media, size
    if request.method != "HEAD":
        await write(request, response, parts)
    return response


async def write(request: web.Request, response: web.StreamResponse, parts: Sequence[bytes]) -> None:
    """Raises `ConnectionError` if the reader has gone, or was dropped for taking nothing."""
    if sum(map(len, parts)) <= PIECE_BYTES:
        return await _write_piece(request, response, memoryview(b"".join(parts)))
    shared = request.app[LIMITS]
    with shared.sending(parts):
        for part in parts:
            for at in range(0, len(part), PIECE_BYTES):
                async with shared.pieces:
                    await asyncio.sleep(0)
                await _write_piece(request, response, memoryview(part)[at : at + PIECE_BYTES])
    return None


async def _write_piece(request: web.Request, response: web.StreamResponse, piece: memoryview) -> None:
    try:
        async with asyncio.timeout(admission.STALL_S_MAX):
            await response.prepare(request)
            await response.write(piece)
    except TimeoutError:
        if request.transport is not None:
            request.transport.abort()
        raise ConnectionAbortedError("the reader is too slow") from None
