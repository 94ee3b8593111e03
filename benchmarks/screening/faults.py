"""Ways in which sensors lie, laid over the window means of a synthetic city."""

from collections.abc import Callable

import numpy as np

from vicinal.core.sensors.city import City

OFFSET = (6.0, 60.0, 20.0)
"""A plain fault's size, for temperature, PM2.5 and noise."""
CEILING, FLOOR, SENTINEL = (60.0, 999.9, 130.0), (0.0, 0.6, 30.0), (-40.0, 6553.5, 0.0)

Lie = Callable[[np.ndarray, int, np.random.Generator], np.ndarray]
"""From the true means (windows, sensors) and the kind, to the false ones."""


def _ramp(true: np.ndarray) -> np.ndarray:
    return np.linspace(0, 2, len(true))[:, None]


LIES: dict[str, Lie] = {
    "frozen": lambda true, kind, rng: true[:1] + 0 * true,
    "ceiling": lambda true, kind, rng: CEILING[kind] + 0 * true,
    "sentinel": lambda true, kind, rng: SENTINEL[kind] + 0 * true,
    "blocked": lambda true, kind, rng: FLOOR[kind] + rng.uniform(-0.2, 0.2, true.shape),
    "offset": lambda true, kind, rng: true + OFFSET[kind] * rng.uniform(0.7, 2),
    "drift": lambda true, kind, rng: true + OFFSET[kind] * _ramp(true),
    "gain": lambda true, kind, rng: true * (1.4, 6.0, 1.4)[kind],
    "noisy": lambda true, kind, rng: true + np.abs(rng.normal(0, 1.5 * OFFSET[kind], true.shape)),
}
EXTENTS = ("sensor", "gateway", "patch")


def inject(city: City, means: np.ndarray, rng: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
    """The means as read, and for each the number of its lie and extent, or -1 where it is true."""
    read, which = means.copy(), np.full(means.shape, -1)
    for kind in range(3):
        sensors = np.flatnonzero(city.kind == kind)
        for number, lie in enumerate(LIES.values()):
            for place, extent in enumerate(EXTENTS):
                for middle in rng.choice(sensors, 5 if extent == "sensor" else 1):
                    near = sensors[np.argsort(np.hypot(*(city.xy_m[sensors] - city.xy_m[middle]).T))]
                    chosen = {"sensor": near[:1], "patch": near[: rng.integers(3, 12)]}.get(
                        extent, sensors[city.gateway[sensors] == city.gateway[middle]]
                    )
                    chosen = chosen[which[-1, chosen] < 0]
                    start = 0 if rng.random() < 0.3 else rng.integers(len(means) * 2 // 3)
                    read[start:, chosen] = lie(means[start:, chosen], kind, rng)
                    which[start:, chosen] = number * len(EXTENTS) + place
    return read, which
