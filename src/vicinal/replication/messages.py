"""What a cell's replicas say to each other. Each request names its replies."""

from collections.abc import Iterable

import msgspec

from vicinal.replication.pack import Pack, merged, packed, unpacked
from vicinal.replication.store import FOREVER, Ballot, Claim, Pointer, StoredReport, Stub, Value, Vote
from vicinal.replication.timeline import Timeline
from vicinal.replication.trust import Windows

PACKS_LEVEL = 4
"""Nodes below it read no pack in a `Share`."""


class Message(msgspec.Struct, array_like=True, frozen=True):
    """The base of all messages. Each pins its tag, since tags are on the wire and on disk."""


class Done(Message, frozen=True, tag="Done"):
    """The request took effect, and is on disk if it writes."""


class Hello(Message, frozen=True, tag="Hello"):
    """Asks a peer how it stands. Answered by `Heartbeat`."""

    node: str = ""
    process: str = ""
    returns_known: tuple[str, int] = "", 0
    """The `boot` and `returns` of a heartbeat whose `returning` need not be repeated. Level 3 skips it."""


class Heartbeat(Message, frozen=True, tag="Standing"):
    wall_s: float
    """This machine's own clock, uncorrected."""
    newest_window: int
    """The newest window with a value or a vote on this disk."""
    trusted_from: int
    able: bool
    """Fit to publish the next window."""
    busy: bool
    """Getting on with late windows."""
    attending: dict[int, bool]
    """The live windows that it is seeing to, and whether it has stopped waiting for each one's reports."""
    kept_s: float | None = None
    """`AgreedClock.kept_s`"""
    witnessed_s: float | None = None
    timeline: Timeline = Timeline()
    process: str = ""
    """Tells two processes of one node apart."""
    yours: str = ""
    """The process that answers it at the asker's address, if one does."""
    pace_s: dict[str, float] = {}
    """How long its disk, network and CPU would each take over a window."""
    slow: bool = False
    published_window: int = -1
    """The newest window with a value on this disk."""
    informed: bool = False
    """`Arrivals.informed`"""
    returning: list[str] = []
    """`Arrivals.returning_since`"""
    running_s: float = 0.0
    """Since this replica started."""
    gateways: tuple[float, int] | None = None
    """`AgreedClock.gateway_time`"""
    oldest_window: int = FOREVER
    """The oldest that this replica has had a value of since it started."""
    blank_s: float | None = None
    """`LossFinder.blank_s`"""
    boot: str = ""
    """Tells two starts of one replica apart."""
    loaded_window: int = FOREVER
    """The `held_window` that it started with."""
    held_window: int = FOREVER
    """The newest window with a value, a vote or a report on this disk."""
    caught_up_for_s: float = 0.0
    regained: Windows = Windows()
    """What a token has added to `trusted_from`."""
    taking_s: float = 0.0
    """`Gatherer.taking_s`"""
    returns: int = 0
    """`Arrivals.returns`"""
    lost_before: int = 0
    """`FloorClaim.own`"""
    rebuilt_before: int = 0
    """`NodeServices.rebuilt_before`"""
    hedge_s: float = 0.0
    """`Intake.hedge_s`"""


class AskToken(Message, frozen=True, tag="AskToken"):
    """From a replica that has stopped. Answered by `Issued`."""

    node: str


class Issued(Message, frozen=True, tag="Issued"):
    secret: bytes


class Redeem(Message, frozen=True, tag="Redeem"):
    """Spends the token of the sender's last stop. Answered by `Redeemed`."""

    node: str
    secret: bytes


class Redeemed(Message, frozen=True, tag="Redeemed"):
    valid: bool


class Share(Message, frozen=True, tag="Share"):
    """Store these reports. Answered by `Done`."""

    _loose: list[StoredReport] | None
    """None from `PACKS_LEVEL` on, so that an earlier release, which would skip the packs, fails instead."""
    _gateways: list[str]
    """One for each loose report."""
    via: str = ""
    """The replica that took them."""
    _packs: list[Pack] = []

    @classmethod
    def of(cls, packs: Iterable[Pack], level: int, via: str = "") -> "Share":
        """In the form that every node of a site at this level reads. The packs must name their gateways."""
        packs = merged(packs)
        if level >= PACKS_LEVEL:
            return cls(None, [], via, packs)
        return cls(unpacked(packs), [gateway for pack in packs for gateway in pack.gateways], via)

    def newest_window(self) -> int:
        return max((each.window for each in self._loose or self._packs), default=0)

    def packs(self) -> list[Pack]:
        """One for each window."""
        return self._packs if self._loose is None else packed(self._loose, self._gateways)


class Withheld(Message, frozen=True, tag="Withheld"):
    """Releases of level 3 may answer a `Share` so. They have stored it all, so it counts as `Done`."""

    windows: list[int]


class AskMissing(Message, frozen=True, tag="AskMissing"):
    """Send these gateways' reports of a live window. Answered by `Found`."""

    window: int
    gateways: list[str]
    drain: bool
    """First read all that gateways have sent."""


class Found(Message, frozen=True, tag="Found"):
    share: Share
    stored: list[StoredReport]
    """The reports on its disk whose gateways it does not know, as after a restart."""


class Prepare(Message, frozen=True, tag="Prepare"):
    """Answered by `Promise`, `Nack` or `Decided`."""

    window: int
    serial: int
    ballot: Ballot


class Accept(Message, frozen=True, tag="Accept"):
    """Answered by `Done`, `Nack` or `Decided`."""

    ballot: Ballot
    value: Value


class Promise(Message, frozen=True, tag="Promise"):
    accepted: Ballot
    value: Value | None


class Nack(Message, frozen=True, tag="Outbid"):
    promised: Ballot


class Decided(Message, frozen=True, tag="Decided"):
    value: Value


class Commit(Message, frozen=True, tag="Commit"):
    """The value that was accepted under this ballot is chosen. Answered by `Done`."""

    window: int
    serial: int
    ballot: Ballot


class Check(Message, frozen=True, tag="Check"):
    """Answered by `Checked`."""

    claims: list[Claim]


class Checked(Message, frozen=True, tag="Checked"):
    holds: list[bool]


class AskOpen(Message, frozen=True, tag="AskOpen"):
    """Which windows have votes or unabsorbed reports? Answered by `Numbers`: `DurableState.open_windows`."""

    node: str = ""


class AskLate(Message, frozen=True, tag="AskLate"):
    """Which of these late windows is it getting to? Answered by `Numbers`, with report counts."""

    windows: list[int]


class AskWindows(Message, frozen=True, tag="AskWindows"):
    """Answered by `OpenWindows`, for as many of them, in order, as fit in a page."""

    windows: list[int]


class OpenWindows(Message, frozen=True, tag="OpenWindows"):
    count: int
    votes: list[Vote]
    reports: list[StoredReport]


class AskSpans(Message, frozen=True, tag="AskSpans"):
    """Answered by `Spans`, which is empty if the asker's digest from `first` on is the same."""

    first: int
    digest: int


class AskChecksums(Message, frozen=True, tag="AskChecksums"):
    """Answered by `Spans`, with the serial and checksum of each window in the span."""

    span: int


class Spans(Message, frozen=True, tag="Spans"):
    spans: dict[int, tuple[int, int]]
    has_stubs: bool = False


class AskStubs(Message, frozen=True, tag="AskStubs"):
    """Answered by `Stubs`, for as many of the spans, in order, as fit in a page."""

    spans: list[int]


class Stubs(Message, frozen=True, tag="Stubs"):
    count: int
    stubs: list[Stub]


class AskPointer(Message, frozen=True, tag="AskPointer"):
    """Which objects of the archive does it need for this span? Answered by `PointerAnswer`."""

    span: int


class PointerAnswer(Message, frozen=True, tag="Pointed"):
    pointer: Pointer | None


class AskSerials(Message, frozen=True, tag="AskSerials"):
    """Answered by `Numbers`, with the serial of each committed window in [first, end)."""

    first: int
    end: int


class Numbers(Message, frozen=True, tag="Numbers"):
    by_window: dict[int, int]


class AskValues(Message, frozen=True, tag="AskValues"):
    """Answered by `Values`, for as many of the windows, in order, as fit in a page."""

    windows: list[int]
    pages: int = 1
    """Or in this many. Level 1 ignores it."""


class Values(Message, frozen=True, tag="Values"):
    values: list[Value]


class AskIntact(Message, frozen=True, tag="AskIntact"):
    """Is a former replica sure that it has forgotten nothing? Answered by `Intact`, from level 3 on."""


class Intact(Message, frozen=True, tag="Intact"):
    sure: bool


Request = (
    Hello
    | AskToken
    | Redeem
    | Share
    | AskMissing
    | Prepare
    | Accept
    | Commit
    | Check
    | AskOpen
    | AskLate
    | AskWindows
    | AskSpans
    | AskSerials
    | AskValues
    | AskChecksums
    | AskStubs
    | AskPointer
    | AskIntact
)
Reply = (
    Done
    | Found
    | Heartbeat
    | Withheld
    | Issued
    | Redeemed
    | Promise
    | Nack
    | Decided
    | Checked
    | OpenWindows
    | Spans
    | Numbers
    | Values
    | Stubs
    | PointerAnswer
    | Intact
)
CatchUpRequest = (
    AskOpen | AskWindows | AskSpans | AskSerials | AskValues | AskChecksums | AskStubs | AskPointer
)
SourceRequest = CatchUpRequest | AskIntact
