"""The site's sensor lists as a hub goes by them, and what it asks a node for."""

from typing import Annotated

import msgspec

from vicinal.core.quantities.kinds import Kinds
from vicinal.core.reports.report import ChainProof
from vicinal.core.sensors.delta import Delta
from vicinal.core.sensors.roster import Roster
from vicinal.core.timing import FOREVER

CHUNK_BYTES = 1 << 20
BEAT_S = 4.0
"""A hub calls each node at least this often."""


class Group(msgspec.Struct, frozen=True):
    roster: Roster
    """Its `gateway` is the group's reserved name."""
    replicas: tuple[str, ...]
    """The nodes to try, in order. Groups with equal ones may share a batch."""


class HubTerm(msgspec.Struct, frozen=True):
    """What holds from `first_window` until the next term. The first term also covers all before it."""

    first_window: int
    kinds: Kinds
    lateness_days: int
    groups: tuple[Group, ...]
    """All of them in the first term. In a later one, those that are new or have changed."""
    gone: tuple[str, ...] = ()


class HubLists(msgspec.Struct, frozen=True):
    number: int
    """Of the newest configuration."""
    terms: tuple[HubTerm, ...]
    """Those that can still get readings, oldest first. The last ones may not have begun."""
    nodes: tuple[tuple[str, str, int], ...]
    """Each one's name, host and link port."""
    foreign: frozenset[str] = frozenset()
    """The ids of the sensors that have a gateway of their own in the newest list."""


class IndexedTerm(msgspec.Struct, frozen=True):
    first_window: int
    kinds: Kinds
    lateness_days: int
    files: tuple[str, ...]
    """The names of its list's files: a whole list, and then any patch."""
    deltas: tuple[Delta, ...] = ()
    """The edits of its list since the term before, if that has the same files, or else since the files."""


class HubIndex(msgspec.Struct, frozen=True):
    """All of `HubLists` but the sensors, which are fetched by the file. A file never changes."""

    site: str
    number: int
    made_s: float
    proof: ChainProof
    terms: tuple[IndexedTerm, ...]
    nodes: tuple[tuple[str, str, int], ...]
    routes: tuple[tuple[tuple[str, ...], tuple[str, ...]], ...]
    """Replicas, and the groups that report to them. Those that are no longer listed use the first."""


class AskIndex(msgspec.Struct, frozen=True, array_like=True, tag="index"):
    """A hub posts this, or one of the next three, where a gateway posts a `Batch`."""


class AskChunk(msgspec.Struct, frozen=True, array_like=True, tag="chunk"):
    """The answer is a MessagePack string of `CHUNK_BYTES`, or fewer at the file's end."""

    file: str
    offset: int


class AskWitness(msgspec.Struct, frozen=True, array_like=True, tag="witness"):
    """The answer has the first time that any hub has proposed to this node, for each of these posts."""

    proposals_ms: dict[int, Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]]
    """By the tag of each one's `Idempotency-Key`."""
    apart_s: float
    """How long a twin has been out of touch. A node that has started since may lack keys, and takes none."""
    unmet: list[str] = []
    """The twins that it has never heard. One that runs may not know of it, and decide with no witness."""


class Watermark(msgspec.Struct, frozen=True, array_like=True):
    """How far a hub has got with its live windows. The default asks the nodes to wait for none."""

    passed: int = FOREVER
    """It is going to report each later window as it closes. Of this one and those before, it is not."""
    finished: tuple[int, ...] = ()
    """The last few windows whose live reports have all been stored."""


class Delivery(msgspec.Struct, frozen=True, array_like=True, tag="reports"):
    """The answer is the batch's `Receipt`."""

    batch: msgspec.Raw
    acknowledged: list[tuple[str, int, float]]
    """`Batch.acknowledged`, for one group of each set of replicas."""
    release: str
    levels: tuple[int, ...]
    """Those at which the hub's release can run."""
    is_new: bool = False
    """Whether it has never had a report stored."""
    watermark: Watermark = Watermark()
    twins: frozenset[str] = frozenset()
    """The hubs that it knows of. Nodes and hubs of 0.4.0.dev3 skip these two."""


HubRequest = AskIndex | AskChunk | AskWitness | Delivery
