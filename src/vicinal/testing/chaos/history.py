"""The files that a run leaves: what gateways sent, what the receivers got, and when faults struck."""

import hashlib
import tomllib
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.reports.report import Outcome, decode_report, without_parts
from vicinal.gateway.spool.spool import read_spool
from vicinal.site import paths

FAULTS = "faults.jsonl"
WATCH = "watch.json"
SENT = "sent"
JOINED = "joined.json"
STARTS = "starts.json"
RECEIVED = "received.jsonl"
POSTED, ACKNOWLEDGED = "posted.txt", "acknowledged.txt"
"""In a gateway's folder: a report's digest and a time on each line. The second has the report too."""
RESUME_S = 30.0


class Fault(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A fault that was wholly in force from `start_s` to `end_s`."""

    kind: str
    start_s: float
    end_s: float
    nodes: tuple[str, ...] = ()
    """Those that are excused from answering until they have recovered."""
    alone: tuple[str, ...] = ()
    """The nodes that run but reach no peer, and so must refuse."""
    majority: bool = True
    """False if no two nodes could work together."""
    may_acknowledge: bool = False
    """Without a majority: whether acknowledgements may go on all the same."""
    resume_s: float = RESUME_S
    """Without a majority: windows that close this long after its end surely have a deadline."""
    strands: bool = False
    """Whether some gateways could not get their reports to a majority."""
    holds_up: tuple[str, ...] = ()
    """The gateways whose reports must wait for its end. By default all, if it `strands` or `divides`."""
    held_s: tuple[float, float] | None = None
    """From when to when they must wait, if that is not while the fault lasts."""
    unvouched_s: tuple[float, float] | None = None
    """Around a clean stop with a replica away. Reports of windows that close then wait until `undone_s`."""
    divides: bool = False
    """Whether it parts cells that each keep a majority. No node can then serve a window of the whole city."""
    began_s: float | None = None
    """When its first step was taken, if that was before `start_s`."""
    undone_s: float | None = None
    """When its last node was started again, if one stayed away after `end_s`."""
    confirmed_s: float | None = None
    """If it made an edit, when `apply` succeeded. Later windows are sure to have that edit."""
    recovered_s: float | None = None
    """When every node was caught up again, if that was watched."""
    stuck: str = ""
    """What was still wrong when the wait for recovery was given up."""
    note: str = ""
    planned: bool = False
    """Whether it is a clean stop of a node that was safe to stop."""
    others_serve: bool = False
    """Whether all but its `nodes` must answer every read, once they have had a moment to notice it."""
    serves_all: bool = False
    """Whether every node must answer every read meanwhile."""
    misread: str = ""
    """Reads of evicted history that were neither right nor refused."""
    cause: str = ""
    """What `vicinal status` must name."""
    named_after_s: float | None = None
    misnamed: tuple[str, ...] = ()
    """Any other causes that it named."""
    called_down: tuple[str, ...] = ()
    """The nodes that it called down meanwhile, although all ran."""

    def __repr__(self) -> str:
        details = "; ".join(filter(None, (" ".join(self.nodes), self.note, self.stuck, self.misread)))
        return f"{self.kind} from {self.start_s:.1f} to {self.end_s:.1f} ({details})"

    def delays(self, gateway: str) -> bool:
        """Whether it takes the gateway's majority or its link."""
        chosen = gateway in self.holds_up if self.holds_up else self.strands or self.divides
        return chosen or not self.majority


class Watch(msgspec.Struct, frozen=True):
    """The recorder's closing statement."""

    stall_s_max: float
    """The longest that the recorder itself was kept waiting for a core."""
    sync_s_max: float = 0.0
    """And for its disk."""
    listened_s: float = 0.0
    """When the receivers were shut."""


class Sent(msgspec.Struct, frozen=True, array_like=True):
    gateway: str
    window: int
    report: bytes
    outcome: Outcome
    settled_s: float
    vouched: bool
    """Whether the clock that it was filed under was ever accepted."""
    posted_s: float | None = None
    """When it was first posted."""


class Received(msgspec.Struct, frozen=True, array_like=True):
    time_s: float
    body: str
    alertmanager: bool = False
    """Whether it was posted to Alertmanager's path, and not to the webhook."""


class Rule(msgspec.Struct, frozen=True):
    """An alert rule on the districts' noise level, or with a `time_zone` one of the heat plan."""

    name: str
    threshold: float
    duration_s: int = 0
    average_s: int = 0
    kind: str = "noise"
    time_zone: str = ""
    hours: str = ""
    daily: str = ""
    days: int = 1
    advice: str = ""


class AlertFile(msgspec.Struct, frozen=True):
    webhooks: list[str] = []
    alertmanagers: list[str] = []
    rules: list[Rule] = []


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


def load_starts(folder: Path) -> list[tuple[str, float, int]]:
    """If nodes began on an old release: each start's node and time, and that release's level or else zero."""
    path = folder / STARTS
    return msgspec.json.decode(path.read_bytes(), type=list[tuple[str, float, int]]) if path.exists() else []


def load_received(folder: Path) -> list[Received]:
    return msgspec.json.Decoder(Received).decode_lines((folder / RECEIVED).read_bytes())


def load_alert_file(site_path: Path) -> AlertFile:
    return msgspec.convert(tomllib.loads((site_path / paths.ALERTS).read_text()), AlertFile)


def note_reports(data_dir: Path, name: str, reports: Sequence[bytes], time_s: float) -> None:
    if reports:
        with (data_dir / name).open("a") as file:
            kept = name == ACKNOWLEDGED
            file.write(
                "".join(f"{_digest(each)} {time_s} {each.hex() if kept else ''}\n" for each in reports)
            )


def _first_noted(path: Path) -> tuple[dict[str, float], dict[str, str]]:
    """By digest, the times and any reports. A line that is still being written is left out."""
    lines = [line.split() for line in reversed(path.read_text().split("\n")[:-1])] if path.exists() else []
    return {each[0]: float(each[1]) for each in lines}, {each[0]: each[2] for each in lines if each[2:]}


def _digest(report: bytes) -> str:
    return hashlib.blake2b(without_parts(report), digest_size=8).hexdigest()


def sent_by(gateway: str, data_dir: Path) -> list[Sent]:
    """A report's first acknowledgement stands, even if the gateway was later told to send it again.

    So it does if a power cut has taken the report from the spool.
    """
    stored_s, unspooled = _first_noted(data_dir / ACKNOWLEDGED)
    posted_s, _ = _first_noted(data_dir / POSTED)
    entries = read_spool(data_dir)
    accepted = {entry.origin for entry in entries if entry.outcome is Outcome.STORED}
    vouched = {origin + rounding for origin in accepted for rounding in (-1, 0, 1)}
    sent = []
    for entry in entries:
        unspooled.pop(digest := _digest(entry.report), None)
        settled = (
            (Outcome.STORED, stored_s[digest]) if digest in stored_s else (entry.outcome, entry.settled_s)
        )
        sent.append(
            Sent(gateway, entry.window, entry.report, *settled, entry.origin in vouched, posted_s.get(digest))
        )
    for digest, text in unspooled.items():
        window = decode_report(report := bytes.fromhex(text)).window
        sent.append(
            Sent(gateway, window, report, Outcome.STORED, stored_s[digest], True, posted_s.get(digest))
        )
    return sent


def save_sent(folder: Path, name: str, data_dirs: Mapping[str, Path]) -> None:
    sent = [entry for gateway, data_dir in data_dirs.items() for entry in sent_by(gateway, data_dir)]
    (folder / f"{name}.{SENT}").write_bytes(msgspec.msgpack.encode(sent))


def load_sent(folders: Iterable[Path]) -> list[Sent]:
    files = sorted(path for folder in folders for path in folder.glob(f"*.{SENT}"))
    return [entry for path in files for entry in msgspec.msgpack.decode(path.read_bytes(), type=list[Sent])]
