"""TLS between a reader's socket and the protocol that serves it.

asyncio's own ends the connection as soon as the reader stops sending, so one that half-closes would get no
answer. It also keeps a quarter of a megabyte for each connection.
"""

import asyncio
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import Any, cast

RECORD_BYTES = 1 << 14
SEAL_BYTES = 2 * RECORD_BYTES
"""A connection keeps a buffer as large as the most that it has encrypted at once."""


class TlsLayer(asyncio.Protocol, asyncio.Transport):
    """The protocol of a socket, and once the handshake has ended, the transport of `protocol()`."""

    def __init__(self, context: ssl.SSLContext, protocol: Callable[[], asyncio.Protocol]) -> None:
        self.shaken: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        """Done when the handshake has ended, well or badly."""
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._make_protocol = protocol
        self._protocol: asyncio.Protocol | None = None
        self._ended = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        protocol, self._protocol = self._protocol, None
        if protocol:
            protocol.connection_lost(exc)
        elif not self.shaken.done():
            self.shaken.set_result(None)

    def data_received(self, data: bytes) -> None:
        if self._ended:
            return self.abort()
        self._incoming.write(data)
        records: list[bytes] = []
        try:
            if self._protocol is None:
                self._tls.do_handshake()
                self._begin()
            while self._incoming.pending and (not records or records[-1]):
                records.append(self._tls.read(RECORD_BYTES))
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            self._flush()
            return self._socket.close()
        self._flush()
        if self._protocol and (plain := b"".join(records)):
            self._protocol.data_received(plain)
        if records and not records[-1] and not self.eof_received():
            self.close()
        return None

    def eof_received(self) -> bool:
        """Passes on the end of the stream, which a client may signal in TLS, in TCP, or in both."""
        self._ended = True
        return bool(self._protocol and self._protocol.eof_received())

    def pause_writing(self) -> None:
        if self._protocol:
            self._protocol.pause_writing()

    def resume_writing(self) -> None:
        if self._protocol:
            self._protocol.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if data and not self._socket.is_closing():
            plain, sealed = memoryview(data), []
            for at in range(0, len(plain), SEAL_BYTES):
                self._tls.write(plain[at : at + SEAL_BYTES])
                sealed.append(self._outgoing.read())
            self._socket.write(b"".join(sealed))

    def close(self) -> None:
        with suppress(ssl.SSLError):  # It does not wait for the reader to close too.
            self._tls.unwrap()
        self._flush()
        self._socket.close()

    def abort(self) -> None:
        self._socket.abort()

    def is_closing(self) -> bool:
        return self._socket.is_closing()

    def pause_reading(self) -> None:
        self._socket.pause_reading()

    def resume_reading(self) -> None:
        self._socket.resume_reading()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._socket.set_write_buffer_limits(high, low)

    def get_write_buffer_size(self) -> int:
        return self._socket.get_write_buffer_size()

    def get_protocol(self) -> asyncio.BaseProtocol:
        return self._protocol or self

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._tls.context if name == "sslcontext" else self._socket.get_extra_info(name, default)

    def _begin(self) -> None:
        self._protocol = self._make_protocol()
        self._protocol.connection_made(self)
        if not self.shaken.done():
            self.shaken.set_result(None)

    def _flush(self) -> None:
        if self._outgoing.pending and not self._socket.is_closing():
            self._socket.write(self._outgoing.read())
