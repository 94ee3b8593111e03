"""Coverage in towns that measure only the noise of streets, with few sensors to a gateway.

python -m benchmarks.accuracy.streets FOLDER [--rounds 4] [--seed 17000]

These are the streets of `varied` and `heldout`, thinned. Traffic is all that happens in them.
"""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from benchmarks.accuracy import batch, unseen
from benchmarks.accuracy.cases import BUILDERS
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.source import Frame, Source

SCENARIOS = (("varied", "streets"), ("varied", "streets-hole"), ("heldout", "substation"))
GATEWAYS, EACH, MINUTES = (16, 60), (1, 3), 20


@dataclass(frozen=True)
class Thinned:
    source: Source
    kept: np.ndarray

    def __getattr__(self, name: str) -> object:
        return getattr(self.source, name)

    @cached_property
    def city(self) -> City:
        return self.source.city.take(self.kept)

    @property
    def outages(self) -> list:
        return [each for each in self.source.outages if each.id in self.city.gateway_index]

    def windows(self, timing: Timing) -> Iterator[Frame]:
        for frame in self.source.windows(timing):
            yield Frame(frame.window, frame.truth[self.kept], frame.dropped[self.kept])


def record(path: Path, generator: str, scenario: str, gateways: int, each: int, seed: int) -> None:
    source, rng = BUILDERS[generator](scenario, gateways, MINUTES, seed), np.random.default_rng(seed)
    city = source.city
    kept = [rng.permutation(own[city.kind[own] == Kind.NOISE])[:each] for own in city.members]
    unseen.score(path, Thinned(source, np.sort(np.concatenate(kept))))


if __name__ == "__main__":
    arguments = batch.parser(__doc__, rounds=4, seed=17_000).parse_args()
    scenarios = [(*names, *size) for names in SCENARIOS for size in itertools.product(GATEWAYS, EACH)]
    batch.run_missing(record, scenarios, ".json", arguments)
    unseen.report(arguments.folder)
