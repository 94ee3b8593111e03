"""What nodes ask each other about the delivery of alerts."""

from vicinal.alerts.state import Link
from vicinal.alerts.stoppages import Findings, Stoppage
from vicinal.replication.messages import Done, Message


class AskDelivered(Message, frozen=True, tag="AskDelivered"):
    """Which of these messages has the receiver accepted? Answered by `Delivered`."""

    receiver: str
    keys: list[str]


class Delivered(Message, frozen=True, tag="Delivered"):
    """A node with no receivers has only `newest` and `trusted_from`."""

    keys: list[str]
    checkpoints: dict[str, int]
    """For each cell, the window of the newest that the node's senders have seen."""
    since_s: float | None
    """How far back the node owes that webhook its messages."""
    newest: dict[str, int]
    """The newest window of each cell on the node's disk."""
    trusted_from: dict[str, int] | None = None
    """For each cell, the window from which the node has forgotten no vote. Earlier releases lack it."""


class AskAlertStatus(Message, frozen=True, tag="AskAlertStatus"):
    """Answered by `AlertStatus`."""


class AlertStatus(Message, frozen=True, tag="AlertStatus"):
    newest: dict[str, int]
    """The newest window of each cell on the node's disk."""
    settings: dict[str, bytes]
    """A digest of each alert setting that the node has its own copy of."""


class TakeReceipts(Message, frozen=True, tag="TakeReceipts"):
    """From a node that is stopping, so that its peers repeat none of its messages. Answered by `Done`."""

    keys: dict[str, list[str]]
    """By webhook: those that it has accepted."""


class AskFindings(Message, frozen=True, tag="AskFindings"):
    """Which cells are publishing, and which have stopped? Answered by `Found`."""

    digest: bytes
    """Of the stoppages that the asker knows."""


class Found(Message, frozen=True, tag="FoundOfCells"):
    newest: dict[str, int]
    """The newest window of each cell on the node's disk."""
    findings: Findings
    stoppages: list[Stoppage]
    """Empty if the asker has the same."""


class AskDeparted(Message, frozen=True, tag="AskDeparted"):
    """From level 4: which corrections of districts that have gone has it issued? Answered by `Issued`."""


class Issued(Message, frozen=True, tag="IssuedForDeparted"):
    links: list[Link]


AlertRequest = TakeReceipts | AskDelivered | AskAlertStatus | AskFindings | AskDeparted
AlertReply = Done | Delivered | AlertStatus | Found | Issued
