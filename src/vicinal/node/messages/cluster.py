"""What a node is asked about the site as a whole, by its peers and by the operator."""

import math

import msgspec

from vicinal.core.reports.report import Withheld
from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.core.settings.configuration import Name, SharedSettings
from vicinal.replication.messages import Message
from vicinal.replication.reconfiguration.messages import Attempt, Disk, Reply, Request
from vicinal.replication.timeline import Timeline
from vicinal.site.plan import Step
from vicinal.site.settings import Node


class AskNews(Message, frozen=True, tag="AskNews"):
    """Answered by `News`, or by `Stranger`."""

    revision: int
    """Of the asker's credentials."""
    asker: Node | None = None
    """Where to call back, for a node whose bundle is older than the asker."""


class News(Message, frozen=True, tag="News"):
    wall_s: float
    now_s: float | None
    """The clock that the nodes agree on."""
    grants: bytes | None
    """The file of credentials, if it differs from the asker's."""
    founding: SharedSettings | None = None
    """The node's settings, from before the first `apply`, until a configuration records them."""
    caught_up: tuple[str, ...] = ()
    """The cells whose whole history it has."""
    witnessed_s: float | None = None
    """`now_s`, if gateways or the site's last run bear it out."""
    deleted_before: int = 0
    """Retention has deleted the windows before this one."""
    retention_days: float = math.inf
    """By this node's settings, now."""
    outages: tuple[tuple[float, float], ...] = ()
    """What it acknowledged in these periods may have been lost."""
    gateways: tuple[float, int] | None = None
    """`AgreedClock.gateway_time`"""
    chain: tuple[Name, ...] = ()
    """The names of its configurations. Only the operator is told."""
    timeline: Timeline = Timeline()
    disk: Disk = Disk.SOUND
    lacking: tuple[int, str] | None = None
    """`StartRead.lacking`"""
    running_s: float = math.inf
    outdated: bool = False
    """Whether `lacking` has stopped it."""
    configuration: int = 0
    """The number of its newest."""
    archive: ArchiveSettings | None = None
    """The table in its own file, until one is signed. Only the operator is told."""
    expired_before: int = 0
    """`Retention.expired_before`"""
    doubted: bool = False
    """Whether `lacking` is only one gateway's bare word."""
    may_vote: bool = True
    """Whether it has heard enough registrars since its start to vote on a change."""
    awaits_change: bool | None = False
    """`TakeUp.awaits_change`, of any of its cells. Only the operator is told."""
    lost_before: dict[str, int] = msgspec.field(default_factory=dict)
    """By cell, each `FloorClaim.own` that is not zero."""
    awaits_store: bool = False
    """`TakeUp.awaits_store`, of any of its cells. Only the operator is told."""
    can_write: bool = True
    """False if its data folder is full, fails or hangs."""
    is_strained: bool = False
    """Whether that is nearly full or slow, which makes it a poor heir."""
    lag_s: float = 0.0
    """`Vitals.lag_s`, unless its disk may be the cause."""


class Stranger(Message, frozen=True, tag="Stranger"):
    """Answers a node whose certificate is not among this node's credentials."""

    revision: int


class Grants(Message, frozen=True, tag="Grants"):
    """Carries credentials from the operator, or from a peer that was told `Stranger`. Answered by `Done`."""

    data: bytes


class Propose(Message, frozen=True, tag="Propose"):
    """Asks a registrar to decide a configuration. Answered by `Done` once it is decided, either way."""

    attempt: Attempt
    plan: bytes


class Learn(Message, frozen=True, tag="Learn"):
    """Brings a node, for the operator, what others have decided. Answered by `Done`."""

    attempt: Attempt
    """The attempt that is open once that is known."""
    plan: bytes
    """Configuration `attempt[0]`, or empty once the node has every plan that the operator knows."""


class AskEndorsement(Message, frozen=True, tag="AskEndorsement"):
    """Asks a registrar to sign a step, if it would take that step too. Answered by `Endorsement`."""

    step: Step


class Endorsement(Message, frozen=True, tag="Endorsement"):
    data: bytes


class Release(Message, frozen=True, tag="Release"):
    """Orders a gateway, for the operator, to send what it withholds. Answered by `Released`."""

    gateway: str
    order: str = ""
    """The same while one command repeats it."""
    shifts_s: dict[str, float | None] | None = None
    """See `Receipt.shifts_s`. Without it, a gateway that lists no periods is to send all."""


class Released(Message, frozen=True, tag="Released"):
    format: int = 0
    """The gateway's, or zero if it has not been in touch since the order."""
    reports: int = 0
    done: bool = False
    periods: list[Withheld] | None = None


SiteRequest = Request | AskNews | Grants | Propose | Learn | AskEndorsement
SiteReply = Reply | News | Stranger | Released | Endorsement
