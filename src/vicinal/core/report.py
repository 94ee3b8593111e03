"""What a gateway sends to `POST /v1/reports`, and what it gets back. Both are MessagePack."""

from enum import StrEnum

import msgspec

from vicinal.core.roster import Roster

FORMAT = 1
CONTENT_TYPE = "application/msgpack"
BATCH_REPORTS_MAX = 64
BATCH_BYTES_MAX = 1 << 20
SKEW_S_MAX = 2.0
"""A batch whose `sent_s` is further than this ahead of the central clock is refused."""


class Report(msgspec.Struct, array_like=True, frozen=True):
    """One gateway's window. Arrays are little-endian and in roster order.

    A sensor is *part-filled* if it gave some of its readings but not all. Its mean then includes the
    imputed ones. A sum is the mean times the readings in a window, so it is not sent.
    """

    format: int
    gateway: str
    window: int
    roster: int
    counts: bytes
    """uint16 a sensor: readings received."""
    means: bytes
    """float32 a sensor; NaN where the count is zero."""
    leqs: bytes
    """float32 a noise sensor: the energy average in dB; NaN where the count is zero."""
    suspects: bytes = b""
    """uint16: the places in the roster of the sensors whose readings look wrong."""
    covariance: bytes = b""
    """float32: for each kind in turn, the lower triangle, row by row, for its part-filled sensors' means."""
    leq_sds: bytes = b""
    """float32 a part-filled noise sensor."""


class Batch(msgspec.Struct, frozen=True, omit_defaults=True):
    gateway: str
    sent_s: float
    """The time of sending, by the clock that the gateway files its windows under."""
    reports: list[bytes]
    """Each is an encoded `Report`."""
    backlog: int = 0
    """Unacknowledged reports in the spool, besides these."""
    notices: list[str] = []
    """What the operator should know, such as a damaged spool or a wrong clock."""
    plan: int = 0
    """The newest plan that the gateway knows. With 0 it gets no `Assignment`."""
    proof: bytes = b""
    """That plan's, from its `Assignment`. Once on each connection is enough."""


class Outcome(StrEnum):
    STORED = "stored"
    """A majority of the replicas of every cell that it concerns have it on disk."""
    RETRY = "retry"
    """Not acknowledged. Keep it and send it again."""
    REFUSED = "refused"
    """It can never be stored. `Receipt.detail` says why."""


class Assignment(msgspec.Struct, frozen=True, omit_defaults=True):
    """A gateway's part in a plan that it does not know yet."""

    plan: int
    first_window: int
    roster: Roster
    links: tuple[tuple[str, str, int], ...]
    """The name, host and link port of each replica, in the order to try them."""
    proof: bytes = b""
    """It shows any node that the plan exists."""


class Receipt(msgspec.Struct, frozen=True):
    """The status is 200 only if every report is stored, else 503 if any is to be retried, else 422."""

    now_s: float
    """The central tier's clock."""
    outcomes: list[Outcome]
    detail: str = ""
    retry_after_s: float = 0.0
    plan: int = 0
    """The newest plan that the node knows."""
    assignment: Assignment | None = None


def content_type(answer: bytes) -> str:
    """An answer is a `Receipt`, which begins with a map's marker, or else a sentence."""
    return "text/plain" if answer[:1].isascii() else CONTENT_TYPE
