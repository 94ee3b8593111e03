"""What nodes say to each other to decide the next configuration. Each request names its replies."""

from enum import IntEnum

from vicinal.replication.messages import Message
from vicinal.replication.store import FOREVER, Ballot, Vote

Attempt = tuple[int, int]
"""The newest configuration's number, and how many attempts to follow it have ended with no change."""
NO_VOTE = Vote(0, 0)


class Disk(IntEnum):
    """What a node knows of its own data folder. See `vicinal.node.cluster.start_read`."""

    SOUND = 0
    """It may still be an old copy."""
    NEW = 1
    EMPTIED = 2
    LOST = 3


class Standing(Message, frozen=True, tag="NodeStanding"):
    """What decides whether a node's answer counts in another's start read."""

    disk: Disk = Disk.SOUND
    founding: bytes = b""
    """The digest of its shared settings, until the chain has any."""
    have_run: tuple[str, ...] | None = None
    """The nodes that it knows to have run. Releases before level 5 neither send nor read it."""

    def may_have_heard(self, node: str) -> bool:
        """Whether that node may have run before. A sound disk that keeps no names cannot rule it out."""
        return self.disk is Disk.SOUND if self.have_run is None else node in self.have_run


class AcceptorState(Message, frozen=True, tag="Notes"):
    """What a node keeps on disk as a Paxos acceptor of the open attempt."""

    attempt: Attempt
    fence: int = FOREVER
    """It stores nothing, and votes on nothing, from this window on."""
    vote: Vote = NO_VOTE
    boot: int = 0
    """Only in an answer: a number that the sender drew when it started."""
    standing: Standing = Standing()
    """Only in an answer."""


class AskAcceptor(Message, frozen=True, tag="AskNotes"):
    """Asks for a node's `AcceptorState`."""

    with_vote: bool


class AskPlan(Message, frozen=True, tag="AskPlan"):
    """Asks for a configuration that is decided. Answered by `Packed`."""

    number: int


class Packed(Message, frozen=True, tag="Packed"):
    plan: bytes


class Fence(Message, frozen=True, tag="Seal"):
    """Asks a node to leave alone every window from this one on. Answered by `Fenced`."""

    attempt: Attempt
    window: int


class Fenced(Message, frozen=True, tag="Sealed"):
    boot: str


class Poll(Message, frozen=True, tag="Poll"):
    """Paxos's prepare, or with a `choice` its accept. Answered by `Promise`, `Done` or `Nack`."""

    attempt: Attempt
    ballot: Ballot
    choice: bytes | None = None
    """A packed plan, or empty for no change."""


class Nudge(Message, frozen=True, tag="Nudge"):
    """Says that the sender's `AcceptorState` has changed. Answered by `Done`."""

    sender: str


Request = AskAcceptor | AskPlan | Fence | Poll | Nudge
Reply = AcceptorState | Packed | Fenced
