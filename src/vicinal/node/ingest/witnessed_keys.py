"""The posts' keys that a node has witnessed for hubs. They are kept on its disk, to outlast a restart.

That disk may be an old copy, and its files are not synced. So a node that has started since the hubs parted
gives the keys that it has, and takes no others: it may have witnessed them before.
"""

import math
import struct
import threading
import time
from contextlib import suppress
from functools import cached_property
from pathlib import Path

from vicinal.core.reports.post_keys import MEMORY_S, PostKeys
from vicinal.site.files import write_atomic

NAME = "post-keys-1"
_RECORD = struct.Struct("<Qq")
"""A tag, and its time in milliseconds."""


class WitnessedKeys:
    def __init__(self, data_dir: Path, up_s: float) -> None:
        """`up_s` is how long the node has run."""
        self._recent, self._older = data_dir / NAME, data_dir / f"{NAME}.older"
        self._met = data_dir / f"{NAME}.met"
        self._lock, self._asked_s = threading.Lock(), time.monotonic()
        self._whole_since_s = self._asked_s - up_s
        """It has every key that it has witnessed since then, by the monotonic clock."""

    def begin(self, is_new: bool) -> None:
        """Notes that this disk has met a hub. If the first is new too, no key can be older."""
        with self._lock, suppress(OSError):
            if not self._met.exists():
                write_atomic(self._met, b"")
                if is_new:
                    self._whole_since_s = -math.inf

    def first_of(self, proposals_ms: dict[int, int], apart_s: float) -> dict[int, int]:
        """As `PostKeys.first_of`, for an `AskWitness`. It blocks, and raises `OSError`."""
        with self._lock:
            if time.monotonic() - self._whole_since_s <= min(apart_s, MEMORY_S):
                return {tag: ms for tag in proposals_ms if (ms := self._keys.get(tag, 0))}
            if time.monotonic() > self._asked_s + MEMORY_S:
                vars(self).pop("_keys", None)  # All are old, and a device may use a key again.
            self._asked_s = time.monotonic()
            if self._keys.forget_old(self._asked_s):
                with suppress(FileNotFoundError):
                    self._recent.replace(self._older)
            firsts = self._keys.first_of(proposals_ms)
            self._append(firsts)
            return firsts

    def _append(self, times_ms: dict[int, int]) -> None:
        with self._recent.open("ab") as file:
            file.truncate(file.tell() - file.tell() % _RECORD.size)  # A full disk may have torn the last.
            file.write(b"".join([_RECORD.pack(tag % (1 << 64), ms) for tag, ms in times_ms.items()]))

    @cached_property
    def _keys(self) -> PostKeys:
        keys, since_ms = PostKeys(), 1000 * (time.time() - MEMORY_S)
        keys.forget_old(time.monotonic())
        for path in self._older, self._recent:
            with suppress(FileNotFoundError):
                data = path.read_bytes()
                records = _RECORD.iter_unpack(data[: len(data) - len(data) % _RECORD.size])
                keys.first_of({tag: ms for tag, ms in records if ms > since_ms})
        return keys
