"""What passes between a node and its read process. `api.upstream` says what each call means."""

from vicinal.replication.messages import Done, Message
from vicinal.replication.store import Claim
from vicinal.schema.upstream import NodeStatus


class Confirm(Message, frozen=True, tag="Confirm"):
    claims: list[Claim]
    plan: int
    """The newest that the read process knows."""


class Confirmed(Message, frozen=True, tag="Confirmed"):
    holds: list[bool]


class AskStatus(Message, frozen=True, tag="AskStatus"):
    """Answered by `Status`."""


class Status(Message, frozen=True, tag="Status"):
    status: NodeStatus


class Submit(Message, frozen=True, tag="Submit"):
    authorization: str
    body: bytes


class Submitted(Message, frozen=True, tag="Submitted"):
    status: int
    body: bytes


class Verify(Message, frozen=True, tag="Verify"):
    cell: str
    window: int


class Committed(Message, frozen=True, tag="Committed"):
    hints: list[tuple[str, int, int]]


Ask = Confirm | AskStatus | Submit | Verify
Told = Confirmed | Status | Submitted | Done
ToNode = Ask | Done
ToReader = Told | Committed
