"""One cell's results for one window. `Layout` gives the order of the rows."""

from dataclasses import dataclass

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.estimates import Evidence, Hole, Observations


@dataclass(frozen=True)
class Rows:
    """A row is exact if `count` is full, unknown if `reason` is not `KNOWN`, and otherwise partial."""

    mean: Floats
    """The average. A sum is this times the readings that the row covers. Meaningless if unknown."""
    count: Ints
    """Readings received."""
    reason: Ints
    suspect: Bools
    version: Ints


@dataclass(frozen=True)
class SensorRows(Rows):
    """A row's offsets are `sd` times `curves[shape]`."""

    sd: Floats
    shape: Ints
    curves: Floats


@dataclass(frozen=True)
class DistrictRows(Rows):
    offsets: Floats
    """(rows, 2, KNOTS)"""
    fleeting_sd: Floats
    """The part of the error that comes from part-filled sensors, and so does not outlast the window."""
    clean_mean: Floats
    """The mean without the suspect sensors, for alerts. NaN if none is left."""
    clean_offsets: Floats


@dataclass(frozen=True)
class Summary:
    """The small part of a block, which is stored so that it can be read alone."""

    window: int
    districts: DistrictRows
    silent_gateways: Ints
    """The layout's gateways that have owned sensors and no report in this block."""
    alerts: bytes
    """The alert state, as `alerts.state` encodes it."""
    configuration: tuple[int, bytes] | None = None
    """The number and digest of the configuration that it was built under. None means its plan's own."""


@dataclass(frozen=True)
class Block:
    summary: Summary
    sensors: SensorRows
    holes: list[Hole]
    evidence: list[Evidence]
    imputed_variance: Floats
    """For each pair of district row and gateway: what its part-filled sensors add to the sum's variance."""
    outside: Observations
    """Those sensors of the cell's own gateways that other cells own. Evidence that outlives the reports."""
