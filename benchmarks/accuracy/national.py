"""The campaign's national networks: slow devices with offsets of their own, some of them never heard.

python -m benchmarks.accuracy.campaign RUNS --generator national
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from vicinal.core.sensors.traits import mean_periods_s
from vicinal.core.timing import Timing
from vicinal.recording.source import Frame
from vicinal.synth.country import Country, Network

SCENARIOS = {
    "usual": Network(),
    "between": Network(),
    "tails": Network(offset_c=0.5, log_gain=0.15, tail=2.5, never_heard=0.05),
    "unlike": Network(offset_c=1.3, log_gain=0.4, periods_s=(30, 120, 120, 600)),
    "strangers": Network(never_heard=0.25),
    "young": Network(never_heard=0.05),
    "means": Network(means=0.15),
    "rural": Network(size_m=(250e3, 200e3), rural=0.7, periods_s=(10, 60, 145)),
    "cut": Network(cut_off=0.075),
    "slow": Network(periods_s=(145, 145, 300, 900), offline=0.15),
}
"""`between` is also scored between a device's readings, on what it would have read."""
WINDOWS_S = 60, 300, 10
MINUTES = {10: 20, 60: 60, 300: 240}
YOUNG_WINDOWS = 10
ROUND_DEVICES = (1000, 300, 3000, 300, 3000, 1000, 3000, 1000, 300, 12_000)


class Omniscient(Country):
    """Its truth also has the readings that devices did not take, as if they had been lost."""

    def windows(self, timing: Timing) -> Iterator[Frame]:
        devices, samples = np.arange(self.network.devices), mean_periods_s(self.city.traits) == 0
        for frame in super().windows(timing):
            middle_s = np.full(len(devices), timing.start_s(frame.window) + timing.window_s / 2)
            untaken = np.isnan(frame.truth) & samples[:, None]
            truth = np.where(untaken, self.values(devices, middle_s).reshape(-1, 1), frame.truth)
            yield Frame(frame.window, truth, frame.dropped | untaken)


def minutes(scenario: str, window_s: int) -> int:
    return round(YOUNG_WINDOWS * window_s / 60) if scenario == "young" else MINUTES[window_s]


def build(scenario: str, devices: int, minutes: int, seed: int) -> Country:
    made = Omniscient if scenario == "between" else Country
    return made(replace(SCENARIOS[scenario], devices=devices), minutes, seed)
