"""What a node asks of a publishing worker about one of its cells, and the answers."""

import math
from typing import Any

import msgspec

from vicinal.replication.messages import Done, Message

WARM_WINDOWS = 40
"""So many blocks are absorbed after a `Restore`: more than lie between two of the leader's checkpoints."""


class Open(Message, frozen=True, tag="Open"):
    """Load what the cell needs to publish without estimates. Answered by `Opened`."""


class Opened(Message, frozen=True, tag="Opened"):
    history_windows: int
    """How far back the alerts look."""


class Close(Message, frozen=True, tag="Close"):
    """Let go of the cell. Answered by `Done`."""


class Restore(Message, frozen=True, tag="Restore"):
    """Load a peer's model, or else the checkpoint. Answered by `Restored`."""

    snapshot: bytes | None


class Restored(Message, frozen=True, tag="Restored"):
    absorbed: dict[int, int]
    """The serial of each recent block that the model needs no `Absorb` for."""


class Build(Message, frozen=True, tag="Build"):
    """Answered by `Built`."""

    window: int
    previous: tuple[bytes, bytes] | None
    reports: list[bytes]
    halo: list[bytes]
    overloaded: bool = False
    """Publish silent sensors as unknown, which costs little, instead of estimating them."""
    heartbeats: dict[str, int] = msgspec.field(default_factory=dict)
    """The newest window in which each gateway called this node with nothing to store."""
    missed: bool = False
    """Whether the window is only being filled in, so that a gateway's report may still be in its backlog."""
    age_s: float = 0.0
    """Since the window's close."""
    review_s: float = math.inf
    """For how long it may look for corrections that the block should announce."""
    estimate_s: float = math.inf
    """If the estimates prove to take longer, it gives them up, as if it were `overloaded`."""


class Estimate(Message, frozen=True, tag="Estimate"):
    """Put estimates into a block that was built `overloaded`. Answered by `Built`, which may be the same."""

    previous: tuple[bytes, bytes]


class Built(Message, frozen=True, tag="Built"):
    summary: bytes
    detail: bytes
    gave_up: bool = False
    """Whether it lacks its estimates because of `Build.estimate_s`."""


class Absorb(Message, frozen=True, tag="Absorb"):
    """Take in a committed block from the store. Answered by `Health`."""

    window: int
    halo: list[bytes]
    review_s: float = math.inf
    """How long it may then look for alerts' corrections. A live window may be waiting behind it."""


class Inherit(Message, frozen=True, tag="Inherit"):
    """Take over summaries, or the model, from a cell of an earlier plan. Answered by `Done`."""

    cell: str
    summaries: list[bytes]
    snapshot: bytes | None
    adding: bool = False
    """Whether the snapshot only adds the sensors that the model knows nothing of."""
    context: bool = False
    """Whether the summaries are only kept, for the review of others."""


Edition = tuple[tuple[str, int], int]
"""As in `alerts.state`."""


class Keep(Message, frozen=True, tag="Keep"):
    """Keep only those inherited summaries that are in these spans or have records. Answered by `Owed`."""

    spans: list[int]
    elsewhere: tuple[str, ...] = ()
    """The earlier cells that only other nodes hold."""
    present: tuple[Edition, ...] = ()
    done: tuple[Edition, ...] = ()
    """How their spans stand, and those that were handed over and owe nothing more."""


class Owed(Message, frozen=True, tag="Owed"):
    runs: list[tuple[int, int]]
    """The first and last of each run of windows whose corrections are still owed."""
    due: tuple[Edition, ...] = ()
    """Those of `Keep.present` that are not known to have been reviewed."""
    reviewer: int = 0
    """Changes when an edit starts the alerts anew, which then know nothing of what was handed over."""
    awaited: tuple[int, ...] = ()
    """Windows that its search of gaps needs next."""


class Learn(Message, frozen=True, tag="Learn"):
    """Do one short job of learning. Answered by `Learned`."""


class Learned(Message, frozen=True, tag="Learned"):
    more: bool
    """Whether more is due."""


class AskFit(Message, frozen=True, tag="AskFit"):
    """Answered by `Fit`."""


class Fit(Message, frozen=True, tag="Fit"):
    """The estimator's fitted parameters. As a job, or from a peer: adopt them. Answered by `Done`."""

    parameters: bytes


class Health(Message, frozen=True, tag="Health"):
    health: dict[str, Any]
    warnings: list[str]
    problem: str = ""
    unestimated: bool = False
    """Whether the absorbed block is one to `Estimate`."""


class Save(Message, frozen=True, tag="Save"):
    """Write a checkpoint. Answered by `Done`."""


class Snapshot(Message, frozen=True, tag="Snapshot"):
    """Answered by `Snapped`."""


class Snapped(Message, frozen=True, tag="Snapped"):
    snapshot: bytes


class Unreadable(Message, frozen=True, tag="Unreadable"):
    """The answer to any job that meets damage, in the index or within a span from this window."""

    window: int


Job = (
    Open
    | Close
    | Restore
    | Build
    | Estimate
    | Absorb
    | Inherit
    | Keep
    | Learn
    | AskFit
    | Fit
    | Save
    | Snapshot
)
Answer = Opened | Restored | Built | Owed | Learned | Fit | Health | Snapped | Unreadable | Done


class ForCell(msgspec.Struct, array_like=True, frozen=True):
    cell: str
    job: Job
