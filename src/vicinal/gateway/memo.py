"""Small records that must be neither lost nor believed when a file is damaged."""

import threading
from contextlib import suppress
from pathlib import Path
from typing import Any, Generic, TypeVar

import msgspec

from vicinal.core.errors import Damaged
from vicinal.gateway.notices import Notices
from vicinal.site.files import discard_drafts, unwrap, wrap, write_atomic

FORMAT, _MAGIC = 2, b"VICIMEMO"
T = TypeVar("T")


class Memo(Generic[T]):
    """A record kept in two files, each with a checksum. Releases up to 0.3.1 kept one, of plain JSON.

    Neither is synced, so that a slow card holds up no reading. `sync` adds a third, for after a power cut.
    """

    def __init__(self, path: Path, value_type: Any, notices: Notices) -> None:
        self._copies, self._plain = (path, path.with_suffix(".copy")), path.with_suffix(".json")
        self._synced = path.with_suffix(".synced")
        self._data = self._synced_data = b""
        self._syncing = threading.Lock()
        self.lost = False
        """Whether `read` found only damaged or blank files."""
        self.is_behind = False
        """Whether the last `write` failed."""
        self._decode, self._notices = msgspec.json.Decoder(value_type).decode, notices

    def read(self) -> T | None:
        """None if it was never written, or if all its files are damaged."""
        values: list[T] = []
        for path in (self._plain, *self._copies, self._synced):
            try:
                data = path.read_bytes()
                if path in self._copies and not any(data):
                    text = f"{path} is blank; a power cut does such damage on a sound disk too"
                    self._notices.tell("blank memo", text)
                    self.lost = True
                    continue
                values.append(
                    self._decode(data if path == self._plain else unwrap(_MAGIC, FORMAT, data, path))
                )
            except FileNotFoundError:
                continue
            except (OSError, Damaged, msgspec.DecodeError, UnicodeDecodeError):
                self._notices.tell("memo", f"{path} is damaged: check the disk")
                self.lost = True
        self.lost &= not values
        return values[0] if values else None

    def write(self, value: T) -> None:
        self._data = data = wrap(_MAGIC, FORMAT, msgspec.json.encode(value))
        self.is_behind = True
        with suppress(OSError):  # A full disk is reported by the spool.
            for path in self._copies:
                draft = path.with_suffix(".new")
                draft.write_bytes(data)
                draft.replace(path)
                self._plain.unlink(missing_ok=True)
            self.is_behind = False

    def sync(self) -> None:
        """Blocks on the disk, so it runs in a thread."""
        with self._syncing, suppress(OSError):
            if (data := self._data) != self._synced_data:
                discard_drafts(self._synced)
                write_atomic(self._synced, data)
                self._synced_data = data
