"""Calls and replies over one stream: between two nodes, or between a node and its child process.

A frame is its length, a call number, a kind, and a MessagePack message. Call numbers belong to the
connection, so a reply can never reach a later boot.

On a *paced* connection, calls and replies travel in pieces, each a frame of its own. See `pacer`.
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
from vicinal.rpc.compression import BYTES_MIN, compressed, expanded
from vicinal.rpc.pacer import PIECE_BYTES_MIN, Key, Pacer
from vicinal.rpc.tcp_counts import TcpCounts, counts_of

log = logging.getLogger(__name__)
FRAME_BYTES_MAX = 1 << 29
UNSENT_BYTES_MAX = 1 << 25
MOVING_S_MAX = 120.0
"""On a paced connection, a call outlasts its timeout for up to this long, while its bytes are moving."""
ARRIVING_S = 0.75
"""Longer than a lost packet or a TLS record takes on a narrow link."""
TRICKLE_S = 0.25
PROBE_BYTES = 40_000
WIDTH_S = 5.0
"""The same finding is told again after this long, since the newest of a link's connections counts."""
_HEADER = struct.Struct("<IQB")
_encode = msgspec.msgpack.Encoder().encode

Handler = Callable[[Any], Awaitable[Any]]


class _Kind(IntEnum):
    CALL = 0
    REPLY = 1
    REFUSAL = 2
    CANCELLABLE_CALL = 3
    CANCEL = 4
    PACE = 5
    """From level 4 on, like those below: the receiver is to pace its frames too."""
    CALL_PIECE = 6
    """With no payload, it withdraws the pieces before it."""
    REPLY_PIECE = 7
    ARRIVED = 8
    """Its number counts pieces."""
    WIDTH = 9
    """Its number is 1 if the sender's pacer has found the link narrow, or else 0."""
    PADDING = 10


class RpcConnection(asyncio.Protocol):
    """Either end may call. `incoming` decodes what the other end sends: its calls and its replies."""

    def __init__(
        self,
        name: str,
        incoming: msgspec.msgpack.Decoder[Any],
        handler: Handler | None = None,
        frame_bytes_max: int = FRAME_BYTES_MAX,
        at_once: Callable[[Any], object] = lambda _: None,
        may_pace: bool = False,
        compresses: Callable[[asyncio.Transport], bool] = lambda _: False,
    ) -> None:
        """`at_once` sees each call first. What it answers costs no task, and None leaves it to `handler`.

        Unless the other end `may_pace`, it cannot have more than one unfinished frame kept for it.
        """
        self._may_pace = may_pace
        self._at_once = at_once
        self._name = name
        self._incoming, self._compresses = incoming, compresses
        self._handler = handler
        self._frame_bytes_max = frame_bytes_max
        self._buffer = bytearray()
        self._unsent: list[bytes | memoryview] = []
        self._flushing = False
        """A `_write` is on its way."""
        self._calls: dict[int, asyncio.Future[Any]] = {}
        self._cancellable: dict[int, asyncio.Task[None]] = {}
        self._number = 0
        self._background = Background()
        self._transport: asyncio.Transport | None = None
        self.pacer: Pacer | None = None
        self.narrow_s = self.wide_s = float("-inf")
        """When the pacer of either end last found the link to be so."""
        self._counts = TcpCounts()
        self._pieces: dict[Key, bytearray] = {}
        self._arrived = self._acknowledged = 0
        """Pieces of the other end and of this one, by the data that is being read."""
        self._moved_s = float("-inf")
        """When the last piece of either end arrived."""
        self._whole_s = self.trickled_s = float("-inf")
        """When it last had no unfinished pieces, and when it last had had some for `TRICKLE_S`."""
        self._awaited: set[int] = set()
        """On a paced connection, the calls that are being answered, and that their caller still waits for."""
        self.heard_s = monotonic_s()
        self.opened, self.closed = asyncio.Event(), asyncio.Event()

    async def call(
        self, message: object, timeout_s: float, cancellable: bool = False, urgent: bool = False
    ) -> Any:
        """Sends a request and returns its answer.

        If a `cancellable` call ends with no answer, or its connection does, its handler is cancelled.
        On a paced connection, an `urgent` one overtakes the others.
        """
        reply = self._request(_Kind.CANCELLABLE_CALL if cancellable else _Kind.CALL, message, urgent)
        number = self._number
        timer: asyncio.TimerHandle | asyncio.Task[None]
        if self.pacer and not cancellable:
            timer = self._background.attempt(self._expire(number, timeout_s))
        else:
            timer = asyncio.get_running_loop().call_later(timeout_s, self._resolve, number, None)
        answer = None
        try:
            answer = await reply
        finally:
            timer.cancel()
            self._calls.pop(number, None)
            if (cancellable or self.pacer) and answer is None:
                with suppress(Unavailable):
                    self._withdraw((number, False))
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
        """A call whose answer nobody waits for. It is not for a paced connection."""
        self._send(0, _Kind.CALL, message)

    def pace(self) -> None:
        """Paces both ends from now on."""
        if self.pacer is None:
            self._send(0, _Kind.PACE, None)
            self.pacer = Pacer(self._send_piece, self.judge, self.has_overflowed)

    def probe(self) -> None:
        """Has an idle pacer send enough to find the link's width."""
        if self.pacer and not self.pacer.queued_bytes:
            self.pacer.add((0, False), _HEADER.pack(PROBE_BYTES, 0, _Kind.PADDING) + bytes(PROBE_BYTES))

    def judge(self, is_narrow: bool) -> None:
        """Notes the link's width at both ends of a paced connection."""
        is_news = is_narrow != (self.narrow_s > self.wide_s)
        if self.pacer and (is_news or monotonic_s() > max(self.narrow_s, self.wide_s) + WIDTH_S):
            self._note_width(is_narrow)
            self._queue(is_narrow, _Kind.WIDTH, b"")

    def _note_width(self, is_narrow: bool) -> None:
        if is_narrow:
            if self.pacer and self.wide_s >= self.narrow_s:
                self.pacer.restart()
            self.narrow_s = monotonic_s()
        else:
            self.wide_s = monotonic_s()

    def has_overflowed(self) -> bool:
        """Whether the link's queue has dropped some of its packets, since this was last asked."""
        before, self._counts = self._counts, counts_of(self.socket()) or self._counts
        return self._counts.has_overflowed_since(before)

    def is_receiving(self) -> bool:
        """Whether a large frame is arriving just now."""
        return (
            bool((self._buffer or self._pieces) and self._transport)
            and monotonic_s() - self.heard_s < ARRIVING_S
        )

    def socket(self) -> Any:
        """None unless it is open."""
        return self._transport and self._transport.get_extra_info("socket")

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
        if not self._pieces:
            self._whole_s = self.heard_s
        elif self.heard_s - self._whole_s > TRICKLE_S:
            self.trickled_s = self.heard_s
        self._buffer += data
        self._read_frames(self._buffer)
        if self.pacer:
            if self._arrived:
                self._queue(self._arrived, _Kind.ARRIVED, b"")
            if self._arrived or self._acknowledged:
                self._moved_s = self.heard_s
            self.pacer.acknowledge(self._acknowledged)
            self._arrived = self._acknowledged = 0

    def _read_frames(self, buffer: bytearray) -> None:
        """Handles its whole frames, and leaves the rest."""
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

    def _decode(self, payload: bytearray) -> Any:
        return self._incoming.decode(expanded(payload))

    def _receive(self, number: int, kind: int, payload: bytearray) -> None:
        if kind == _Kind.CALL:
            request = self._decode(payload)
            try:
                answer = self._at_once(request)
            except VicinalError:
                answer = None
            if answer is None:
                if self.pacer:
                    self._awaited.add(number)
                self._background.attempt(self._answer(number, request, paced=bool(self.pacer)))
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
            self._awaited.discard(number)
            self._withdraw((number, True))
        elif kind == _Kind.REFUSAL:
            self._resolve(number, Unavailable(msgspec.msgpack.decode(payload, type=str)))
        else:
            self._receive_paced(number, kind, payload)

    def _receive_paced(self, number: int, kind: int, payload: bytearray) -> None:
        if kind == _Kind.PACE and self._may_pace:
            self.pacer = self.pacer or Pacer(self._send_piece, self.judge, self.has_overflowed)
        elif kind == _Kind.ARRIVED and self.pacer:
            self._acknowledged += number
        elif kind == _Kind.WIDTH and self.pacer:
            self._note_width(bool(number))
        elif kind in (_Kind.CALL_PIECE, _Kind.REPLY_PIECE) and self.pacer:
            self._add_piece((number, kind == _Kind.REPLY_PIECE), payload)
        elif kind != _Kind.PADDING or not self.pacer:
            raise msgspec.DecodeError(f"a frame of kind {kind} is not expected")

    def _add_piece(self, key: Key, piece: bytearray) -> None:
        frame = self._pieces.pop(key, bytearray())
        if piece:
            self._arrived += 1
            frame += piece
            self._read_frames(frame)
            if frame:
                self._pieces[key] = frame

    async def _expire(self, number: int, timeout_s: float) -> None:
        """The time counts from when the call or its reply was last seen to be on its way."""
        began_s = since_s = monotonic_s()
        while monotonic_s() < since_s + timeout_s:
            await asyncio.sleep(timeout_s / 5)
            if (self.pacer and self.pacer.is_sending((number, False))) or (number, True) in self._pieces:
                since_s = min(max(since_s, self._moved_s), began_s + MOVING_S_MAX)
        self._resolve(number, None)

    def _withdraw(self, key: Key) -> None:
        if self.pacer and self.pacer.withdraw(key):
            self._send_piece(key, b"")

    def _decline(self, number: int, kind: int, error: msgspec.ValidationError) -> None:
        """Fails only the call that a well-formed but unknown message belongs to."""
        if kind in (_Kind.CALL, _Kind.CANCELLABLE_CALL):
            self._reply(number, _Kind.REFUSAL, f"Vicinal {__version__} does not know that call: {error}")
        else:
            self._resolve(number, Unavailable(f"{self._name} gave an answer of another release: {error}"))

    def _request(self, kind: _Kind, message: object, urgent: bool = False) -> "asyncio.Future[Any]":
        self._number += 1
        self._send(self._number, kind, message, urgent)
        reply = self._calls[self._number] = asyncio.Future()
        return reply

    def _resolve(self, number: int, answer: object) -> None:
        reply = self._calls.pop(number, None)
        if reply is not None and not reply.done():
            reply.set_result(answer)

    async def _answer(self, number: int, request: object, paced: bool = False) -> None:
        try:
            if self._handler is None:
                raise Unavailable("this end takes no calls")
            kind, message = _Kind.REPLY, await self._handler(request)
        except VicinalError as error:
            kind, message = _Kind.REFUSAL, str(error)
        except Exception as error:
            log.exception("a call from %s failed", self._name)
            kind, message = _Kind.REFUSAL, f"internal error: {error!r}"
        if not paced or number in self._awaited:
            self._awaited.discard(number)
            self._reply(number, kind, message)

    def _reply(self, number: int, kind: _Kind, message: object) -> None:
        try:
            self._send(number, kind, message)
        except Unavailable as error:
            with suppress(Unavailable):
                self._send(number, _Kind.REFUSAL, str(error))

    def _send(self, number: int, kind: _Kind, message: object, urgent: bool = False) -> None:
        transport = self._transport
        if transport is None or transport.is_closing():
            raise Unavailable(f"the connection to {self._name} was lost")
        pacer = None if kind == _Kind.CANCEL else self.pacer
        if transport.get_write_buffer_size() + (pacer.queued_bytes if pacer else 0) > UNSENT_BYTES_MAX:
            raise Unavailable(f"{self._name} is not reading")
        payload = _encode(message)
        if len(payload) >= BYTES_MIN and self._compresses(transport):
            payload = compressed(payload)
        if len(payload) > FRAME_BYTES_MAX:
            raise Unavailable(f"a message of {len(payload)} bytes is too large to send to {self._name}")
        if pacer:
            is_reply = kind in (_Kind.REPLY, _Kind.REFUSAL)
            pacer.add((number, is_reply), _HEADER.pack(len(payload), number, kind) + payload, urgent)
        else:
            self._queue(number, kind, payload)

    def _send_piece(self, key: Key, piece: bytes | memoryview) -> None:
        """Only small ones share a write, since those in one TLS record can only arrive together."""
        self._queue(key[0], _Kind.REPLY_PIECE if key[1] else _Kind.CALL_PIECE, piece)
        if sum(map(len, self._unsent)) >= PIECE_BYTES_MIN:
            self._write()

    def _queue(self, number: int, kind: _Kind, payload: bytes | memoryview) -> None:
        if not self._flushing:
            self._flushing = True
            asyncio.get_running_loop().call_soon(self._write)
        self._unsent += _HEADER.pack(len(payload), number, kind), payload

    def _write(self) -> None:
        """The frames of one turn of the loop share a system call."""
        frames, self._unsent, self._flushing = self._unsent, [], False
        if frames and (transport := self._transport) and not transport.is_closing():
            transport.write(b"".join(frames))
