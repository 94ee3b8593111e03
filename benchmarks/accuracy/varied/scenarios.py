"""Puts outages and events on a drawn city. Print a scenario to see what its seed drew."""

import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np
from numpy.random import Generator

from benchmarks.accuracy.varied.draws import bearings, log_uniform
from benchmarks.accuracy.varied.events import Front, Release
from benchmarks.accuracy.varied.fields import Wind, draw_terms, draw_wind
from benchmarks.accuracy.varied.layout import Town, draw_town
from benchmarks.accuracy.varied.readings import SPANS, Physics, Readings, draw_physics
from benchmarks.accuracy.varied.traffic import Streets, draw_traffic
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage, Phase
from vicinal.recording.source import Frame, window_range

SCENARIOS = (
    "substation",
    "scattered",
    "front",
    "upwind",
    "inside",
    "blackout",
    "cold",
    "streets",
    "streets-hole",
)
START_S = 1_780_012_800
AFTER_S = 60
CHUNK_S = 60
GATEWAYS_MIN, MINUTES_MIN = 10, 3
PEAKS = {Kind.PM25: (20, 200), Kind.TEMPERATURE: (1, 5)}


@dataclass(frozen=True, eq=False)
class Scenario:
    town: Town
    physics: list[Physics]
    end_s: int
    outages: list[Outage] = field(repr=False)
    phases: list[Phase]
    key: int
    start_s: int = START_S

    @property
    def city(self) -> City:
        return self.town.city

    def windows(self, timing: Timing) -> Iterator[Frame]:
        """With a period over 1 s, each slot keeps its first second."""
        seconds, silence = self._seconds(), np.full(len(self.city), np.nan, np.float32)
        for window in window_range(self, timing):
            span = range(timing.start_s(window), timing.close_s(window))
            columns = [next(seconds) if self.start_s <= each < self.end_s else silence for each in span]
            truth = np.column_stack(columns[:: timing.period_s])
            yield Frame(window, truth, np.zeros(truth.shape, bool))

    def _seconds(self) -> Iterator[np.ndarray]:
        city, streams = self.city, []
        for physics in self.physics:
            mine, rng = (
                np.flatnonzero(city.kind == physics.kind),
                np.random.default_rng([self.key, physics.kind]),
            )
            seconds = self.end_s - self.start_s + CHUNK_S
            streets = physics.traffic and Streets(physics.traffic, self.town, mine, seconds, rng)
            readings = Readings(physics, self.town.places[mine], city.gateway[mine], streets, rng)
            streams.append((mine, readings))
        while True:
            chunk = np.empty((CHUNK_S, len(city)), np.float32)
            for mine, readings in streams:
                chunk[:, mine] = readings.advance(CHUNK_S)
            yield from chunk


class Hole(NamedTuple):
    gateways: np.ndarray
    places: np.ndarray
    start_s: int
    length_s: int

    def time_s(self, rng: Generator, low: float, high: float) -> float:
        """A moment between these shares of the outage."""
        return self.start_s + self.length_s * rng.uniform(low, high)


def build(name: str, gateways: int = 200, minutes: int = 30, seed: int = 0) -> Scenario:
    """The run ends a minute after its outage, which is brought forward and shortened to fit `minutes`."""
    if name not in SCENARIOS:
        raise InputError(f"the scenario must be one of {', '.join(SCENARIOS)}, not {name!r}")
    if gateways < GATEWAYS_MIN or minutes < MINUTES_MIN:
        raise InputError(f"a run needs at least {GATEWAYS_MIN} gateways and {MINUTES_MIN} minutes")
    layout, weather, plot = np.random.default_rng([seed, zlib.crc32(name.encode())]).spawn(3)
    town = draw_town(gateways, layout, stretches=name.startswith("streets"))
    hole = _hole(name, town, minutes, plot)
    if name == "upwind":
        from_town = np.angle(hole.places.mean() - town.places.mean()) + weather.uniform(-1, 1)
        wind = draw_wind(weather, np.exp(1j * from_town), calm_chance=0, least=1.5)
    else:
        wind = draw_wind(weather, bearings(weather))
    uneven = weather.random() < 0.5
    physics = [draw_physics(kind, wind, uneven, weather) for kind in Kind]
    if name.startswith("streets"):
        physics = [_in_streets(each, weather) for each in physics]
    if event := {"front": _front, "upwind": _upwind, "inside": _inside}.get(name):
        physics = event(physics, hole, wind, plot)
    dark = Phase("outage", START_S + hole.start_s, START_S + hole.start_s + hole.length_s)
    if name == "scattered":
        outages = _scattered(town.city, dark, plot)
    else:
        late = plot.random() < 0.7
        outages = [Outage("gateway", town.city.gateway_ids[each], *dark[1:], late) for each in hole.gateways]
    return Scenario(town, physics, dark.end_s + AFTER_S, outages, [dark], int(weather.integers(1 << 62)))


def _hole(name: str, town: Town, minutes: int, rng: Generator) -> Hole:
    spans_s = np.array(
        [rng.uniform(20, 130) if name == "cold" else rng.uniform(300, 1200), rng.uniform(300, 900)]
    )
    spans_s *= min(1, (60 * minutes - AFTER_S) / spans_s.sum())
    start_s, length_s = (max(20, int(each // 10 * 10)) for each in spans_s)
    turned = (town.masts - rng.choice(town.masts)) * bearings(rng)
    distance = np.hypot(turned.real, turned.imag * rng.choice([1, 1, 1.5, 2.5]))
    if name == "blackout" and rng.random() < 0.6:
        distance = turned.real
    if name == "streets":
        distance = rng.permutation(distance)
    share = 0.5 if name == "blackout" else rng.uniform(0.04, 0.12)
    gateways = np.argsort(distance)[: max(2, round(share * len(distance)))]
    return Hole(gateways, town.places[np.isin(town.city.gateway, gateways)], start_s, length_s)


def _scattered(city: City, dark: Phase, rng: Generator) -> list[Outage]:
    """Gateways and single sensors all over the city: dark throughout, for a part of the time, or flapping."""
    outages, ticks_s = [], np.arange(dark.start_s, dark.end_s + 1, 10)
    shares = {"gateway": rng.uniform(0.05, 0.25), "sensor": rng.choice([0, 0.01, 0.04])}
    manners = rng.dirichlet([1, 1, 0.5])
    for target, ids in (("gateway", city.gateway_ids), ("sensor", city.sensor_ids)):
        for each in rng.choice(ids, int(np.ceil(shares[target] * len(ids))), replace=False).tolist():
            spells = min(rng.choice([0, 1, 5], p=manners), len(ticks_s) // 2)
            edges_s = np.sort(rng.choice(ticks_s, 2 * spells, replace=False)) if spells else ticks_s[[0, -1]]
            late = target == "gateway" and rng.random() < 0.5
            outages += [Outage(target, each, *span, late) for span in edges_s.reshape(-1, 2).tolist()]
    return outages


def _in_streets(physics: Physics, rng: Generator) -> Physics:
    """Traffic makes most of the noise, so the field and the sensors' own errors make less."""
    physics = replace(physics, traffic=draw_traffic(physics.kind, rng))
    if physics.kind != Kind.NOISE:
        return physics
    calm = log_uniform(rng, 0.15, 0.8)
    return replace(
        physics,
        terms=tuple(replace(term, sd=calm * term.sd) for term in physics.terms),
        white_sd=calm * physics.white_sd,
        wander_sd=calm * physics.wander_sd,
        bursts_per_s=calm * physics.bursts_per_s,
    )


def _front(physics: list[Physics], hole: Hole, wind: Wind, rng: Generator) -> list[Physics]:
    bearing = bearings(rng)
    line = (
        complex(hole.places.mean()),
        hole.time_s(rng, 0.15, 0.75),
        complex(rng.uniform(3, 15) * bearing),
        log_uniform(rng, 200, 2500),
    )
    behind = draw_wind(rng, bearing, calm_chance=0.15, least=1.5)

    def crossed(before: Physics) -> Physics:
        if before.kind == Kind.NOISE and rng.random() < 0.4:
            return before
        spans, sd = SPANS[before.kind], np.linalg.norm([term.sd for term in before.terms])
        terms = draw_terms(
            rng, min(sd * log_uniform(rng, 0.7, 2.5), 1.3 * spans.field[1]), spans.longest_m / 2
        )
        step = float(rng.choice([-1, 1]) * log_uniform(rng, *spans.step))
        return replace(before, front=Front(*line, step, terms, behind if before.wind is wind else Wind()))

    return [crossed(each) for each in physics]


def _upwind(physics: list[Physics], hole: Hole, wind: Wind, rng: Generator) -> list[Physics]:
    """The source lies outside the hole, and the plume reaches the hole's edge early in the outage."""
    arrival_s, gap_m = hole.time_s(rng, 0, 0.4), rng.uniform(200, 1000)
    velocity, aim = complex(wind.at(arrival_s)), rng.choice(hole.places)
    speed = abs(velocity)
    edge_m = ((aim - hole.places) * speed / velocity).real.max()
    place = aim - (edge_m + gap_m) * velocity / speed
    kinds = [Kind.PM25] if rng.random() < 0.6 else list(PEAKS)
    shape = rng.choice(["plume", "plume", "puff"])
    origin = str(shape), complex(place), arrival_s - gap_m / speed
    return _released(physics, releases(kinds, origin, velocity, rng))


def _inside(physics: list[Physics], hole: Hole, wind: Wind, rng: Generator) -> list[Physics]:
    start_s, kinds = (
        hole.time_s(rng, 0.02, 0.6),
        [[Kind.PM25], [Kind.TEMPERATURE], list(PEAKS)][rng.integers(3)],
    )
    velocity, shape = drift_and_shape(wind.at(start_s), rng)
    origin = shape, complex(rng.choice(hole.places)), start_s
    return _released(physics, releases(kinds, origin, velocity, rng))


def drift_and_shape(wind_m_s: complex, rng: Generator) -> tuple[complex, str]:
    velocity = complex(wind_m_s or rng.uniform(0.3, 1.5) * bearings(rng))
    return velocity, str(rng.choice(["blob", "plume", "puff"], p=[0.45, 0.4, 0.15]))


def releases(
    kinds: list[Kind], origin: tuple[str, complex, float], velocity: complex, rng: Generator
) -> dict[Kind, Release]:
    course = (*origin, log_uniform(rng, 30, 300), rng.uniform(100, 600), velocity, rng.uniform(0.03, 0.2))
    return {kind: Release(*course, log_uniform(rng, *PEAKS[kind])) for kind in kinds}


def _released(physics: list[Physics], found: dict[Kind, Release]) -> list[Physics]:
    return [replace(each, releases=(found[each.kind],)) if each.kind in found else each for each in physics]
