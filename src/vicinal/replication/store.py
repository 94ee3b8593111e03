"""What the protocol keeps on disk, and the narrow interface that it keeps it through."""

import hashlib
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Protocol

import msgspec

from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.timing import FOREVER as FOREVER
from vicinal.core.timing import SPAN as SPAN
from vicinal.replication.pack import ID_BYTES as ID_BYTES
from vicinal.replication.pack import Pack, split_ids
from vicinal.replication.pack import StoredReport as StoredReport

MORE_TO_LOAD = b"more"
"""Begins a loaded block's own id in its `used`, unless its window is the last of the recording."""
REVISION_TO_LOAD = b"more+v"
"""Begins it instead if the recording has late readings for the block."""

Ballot = tuple[int, str]
"""A round, and the proposer's boot id."""
NO_BALLOT: Ballot = (0, "")


def awaits_revision(used: bytes) -> bool:
    return used[-ID_BYTES:].startswith(REVISION_TO_LOAD)


class Value(msgspec.Struct, array_like=True, frozen=True):
    """An encoded block. A window's committed values have serials 1, 2, 3, each built on the last."""

    window: int
    serial: int
    used: bytes
    """The ids, joined, of every report that it or an earlier serial absorbed."""
    summary: bytes
    detail: bytes

    def used_ids(self) -> set[bytes]:
        return set(split_ids(self.used))


class Vote(msgspec.Struct, array_like=True, frozen=True):
    """An acceptor's state for one serial of one window."""

    window: int
    serial: int
    promised: Ballot = NO_BALLOT
    accepted: Ballot = NO_BALLOT
    value: Value | None = None


class Claim(msgspec.Struct, array_like=True, frozen=True):
    """Says that the committed serials of a cell's windows in [first, end) have this digest."""

    cell: str
    first: int
    end: int
    digest: int
    summed: bool = False
    """Whether the windows' versions are to be added up, so that a retraction must not lower their sum."""


class Pointer(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Where the archive has an evicted span."""

    generation: str
    digest: int
    """Of the serials in that generation."""
    summaries: bool = False
    """Whether the replica keeps the span's summaries."""
    expired: bool = False
    """Whether only the span's hours are left. It then takes no more values."""


class Stub(msgspec.Struct, array_like=True, frozen=True):
    """What stands for a span's values once they are evicted. For the protocol, they stay committed."""

    span: int
    serials: dict[int, int]
    pointer: Pointer
    summaries: dict[int, bytes] = {}

    def improves(self, held: Mapping[int, int], old: Mapping[int, int]) -> bool:
        """Whether a replica with these serials, of which its own stub has the `old`, may adopt this one.

        One that brings nothing new and lacks something may already have been deleted from the archive.
        """

        def covers(serials: Mapping[int, int]) -> bool:
            return all(self.serials.get(window, 0) >= serial for window, serial in serials.items())

        raises = any(serial > held.get(window, 0) for window, serial in self.serials.items())
        return covers(old) if raises else bool(old) and covers(held)


def digest_of(serials: Iterable[tuple[int, int]]) -> int:
    """Hashes (window, serial) pairs. The digest of two disjoint sets is the XOR of theirs; none gives 0."""
    digest = 0
    for window, serial in serials:
        hashed = hashlib.blake2b(b"%d %d" % (window, serial), digest_size=8).digest()
        digest ^= int.from_bytes(hashed) >> 1
    return digest


class Mended(Damaged):
    """A call met damage in the history. The store has set that part aside, and goes on."""


class NotOnDisk(Unavailable):
    """A committed value is only in the archive."""


class Store(Protocol):
    """One cell's disk on one node.

    Writes take effect in the order of their calls, and are on disk when they return, even if the caller
    is cancelled meanwhile. Reads see every write that has returned and nothing that is not yet on disk.
    A write that fails raises `Unavailable`. A call that meets damage sets the damaged part aside.
    It raises `Mended` if only committed values were lost. Otherwise it raises `Damaged`, as does every
    later call: the replica must then reopen the store and catch up.
    """

    lost: dict[int, int]
    """The serial that each window had before damage lowered it. It leaves once it has that serial again."""

    on_change: Callable[[], None]
    """Called before any `digest` changes, and on closing."""

    pointers: dict[int, Pointer]
    """Of each span that has a stub."""

    async def add_reports(self, packs: Sequence[Pack]) -> None:
        """Repeats are ignored."""

    async def reports(self, *windows: int) -> list[StoredReport]: ...

    async def report_ids(self) -> dict[int, list[bytes]]:
        """The ids of the reports of every window that has any. It reads no body."""

    async def drop_reports(self, window: int, ids: bytes) -> None:
        """`ids` are joined. Need not be synced."""

    async def pending(self) -> dict[int, int]:
        """How many reports each window has."""

    async def save_vote(self, vote: Vote) -> None:
        """Replaces the vote for the same window and serial."""

    async def votes(self) -> list[Vote]: ...

    async def drop_votes(self, window: int, serial: int) -> None:
        """Drops those up to and including the serial. Need not be synced."""

    async def commit(self, values: Sequence[Value]) -> None:
        """Keeps the highest serial of each window."""

    async def value(self, window: int) -> Value | None:
        """For an evicted one it raises `NotOnDisk`, and has the span brought back for a later try."""

    async def values(self, windows: Sequence[int], bytes_max: int) -> list[Value]:
        """The `value` of each, until one has none or they have this size."""

    def has_blocks(self, span: int) -> bool:
        """Whether any of the span's values are on the disk."""

    async def stub(self, span: int) -> Stub | None: ...

    async def adopt(self, stubs: Sequence[Stub]) -> None:
        """Takes over those of a peer's stubs that `Stub.improves` allows. It deletes no value."""

    async def evict(self, stub: Stub) -> None:
        """Replaces a span's values, and any earlier stub, if it has exactly the stub's serials."""

    async def serials(self, first: int, end: int) -> dict[int, int]:
        """The serial of each committed window in [first, end)."""

    def digest(self, first: int, end: int) -> int:
        """`digest_of` the serials in [first, end), as they all stood at one instant. Quick for any range."""

    async def spans(self) -> dict[int, tuple[int, int]]:
        """For each `window // SPAN` that has values: how many, and their digest."""

    async def scrub(self, first: int, end: int) -> None:
        """Looks for damage among these windows."""

    async def checksums(self, span: int) -> dict[int, tuple[int, int]]:
        """For each committed window of a span: its serial, and a checksum of its value."""

    async def discard(self, span: int, windows: Collection[int]) -> None:
        """Treats these windows' values as damaged."""

    async def extent(self) -> tuple[int, int] | None:
        """The oldest and the newest committed window."""
