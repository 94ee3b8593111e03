"""Keeps what readers asked and were told, so that it can be checked after the timed part of a run."""

import hashlib
from enum import StrEnum
from pathlib import Path

import msgspec
import zstandard

READS = "reads.jsonl"
BODIES = "bodies.bin"


class Ask(StrEnum):
    NEWEST = "newest"
    WINDOW = "window"
    WATCH = "watch"
    """A long poll for a window, from its close."""
    HISTORY = "history"
    SPAN = "span"
    """Hours, days and rolling values."""
    ALERTS = "alerts"
    OLDER_ALERTS = "older alerts"
    """Any page but the first."""
    ALERTS_AGAIN = "alerts again"
    """A page that is read after all else, to learn when the last alerts ended. It is no second try."""
    FEED = "feed"
    """One event. It counts as asked when its stream was opened."""
    FINAL = "final"
    """A whole window, once everything has settled."""
    FIRST = "first"
    """A window as it was first published."""
    FINAL_SPAN = "final span"
    POINT = "point"
    """One spot's newest window, or one window of it as first published."""


class Read(msgspec.Struct, frozen=True, array_like=True):
    ask: Ask
    node: str
    path: str
    asked_s: float
    done_s: float
    status: int
    """Zero if there was no answer."""
    windows: tuple[int, int] = (0, 0)
    """The range [first, end) that the answer must cover, if any."""
    whole: bool = False
    """Whether it holds every sensor, and so is large."""
    body: tuple[int, int] = (0, 0)
    """Its offset and size in the file of bodies."""
    district: str = ""
    """That of the one sensor or district that was asked for."""
    degraded: bool = False
    """Whether it was refused because older windows could not be confirmed."""

    def __str__(self) -> str:
        return f"{self.node} {self.path} [{self.asked_s:.3f}, {self.done_s:.3f}]"


class ReadLog:
    """One writer's folder. Equal bodies are stored once."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._reads, self._bodies = (folder / READS).open("wb"), (folder / BODIES).open("wb")
        self._places: dict[bytes, tuple[int, int]] = {}
        self._compress = zstandard.ZstdCompressor(1).compress

    def add(self, read: Read, body: bytes) -> None:
        key = hashlib.sha256(body).digest()
        if key not in self._places:
            self._places[key] = (self._bodies.tell(), self._bodies.write(self._compress(body)))
        self._reads.write(msgspec.json.encode(msgspec.structs.replace(read, body=self._places[key])) + b"\n")

    def close(self) -> None:
        self._reads.close()
        self._bodies.close()


def load_reads(folder: Path) -> list[Read]:
    return msgspec.json.Decoder(Read).decode_lines((folder / READS).read_bytes())


def load_body(folder: Path, read: Read) -> bytes:
    with (folder / BODIES).open("rb") as file:
        file.seek(read.body[0])
        return zstandard.decompress(file.read(read.body[1]))
