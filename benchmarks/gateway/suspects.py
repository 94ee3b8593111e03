"""How many faulty sensor-windows a gateway flags, and how many sound ones."""

from collections import Counter
from dataclasses import replace

import numpy as np

from vicinal.core.quantities.kinds import Kind, Kinds
from vicinal.core.reports.report import decode_report
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.synth.scenarios import build
from vicinal.synth.world import World


def main():
    timing = Timing()
    for name in ("faulty", "calm", "front", "upwind", "inside", "smoke"):
        scenario, tally = build(name, 100, 15, seed=101), Counter()
        city, world = scenario.city, scenario.world
        sound = replace(scenario, world=World(city, 101)) if world.faults else scenario
        stuck = np.isin(np.arange(len(city)), [f.sensor for f in world.faults if f.stuck_at is not None])
        closers = [Aggregator(city.roster(g), timing, Kinds()) for g in range(len(city.members))]
        for frame, right in zip(scenario.windows(timing), sound.windows(timing), strict=True):
            flagged, wrong = np.zeros(len(city), bool), (frame.truth != right.truth).any(axis=1)
            for closer, rows in zip(closers, city.members, strict=True):
                report = decode_report(closer.close(frame.window, frame.truth[rows]))
                flagged[rows[np.frombuffer(report.suspects, "<u2")]] = True
            for state, rows in (("stuck", wrong & stuck), ("spiking", wrong & ~stuck), ("sound", ~wrong)):
                for kind in Kind:
                    tally[state, kind.label, "all"] += (rows & (city.kind == kind)).sum()
                    tally[state, kind.label, "flagged"] += (rows & flagged & (city.kind == kind)).sum()
        for (state, label, part), count in tally.items():
            if part == "all" and count:
                print(f"{name:7}{state:8}{label:12}{tally[state, label, 'flagged']} of {count} flagged")


if __name__ == "__main__":
    main()
