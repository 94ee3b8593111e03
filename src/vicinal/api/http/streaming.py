"""Sends large answers in pieces, so that neither their size nor a slow reader holds up anyone else."""

import asyncio
import socket
import struct
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress

from aiohttp import web

from vicinal.api.http import admission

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


async def write(request: web.Request, response: web.StreamResponse, parts: Sequence[bytes]) -> None:
    """Sends the parts. Raises `ConnectionError` if the reader has gone, or was dropped for taking nothing."""
    if sum(map(len, parts)) <= PIECE_BYTES:
        await response.prepare(request)
        return await response.write(b"".join(parts))
    shared = request.app[LIMITS]
    with shared.sending(parts):  # It may refuse, so it comes before the status is sent.
        await response.prepare(request)
        for piece in _pieces(parts):
            async with shared.pieces:
                await asyncio.sleep(0)
            await response.write(piece)
    return None


@contextmanager
def reset_unless_finished(request: web.Request) -> Iterator[None]:
    """Makes a failure, or the death of this process, reset the connection and not close it.

    Over HTTP/1.0, which nginx speaks by default, a close is how an answer of no known length ends well.
    """

    def linger(abortive: bool) -> None:
        if request.transport and (connection := request.transport.get_extra_info("socket")):
            with suppress(OSError):  # The reader has gone.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", abortive, 0))

    linger(abortive=True)
    yield
    linger(abortive=False)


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
