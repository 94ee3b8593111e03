"""Calls and replies over one stream: between two nodes, or between a node and its child process.

A frame is its length, a call number, a kind, and a MessagePack message. Call numbers belong to the
connection, so a reply can never reach a later boot.
"""

import asyncio
import logging
import struct
from collections.abc import Awaitable, Callable
from contextlib import suppress
from enum import IntEnum
from typing import Any, cast

import msgspec

from vicinal import __version__
from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import Unavailable, VicinalError

log = logging.getLogger(__name__)
FRAME_BYTES_MAX = 1 << 29
UNSENT_BYTES_MAX = 1 << 25
_HEADER = struct.Struct("<IQB")
_encode = msgspec.msgpack.Encoder().encode

Handler = Callable[[Any], Awaitable[Any]]


class _Kind(IntEnum):
    CALL = 0
    REPLY = 1
    REFUSAL = 2
    CANCELLABLE_CALL = 3
    CANCEL = 4


class RpcConnection(asyncio.Protocol):
    """Either end may call. `incoming` decodes what the other end sends: its calls and its replies."""

    def __init__(
        self,
        name: str,
        incoming: msgspec.msgpack.Decoder[Any],
        handler: Handler | None = None,
        frame_bytes_max: int = FRAME_BYTES_MAX,
        at_once: Callable[[Any], object] = lambda _: None,
    ) -> None:
        """`at_once` sees each call first. What it answers costs no task, and None leaves it to `handler`."""
        self._at_once = at_once
        self._name = name
        self._decode = incoming.decode
        self._handler = handler
        self._frame_bytes_max = frame_bytes_max
        self._buffer = bytearray()
        self._unsent: list[bytes] = []
        self._flushing = False
        """A `_write` is on its way."""
        self._calls: dict[int, asyncio.Future[Any]] = {}
        self._cancellable: dict[int, asyncio.Task[None]] = {}
        self._number = 0
        self._background = Background()
        self._transport: asyncio.Transport | None = None
        self.heard_s = monotonic_s()
        self.opened, self.closed = asyncio.Event(), asyncio.Event()

    async def call(self, message: object, timeout_s: float, cancellable: bool = False) -> Any:
        """Sends a request and returns its answer.

        If a `cancellable` call ends with no answer, or its connection does, its handler is cancelled.
        """
        reply = self._request(_Kind.CANCELLABLE_CALL if cancellable else _Kind.CALL, message)
        number = self._number
        timer = asyncio.get_running_loop().call_later(timeout_s, self._resolve, number, None)
        answer = None
        try:
            answer = await reply
        finally:
            timer.cancel()
            self._calls.pop(number, None)
            if cancellable and answer is None:
                with suppress(Unavailable):
                    self._send(number, _Kind.CANCEL, None)
        if answer is None:
            raise Unavailable(f"{self._name} did not answer within {timeout_s:g} s")
        if isinstance(answer, Unavailable):
            raise answer
        return answer

    def ask_now(self, message: object) -> "asyncio.Future[Any]":
        """The reply, or an `Unavailable` as the result. It has no timeout, and costs no task or timer."""
        self._flushing = True
        try:
            return self._request(_Kind.CALL, message)
        finally:
            self._write()

    def tell(self, message: object) -> None:
        """A call whose answer nobody waits for."""
        self._send(0, _Kind.CALL, message)

    def close(self) -> None:
        if self._transport is not None:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.opened.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self.closed.set()
        for task in self._cancellable.values():
            task.cancel()
        for number in list(self._calls):
            self._resolve(number, Unavailable(f"the connection to {self._name} was lost"))

    def data_received(self, data: bytes) -> None:
        self.heard_s = monotonic_s()
        buffer = self._buffer
        buffer += data
        while len(buffer) >= _HEADER.size:
            size, number, kind = _HEADER.unpack_from(buffer)
            end = _HEADER.size + size
            if size > self._frame_bytes_max:
                log.error("%s sent a frame of %d bytes, which is over the limit", self._name, size)
                self.close()
                return
            if len(buffer) < end:
                return
            try:
                self._receive(number, kind, buffer[_HEADER.size : end])
            except msgspec.ValidationError as error:
                self._decline(number, kind, error)
            except msgspec.DecodeError as error:
                log.error("%s sent a message that cannot be read: %s", self._name, error)
                self.close()
                return
            del buffer[:end]

    def _receive(self, number: int, kind: int, payload: bytearray) -> None:
        if kind == _Kind.CALL:
            request = self._decode(payload)
            try:
                answer = self._at_once(request)
            except VicinalError:
                answer = None
            if answer is None:
                self._background.attempt(self._answer(number, request))
            else:
                self._flushing = True
                self._reply(number, _Kind.REPLY, answer)
                self._write()
        elif kind == _Kind.REPLY:
            self._resolve(number, self._decode(payload))
        elif kind == _Kind.CANCELLABLE_CALL:
            self._cancellable[number] = self._background.attempt(self._answer(number, self._decode(payload)))
            self._cancellable[number].add_done_callback(lambda _: self._cancellable.pop(number, None))
        elif kind == _Kind.CANCEL:
            if number in self._cancellable:
                self._cancellable[number].cancel()
        else:
            self._resolve(number, Unavailable(msgspec.msgpack.decode(payload, type=str)))

    def _decline(self, number: int, kind: int, error: msgspec.ValidationError) -> None:
        """Fails only the call that a well-formed but unknown message belongs to."""
        if kind in (_Kind.CALL, _Kind.CANCELLABLE_CALL):
            self._reply(number, _Kind.REFUSAL, f"Vicinal {__version__} does not know that call: {error}")
        else:
            self._resolve(number, Unavailable(f"{self._name} gave an answer of another release: {error}"))

    def _request(self, kind: _Kind, message: object) -> "asyncio.Future[Any]":
        self._number += 1
        self._send(self._number, kind, message)
        reply = self._calls[self._number] = asyncio.Future()
        return reply

    def _resolve(self, number: int, answer: object) -> None:
        reply = self._calls.pop(number, None)
        if reply is not None and not reply.done():
            reply.set_result(answer)

    async def _answer(self, number: int, request: object) -> None:
        try:
            if self._handler is None:
                raise Unavailable("this end takes no calls")
            kind, message = _Kind.REPLY, await self._handler(request)
        except VicinalError as error:
            kind, message = _Kind.REFUSAL, str(error)
        except Exception as error:
            log.exception("a call from %s failed", self._name)
            kind, message = _Kind.REFUSAL, f"internal error: {error!r}"
        self._reply(number, kind, message)

    def _reply(self, number: int, kind: _Kind, message: object) -> None:
        try:
            self._send(number, kind, message)
        except Unavailable as error:
            with suppress(Unavailable):
                self._send(number, _Kind.REFUSAL, str(error))

    def _send(self, number: int, kind: _Kind, message: object) -> None:
        transport = self._transport
        if transport is None or transport.is_closing():
            raise Unavailable(f"the connection to {self._name} was lost")
        if transport.get_write_buffer_size() > UNSENT_BYTES_MAX:
            raise Unavailable(f"{self._name} is not reading")
        payload = _encode(message)
        if len(payload) > FRAME_BYTES_MAX:
            raise Unavailable(f"a message of {len(payload)} bytes is too large to send to {self._name}")
        if not self._flushing:
            self._flushing = True
            asyncio.get_running_loop().call_soon(self._write)
        self._unsent += _HEADER.pack(len(payload), number, kind), payload

    def _write(self) -> None:
        """The frames of one turn of the loop share a system call."""
        frames, self._unsent, self._flushing = self._unsent, [], False
        if frames and (transport := self._transport) and not transport.is_closing():
            transport.write(b"".join(frames))
