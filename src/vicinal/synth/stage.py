"""The parts that scenarios are put together from."""

from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.sensors.city import City
from vicinal.recording.periods import Outage, Phase
from vicinal.synth.city import REMOTE_DISTRICT
from vicinal.synth.noise import key_of
from vicinal.synth.patterns import Points
from vicinal.synth.streets import to_metres

SUBSTATION_SHARE = 0.075
LATE_EVERY = 3


def adjacent_gateways(city: City, count: int | None = None, seed: int = 0) -> Ints:
    """The `count` gateways nearest to one that the seed picks, nearest first. The default is 7.5%."""
    masts, town = _masts(city), np.flatnonzero(~_remote(city))
    if count is None:
        count = max(1, round(SUBSTATION_SHARE * len(masts)))
    middle = town[key_of(seed, "substation") % len(town)]
    return np.argsort(np.abs(masts - masts[middle]))[:count]


def _masts(city: City) -> Points:
    """The middle of each gateway's sensors."""
    east, north = (np.bincount(city.gateway, axis) for axis in to_metres(city.lat, city.lon).T)
    return np.asarray((east + 1j * north) / np.bincount(city.gateway))


def _remote(city: City) -> Bools:
    """For each gateway, whether it serves the remote district."""
    return np.bincount(city.gateway, city.district == city.district_index.get(REMOTE_DISTRICT, -1)) > 0


@dataclass(frozen=True, eq=False)
class Stage:
    """A city and a stretch of time. Moments are given as shares of the run."""

    city: City
    seed: int
    start_s: int
    end_s: int
    rng: np.random.Generator

    def at_s(self, share: float) -> int:
        """The time at this share of the run, on a boundary of the 10-second windows."""
        if share in (0, 1):
            return self.end_s if share else self.start_s
        return round((self.start_s + share * (self.end_s - self.start_s)) / 10) * 10

    def phases(self, **begins: float) -> list[Phase]:
        """Phases that begin at these shares of the run. Each lasts until the next."""
        spans = pairwise(map(self.at_s, [*begins.values(), 1]))
        return [Phase(name, *span) for name, span in zip(begins, spans, strict=True) if span[0] < span[1]]

    @cached_property
    def places(self) -> Points:
        """Where each sensor is."""
        return np.asarray(to_metres(self.city.lat, self.city.lon) @ (1, 1j))

    @cached_property
    def masts(self) -> Points:
        return _masts(self.city)

    @cached_property
    def remote(self) -> Bools:
        return _remote(self.city)

    @cached_property
    def hole(self) -> Ints:
        """The gateways of one substation."""
        return adjacent_gateways(self.city, seed=self.seed)

    @cached_property
    def hole_centre(self) -> complex:
        return complex(self.masts[self.hole].mean())

    @cached_property
    def hole_radius_m(self) -> float:
        dark = np.isin(self.city.gateway, self.hole)
        return float(np.quantile(np.abs(self.places[dark] - self.hole_centre), 0.95))

    def silence(self, gateways: Ints, start: float, end: float) -> list[Outage]:
        """Every third gateway, from the first, runs on its battery and delivers late. The rest are dead."""
        span = self.at_s(start), self.at_s(end)
        return [
            Outage("gateway", self.city.gateway_ids[gateway], *span, late=rank % LATE_EVERY == 0)
            for rank, gateway in enumerate(gateways.tolist())
        ]
