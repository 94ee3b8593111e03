"""A gateway's batch on its way from the request to the receipt."""

import msgspec

from vicinal.aio import monotonic_s
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.reports.report import TOLERANCE_S, Batch, Outcome
from vicinal.node.ingest.http import Reply
from vicinal.node.ingest.routing_table import RuledOut

BEHIND_S_MAX = 30.0
"""A batch that claims to have been sent longer ago than this comes from a slow clock."""
RETRY_S = 1.0
OUTDATED = "this node may lack a configuration that has a place for the report"
DELAY_S_MAX = 1.5
"""A datagram that may have taken longer is no evidence of the time."""


class Arrival(msgspec.Struct, gc=False):
    """A batch as a gateway has sent it, with the token checked."""

    gateway: str
    body: bytes
    reply: Reply
    waited_s: float = 0.0
    """For how long it has been on this machine."""
    echo_age_s: float = 0.0
    """For a datagram: the age, when it came, of the node's Echo that it returns."""
    returned: bool = False
    """For a datagram: whether it stands for a new connection."""

    def is_fresh(self, echo_held_s: float) -> bool:
        """Whether it cannot have been held up on its way for long. See `Batch.echo_held_s`."""
        return self.echo_age_s - echo_held_s < DELAY_S_MAX


class Submission(msgspec.Struct, gc=False):
    batch: Batch
    reply: Reply
    outcomes: list[Outcome]
    current: bool
    """Whether this node surely has every configuration that concerns the batch."""
    read_s: float
    """By the monotonic clock."""
    writes: int = 0
    """How many are unfinished."""
    written: bool = False
    """Whether any was begun."""
    detail: str = ""
    refusal: str = ""
    retry_s: float = RETRY_S
    forked: bool = False
    """See `Receipt.forked`."""

    def disown(self) -> None:
        """Takes its gateway for one that knows of no change. The reports wait until it has new terms."""
        self.batch = msgspec.structs.replace(self.batch, plan=1, schedule=0, newest=0)
        self.forked, self.detail = True, "the gateway goes by a change that the site has lost"

    def is_timely(self, now_s: float, stalled_s: float = 0.0) -> bool:
        """Whether the gateway's clock may be right. A large batch can take minutes to come."""
        behind_s = now_s - self.batch.sent_s
        return behind_s >= -TOLERANCE_S and (
            behind_s <= BEHIND_S_MAX or behind_s <= BEHIND_S_MAX + stalled_s + monotonic_s() - self.read_s
        )

    def fail(self, place: int, error: BaseException) -> None:
        if isinstance(error, RuledOut) and not self.current:
            error = Unavailable(OUTDATED)
        if isinstance(error, InputError):
            self.outcomes[place], self.refusal = Outcome.REFUSED, str(error)
        else:
            self.outcomes[place], self.detail = Outcome.RETRY, self.detail or str(error)


def skew_text(batch: Batch, now_s: float) -> str:
    return f"the gateway's clock is off by {batch.sent_s - now_s:+.1f} s"
