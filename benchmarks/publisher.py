"""Times the publisher's own work on the full city, and measures its blocks.

Run with one BLAS thread: `python benchmarks/publisher.py`. The estimator's time is left out by giving
each timed call the estimates of an earlier one.
"""

import statistics
import time
from collections.abc import Callable

import numpy as np

from vicinal.core.quantities.kinds import Kinds
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.publisher.publisher import Publisher
from vicinal.replay.run import Replay
from vicinal.results import codec
from vicinal.synth.scenarios import build

GATEWAYS, DEAD, REPEATS = 800, 60, 15


def median_ms(work: Callable[[], object]) -> float:
    times = []
    for _ in range(REPEATS):
        start = time.perf_counter()
        work()
        times.append(time.perf_counter() - start)
    return 1000 * statistics.median(times)


def measure(name: str, publisher: Publisher, window: int, on_time: list[bytes], late: list[bytes]) -> None:
    estimator, kept = publisher.estimator, []
    estimate = estimator.estimate
    estimator.estimate = lambda *given: kept[0] if kept else kept.append(estimate(*given)) or kept[0]
    encoded = publisher.build(window, None, on_time, [])
    block, sensors = codec.decode(*encoded), publisher.layout.owned
    settled = publisher.build(window, encoded, late, [])
    times = {
        "build": lambda: publisher.build(window, None, on_time, []),
        "revise": lambda: publisher.build(window, encoded, late[:DEAD], []),
        "absorb": lambda: publisher.absorb(window, *encoded, []),
        "encode": lambda: codec.encode(block),
        "decode": lambda: codec.decode(*encoded),
        "one row": lambda: codec.decode_sensors(encoded[1], np.array([7])),
    }
    print(
        f"{name}: summary {len(encoded[0]):,} B, block {sum(map(len, encoded)) / sensors:.2f} B a sensor, "
        f"{sum(map(len, settled)) / sensors:.2f} once all is in; ms:",
        ", ".join(f"{label} {median_ms(work):.1f}" for label, work in times.items()),
    )
    estimator.estimate = estimate


def main() -> None:
    timing, scenario = Timing(), build("calm", GATEWAYS, minutes=6, seed=11)
    replay, city = Replay(scenario, timing), scenario.city
    window = max(publication.window for publication in replay) + 1
    publisher = replay.publishers[0]
    publisher.estimator.observe = lambda *_: None
    readings = scenario.world.readings(np.arange(len(city)), timing.start_s(window), timing.window_s)

    def reports(held: np.ndarray) -> list[bytes]:
        """From the middle of the city outwards."""
        order = np.argsort([np.hypot(*city.xy_m[members].mean(axis=0)) for members in city.members])
        closers = [
            (Aggregator(city.roster(g), timing, Kinds()), held[city.members[g]]) for g in order.tolist()
        ]
        return [body for closer, own in closers if (body := closer.close(window, own))]

    whole = reports(readings)
    lossy = reports(np.where(np.random.default_rng(0).random(readings.shape) < 0.1, np.nan, readings))
    measure("all exact", publisher, window, whole, whole)
    measure(f"{DEAD} gateways dead", publisher, window, whole[DEAD:], whole)
    measure("half the city dead", publisher, window, whole[GATEWAYS // 2 :], whole)
    measure("a tenth of readings lost", publisher, window, lossy, whole)
    measure("nothing known", publisher, window - 100_000, [], [])


if __name__ == "__main__":
    main()
