"""Lays out a synthetic city: gateways, their sensors, and districts."""

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.sensors.city import City
from vicinal.synth.noise import key_of, lattice
from vicinal.synth.streets import snap_to_street, to_degrees

GATEWAYS_MIN, GATEWAYS_MAX = 4, 250_000
SENSORS_MAX = 10_000_000
SENSORS_PER_GATEWAY, SENSORS_PER_GATEWAY_MAX = 50, 500
SENSORS_PER_DISTRICT = 1000
GATEWAY_AREA_M2 = 170_000.0
REMOTE_DISTRICT = "d-remote"
REMOTE_GAP_M = 5000.0
REMOTE_FROM_GATEWAYS = 16


def make_city(gateways: int, seed: int = 0, sensors_per_gateway: int = SENSORS_PER_GATEWAY) -> City:
    """A city of exactly so many sensors a gateway on average, whose area grows with its gateways.

    From 16 gateways up, 1% of them (1 to 8) serve `REMOTE_DISTRICT`, a village 5 km beyond the edge.
    """
    if not GATEWAYS_MIN <= gateways <= GATEWAYS_MAX:
        raise InputError(f"a synthetic city has {GATEWAYS_MIN} to {GATEWAYS_MAX:,} gateways, not {gateways}")
    if not 1 <= sensors_per_gateway <= SENSORS_PER_GATEWAY_MAX:
        raise InputError(f"a synthetic city has 1 to {SENSORS_PER_GATEWAY_MAX} sensors a gateway")
    if (sensors := gateways * sensors_per_gateway) > SENSORS_MAX:
        raise InputError(f"a synthetic city has at most {SENSORS_MAX:,} sensors, not {sensors:,}")
    rng = np.random.default_rng(key_of(seed, "city"))
    remote = int(np.clip(gateways // 100, 1, 8)) if gateways >= REMOTE_FROM_GATEWAYS else 0
    masts_m = _masts_m(gateways - remote, rng)
    if remote:
        bearing = rng.uniform(0, 2 * np.pi)
        direction = np.array([np.cos(bearing), np.sin(bearing)])
        village_m = _masts_m(remote, rng)
        gap_m = (masts_m @ direction).max() + REMOTE_GAP_M - (village_m @ direction).min()
        masts_m = np.vstack([masts_m, village_m + direction * gap_m])

    share = rng.uniform(0.5, 1.5, gateways)
    fewest = max(1, 2 * sensors_per_gateway // 5)
    counts = fewest + rng.multinomial((sensors_per_gateway - fewest) * gateways, share / share.sum())
    gateway = np.repeat(np.arange(gateways), counts)
    reach_m = np.clip(0.8 * KDTree(masts_m).query(masts_m, 4)[0][:, 1:].mean(axis=1), 120, 450)
    spot = np.sqrt(rng.random(len(gateway))) * np.exp(2j * np.pi * rng.random(len(gateway)))
    xy_m = masts_m[gateway] + reach_m[gateway, None] * np.column_stack([spot.real, spot.imag])
    xy_m = snap_to_street(xy_m) + rng.normal(0, 3, xy_m.shape)

    in_town = int(counts[: gateways - remote].sum())
    districts = _districts(
        xy_m[:in_town], max(2, round(gateways**0.5 / 1.5), sensors // SENSORS_PER_DISTRICT), fewest, rng
    )
    return City.from_columns(
        numbered_names("s", np.arange(len(gateway))),
        numbered_names("g", gateway),
        numbered_names("d", districts) + [REMOTE_DISTRICT] * (len(gateway) - in_town),
        np.arange(len(gateway)) % 3,
        *to_degrees(xy_m),
    )


def _masts_m(count: int, rng: np.random.Generator) -> Floats:
    """(count, 2): gateways on a jittered grid, kept more often downtown and in busy quarters."""
    radius_m = np.sqrt(count * GATEWAY_AREA_M2 / np.pi)
    step_m = np.sqrt(GATEWAY_AREA_M2 / 4)
    axis_m = np.arange(-1.4 * radius_m - step_m, 1.4 * radius_m + step_m, step_m)
    xy_m = np.stack(np.meshgrid(axis_m, axis_m), axis=-1).reshape(-1, 2)
    xy_m = xy_m + rng.uniform(-0.35, 0.35, xy_m.shape) * step_m
    quarters, outline = (int(key) for key in rng.integers(1 << 32, size=2))
    out = np.hypot(*xy_m.T) / radius_m * np.exp(0.12 * lattice(outline, *(xy_m.T / radius_m)))
    log_density = 0.6 * lattice(quarters, *(xy_m.T / 1600)) - 1.1 * out - 25 * np.maximum(out - 1, 0)
    chosen = np.sort(np.argsort(log_density + rng.gumbel(size=len(xy_m)))[-count:])
    return np.asarray(xy_m[chosen])


def _districts(xy_m: Floats, count: int, fewest: int, rng: np.random.Generator) -> Ints:
    """Cuts the sensors by straight borders into districts with log-normal sizes, of `fewest` or more."""
    district = np.empty(len(xy_m), np.int64)
    weight = np.exp(np.clip(rng.normal(0, 1, count), -2, 2))
    waiting = [(np.arange(len(xy_m)), 0, count)]
    while waiting:
        sensors, first, end = waiting.pop()
        if end - first == 1:
            district[sensors] = first
            continue
        middle = (first + end) // 2
        angle = np.pi / 2 * xy_m[sensors].std(axis=0).argmax() + rng.uniform(-0.4, 0.4)
        sensors = sensors[np.argsort(xy_m[sensors] @ (np.cos(angle), np.sin(angle)))]
        cut = round(len(sensors) * weight[first:middle].sum() / weight[first:end].sum())
        cut = int(np.clip(cut, fewest * (middle - first), len(sensors) - fewest * (end - middle)))
        waiting += [(sensors[:cut], first, middle), (sensors[cut:], middle, end)]
    return district


def numbered_names(prefix: str, numbers: Ints) -> list[str]:
    digits = max(2, len(str(numbers.max())))
    return [f"{prefix}{number:0{digits}}" for number in numbers.tolist()]
