"""Which runs the widths are fitted on. Their seeds lie below those of any published figure."""

import numpy as np

from benchmarks.accuracy import cases

FIRST_SEED = 1000
GATEWAYS = (8, 16, 30, 60, 60, 60, 100, 100, 100, 100, 200, 200, 200, 400, 800)
MINUTES = (10, 20, 30, 30, 30)
SCENARIOS = (
    *cases.SCENARIOS["synth"],
    *("inside", "inside", "upwind", "front"),
    *(f"varied-{name}" for name in cases.SCENARIOS["varied"]),
    "varied-inside",
)
"""Those that decide the widths come more than once. The fit weighs every scenario of a generator alike."""
GATEWAYS_MAX = cases.GATEWAYS_MAX | {"blackout": 200, "varied-blackout": 200, "varied-scattered": 200}


def names(rounds: int) -> list[str]:
    """As `benchmarks.estimator.runs.load` takes them."""
    random, found = np.random.default_rng(0), []
    for scenario in SCENARIOS * rounds:
        gateways = min(random.choice(GATEWAYS), GATEWAYS_MAX.get(scenario, 800))
        minutes = cases.MINUTES.get(scenario, random.choice(MINUTES))
        if scenario.startswith("varied-"):
            gateways, minutes = max(gateways, 16), 30
        found.append(f"{scenario}:{FIRST_SEED + len(found)}:{gateways}:{minutes}")
    return found
