"""A small source held in memory, with an outage of each sort."""

from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa

from tests.publisher.town import LEVELS, KnownErrors, make_layout
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage, Phase
from vicinal.recording.source import Frame, window_range
from vicinal.replay.output import result_tables
from vicinal.replay.run import Replay

START_S = 1_750_000_000
TIMING = Timing()


@dataclass
class Memory:
    city: City
    truth: np.ndarray
    """(sensors, seconds)"""
    outages: list[Outage]
    phases: list[Phase] = field(default_factory=list)
    start_s: int = START_S

    @property
    def end_s(self):
        return self.start_s + self.truth.shape[1]

    def windows(self, timing):
        for number, window in enumerate(window_range(self, timing)):
            truth = self.truth[:, number * timing.readings : (number + 1) * timing.readings]
            yield Frame(window, truth.copy(), np.zeros(truth.shape, bool))


def make_source(seconds=100):
    city = make_layout().city
    noise = np.random.default_rng(0).normal(size=(len(city), seconds))
    outages = [
        Outage("gateway", "g000", START_S + 20, START_S + 65, True),
        Outage("gateway", "g001", START_S + 70, START_S + 9000, True),
        Outage("gateway", "g004", START_S + 30, START_S + 60, False),
        Outage("sensor", city.sensor_ids[20], START_S + 10, START_S + 45, True),
    ]
    truth = (LEVELS[city.kind, None] + noise).astype(np.float32)
    return Memory(city, truth, outages, [Phase("early", START_S, START_S + 40)])


def replay_with_known_errors(source, **options):
    replay = Replay(source, TIMING, **options)
    for publisher in replay.publishers:
        publisher.estimator = KnownErrors(publisher.layout)
        publisher.learn = lambda: None
    return replay


def replayed(source, confidence=0.95, **options):
    replay = replay_with_known_errors(source, **options)
    return pa.concat_tables(result_tables(replay.layouts, replay, confidence)).to_pylist()
