"""The answer of `/v1/whatif`."""

from datetime import datetime

import msgspec

from vicinal.schema.outages import Repair


class Bound(msgspec.Struct):
    """As in a result."""

    status: str
    mean: float | None
    lo: float | None
    hi: float | None
    observed: float


class DistrictIf(Bound):
    """What would have been published for a district."""

    id: str
    kind: str
    stat: str
    unit: str
    window_start: datetime
    silent_s: int
    """For how long the gateways would have been silent. Less than was asked for, if the site is young."""
    actual: Bound
    """The same window with those gateways as they are."""
    undecided: list[str]
    """The rules that this window alone would leave undecided."""


class WhatIf(msgspec.Struct):
    gateways: list[str]
    confidence: float
    results: list[DistrictIf]
    """Only of the districts and kinds that those gateways serve."""
    repairs: list[Repair]
    """The order of repair that such an outage would have."""
