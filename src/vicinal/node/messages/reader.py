"""What passes between a node and a read process. `schema.upstream` says what each call means."""

from vicinal.alerts.stoppages import Stoppage
from vicinal.node.messages.restarts import AskToStop, Obstacles
from vicinal.replication.messages import Done, Message
from vicinal.replication.store import Claim
from vicinal.replication.trust import Windows
from vicinal.schema.upstream import NodeStatus


class Confirm(Message, frozen=True, tag="Confirm"):
    claims: list[Claim]
    plan: int
    """The newest that the read process knows."""
    alone: bool = False
    """As `Holds`. Otherwise the claims are of one cell, and the node asks a peer too."""


class Holds(Message, frozen=True, tag="Holds"):
    """Asks whether this node's replicas hold a peer's claims. Answered by `Confirmed`."""

    claims: list[Claim]


class Relay(Message, frozen=True, tag="Relay"):
    """Carries a request from a peer's read process to this node's. Answered by `Relayed`."""

    cell: str
    request: bytes
    timeout_s: float


class Relayed(Message, frozen=True, tag="Relayed"):
    answer: bytes


class AskTrust(Message, frozen=True, tag="AskTrust"):
    """Answered by `Trust`."""


class Trust(Message, frozen=True, tag="Trust"):
    trusted_from: dict[str, list[int]]


class AskDecidable(Message, frozen=True, tag="AskDecidable"):
    """Answered by `Decidable`."""

    cell: str


class Decidable(Message, frozen=True, tag="Decidable"):
    windows: Windows


class Confirmed(Message, frozen=True, tag="Confirmed"):
    holds: list[bool]
    lasting: bool = False
    """Only to the node's own read process: each yes stands until the node writes to their pipe."""


class AskStatus(Message, frozen=True, tag="AskStatus"):
    """Answered by `StatusReply`."""

    whole: bool = False
    """Whether with the gateways and the hubs."""


class StatusReply(Message, frozen=True, tag="Status"):
    status: NodeStatus


class AskStoppages(Message, frozen=True, tag="AskStoppages"):
    """Answered by `Stoppages`."""


class Stoppages(Message, frozen=True, tag="Stoppages"):
    stoppages: list[Stoppage]


class Submit(Message, frozen=True, tag="Submit"):
    authorization: str
    body: bytes


class Submitted(Message, frozen=True, tag="Submitted"):
    status: int
    body: bytes


class CopyModel(Message, frozen=True, tag="CopyModel"):
    """Answered by `Copied`."""

    cell: str


class Copied(Message, frozen=True, tag="Copied"):
    snapshot: bytes
    window: int


class Verify(Message, frozen=True, tag="Verify"):
    cell: str
    window: int


class Listening(Message, frozen=True, tag="Listening"):
    """The read process has opened its port."""


class Drain(Message, frozen=True, tag="Drain"):
    """The node is stopping. Answered by `Done` once the port is closed, and its reads are answered."""


class Committed(Message, frozen=True, tag="Committed"):
    hints: list[tuple[str, int, int]]


class Configured(Message, frozen=True, tag="Configured"):
    """The node has stored a new configuration."""


class Credentials(Message, frozen=True, tag="Credentials"):
    """The node's view, which its disk may lack. Answered by `Done`."""

    data: bytes | None
    """The credentials in force, unless the read process has had them."""
    confirmed: bool
    now_s: float
    clock_agreed: bool
    narrow: list[str]
    """The peers whose links are narrow."""


Ask = (
    Confirm
    | AskStatus
    | AskTrust
    | AskDecidable
    | Submit
    | CopyModel
    | Verify
    | Listening
    | AskToStop
    | AskStoppages
)
Told = Confirmed | StatusReply | Trust | Decidable | Submitted | Copied | Obstacles | Stoppages | Done
ToNode = Ask | Relayed | Done
ToReader = Told | Committed | Configured | Credentials | Drain | Relay
PeerRequest = Holds | Relay
PeerReply = Confirmed | Relayed
