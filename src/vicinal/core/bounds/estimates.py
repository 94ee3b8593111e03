"""What goes into the estimator for one window, and what comes out."""

from dataclasses import dataclass
from enum import IntEnum

from vicinal.core.arrays import Bools, Floats, Ints


class Reason(IntEnum):
    """Why a result is unknown. The numbers are stored, so they never change."""

    KNOWN = 0
    LEARNING = 1
    """Too little history to have learned a model."""
    NO_NEIGHBOURS = 2
    """Neither live neighbours nor the sensor's own past say enough."""
    UNVOUCHED = 3
    """No bound is validated for so deep a hole, or the sensor's own level is in doubt or forgotten."""
    NEVER_SEEN = 4
    """The sensor has never reported, and its neighbours do not pin it down."""
    NOT_LIVE = 5
    """The window was filled in afterwards, when the model no longer reached back to it."""
    FAILED = 6
    """The estimator raised an error, or gave numbers that cannot be published."""
    OVERLOADED = 7
    """The node had no time to estimate it before the window's deadline."""


@dataclass(frozen=True)
class Observations:
    """What has arrived. One entry for each sensor of the layout, halo included."""

    count: Ints
    """Readings received. Zero means silent."""
    mean: Floats
    """NaN where silent."""
    sd: Floats
    """Of the mean: zero unless part-filled."""
    leq: Floats
    """NaN unless a noise sensor that is not silent."""
    suspect: Bools
    """The estimator is given such sensors as silent."""
    rejected: Bools | None = None
    """Whether its gateway refused a reading for its value. It is known only when a block is first built."""
    faulty: Bools | None = None
    """Whether it is suspect or muted, heard or not. What is estimated is then a sound sensor in its place."""
    calibration: tuple[Floats, Floats] | None = None
    """The gain and offset that its figures have been calibrated with. None if no sensor has any."""
    apart: tuple[Ints, Floats, Ints] | None = None
    """The heard sensors that are suspect only for standing apart, their means, and since which window."""
    swapped_s: Floats | None = None
    """When each sensor's device was last swapped, or zero. None if none was."""
    suspect_since: tuple[Ints, Ints] | None = None
    """The sensors that are suspect and not muted, and since which window."""
    means: tuple[Ints, Floats, Ints] | None = None
    """The sensors whose mean over several windows ends with this one, those means, and their lengths."""


ON_TOP_OF_ROOM = 0.6
"""The share of a hole's likely range that its bound has on top of its `DistrictError.room`."""


@dataclass(frozen=True)
class DistrictError:
    """The silent sensors of one district row, taken together.

    For a plain average, the error is that of the sum of their `Estimates.mean`, its variance is
    `covariance.sum()`, and its offsets are the root of that times the curve. For Leq the same holds for
    `leq`, their energy average in dB.
    """

    total: int
    """The district row."""
    gateways: Ints
    """(m,): the gateways that have such sensors."""
    covariance: Floats
    """(m, m): between the gateways' shares of the error."""
    shape: int
    reason: Reason
    """Whether the district can be published. It can be even if some of these sensors are unknown."""
    leq: float = float("nan")
    room: Floats | None = None
    """(2, KNOTS): the part of its offsets that is for an unseen event, and so does not shrink with the
    rest as sensors are heard. None if it has none, and before level 5."""


@dataclass(frozen=True)
class Evidence:
    """The neighbours that a group of silent sensors was conditioned on."""

    targets: Ints
    sensors: Ints
    gateways: Ints
    """Gateways whose mean was used."""


@dataclass(frozen=True)
class Estimates:
    """`rows` lists every silent sensor row, rising, and the next four arrays follow it."""

    rows: Ints
    mean: Floats
    """In real units. Finite, even for an unknown sensor, unless its district is unknown too."""
    sd: Floats
    shape: Ints
    reason: Ints
    curves: Floats
    """(shapes, 2, KNOTS): indexed by `shape`. See `core.bounds.spread`."""
    holes: list[DistrictError]
    """One for each district row that has silent sensors."""
    evidence: list[Evidence]
    likely_curves: Floats | None = None
    """As `curves`, for the range that holds if nothing unseen is happening. None if that is the bound."""
