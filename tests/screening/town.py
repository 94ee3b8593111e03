"""A town of one kind, whose window means are sent to a real publisher as ready-made reports."""

import msgspec
import numpy as np

from vicinal.core.quantities.kinds import DEFAULT_KINDS, KindSettings
from vicinal.core.reports.report import FORMAT, Report
from vicinal.core.sensors.city import City
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.publisher.publisher import Publisher
from vicinal.results import codec
from vicinal.results.block import Cause

START = 1_000_000


class Town:
    """Gateways on a grid of 290 m, in a western and an eastern district."""

    def __init__(self, kind="pm25", side=6, each=12, seed=0, timing=None, kinds=DEFAULT_KINDS, scatter=1.0):
        self.rng, self.spec = np.random.default_rng(seed), kinds.named(kind)
        self.gateway = gateway = np.repeat(np.arange(side * side), each)
        offsets = scatter * self.rng.random((2, len(gateway)))
        self.x, self.y = (np.array(np.divmod(gateway, side)) + offsets) * 290
        self.district = (gateway // side >= (side + 1) // 2).astype(int)
        city = City.from_columns(
            [f"s{i:04}" for i in range(len(gateway))],
            [f"g{g:03}" for g in gateway],
            [f"d{d}" for d in self.district],
            np.full(len(gateway), self.spec.code),
            47 + self.y / 111_200,
            15 + self.x / 75_800,
        )
        self.layout = Layout(city, len(city), timing or Timing(), kinds)
        self.digests = [city.roster(g).digest() for g in range(side * side)]
        self.publisher, self.window = Publisher(self.layout, []), START
        self._bias = self.rng.normal(size=len(gateway))

    def air(self, level=12.0, spread=0.5):
        return level + spread * (self._bias + 0.5 * self.rng.normal(size=len(self.x)))

    def from_point(self, x=800, y=800):
        return np.hypot(self.x - x, self.y - y)

    def reports(self, values, window):
        """Every sensor is exact, or silent if NaN."""
        bodies = []
        for g, members in enumerate(self.layout.city.members):
            means = values[members].astype("<f4")
            counts = (np.isfinite(means) * self.layout.timing.readings).astype("<u2").tobytes()
            leqs = means.tobytes() * self.spec.has_leq
            report = Report(FORMAT, f"g{g:03}", window, self.digests[g], counts, means.tobytes(), leqs)
            bodies += [msgspec.msgpack.encode(report)] * bool(np.isfinite(means).any())
        return bodies

    def publish(self, values, learn=False):
        """The next window's block. Without `learn`, its district's other sensors bound a suspect."""
        self.window += 1
        reports = self.reports(values, self.window)
        block = self.commit(self.publisher.build(self.window, None, reports, [], overloaded=not learn))
        if learn:
            self.publisher.learn()
        return block

    def revise(self, block, values):
        window = block.summary.window
        return self.commit(
            self.publisher.build(window, codec.encode(block), self.reports(values, window), [])
        )

    def commit(self, encoded):
        block = codec.decode(*encoded)
        self.publisher.absorb(block.summary.window, *encoded, [])
        assert not any(self.publisher.errors.values())
        return block

    def run(self, windows, make, learn=False):
        return [self.publish(make(), learn) for _ in range(windows)][-1]


def causes(block):
    suspects = block.summary.suspects
    return dict(zip(suspects.row.tolist(), map(Cause, suspects.cause.tolist()), strict=True))


KINDS = DEFAULT_KINDS.changed({"co2": KindSettings(unit="ppm", range=(0, 10_000))})
