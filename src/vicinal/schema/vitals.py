"""A node's measurements of itself, and what it concludes from them."""

from enum import StrEnum

import msgspec

LAG_S = 0.03
SLOW_SYNC_S = 0.25


class Cause(StrEnum):
    DISK_FULL = "disk_full"
    DISK_FAILED = "disk_failed"
    DISK_LOW = "disk_low"
    DISK_SLOW = "disk_slow"
    LINK_CUT = "link_cut"
    LINK_LOSSY = "link_lossy"
    LINK_NARROW = "link_narrow"
    LINK_SLOW = "link_slow"
    CPU_SHORT = "cpu_short"


class DiskVitals(msgspec.Struct, frozen=True):
    """Of the data folder, by a small synced write every two seconds."""

    folder: str = ""
    free_bytes: int = 0
    is_low: bool = False
    is_full: bool = False
    error: str = ""
    """Why the last write failed."""
    sync_s: float = 0.0
    """The median of the last few, or how long the present one has lasted if that is far more."""

    def can_write(self) -> bool:
        return not (self.is_full or self.error)

    def is_strained(self) -> bool:
        return self.is_low or self.sync_s >= SLOW_SYNC_S


class LinkVitals(msgspec.Struct, frozen=True):
    """Of this node's connection to a peer, over the last 25 s."""

    peer: str
    is_heard: bool = False
    silent_s: float = 0.0
    """Since the peer last answered."""
    round_trip_s: float = 0.0
    """The least of the last few, so that a busy process does not count."""
    loss: float = 0.0
    """The share of packets that were sent again. Only Linux tells this, and the following."""
    lossy_s: int = 0
    """In how many of those seconds any were."""
    full_s: int = 0
    """In how many the link carried all that it could, and more was waiting."""
    queued_s: int = 0
    """In how many its packets took far longer than they have lately."""
    bytes_per_s: float | None = None
    """What it carried when it was full, or else when bulk traffic last filled it."""
    peer_lag_s: float = 0.0
    """The peer's `Vitals.lag_s`, as it last said. A starved node may give no status of its own."""


class Vitals(msgspec.Struct, frozen=True):
    disk: DiskVitals = DiskVitals()
    links: list[LinkVitals] = []
    lag_s: float = 0.0
    """How late the main process's timers have lately been, as a median."""
    wait_s: float = 0.0
    """The longest `CellStatus.wait_s`."""
    is_overloaded: bool = False
    """Whether it has lately published silent sensors as unknown, for lack of time."""
    slower_in: str = ""
    """The part in which it is so much slower than its peers that they publish in its place, if any."""


class Diagnosis(msgspec.Struct, frozen=True):
    cause: str
    """A `Cause`. Later releases may add more."""
    text: str
    """What was measured, and what to do."""
    is_problem: bool
    """Whether it is among the node's problems. If not, it has done no harm yet."""
    peer: str = ""
    """The other end of a link."""
