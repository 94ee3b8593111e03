"""Remembers *twins*: messages that one session has brought, and that another may bring too.

They are saved before their first copy is acknowledged. Otherwise, after a restart, a former session would
read the second copy by its own settings.
"""

import asyncio
import hashlib
import math
from collections import deque
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from vicinal.gateway.spool.disk import sync

NAME = "twins"
TWINS_MAX = 20_000
_HEAD, _DIGEST_BYTES = b"VICITWN1", 8


class Twins:
    """Sessions go by their client ids. `earlier` are those that were already former in the last process."""

    def __init__(self, data_dir: Path, earlier: Collection[str], is_needed: bool) -> None:
        self._path, self._saving = data_dir / NAME, asyncio.Lock()
        self._arrivals_s: dict[bytes, deque[float]] = {}
        self._unsaved, self._count = bytearray(), 0
        self.is_whole = True
        """Whether none has been forgotten, so that a message with no twin was read by no other session."""
        if earlier:
            self._load()
        else:
            self.clear(is_needed)

    def _load(self) -> None:
        data = b""
        with suppress(OSError):
            data = self._path.read_bytes()
        self.is_whole = data.startswith(_HEAD) and not len(data) % _DIGEST_BYTES
        for at in range(len(_HEAD), len(data), _DIGEST_BYTES):
            self._add(data[at : at + _DIGEST_BYTES], -math.inf)

    def clear(self, is_needed: bool = False) -> None:
        """For when no former session is left, or the first begins."""
        self._arrivals_s, self._unsaved, self._count, self.is_whole = {}, bytearray(), 0, True
        with suppress(OSError):  # The next process finds no record, and so doubts.
            self._path.unlink(missing_ok=True)
            if is_needed:
                self._path.write_bytes(_HEAD)

    def expect(self, session: str, topic: str, payload: bytes, came_s: float) -> None:
        digest = _digest(session, topic, payload)
        if self._count <= TWINS_MAX:  # The one too many tells the next process that others are missing.
            self._unsaved += digest
        self._add(digest, came_s)

    def _add(self, digest: bytes, came_s: float) -> None:
        self._arrivals_s.setdefault(digest, deque(maxlen=TWINS_MAX)).append(came_s)
        self._count += 1
        self.is_whole &= self._count <= TWINS_MAX
        if len(self._arrivals_s) > TWINS_MAX:
            del self._arrivals_s[next(iter(self._arrivals_s))]

    def has(self, session: str, topic: str, payload: bytes, after_s: float) -> bool:
        """As `take`, but it leaves the twin expected."""
        arrivals_s = self._arrivals_s.get(_digest(session, topic, payload))
        return bool(arrivals_s and arrivals_s[-1] >= after_s)

    def take(self, session: str, topic: str, payload: bytes, after_s: float) -> bool:
        """Returns whether another session has brought this message, which was published after `after_s`."""
        arrivals_s = self._arrivals_s.get(_digest(session, topic, payload)) if self._arrivals_s else None
        while arrivals_s:
            if arrivals_s.popleft() >= after_s:
                return True
        return False

    async def save(self) -> bool:
        """Returns False if the disk neither takes them nor gives up the record, which would then mislead."""
        async with self._saving:
            if size := len(self._unsaved):
                try:
                    await asyncio.to_thread(self._append, bytes(self._unsaved))
                except OSError:
                    return False
                del self._unsaved[:size]
        return True

    def _append(self, digests: bytes) -> None:
        try:
            with self._path.open("r+b") as file:
                file.seek(0, 2)
                file.write(digests)
            sync([self._path])
        except OSError:
            self._path.unlink(missing_ok=True)
            sync([self._path.parent])


def _digest(session: str, topic: str, payload: bytes) -> bytes:
    return hashlib.blake2b(f"{session} {topic}\0".encode() + payload, digest_size=_DIGEST_BYTES).digest()
