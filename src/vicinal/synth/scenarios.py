"""The named scenarios."""

import cmath
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kind
from vicinal.recording.periods import Outage, Phase
from vicinal.synth.city import make_city
from vicinal.synth.gaussian import GaussianWorld
from vicinal.synth.noise import key_of
from vicinal.synth.patterns import Air
from vicinal.synth.scenario import Scenario
from vicinal.synth.stage import Stage
from vicinal.synth.weather import Fault, Front, Release, Spell
from vicinal.synth.world import World, prevailing_air

__all__ = ["SCENARIOS", "Scenario", "build"]

FIRST_DAY_S = 1_750_032_000  # 16 June 2025
MINUTES_MAX = 366 * 24 * 60
DARK_FROM, DARK_UNTIL = 0.5, 0.9


class Script(NamedTuple):
    world: World
    outages: list[Outage]
    phases: list[Phase]
    lossy_from_s: float | None = None


def _substation(
    stage: Stage, world: World | None = None, start: float = DARK_FROM, end: float = DARK_UNTIL
) -> Script:
    """7.5% of the gateways, all adjacent, go dark."""
    phases = stage.phases(warmup=0, outage=start, recovery=end)
    return Script(world or World(stage.city, stage.seed), stage.silence(stage.hole, start, end), phases)


def _calm(stage: Stage) -> Script:
    """Ordinary weather, and nothing fails."""
    return Script(World(stage.city, stage.seed), [], stage.phases(warmup=0, calm=DARK_FROM))


def _scattered(stage: Stage) -> Script:
    """5% of the gateways, all over the city, go dark."""
    gateways = stage.rng.choice(len(stage.masts), max(1, len(stage.masts) // 20), replace=False)
    return _substation(stage)._replace(outages=stage.silence(gateways, DARK_FROM, DARK_UNTIL))


def _front(stage: Stage) -> Script:
    """A front crosses the dark area, and changes the levels, the wind and the size of the eddies."""
    rng, ahead = stage.rng, prevailing_air(stage.seed)
    heading = cmath.phase(ahead.wind_m_s) + rng.choice([-1, 1]) * rng.uniform(1.0, 2.6)
    behind = Air(
        key_of(stage.seed, "behind"),
        cmath.rect(rng.uniform(4, 7), heading),
        eddy_scale=rng.choice([0.4, 0.5, 2.0]),
        stretch=rng.uniform(2, 3),
        gustiness=rng.uniform(1.3, 2),
    )
    front = Front(
        stage.hole_centre,
        stage.at_s(rng.uniform(0.62, 0.72)),
        cmath.rect(rng.uniform(7, 12), heading),
        rng.uniform(600, 1600),
        behind,
        warming_c=rng.uniform(3, 7) * rng.choice([-1, -1, 1]),
        smoke_factor=rng.uniform(2, 4) ** rng.choice([-1, 1]),
        louder_db=rng.uniform(3, 7),
    )
    return _substation(stage, World(stage.city, stage.seed, front=front))


def _radio(stage: Stage) -> Script:
    """Readings are lost in bursts all over the city, and a tenth of the gateways flap."""
    rng, outages = stage.rng, []
    for gateway in rng.choice(len(stage.masts), max(1, len(stage.masts) // 10), replace=False).tolist():
        down_s = stage.at_s(DARK_FROM) + int(rng.integers(30))
        while down_s < stage.end_s:
            up_s = min(down_s + 3 + int(rng.lognormal(3.2, 0.9)), stage.end_s)
            outages.append(
                Outage("gateway", stage.city.gateway_ids[gateway], down_s, up_s, rng.random() < 0.5)
            )
            down_s = up_s + 5 + int(rng.exponential(60))
    phases = stage.phases(warmup=0, loss=0.3, flapping=DARK_FROM)
    return Script(World(stage.city, stage.seed), outages, phases, stage.at_s(0.3))


def _blackout(stage: Stage) -> Script:
    """Half the city, and the remote district, are dark for most of the run."""
    toward = stage.masts[stage.remote].mean() if stage.remote.any() else stage.masts[0] - stage.masts.mean()
    side = (stage.masts * np.conj(toward)).real
    dark = np.argsort(-side)[: len(side) // 2]
    return _substation(stage, start=0.35, end=0.95)._replace(outages=stage.silence(dark, 0.35, 0.95))


def releases(rng: np.random.Generator, origin: complex, start_s: float, end_s: float) -> list[Release]:
    """The smoke and the heat of a fire of random size."""
    return [
        Release(Kind.PM25, origin, start_s, end_s, rng.uniform(60, 250), rng.uniform(120, 300)),
        Release(Kind.TEMPERATURE, origin, start_s, end_s, rng.uniform(2, 5), rng.uniform(200, 400)),
    ]


def _fire(stage: Stage, origin: complex, start_s: float) -> Script:
    sources = releases(stage.rng, origin, start_s, stage.at_s(0.85))
    return _substation(stage, World(stage.city, stage.seed, sources=sources))


def _upwind(stage: Stage) -> Script:
    """Smoke and heat start just upwind of the dark area, and blow into it."""
    wind = prevailing_air(stage.seed).wind_m_s
    gap_m = stage.rng.uniform(100, 300)
    origin = stage.hole_centre - wind / abs(wind) * (stage.hole_radius_m + gap_m)
    return _fire(stage, origin, stage.at_s(DARK_FROM + 0.05) - gap_m / abs(wind))


def _inside(stage: Stage) -> Script:
    """Smoke and heat start in the middle of the dark area, where no live sensor is."""
    return _fire(stage, stage.hole_centre, stage.at_s(stage.rng.uniform(0.55, 0.65)))


def _faulty(stage: Stage) -> Script:
    """A tenth of the live sensors around the dark area stick or spike, from about when it goes dark."""
    city, rng = stage.city, stage.rng
    dark = np.isin(city.gateway, stage.hole)
    live = np.flatnonzero(~dark)
    rim = live[np.argsort(np.abs(stage.places[live] - stage.hole_centre))[: dark.sum()]]
    healthy, faults = World(city, stage.seed), []
    for rank, sensor in enumerate(rng.choice(rim, max(6, len(rim) // 10), replace=False).tolist()):
        start_s, kind = stage.at_s(rng.uniform(0.4, 0.7)) + int(rng.integers(10)), int(city.kind[sensor])
        last = float(healthy.readings(np.array([sensor]), start_s, 1)[0, 0])
        stuck_at = (last, (60.0, 999.9, 130.0)[kind], None)[rank % 3]
        faults.append(Fault(sensor, start_s, stage.end_s, stuck_at, spike=(25.0, 800.0, 45.0)[kind]))
    return _substation(stage, World(city, stage.seed, faults=faults))


def _cold(stage: Stage) -> Script:
    """The substation fails 30 seconds after the first reading."""
    return _substation(stage, start=min(DARK_FROM, 30 / (stage.end_s - stage.start_s)))


def _long(stage: Stage) -> Script:
    """The substation is out for hours."""
    return _substation(stage, start=0.15, end=0.95)


def _unseen(stage: Stage) -> Script:
    """The substation fails, and 1% of the sensors and one whole gateway have never reported."""
    city, script = stage.city, _substation(stage)
    sensors = stage.rng.choice(len(city), max(3, len(city) // 100), replace=False).tolist()
    gateway = stage.rng.choice(np.setdiff1d(np.flatnonzero(~stage.remote), stage.hole))
    never = [("sensor", city.sensor_ids[i]) for i in sensors] + [("gateway", city.gateway_ids[gateway])]
    script.outages.extend(Outage(*who, stage.start_s, stage.end_s, False) for who in never)
    return script


def _spell(stage: Stage, kind: Kind, level: float, unevenness: float) -> Script:
    """A spell that lifts the city's mean to about `level` in the middle of a substation outage."""
    sample = np.flatnonzero(stage.city.kind == kind)
    sample = sample[:: max(1, len(sample) // 500)]
    usual = float(World(stage.city, stage.seed).readings(sample, stage.at_s(0.65), 1).mean())
    spell = Spell(kind, stage.at_s(0.3), stage.end_s, level - usual, unevenness)
    return _substation(stage, World(stage.city, stage.seed, sources=[spell]), start=0.35)


def _heat(stage: Stage) -> Script:
    """Heat builds to about 40 °C during a substation outage, more in some districts than in others."""
    return _spell(stage, Kind.TEMPERATURE, stage.rng.uniform(38.5, 41.5), 1.5)


def _smoke(stage: Stage) -> Script:
    """Wildfire smoke builds to 50–90 µg/m³ during a substation outage, unevenly."""
    return _spell(stage, Kind.PM25, stage.rng.uniform(50, 90), 15)


def _gaussian(stage: Stage) -> Script:
    """The substation fails in a purely Gaussian field, whose covariance is known."""
    return _substation(stage, GaussianWorld(stage.city, stage.seed))


class Entry(NamedTuple):
    script: Callable[[Stage], Script]
    minutes: int = 30
    hour: int | None = None  # of the start, in UTC; otherwise the seed picks it


SCENARIOS = {
    "calm": Entry(_calm),
    "substation": Entry(_substation),
    "front": Entry(_front),
    "scattered": Entry(_scattered),
    "radio": Entry(_radio),
    "blackout": Entry(_blackout, 60),
    "upwind": Entry(_upwind),
    "inside": Entry(_inside),
    "faulty": Entry(_faulty),
    "cold": Entry(_cold),
    "long": Entry(_long, 240),
    "unseen": Entry(_unseen),
    "heat": Entry(_heat, 240, hour=12),
    "smoke": Entry(_smoke, 240),
    "gaussian": Entry(_gaussian),
}


def span_s(minutes: float, seed: int, start_s: int | None, hour: int | None = None) -> tuple[int, int]:
    """A run's start and end. With no `start_s` it starts at `hour`, or else at one that the seed picks."""
    if not 0.5 <= minutes <= MINUTES_MAX:
        raise InputError(f"a scenario lasts from half a minute to a year, not {minutes:g} minutes")
    if start_s is None:
        start_s = FIRST_DAY_S + 3600 * ((10 + 7 * seed) % 24 if hour is None else hour)
    return start_s, start_s + round(60 * minutes)


def build(
    name: str, gateways: int = 800, minutes: float | None = None, seed: int = 0, start_s: int | None = None
) -> Scenario:
    """Events are placed at shares of the run, so any length holds the whole story."""
    if name not in SCENARIOS:
        raise InputError(f"there is no scenario {name!r}; choose from {', '.join(SCENARIOS)}")
    entry = SCENARIOS[name]
    start_s, end_s = span_s(entry.minutes if minutes is None else minutes, seed, start_s, entry.hour)
    rng = np.random.default_rng(key_of(seed, "scenario"))
    script = entry.script(Stage(make_city(gateways, seed), seed, start_s, end_s, rng))
    return Scenario(name, script.world, start_s, end_s, script.outages, script.phases, script.lossy_from_s)
