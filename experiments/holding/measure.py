"""Puts three rules for holding back exact results into the real gateway core, and counts what each does.

python -m experiments.holding.measure
"""

import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np

from tests.gateway.test_completeness import START, Street
from vicinal.gateway.windowing.open_windows import OpenWindows

WINDOWS, HOLD_S, MEMORY_S, OFF_BEAT_MS = 1000, 60, 600, 200
RULES = "none", "off its beat", "lately delayed", "always"


def streams(rng):
    """By name: the stamps of one sensor, and the delay of each."""
    ticks = np.arange(10 * WINDOWS) + 0.45
    strays = np.sort(
        [
            *ticks,
            *rng.choice(ticks[:-1], len(ticks) // 50, replace=False)
            + rng.uniform(0.15, 0.85, len(ticks) // 50),
        ]
    )

    def delayed(stamps, longest_s):
        return stamps, np.where(rng.random(len(stamps)) < 0.04, rng.uniform(1, longest_s, len(stamps)), 0.01)

    return {
        "Steady": (ticks, 0.01),
        "Jitter of 150 ms": (ticks + rng.uniform(-0.15, 0.15, len(ticks)), 0.01),
        "Dated by arrival, 2% held up for 0.4 s": (ticks + 0.4 * (rng.random(len(ticks)) < 0.02), 0.01),
        "Steady, 4% delayed up to 50 s": delayed(ticks, 50),
        "2% strays, 4% delayed up to 50 s": delayed(strays, 50),
        "2% strays, 4% delayed up to 10 minutes": delayed(strays, 600),
    }


class Holding(Street):
    def __init__(self, path, rule):
        self.rule, self.held, self.late_s, self.first = rule, set(), -np.inf, {}
        super().__init__(path)

    def holds(self, windows, window, covered, now_s):
        if not covered[self.row] or now_s >= self.timing.close_s(window) + HOLD_S:
            return False
        sheet = windows.buffer.sheets[window]
        if sheet.final is not None and sheet.final[self.row]:
            return False
        gaps = np.diff([stamp for stamp, _ in sheet.readings(self.row)])
        return {
            "off its beat": np.abs(gaps - 1000).max() > OFF_BEAT_MS,
            "lately delayed": self.now_s < self.late_s + MEMORY_S,
            "always": True,
        }.get(self.rule, False)

    def _run_to(self, time_s):
        super()._run_to(time_s)
        [buffer] = (each.buffer for each in self.core.lists)
        if 1 < buffer.arrivals.latest_lag_s[self.row] < np.inf:
            self.late_s = time_s
        for window in [each for each in self.held if self.timing.close_s(each) + HOLD_S <= START + time_s]:
            self.held.remove(window)
            buffer.sheets[window] = buffer._sheet(window)
            buffer.changed.setdefault(window, START + time_s)

    def deliver(self, entries):
        super().deliver(entries)
        for window in (entry.window - START // 10 for entry in entries):
            self.first.setdefault(window, window in self.exact)


def measure(stamps, delays_s, rule):
    """The shares of windows that are exact and wrong, and whose first version is not exact."""
    values, lacking = np.random.default_rng(1).uniform(10, 90, len(stamps)), OpenWindows._lacking

    def holding(windows, window, covered, now_s):
        found = lacking(windows, window, covered, now_s)
        if street.holds(windows, window, covered, now_s):
            street.held.add(window)
            return {street.row: 1} | found
        return found

    with tempfile.TemporaryDirectory() as folder, patch.object(OpenWindows, "_lacking", holding):
        street = Holding(Path(folder), rule)
        end_s = 10 * WINDOWS + 700
        street.play(zip(stamps + delays_s, stamps, values, strict=True), end_s - 10)
        street._run_to(end_s)
    means = np.bincount((stamps // 10).astype(int), values) / np.bincount((stamps // 10).astype(int))
    wrong = sum(abs(mean - means[window]) > 1e-3 for window, mean in street.exact.items())
    return wrong / WINDOWS, sum(not street.first[window] for window in range(WINDOWS)) / WINDOWS


if __name__ == "__main__":
    print("| Stream |", " | ".join(RULES), "|")
    for name, stream in streams(np.random.default_rng(0)).items():
        cells = ("{:.1%}, {:.0%}".format(*measure(*stream, rule)) for rule in RULES)
        print(f"| {name} |", " | ".join(cells), "|", flush=True)
