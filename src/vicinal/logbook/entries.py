"""What the log holds."""

from typing import Literal

import msgspec

from vicinal.recording.row_changes import RowChange

FORMAT = 1
HOUR_S = 3600


class Rows(msgspec.Struct, frozen=True, tag="sensors"):
    rows: tuple[RowChange, ...]


class Muting(msgspec.Struct, frozen=True, tag="mute"):
    target: Literal["sensor", "gateway"]
    id: str
    end_s: float | None
    """None ends its mute."""


class Acknowledgement(msgspec.Struct, frozen=True, tag="acknowledgement"):
    alert: str
    district: str


class Amendment(msgspec.Struct, frozen=True, tag="amendment"):
    """Corrects a sensor's whole UTC hours from `start_s` to `end_s`, in the validated view alone."""

    action: Literal["void", "rescale", "replace"]
    sensor: str
    kind: str | None
    """None, only in a void, is every kind of that id."""
    start_s: int
    end_s: int
    gain: float = 1.0
    offset: float = 0.0
    values: tuple[tuple[int, float], ...] = ()
    """In a `replace`: each hour's start and its value, in order. Other hours of the period stay."""


class Undo(msgspec.Struct, frozen=True, tag="undo"):
    key: str
    """That of an amendment."""


Act = Rows | Muting | Acknowledgement | Amendment | Undo


class Entry(msgspec.Struct, frozen=True):
    key: str
    """The request's `Idempotency-Key`."""
    at_s: float
    """Later than that of every entry before it."""
    author: str
    subject: str
    """The provider's lasting name for the author."""
    reason: str
    act: Act
    districts: tuple[str, ...] | None = None
    """Where the author had the right to do this. None is everywhere."""
    fingerprint: str = ""
    """Of the request and its author, to tell a repeat from another use of the key."""

    @property
    def needs_clerk(self) -> bool:
        return isinstance(self.act, Rows | Muting)


class Signed(msgspec.Struct, frozen=True):
    """An entry as it is stored."""

    format: int
    signer: str
    """The desk's public key, in hex."""
    signature: str
    entry: msgspec.Raw


class Answer(msgspec.Struct, frozen=True):
    outcome: str
    """One of `admin.batches.Outcome`."""
    detail: str = ""


class Decision(msgspec.Struct, frozen=True):
    """What the clerk made of an entry."""

    answers: tuple[Answer, ...]
    """One for each row, or for the mute."""
    configuration: int | None = None
    """The edit that has it, if it took one."""
    applies_from_s: float | None = None

    @classmethod
    def of_all(cls, entry: Entry, outcome: str, detail: str) -> "Decision":
        """One answer for all that the entry asks."""
        return cls((Answer(outcome, detail),) * (len(entry.act.rows) if isinstance(entry.act, Rows) else 1))


class Offer(msgspec.Struct, frozen=True):
    """An edit that the clerk is about to propose. Its answers hold if the chain comes to have it."""

    number: int
    digest: bytes
    of_mutes: bool
    answers: dict[str, tuple[Answer, ...]]
    """By the names of the entries."""
    removed: int
    """How many devices it retires or mutes."""
    removed_ids: tuple[str, ...] = ()
    """Which they are. Before 0.4.0.dev4 only their number was kept."""


class Change(msgspec.Struct, frozen=True):
    """A configuration of the site, whoever made it."""

    number: int
    digest: bytes
    at_s: float
    author: Literal["ca.key", "nodes", "clerk"]
    is_recut: bool
    removed: int = 0
    removed_ids: tuple[str, ...] = ()
    """As in `Offer`."""


class Delay(msgspec.Struct, frozen=True):
    """Why the clerk has left entries waiting."""

    at_s: float
    reasons: dict[str, str]
    """By the names of the entries."""


def amendments_in_force(entries: list[Entry]) -> list[Entry]:
    """Those that no entry undoes, oldest first."""
    undone = {each.act.key for each in entries if isinstance(each.act, Undo)}
    amending = (each for each in entries if isinstance(each.act, Amendment) and each.key not in undone)
    return sorted(amending, key=lambda each: (each.at_s, each.key))
