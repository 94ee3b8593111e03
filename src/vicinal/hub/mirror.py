"""The connections over which twins copy each other's logs: MessagePack with a length, inside mutual TLS."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from vicinal.aio import Background
from vicinal.core.errors import InputError
from vicinal.gateway.inputs.certificates import RenewingContext
from vicinal.hub.core import HubCore
from vicinal.hub.filing import Now
from vicinal.hub.log import Entry, Log
from vicinal.hub.twins import FORMAT, Feed, Frame, Hello, State
from vicinal.site import paths
from vicinal.site.hub_file import HubFile
from vicinal.site.settings import authority

SILENCE_S = 3.0
REDIAL_S = 0.2
BUFFER_BYTES_MAX = 64 << 20
"""A twin that is further behind is hung up on. It then catches up from the log."""
FRAME_BYTES_MAX = 1 << 28
UNSYNCED_BYTES_MAX = 4 << 20
T = TypeVar("T")
_FAILURES = OSError, EOFError, msgspec.DecodeError


class Mirror:
    def __init__(
        self,
        file: HubFile,
        core: HubCore,
        log: Log,
        twin_of: Callable[[dict[str, Any] | None], str | None],
        now: Callable[[], Now],
        heard: Callable[[Frame], None],
    ) -> None:
        self._file, self._core, self._log, self._twin_of = file, core, log, twin_of
        self._now, self._heard = now, heard
        self._feeds: dict[asyncio.StreamWriter, tuple[str, Feed]] = {}
        self._calls: set[asyncio.StreamWriter] = set()
        self._called: set[str] = set()
        """The twins that have a task which calls them."""
        self._has_new_file = asyncio.Event()
        self._unsynced, self._synced = 0, asyncio.Event()
        self.errors: dict[str, str] = {}
        """Why the last call to each twin ended."""

    async def run(self, host: str) -> None:
        own = self._file.own

        def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            tasks.spawn(self._feed(reader, writer))

        async with Background() as tasks:
            try:
                server = await asyncio.start_server(
                    answer,
                    host,
                    own.link_port,
                    ssl=self._renewing(self._file.server_context),
                    ssl_handshake_timeout=SILENCE_S,
                )
            except OSError as error:
                raise InputError(
                    f"cannot listen for twins on {authority(host, own.link_port)}: {error}"
                ) from None
            try:
                while True:
                    for name in self._core.twins.keys() - self._called:
                        self._called.add(name)
                        tasks.spawn(self._keep_copying(name))
                    await self._has_new_file.wait()
                    self._has_new_file.clear()
            finally:
                server.close()

    def follow(self, file: HubFile) -> None:
        """Takes up a renewed bundle's twins and their addresses."""
        self._file = file
        self._core.change_twins(tuple(each.name for each in file.twins), self._now())
        self._has_new_file.set()

    def _renewing(self, load: Callable[[], ssl.SSLContext]) -> ssl.SSLContext:
        key = paths.hub_key(Path(self._file.folder), self._file.name)
        return RenewingContext([str(key)], load, partial(self._core.notices.tell, "key"))

    def committed(self, entry: Entry, state: State) -> None:
        self._unsynced = 0
        self._synced.set()
        for writer, (feed_name, feed) in self._feeds.items():
            if writer.transport.get_write_buffer_size() > BUFFER_BYTES_MAX:
                writer.transport.abort()
            _send(writer, feed.frame(entry.blocks_for(feed_name), state))

    def hang_up_on_revoked(self) -> None:
        for writer in (*self._feeds, *self._calls):
            if not self._name_of(writer):
                writer.transport.abort()

    def _name_of(self, writer: asyncio.StreamWriter) -> str | None:
        return self._twin_of(writer.get_extra_info("peercert"))

    async def _feed(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        core = self._core
        try:
            with contextlib.suppress(*_FAILURES):
                if not (name := self._name_of(writer)):
                    return
                hello = await _receive(reader, Hello)
                if hello.site != core.own.site:
                    return
                window = core.timing.window_at(self._now().wall_s)
                feed = Feed(self._log, hello, core.state, window)
                self._feeds[writer] = name, feed
                _send(writer, feed.frame([], core.state))
                while not (feed.is_complete or writer.is_closing()):
                    page = await asyncio.to_thread(feed.read_page)
                    _send(writer, feed.catching_up(page, core.state))
                    await writer.drain()
                await reader.read(1)
        finally:
            self._feeds.pop(writer, None)
            writer.transport.abort()

    async def _keep_copying(self, name: str) -> None:
        """Returns once that hub is no longer a twin."""
        context = self._renewing(self._file.client_context)
        while twin := next((each for each in self._file.twins if each.name == name), None):
            address = authority(twin.host, twin.link_port)
            try:
                async with asyncio.timeout(SILENCE_S):
                    reader, writer = await asyncio.open_connection(
                        twin.host, twin.link_port, ssl=context, server_hostname=name, limit=1 << 20
                    )
                self._calls.add(writer)
                try:
                    await self._copy(twin.name, reader, writer)
                finally:
                    self._calls.discard(writer)
                    if known := self._core.twins.get(name):
                        known.hung_up()
                    writer.transport.abort()
            except _FAILURES as error:
                cause = "it hung up" if isinstance(error, EOFError) else str(error) or "no answer in time"
                self.errors[twin.name] = f"{address}: {cause}"
            await asyncio.sleep(REDIAL_S)
        self._called.discard(name)
        self.errors.pop(name, None)

    async def _copy(self, name: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self._name_of(writer) != name or name not in self._core.twins:
            raise OSError("its certificate has been revoked")
        _send(writer, Hello(FORMAT, self._core.own.site, self._core.twins[name].cursor))
        while True:
            frame = await _receive(reader, Frame)
            if name not in self._core.twins:
                return
            self._core.hear_twin(name, frame, self._now())
            self._heard(frame)
            self.errors.pop(name, None)
            self._unsynced += sum(len(each.data) for each in frame.blocks)
            if self._unsynced > UNSYNCED_BYTES_MAX:
                self._synced.clear()
                await self._synced.wait()


def _send(writer: asyncio.StreamWriter, message: Hello | Frame) -> None:
    if not writer.is_closing():
        body = msgspec.msgpack.encode(message)
        writer.write(len(body).to_bytes(4) + body)


async def _receive(reader: asyncio.StreamReader, kind: type[T]) -> T:
    """A large one may take long on a slow link, as long as it keeps coming."""
    async with asyncio.timeout(SILENCE_S) as limit:
        if (left := int.from_bytes(await reader.readexactly(4))) > FRAME_BYTES_MAX:
            raise OSError("it sent no frame")
        parts = []
        while left:
            parts.append(await reader.readexactly(min(left, 1 << 17)))
            if left := left - len(parts[-1]):
                limit.reschedule(asyncio.get_running_loop().time() + SILENCE_S)
    return msgspec.msgpack.decode(b"".join(parts), type=kind)
