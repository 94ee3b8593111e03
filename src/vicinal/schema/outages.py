"""The answers of `/v1/outages`."""

from datetime import datetime
from typing import Literal

import msgspec


class VerdictKey(msgspec.Struct):
    rule: str
    district: str


class LostVerdict(VerdictKey):
    undecided_s: int
    """For how much of the outage the rule was undecided there, as first published."""


class Repair(msgspec.Struct):
    """One step of an order of repair. The fields are those of an outage's gateway."""

    id: str
    gain: float | None = None
    settles: list[VerdictKey] = []


class OutageGateway(msgspec.Struct):
    id: str
    link: Literal["unreachable", "connected"]
    """A `connected` one calls the nodes but has nothing to report, so look at its sensors or their radio."""
    start: datetime
    end: datetime | None
    """Since when it has reported again."""
    sensors: int
    districts: tuple[str, ...]
    lat: float
    lon: float
    """With `lat`, the middle of its sensors."""
    labels: dict[str, str]
    rank: int | None = None
    """Its place in the order of repair, from 1. Null if it is back, and the outage is still open."""
    gain: float | None = None
    """The share of the districts' summed width that its repair should take away, after those before.

    A list leaves it out for a lone gateway.
    """
    settles: list[VerdictKey] = []
    """The undecided verdicts that should then be decided, if the estimates are right."""


class OutageDevices(msgspec.Struct):
    """Those of an outage's devices that are in one district. They have no gateway."""

    district: str
    devices: int
    silent: int
    """How many have yet to report again."""
    lat: float
    lon: float
    """With `lat`, a spot among them."""


class Outage(msgspec.Struct):
    """Adjacent gateways, or else devices on hubs, that fell silent at about the same time."""

    id: str
    state: Literal["open", "ended", "merged"]
    start: datetime
    end: datetime | None
    merged_into: str | None
    """The older outage that it has grown into, and goes on as."""
    districts: list[str]
    labels: dict[str, str]
    """Those that all its gateways share, such as their feeder. Labels are always today's."""
    lost_verdicts: list[LostVerdict]
    gateways: list[OutageGateway]
    """In the order of repair: as it is now, or for a past outage as it was when most of them were out."""
    complete: bool
    """False if it may have more gateways in a cell that cannot be read now. Its id may then change."""
    link: str
    summary: str = ""
    devices: list[OutageDevices] = []
    """The most first. An outage has either these or `gateways`."""
    hubs_silent: bool = False
    """Whether its devices are silent because no hub reports."""


class Outages(msgspec.Struct):
    as_of: datetime | None
    """The close of the newest window that every cell has published, but for the unavailable."""
    unavailable: list[str]
    """Districts whose outages cannot all be confirmed now. They are given as far as this node knows them."""
    open: list[Outage]
    """The largest first."""
    past: list[Outage]
    """The last to end first."""
    next: datetime | None
    """The `to` of the next page of `past`."""
