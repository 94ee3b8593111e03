"""The space-time covariance: Σ power[l, k] · (spatial term l) · (temporal term k). Time is in windows.

A *drift* is a set of terms that ride a velocity v: their spatial part is taken at d − v·Δt.
"""

from dataclasses import dataclass, field
from typing import Any

import numpy as np

from vicinal.core.arrays import Floats, Ints

RESOLUTION = 1e-3
"""No sensor is taken to be steadier than this, in its unit."""
ROUGH = 1.5 * 4.0 ** np.arange(7)
"""Time constants of exp(−u), with u = |Δt|/τ."""
SMOOTH = 3.0 * 4.0 ** np.arange(5)
"""Time constants of (1 + u)·exp(−u): whatever drifts or passes by."""
TIME_TERMS = len(ROUGH) + len(SMOOTH) + 2
"""White noise comes first, and what never changes comes last."""
MOVING = np.array([3, 4, 9, 10, 11])
"""The temporal terms that may drift."""
JITTER, DRIFT_JITTER = 1e-11, 1e-5
"""What is added to a variance, as a share. Drifts are summed in single precision."""


def time_correlation(edges: Ints) -> Floats:
    """(TIME_TERMS, n, n): between means over the n intervals that the rising `edges` bound.

    If G'' is the correlation, that of two interval means is a second difference of G over their lengths.
    """
    lag = np.abs(edges[:, None] - edges).astype(np.float64)
    rough, smooth = lag / ROUGH[:, None, None], lag / SMOOTH[:, None, None]
    twice_integrated = np.concatenate(
        [
            lag[None] / 2,
            ROUGH[:, None, None] ** 2 * (np.expm1(-rough) + rough),
            SMOOTH[:, None, None] ** 2 * (3 * smooth + (3 + smooth) * np.expm1(-smooth)),
            lag[None] ** 2 / 2,
        ]
    )
    length = np.diff(edges)
    return np.asarray(-np.diff(np.diff(twice_integrated, axis=1), axis=2) / np.outer(length, length))


def passing(edges: Ints, speed: float) -> tuple[Floats, Floats]:
    """(n, n): how far the air moves between the middles of two intervals, and the variance of that."""
    middle, length = (edges[1:] + edges[:-1]) / 2, np.diff(edges)
    smear = speed**2 * (length**2 - 1.0) / 12
    return speed * (middle[:, None] - middle), smear[:, None] + smear


@dataclass(frozen=True)
class Drift:
    """Gaussian shapes that travel together. Round ones are eddies; those long across their way, fronts."""

    velocity: complex
    """Sensor spacings a window, east + i·north."""
    along: Floats
    across: Floats
    """Each shape's two ranges between clusters, squared."""
    power: Floats
    """(shapes, len(MOVING))"""
    front: bool = False
    evidence: float = 0.0
    """How much better it fits than its reverse, as a log likelihood."""
    clarity: float = 0.0
    """That, as a share of what it takes to count as the wind."""


@dataclass(frozen=True)
class Flow:
    """The covariance of clusters' means."""

    still: Floats
    """(spatial terms, TIME_TERMS)"""
    drifts: tuple[Drift, ...] = ()
    optimism: float = 1.0
    """The factor on a variance, for errors in data that it was not fitted to: (n + p) / (n − p)."""


@dataclass(frozen=True)
class Kernel:
    """Powers are never negative, so the covariance is always valid."""

    window: int
    """The window that it was fitted at."""
    span: int
    """How many windows the history reached back then."""
    still: Floats
    """(spatial terms, TIME_TERMS): all that a sensor sees, as if nothing travelled."""
    flow: Flow
    confined: Floats
    """The part of `still` that is not shared between clusters, as a street's noise stays in the street."""
    solvers: dict[tuple[bytes, bytes, bytes], Any] = field(
        default_factory=dict, init=False, compare=False, repr=False
    )
    """What `kriging.solver` last built from it."""

    def over(self, edges: Ints) -> "Spans":
        still, confined = np.tensordot([self.still, self.confined], time_correlation(edges), 1)
        return Spans(self, edges, still, confined)


@dataclass(frozen=True)
class Spans:
    """A kernel between the n intervals that `edges` bound."""

    kernel: Kernel
    edges: Ints
    still: Floats
    confined: Floats
    """(terms, n, n)"""
