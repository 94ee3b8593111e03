"""Which runs the widths are fitted on. Their seeds lie below those of any published figure."""

import numpy as np

from benchmarks.accuracy import cases

GATEWAYS = (8, 16, 30, 60, 60, 60, 100, 100, 100, 100, 200, 200, 200, 400, 800)
MINUTES = (10, 20, 30, 30, 30)
VARIED = [f"varied-{name}" for name in cases.SCENARIOS["varied"]]
STREETS = [name for name in VARIED if "streets" in name]
SERIES = {
    1000: (
        *cases.SCENARIOS["synth"],
        *("inside", "inside", "upwind", "front"),
        *(name for name in VARIED if name not in STREETS),
        "varied-inside",
    ),
    8000: tuple(STREETS),
}
"""By first seed. Those that decide the widths come more than once. The fit weighs every scenario alike."""
GATEWAYS_MAX = cases.GATEWAYS_MAX | dict.fromkeys(
    ["blackout", "varied-blackout", "varied-scattered", *STREETS], 200
)
EVENTFUL = "inside", "upwind", "front"
FIRES, FIRES_IF_LONG = 4, 2
FIRE = "fire-"
"""Begins the name of a run to which a fire was added."""


def names(rounds: int) -> list[str]:
    """As `benchmarks.estimator.runs.load` takes them."""
    found = []
    for first_seed, scenarios in SERIES.items():
        random = np.random.default_rng(first_seed - min(SERIES))
        for seed, scenario in enumerate(scenarios * rounds, first_seed):
            gateways = min(random.choice(GATEWAYS), GATEWAYS_MAX.get(scenario, 800))
            minutes = cases.MINUTES.get(scenario, random.choice(MINUTES))
            if scenario in VARIED:
                gateways, minutes = max(gateways, 16), 30
            found.append(f"{scenario}:{seed}:{gateways}:{minutes}")
    return found


def fires(name: str) -> int:
    """How many times the run is played again with a fire. Any kind of outage may have one."""
    scenario = name.split(":")[0]
    return 0 if scenario.endswith(EVENTFUL) else FIRES_IF_LONG if scenario in cases.MINUTES else FIRES
