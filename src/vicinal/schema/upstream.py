"""What the read service needs from the replica process of its node."""

from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from typing import TYPE_CHECKING, Any, Protocol

import msgspec

from vicinal.replication.store import Claim
from vicinal.replication.trust import Windows
from vicinal.schema.vitals import Diagnosis, Vitals

if TYPE_CHECKING:
    from vicinal.alerts.stoppages import Stoppage

HUB_SILENCE_S = 30.0
OUTAGE_NEWS = "outage news"
"""In place of a cell, for the handler of `answer_with`: the node's own notifier asks about all cells."""


class CellStatus(msgspec.Struct, frozen=True):
    cell: str
    majority: bool
    """Whether this node and a peer that it can hear may vote on the current window."""
    caught_up: bool
    """After a rebuild or a restore of all nodes, only once the missed windows can be read too."""
    catch_up_done: int
    catch_up_total: int
    """Windows fetched, and windows to fetch."""
    newest_window: int | None
    delay_s: float | None
    """From the newest window's close until it was committed here."""
    grace_s: float
    pending_reports: int
    estimator: dict[str, Any]
    """`Estimator.health()`"""
    blank: bool = False
    """Whether it started on an empty or restored disk, and may still lack history that its peers have."""
    wait_s: float = 0.0
    """The longest that a window has waited after its close: the next one, or one of the last three."""


class GatewayStatus(msgspec.Struct, frozen=True):
    """What a gateway last told this node. Only gateways with something to report are listed."""

    gateway: str
    heard_s: float
    backlog: int
    notices: list[str]
    withheld: int = 0
    """Reports that it keeps back until the operator acts."""
    dropped: list[str] = []
    """What it has refused or dropped in the last hour, with a text for each cause."""
    guesses: list[str] = []
    """What it takes its inputs' units and times to be. One that many gateways make is listed for one."""

    def is_quiet(self) -> bool:
        return not (self.backlog or self.notices or self.guesses or self.problems())

    def problems(self, when: str = "within the last hour, ") -> list[str]:
        """What keeps readings that the gateway received from being published."""
        withheld = f"{self.withheld:,} reports are withheld; see its notices, and `vicinal release`"
        return ([withheld] if self.withheld else []) + [when + each for each in self.dropped]


class HubStatus(msgspec.Struct, frozen=True):
    """A hub, as this node last heard it. Every hub with a credential is listed."""

    hub: str
    silent_s: float | None
    """Null if it has not been heard since the node started."""
    release: str
    levels: tuple[int, ...]
    """The levels at which its release can run."""
    news: GatewayStatus

    def is_silent(self) -> bool:
        return self.silent_s is None or self.silent_s > HUB_SILENCE_S

    def problems(self) -> list[str]:
        if self.is_silent():
            return ["no node hears it; start it, or retire it with `vicinal apply --retire-hub`"]
        return self.news.problems(when="")


class ReceiverStatus(msgspec.Struct, frozen=True):
    """How this node's deliveries to one Alertmanager or webhook stand."""

    id: str
    type: str
    host: str
    """Not the whole address, which may hold a secret."""
    accepted_s: float | None
    error: str | None
    pending: int


class NodeStatus(msgspec.Struct, frozen=True):
    node: str
    now_s: float
    """The clock that the nodes agree on."""
    clock_offset_s: float
    """This machine's clock, less that one."""
    peers: dict[str, bool]
    cells: list[CellStatus]
    gateways: list[GatewayStatus]
    problems: list[str]
    counters: dict[str, int]
    """Totals since the start, such as `reports_stored`."""
    clock_agreed: bool = True
    """False if no other clock has confirmed the time yet. `now_s` is then this machine's."""
    warnings: list[str] = []
    """What will become a problem unless someone acts."""
    receivers: list[ReceiverStatus] = []
    loaded_cells: list[str] = []
    """Those that a worker holds in memory."""
    deleted_before: int = 0
    """Retention has deleted the windows before this one."""
    endings: tuple[int, str] | None = None
    """How many endings of credentials it knows of, and a digest of them."""
    release: str = ""
    levels: tuple[int, ...] = ()
    """The levels at which its release can run."""
    level: int = 0
    """The site's."""
    caught_up: tuple[str, ...] = ()
    """The cells whose whole history it has, ended ones included."""
    under_replicated: list[str] = []
    """The site's cells with under three replicas that it hears, and that have caught up."""
    archived_before: dict[str, int] = {}
    """By cell, the first window that the archive still waits for."""
    began_s: int | None = None
    """When the site first ran. Windows that are missed from then on are filled in."""
    vitals: Vitals = Vitals()
    diagnoses: list[Diagnosis] = []
    fallen_back: int = 0
    """The gateways that bring their reports here over HTTPS, because their datagrams get no answer."""
    hubs: list[HubStatus] = []


class Upstream(Protocol):
    narrow: Collection[str]
    """The nodes whose links to this one are so narrow that a block takes long on them."""

    async def confirm(self, claims: Sequence[Claim]) -> list[bool]:
        """For each claim, whether this node and a peer both hold exactly that, after this call began.

        The claims are of one cell. Only what a true one covers may be served. After a false one, read the
        store and claim again: the replicas are already repairing the difference. To claim that a window is
        the newest, end the range at `FOREVER`. Raises `Unavailable` if there is no majority.
        """

    def check(self, node: str, claims: list[Claim], then: Callable[[list[bool]], None]) -> None:
        """Asks, of each claim, whether one node's replica is trusted with that range and holds exactly that.

        The node may be this one. It answers from memory, and refuses while its cells may have ended.
        `then` gets the answers, now or later, or none after a refusal. A silent node never calls it.
        """

    async def trusted_from(self) -> dict[str, list[int]]:
        """By cell: the first window that this replica is trusted with, and then each reachable peer's."""

    async def decidable(self, cell: str) -> Windows:
        """The windows that this replica and a reachable peer are trusted with, even before `trusted_from`."""

    async def ask(self, node: str, cell: str, request: bytes, timeout_s: float, bulk: bool) -> bytes:
        """Calls another node's read service, which stops work if this is cancelled.

        A `bulk` call has a large answer, and takes a connection on which it holds up no other kind.
        """

    def answer_with(self, handler: Callable[[str, bytes], Awaitable[bytes]]) -> None:
        """Names what answers other nodes' `ask`, given the cell and the request."""

    def commits(self) -> AsyncIterator[tuple[str, int, int]]:
        """(cell, window, serial) as values reach this node's disk. A hint: some may be skipped."""

    async def status(self) -> NodeStatus:
        """With no gateways or hubs, since a large site may have tens of thousands in trouble."""

    async def whole_status(self) -> NodeStatus: ...

    async def obstacles_to_stopping(self) -> list[str]:
        """Why this node must not be stopped now, by what its peers say after this call began."""

    async def stoppages(self) -> "list[Stoppage]":
        """The stoppages known to this node, and to the peers that answer it after this call began."""

    async def submit(self, authorization: str, body: bytes) -> tuple[int, bytes]:
        """Handles `POST /v1/reports`. Returns the status and the body of the answer."""

    async def model(self, cell: str) -> tuple[bytes, int]:
        """A snapshot of the cell's publisher, and a window that it has lately absorbed."""

    async def damaged(self, cell: str, window: int) -> None:
        """Asks the replica to check a window that failed its checksum, and repair it.

        The node checks its configurations too, and only those if `cell` is empty.
        """
