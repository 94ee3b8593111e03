"""Draws how one kind behaves, in the air and in its sensors, and turns that into readings."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.random import Generator

from benchmarks.accuracy.varied.draws import log_uniform
from benchmarks.accuracy.varied.events import Front, Release
from benchmarks.accuracy.varied.fields import Field, Term, Wind, draw_terms
from benchmarks.accuracy.varied.traffic import Streets, Traffic
from vicinal.core.quantities.kinds import Kind

Span = tuple[float, float]


class Spans(NamedTuple):
    """What a kind's settings are drawn from. All sizes but `level` and `limits` are log-uniform."""

    level: Span
    limits: Span
    longest_m: float
    field: Span
    bias: Span
    white: Span
    wander: Span
    step: Span


SPANS = {
    Kind.TEMPERATURE: Spans(
        (-5, 36), (-50, 65), 10_000, (0.15, 1.5), (0.05, 1), (0.02, 0.4), (0.01, 0.3), (1, 6)
    ),
    Kind.PM25: Spans((5, 60), (0, 5000), 10_000, (0.1, 0.5), (0.2, 3), (0.3, 4), (0.1, 2.5), (0.3, 1.2)),
    Kind.NOISE: Spans((45, 70), (20, 135), 3000, (1, 5), (1, 6), (0.5, 5), (0.2, 3), (1, 8)),
}
"""PM2.5's field and step are shares of its level."""
SHARED_BURSTS = (Term(1, 100, 20, shape=20, smooth_in_time=True),)


@dataclass(frozen=True)
class Physics:
    kind: Kind
    level: float
    trend_per_s: float
    terms: tuple[Term, ...]
    wind: Wind
    log_normal: bool
    bias_sd: float
    gain_sd: float
    white_sd: float
    wander_sd: float
    wander_s: float
    error_follows_level: bool
    liveliness: Span
    """The largest ratio between sensors, and between gateways."""
    lively_field: bool
    """Whether liveliness scales the field as well as the sensor's own noise."""
    bursts_per_s: float
    burst_db: float
    burst_s: float
    shared_burst_db: float
    front: Front | None = None
    releases: tuple[Release, ...] = ()
    traffic: Traffic | None = None


def draw_physics(kind: Kind, wind: Wind, uneven: bool, rng: Generator) -> Physics:
    spans, pm25 = SPANS[kind], kind == Kind.PM25
    sd, bursts = log_uniform(rng, *spans.field), kind == Kind.NOISE and rng.random() < 0.6
    return Physics(
        kind=kind,
        level=log_uniform(rng, *spans.level) if pm25 else rng.uniform(*spans.level),
        trend_per_s=rng.normal(0, sd / 3600),
        terms=draw_terms(rng, sd, spans.longest_m),
        wind=Wind() if kind == Kind.NOISE and rng.random() < 0.8 else wind,
        log_normal=pm25 and rng.random() < 0.7,
        bias_sd=log_uniform(rng, *spans.bias),
        gain_sd=rng.uniform(0, 0.2) if rng.random() < 0.7 else 0,
        white_sd=log_uniform(rng, *spans.white),
        wander_sd=log_uniform(rng, *spans.wander) if rng.random() < 0.85 else 0,
        wander_s=log_uniform(rng, 4, 1200),
        error_follows_level=pm25 and rng.random() < 0.6,
        liveliness=(rng.uniform(1, 3), rng.uniform(1, 3)) if uneven else (1, 1),
        lively_field=rng.random() < 0.4,
        bursts_per_s=log_uniform(rng, 1 / 1200, 1 / 40) if bursts else 0,
        burst_db=rng.uniform(4, 12),
        burst_s=log_uniform(rng, 1.5, 15),
        shared_burst_db=rng.uniform(5, 15) if bursts and rng.random() < 0.5 else 0,
    )


class Readings:
    """One kind's sensors, a second at a time. Each call of `advance` goes on from the last."""

    def __init__(
        self,
        physics: Physics,
        places: np.ndarray,
        gateway: np.ndarray,
        streets: Streets | None,
        rng: Generator,
    ) -> None:
        self._streets = streets
        self._physics, self._places, self._rng, self._time_s = physics, places, rng, 0
        count, front, seeds = len(places), physics.front, rng.spawn(3)
        self._field = Field(physics.terms, physics.wind, places, seeds[0])
        self._behind = Field(front.terms, front.wind, places, seeds[1]) if front else None
        self._loud = Field(SHARED_BURSTS, Wind(), places, seeds[2]) if physics.shared_burst_db else None
        by_sensor, by_gateway = physics.liveliness
        self._lively = by_sensor ** rng.uniform(-0.5, 0.5, count)
        self._lively *= by_gateway ** rng.uniform(-0.5, 0.5, gateway.max() + 1)[gateway]
        self._bias = rng.normal(0, physics.bias_sd, count)
        self._gain = rng.lognormal(0, physics.gain_sd, count)
        self._wander, self._burst = rng.standard_normal(count), np.zeros(count)

    def advance(self, seconds: int) -> np.ndarray:
        """(seconds, sensors)"""
        physics, time_s = self._physics, self._time_s + np.arange(seconds)
        self._time_s += seconds
        air = self._air(time_s)
        if self._streets:
            air = self._streets.over(physics.kind, air, physics.level, time_s)
        errors = self._bias + np.array([self._own_noise() for _ in time_s])
        if physics.error_follows_level:
            errors *= np.sqrt(0.3 + 0.7 * air / 20)
        zero = 0 if physics.kind == Kind.PM25 else physics.level
        return np.clip(zero + self._gain * (air - zero) + errors, *SPANS[physics.kind].limits)

    def _air(self, time_s: np.ndarray) -> np.ndarray:
        physics, front = self._physics, self._physics.front
        change, shift = self._field.advance(len(time_s)), physics.trend_per_s * time_s[:, None]
        if front:
            passed = front.passed(self._places, time_s)
            turn = np.pi / 2 * passed
            change = np.cos(turn) * change + np.sin(turn) * self._behind.advance(len(time_s))
            shift = shift + front.step * passed
        if self._loud:
            change += physics.shared_burst_db * np.maximum(self._loud.advance(len(time_s)) - 1.8, 0)
        if physics.lively_field:
            change *= self._lively
        if physics.kind == Kind.PM25:
            air = physics.level * (np.exp(change) if physics.log_normal else np.maximum(1 + change, 0))
            air = air * np.exp(shift)
        else:
            air = physics.level + change + shift
        return air + sum(release.added(self._places, time_s) for release in physics.releases)

    def _own_noise(self) -> np.ndarray:
        physics, rng, count = self._physics, self._rng, len(self._places)
        keep, (white, kick) = np.exp(-1 / physics.wander_s), rng.standard_normal((2, count), np.float32)
        self._wander = keep * self._wander + np.sqrt(1 - keep**2) * kick
        if physics.bursts_per_s:
            struck = np.flatnonzero(rng.random(count) < physics.bursts_per_s * self._lively)
            self._burst = np.maximum(self._burst * np.exp(-1 / physics.burst_s), 1e-9)
            self._burst[struck] += rng.gamma(2, physics.burst_db / 2, len(struck))
        return self._lively * (physics.white_sd * white + physics.wander_sd * self._wander) + self._burst
