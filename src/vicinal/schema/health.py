"""The answer of `/v1/status`. The client shares this, so it imports no server code."""

from typing import Any

import msgspec

from vicinal.schema.upstream import NodeStatus


class SilentGateway(msgspec.Struct, frozen=True):
    gateway: str
    cell: str
    since: str
    """The start of the first window without its report. To the hour, if that is over an hour ago."""


class Status(NodeStatus, frozen=True, kw_only=True):
    """What this node itself sees of the cells that it replicates. No peer has confirmed it."""

    window_s: int
    current_cells: list[str]
    """Those of its cells that belong to the plan in force."""
    site: str = ""
    """Its id. On loopback, nothing else tells it from another site at the same port."""
    configuration: int = 0
    """The number of the newest that it has."""
    planned_cells: dict[str, int] = msgspec.field(default_factory=dict)
    """The first window of every cell of the plan in force, whichever nodes hold it."""
    nodes: dict[str, str] = msgspec.field(default_factory=dict)
    """The URL of every node that the site has not let go."""
    gone: tuple[str, ...] = ()
    spares: tuple[str, ...] = ()
    replicas: dict[str, tuple[str, ...]] = msgspec.field(default_factory=dict)
    """Of every cell of the site, but for new replicas that are still being filled."""
    moving: list[str] = msgspec.field(default_factory=list)
    """The cells with a replica that is moving to another node, or is about to."""
    retracted: tuple[tuple[int, int, int], ...] = ()
    """Of each retraction: its first window, its end, and the highest serial that it voids."""
    silent_gateways: list[SilentGateway] | None
    """Null if the node is too busy to look, or cannot read its disk."""
    subscribers: int
    c_extension: bool = False
    """Whether it runs the C extension, and not the slower twins in Python."""


class Coverage(msgspec.Struct, frozen=True):
    """How often recent bounds held the truth, in shadow outages or by late data."""

    source: str
    scope: str
    kind: str
    confidence: float
    coverage: float | None
    samples: float


def coverage_of(estimator: dict[str, Any]) -> list[Coverage]:
    return msgspec.convert(estimator.get("coverage", []), list[Coverage])
