"""Draws a city: where its gateways stand, which sensors each serves, and its districts."""

from dataclasses import dataclass, field

import numpy as np
from numpy.random import Generator
from scipy.spatial import KDTree

from benchmarks.accuracy.varied.draws import bearings, complex_normal, log_uniform
from vicinal.core.sensors.city import EARTH_RADIUS_M, City

MIDDLE_DEGREES = (48.0, 11.0)


@dataclass(frozen=True, eq=False)
class Town:
    city: City = field(repr=False)
    masts: np.ndarray = field(repr=False)
    places: np.ndarray = field(repr=False)
    spacing_m: float
    style: str
    street: np.ndarray | None = field(repr=False)
    """In a town of stretches: each gateway's street, and"""
    along_m: np.ndarray | None = field(repr=False)
    """how far along it each sensor stands."""


def draw_town(gateways: int, rng: Generator, stretches: bool = False) -> Town:
    """With `stretches`, each gateway serves one stretch of a street."""
    spacing_m = rng.uniform(200, 600)
    siting = rng.choice(["grid", "uneven"])
    service = rng.choice(["patches", "discs", "streets"])
    borders = rng.choice(["grid", "voronoi"])
    aligned = rng.random() < 0.5
    masts = (_grid if siting == "grid" else _uneven)(gateways, rng)

    usual = rng.uniform(20, 80)
    counts = np.clip(usual * (1 + rng.choice([0, 0.2, 0.5]) * rng.uniform(-1, 1, gateways)), 20, 80)
    gateway = np.repeat(np.arange(gateways), counts.astype(int))
    street = along_m = None
    if stretches:
        masts, places, street, along = _stretches(gateways, gateway, siting == "grid", rng)
        service, along_m = "stretches", along * spacing_m
    else:
        places = {"patches": _patches, "discs": _discs, "streets": _streets}[service](masts, gateway, rng)

    districts = max(2, round(gateways / log_uniform(rng, 5, 40)))
    district = (_boxes if borders == "grid" else _cells)(
        masts[gateway] if aligned else places, districts, rng
    )
    in_turn = np.arange(len(gateway)) % 3
    kind = in_turn if rng.random() < 0.6 else rng.choice(3, len(gateway), p=rng.dirichlet([20] * 3))

    masts, places = masts * spacing_m, places * spacing_m
    lat, lon = MIDDLE_DEGREES
    city = City.from_columns(
        [f"s{number:06}" for number in range(len(gateway))],
        [f"g{number:05}" for number in gateway],
        [f"d{number:04}" for number in district],
        kind,
        lat + np.degrees(places.imag / EARTH_RADIUS_M),
        lon + np.degrees(places.real / EARTH_RADIUS_M) / np.cos(np.radians(lat)),
    )
    style = f"{siting} gateways, {service}, {borders} districts" + (" of whole gateways" if aligned else "")
    return Town(city, masts, places, spacing_m, style, street, along_m)


def _grid(count: int, rng: Generator) -> np.ndarray:
    """Gateways, in units of their spacing, like every place below."""
    row, column = np.divmod(np.arange(count), round(np.sqrt(count * rng.uniform(1, 2))))
    masts = column + 1j * row + rng.choice([0, 0.1, 0.2]) * complex_normal(rng, count)
    return masts - masts.mean()


def _uneven(count: int, rng: Generator) -> np.ndarray:
    """A thinned finer grid, denser downtown."""
    sites = _grid(4 * count, rng) / 2 + 0.08 * complex_normal(rng, 4 * count)
    downtown = 0.15 * np.sqrt(count) * complex_normal(rng, 1)
    log_density = -rng.uniform(0, 4) * np.abs(sites - downtown) / np.sqrt(count)
    return sites[np.sort(np.argsort(log_density + rng.gumbel(size=len(sites)))[-count:])]


def _nearest(centres: np.ndarray, places: np.ndarray) -> np.ndarray:
    return KDTree(np.c_[centres.real, centres.imag]).query(np.c_[places.real, places.imag])[1]


def _in_disc(count: int, rng: Generator) -> np.ndarray:
    return np.sqrt(rng.random(count)) * bearings(rng, count)


def _patches(masts: np.ndarray, gateway: np.ndarray, rng: Generator) -> np.ndarray:
    """Every sensor is nearest to its own gateway."""
    places, astray = masts[gateway], np.arange(len(gateway))
    while len(astray):
        places[astray] = masts[gateway[astray]] + 0.8 * _in_disc(len(astray), rng)
        astray = astray[_nearest(masts, places[astray]) != gateway[astray]]
    return places


def _discs(masts: np.ndarray, gateway: np.ndarray, rng: Generator) -> np.ndarray:
    return masts[gateway] + rng.uniform(0.4, 1.1) * _in_disc(len(gateway), rng)


def _streets(masts: np.ndarray, gateway: np.ndarray, rng: Generator) -> np.ndarray:
    """Along one, two or three streets that meet at the gateway."""
    count, streets = len(gateway), rng.integers(1, 4)
    first = 1j ** rng.integers(2, size=len(masts)) if rng.random() < 0.5 else bearings(rng, len(masts))
    heading = first[gateway] * np.exp(1j * np.pi * rng.integers(streets, size=count) / streets)
    along = rng.uniform(0.4, 0.8) * rng.uniform(-1, 1, count)
    return masts[gateway] + heading * along + 0.015 * complex_normal(rng, count)


def _stretches(count: int, gateway: np.ndarray, square: bool, rng: Generator) -> tuple[np.ndarray, ...]:
    """Masts, places, each mast's street, and each place's distance along it.

    Streets of a few stretches each run both ways. Unless the plan is `square`, each is turned and bent.
    """
    length, run = log_uniform(rng, 0.7, 3.5), rng.integers(1, 2 + min(4, count // 20))
    street, turn = np.divmod(np.arange(count), run)
    streets = street[-1] + 1
    way, number = np.arange(streets) % 2, np.arange(streets) // 2
    columns = max(1, round(np.sqrt(count) / (run * length)))
    row, column = np.divmod(number, columns)
    middle = column * run * length + 2j / length * (row + rng.uniform(-0.25, 0.25, streets))
    middle = (middle - middle.mean()) * 1j**way
    heading = 1j**way * np.exp(1j * rng.normal(0, 0 if square else 0.5, streets))
    bend = rng.normal(0, 0 if square else 0.3 / (run * length), streets)

    def at(street: np.ndarray, along: np.ndarray) -> np.ndarray:
        off = along - run * length / 2
        return middle[street] + heading[street] * (off + 1j * bend[street] * off**2)

    along, bearing = (turn[gateway] + rng.random(len(gateway))) * length, bearings(rng)
    places = at(street[gateway], along) + rng.uniform(0.005, 0.03) * complex_normal(rng, len(gateway))
    return at(street, (turn + 0.5) * length) * bearing, places * bearing, street, along


def _boxes(places: np.ndarray, count: int, rng: Generator) -> np.ndarray:
    columns = int(rng.choice([np.floor, np.ceil])(np.sqrt(count)))
    rows = round(count / columns)
    column = ((places.real - places.real.min()) / (np.ptp(places.real) + 1e-6) * columns).astype(int)
    row = ((places.imag - places.imag.min()) / (np.ptp(places.imag) + 1e-6) * rows).astype(int)
    return row * columns + column


def _cells(places: np.ndarray, count: int, rng: Generator) -> np.ndarray:
    return _nearest(rng.choice(np.unique(places), count, replace=False), places)
