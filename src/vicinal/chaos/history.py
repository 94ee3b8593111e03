"""The files that a run leaves: what gateways sent, what readers got, and when faults struck."""

import hashlib
import tomllib
from collections.abc import Iterable, Mapping
from enum import StrEnum
from pathlib import Path

import msgspec
import zstandard

from vicinal.core.errors import InputError
from vicinal.core.report import Outcome
from vicinal.gateway.spool.spool import read_spool
from vicinal.site import paths

READS = "reads.jsonl"
BODIES = "bodies.bin"
FAULTS = "faults.jsonl"
WATCH = "watch.json"
SENT = "sent"
JOINED = "joined.json"
RECEIVED = "received.jsonl"
POSTED = "posted.txt"
"""In a gateway's folder: a window and a time on each line."""
RESUME_S = 30.0


class Fault(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """It is wholly in force from `start_s` to `end_s`."""

    kind: str
    start_s: float
    end_s: float
    nodes: tuple[str, ...] = ()
    """Those that are excused from answering until they have recovered."""
    alone: tuple[str, ...] = ()
    """Those that run but reach no peer, and so must refuse."""
    majority: bool = True
    """False if no two nodes could work together."""
    may_acknowledge: bool = False
    """Without a majority: whether acknowledgements may go on all the same."""
    resume_s: float = RESUME_S
    """Without a majority: windows that close this long after its end surely have a deadline."""
    strands: bool = False
    """Whether some gateways could not get their reports to a majority."""
    began_s: float | None = None
    """When its first step was taken, if that was before `start_s`."""
    recovered_s: float | None = None
    """When every node was caught up again, if that was watched."""
    stuck: str = ""
    """What was still wrong when the wait for recovery was given up."""
    note: str = ""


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
    FEED = "feed"
    """One event. It counts as asked when its stream was opened."""
    FINAL = "final"
    """A whole window, once everything has settled."""
    FINAL_SPAN = "final span"


class Read(msgspec.Struct, frozen=True, array_like=True):
    ask: Ask
    node: str
    path: str
    asked_s: float
    done_s: float
    status: int
    """Zero if there was no answer."""
    windows: tuple[int, int] = (0, 0)
    """The range [first, end) that was asked for, if one was."""
    whole: bool = False
    """Whether it holds every sensor, and so is large."""
    body: tuple[int, int] = (0, 0)
    """Its offset and size in the file of bodies."""
    district: str = ""
    """That of the one sensor or district that was asked for."""

    def __str__(self) -> str:
        return f"{self.node} {self.path} [{self.asked_s:.3f}, {self.done_s:.3f}]"


class Watch(msgspec.Struct, frozen=True):
    """The recorder's closing statement."""

    stall_s_max: float
    """The longest that the recorder itself was kept waiting for a core."""
    sync_s_max: float = 0.0
    """And for its disk."""


class Sent(msgspec.Struct, frozen=True, array_like=True):
    gateway: str
    window: int
    report: bytes
    outcome: Outcome
    settled_s: float
    vouched: bool
    """Whether the clock that it was filed under was ever accepted."""
    posted_s: float | None = None
    """When a report of this window was first posted."""


class Received(msgspec.Struct, frozen=True, array_like=True):
    """A message to the webhook."""

    time_s: float
    body: str


class Rule(msgspec.Struct, frozen=True):
    """On the districts' noise level, averaged over one window."""

    name: str
    threshold: float
    duration_s: int


class AlertFile(msgspec.Struct, frozen=True):
    webhooks: list[str] = []
    rules: list[Rule] = []


class ReadLog:
    """Equal bodies are stored once."""

    def __init__(self, folder: Path) -> None:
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


def add_fault(path: Path, fault: Fault) -> None:
    with path.open("ab") as file:
        file.write(msgspec.json.encode(fault) + b"\n")


def load_faults(path: Path) -> list[Fault]:
    try:
        return msgspec.json.Decoder(Fault).decode_lines(path.read_bytes())
    except msgspec.DecodeError as error:
        raise InputError(f"{path} must hold one fault a line, as JSON: {error}") from None


def load_joined(folder: Path) -> dict[str, float]:
    """When each node that was added during the run was first ready."""
    path = folder / JOINED
    return msgspec.json.decode(path.read_bytes(), type=dict[str, float]) if path.exists() else {}


def load_received(folder: Path) -> list[Received]:
    return msgspec.json.Decoder(Received).decode_lines((folder / RECEIVED).read_bytes())


def load_alert_file(site_path: Path) -> AlertFile:
    return msgspec.convert(tomllib.loads((site_path / paths.ALERTS).read_text()), AlertFile)


def sent_by(gateway: str, data_dir: Path) -> list[Sent]:
    entries = read_spool(data_dir)
    accepted = {entry.origin for entry in entries if entry.outcome is Outcome.STORED}
    vouched = {origin + rounding for origin in accepted for rounding in (-1, 0, 1)}
    lines = (data_dir / POSTED).read_text().splitlines() if (data_dir / POSTED).exists() else []
    posted_s = {int(window): float(time_s) for window, time_s in map(str.split, reversed(lines))}
    return [
        Sent(gateway, e.window, e.report, e.outcome, e.settled_s, e.origin in vouched, posted_s.get(e.window))
        for e in entries
    ]


def save_sent(folder: Path, name: str, data_dirs: Mapping[str, Path]) -> None:
    sent = [entry for gateway, data_dir in data_dirs.items() for entry in sent_by(gateway, data_dir)]
    (folder / f"{name}.{SENT}").write_bytes(msgspec.msgpack.encode(sent))


def load_sent(folders: Iterable[Path]) -> list[Sent]:
    files = sorted(path for folder in folders for path in folder.glob(f"*.{SENT}"))
    return [entry for path in files for entry in msgspec.msgpack.decode(path.read_bytes(), type=list[Sent])]
