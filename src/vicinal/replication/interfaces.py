"""The world outside a replica, besides its `Store`. Timers and monotonic time come from the event loop."""

from collections.abc import Awaitable, Callable, Set
from dataclasses import dataclass, field
from enum import Enum
from typing import Protocol

import msgspec

from vicinal.core import levels
from vicinal.core.timing import Timing
from vicinal.replication.messages import Reply, Request
from vicinal.replication.pack import Pack
from vicinal.replication.scheduling.hub_watermarks import HubWatermarks
from vicinal.replication.store import FOREVER, Value
from vicinal.replication.trust import Windows


class Act(Enum):
    """See `vicinal.replication.permissions`."""

    STORE = "store"
    VOTE = "vote"
    SERVE = "serve"


class Intake:
    """What the rest of the node knows of one cell's reports. As it stands here, it knows nothing."""

    cells = 1
    """How many publish on this node. Each syncs and greets less often if there are many."""
    hubs = HubWatermarks()

    def gateways(self, window: int) -> tuple[Set[str], Set[str]]:
        """The gateways that have sensors in the cell, and the same together with its halo."""
        return frozenset(), frozenset()

    async def drained(self) -> None:
        """Returns once the replica has been given every report that had reached this machine."""

    def busy(self) -> bool:
        """Whether gateways' requests or handshakes are waiting."""
        return False

    def pause(self, for_s: float) -> None:
        """Leaves the CPU to publishing for this long."""

    def hedge_s(self) -> float:
        """After how long gateways whose datagrams are blocked turn to HTTPS. Zero if none sends any."""
        return 0.0

    def patience_s(self) -> float:
        """`Receipt.patience_s`"""
        return 0.0

    def crowded(self) -> bool:
        """Whether gateways have lately had to queue for their handshakes."""
        return False

    def neighbour_cut_off(self) -> bool:
        """Whether a cell that shares gateways with this one cannot be reached."""
        return False

    def heard(self, packs: list[Pack]) -> None:
        """Told of live reports as they arrive."""


class Traffic:
    """What the node sees of its links. As it stands here, they carry everything at once."""

    def is_arriving(self, peer: str) -> bool:
        """Whether a large message, such as a block, is on its way from the peer just now."""
        return False

    def is_narrow(self, peer: str) -> bool:
        """Whether the link takes so long over a block that none should cross it twice."""
        return False

    def is_full(self, peer: str) -> bool:
        """Whether backlog or old blocks have lately had to queue for the link, either way."""
        return False

    def is_slowed(self, peer: str) -> bool:
        return self.is_narrow(peer) or self.is_full(peer)


class KeepsAll:
    """How much history the site keeps. As it stands here, all of it."""

    def first_kept(self) -> int:
        """The oldest window that is not to be deleted."""
        return 0

    async def note_deletion(self) -> int:
        """Call it before deleting. Returns the window before which nothing will be published again."""
        return 0


@dataclass
class ReplicaConfig:
    """One node's place in one cell."""

    cell: str
    node: str
    replicas: tuple[str, ...]
    """In the order of their turns. See `Replica.change_peers`."""
    timing: Timing
    lateness_windows: int
    first_window: int = 0
    end_window: int = FOREVER
    """Lowered once, when a later plan is decided."""
    process: str = ""
    """Tells two processes of one node apart."""
    sources: tuple[str, ...] = ()
    """Former replicas that may hold the only copy of something, so that a catch-up must include them."""
    heirs: tuple[str, ...] = ()
    """The replicas whose move is unfinished."""
    reassigned: bool = False
    """Whether its replicas were changed without a move, so that former ones may still vote."""
    resigned: bool = False
    """The node is stopping, so the replica takes the last turn."""
    lost: tuple[str, ...] = ()
    """Nodes whose disks are gone, by the operator's word."""
    predecessor: str = ""
    """The source whose seat it took, if this is surely the first time that the node runs in that seat."""

    @property
    def peers(self) -> tuple[str, ...]:
        return tuple(name for name in self.replicas if name != self.node)

    @property
    def donors(self) -> tuple[tuple[str, ...], tuple[str, ...]]:
        """The sources and the peers from which it must catch up."""
        return self.sources, tuple(peer for peer in self.peers if peer not in self.lost)


class StopToken(msgspec.Struct, frozen=True):
    """See `vicinal.replication.recovery.tokens`."""

    holder: str
    secret: bytes
    digest: bytes
    """Of the store."""
    windows: Windows


@dataclass
class DiskMarks:
    """What earlier boots noted on the disk."""

    blank_s: float | None = None
    """When an earlier boot started on an empty or restored disk, if it never caught up."""
    shown: dict[str, tuple[str, int]] = field(default_factory=dict)
    """`LossFinder.shown`"""
    restored_s: float = 0.0
    """When the node's files were restored from a backup, if they were."""
    token: StopToken | None = None
    backed_up_s: float = 0.0
    """When the backup was taken from which they were restored."""
    is_mended: bool = False
    """Whether the replica has caught up since that restore."""
    save: Callable[[], Awaitable[None]] | None = None
    """Brings the disk's marks up to date with the `LossFinder`, as far as it can be written."""


@dataclass(frozen=True)
class NodeServices:
    """What the rest of the node does for one replica. The defaults are those of a node with nothing else."""

    admit: Callable[[Act, int], None] = lambda *_: None
    """Called before each report or vote, with its window. Raises `Unavailable` if the node may not act."""
    due: Callable[[int], int] = lambda _: 0
    """The number of the configuration that a window's first block would now be built under."""
    level: Callable[[], int] = lambda: levels.NEWEST
    """The site's."""
    intake: Intake = field(default_factory=Intake)
    traffic: Traffic = field(default_factory=Traffic)
    retention: KeepsAll = field(default_factory=KeepsAll)
    marks: DiskMarks = field(default_factory=DiskMarks)
    raise_versions: Callable[[bytes, bytes, int], tuple[bytes, bytes]] = lambda *parts: parts[:2]
    """Adds to every version in a block's summary and detail."""
    serial_floor: Callable[[int], int] = lambda _: 0
    """A window's next serial must be above this, since replicas that are lost may have used any up to it."""
    rebuilt_before: Callable[[], int] = lambda: 0
    """The first window that has no such floor."""
    raises_floors: Callable[[], bool] = lambda: False
    """Whether the site gives the cell a floor once all its replicas have lost their disks."""
    restored_s: Callable[[], float | None] = lambda: 0.0
    """`DiskMarks.restored_s`, or else when this disk was found to be emptied. None until the node knows."""
    on_damage: Callable[[], None] = lambda: None
    """Called when the cell's worker cannot read something, which need not be the replica's own."""


class Network(Protocol):
    def call(self, peer: str, cell: str, request: Request, timeout_s: float) -> Awaitable[Reply]:
        """Asks a peer.

        Raises `Unavailable` if the peer refuses or no reply comes in time.

        The request may be delivered late, twice or never. A reply completes only the call that it answers, so
        one that was meant for an earlier boot is dropped.
        """


class Builder(Protocol):
    @property
    def ready(self) -> bool:
        """Whether its estimates would be as good as a peer's. If not, the replica takes the last turn."""

    @property
    def busy(self) -> bool:
        """Whether a build would wait for other cells' live windows. Asked only while it is `ready`."""

    async def build(self, window: int, previous: Value | None, reports: list[bytes]) -> tuple[bytes, bytes]:
        """The summary and detail of the block that follows `previous` and absorbs the reports."""

    def committed(self, value: Value) -> None:
        """Told of each value once it is on this disk."""
