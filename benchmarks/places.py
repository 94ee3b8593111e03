"""What 10,000 listed places add to the time and size of a 40,000-sensor window, in a substation outage.

Run with one BLAS thread: `python benchmarks/places.py`. The two replays take turns, window by window.
"""

import time

import numpy as np

from vicinal.core.sensors.places import Places
from vicinal.core.timing import Timing
from vicinal.replay.run import Replay
from vicinal.site.places import located
from vicinal.synth.scenarios import build

PLACES = 10_000


class Timed(Replay):
    """Notes the centre's time for each first block: building, encoding, absorbing and learning."""

    def _publish(self, frame, reports):
        began_s = time.process_time()
        (publication,) = super()._publish(frame, reports)
        self.took_ms = 1000 * (time.process_time() - began_s)
        yield publication


def main() -> None:
    scenario, rng = build("substation", 800, minutes=12, seed=11), np.random.default_rng(0)
    near = rng.choice(len(scenario.city), PLACES)
    lat, lon = (
        tuple(each[near] + rng.normal(0, 4e-4, PLACES)) for each in (scenario.city.lat, scenario.city.lon)
    )
    places = located(Places(tuple(map(str, range(PLACES))), lat, lon, (0,) * PLACES), scenario.city)
    replays, rows = (Timed(scenario, Timing()), Timed(scenario, Timing(), places=places)), []
    for pair in zip(*replays, strict=True):
        if pair[0].frame:
            outage = len(pair[0].block.summary.silent_gateways) > 0
            rows.append(
                (outage, *(each.took_ms for each in replays), *(len(each.detail) / 1000 for each in pair))
            )
    print(f"first window: {rows[0][1]:.0f} ms, {rows[0][2]:.0f} with places")
    print(f"most added later: {max(row[2] - row[1] for row in rows[1:]):.0f} ms")
    print("mean: {:.0f} ms, {:.0f} with places".format(*np.mean(rows[1:], axis=0)[1:3]))
    for outage in (False, True):
        ms, more_ms, kb, more_kb = np.median([row[1:] for row in rows if row[0] == outage], axis=0)
        print(f"{outage=}: {ms:.0f} ms and {kb:.0f} kB, with places {more_ms:.0f} ms and {more_kb:.0f} kB")


if __name__ == "__main__":
    main()
