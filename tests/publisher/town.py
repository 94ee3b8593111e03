"""A small cell, with reports made by the real gateway code and an estimator whose errors are known."""

import numpy as np

from vicinal.core.bounds.estimates import DistrictError, Estimates, Evidence, Reason
from vicinal.core.bounds.spread import NORMAL_CURVE
from vicinal.core.quantities.kinds import LEQ
from vicinal.core.sensors.city import City
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.publisher.publisher import Publisher
from vicinal.results import codec
from vicinal.results.table import ResultTable

WINDOW = 179_000_000
LEVELS = np.array([20.0, 12.0, 55.0, *[40.0] * 29])


def make_layout(gateways=6, each=9, districts=3, seed=0, halo=0):
    """Districts cut across gateways. The last `halo` sensors belong to another cell."""
    rng, size = np.random.default_rng(seed), gateways * each
    city = City.from_columns(
        [f"s{i:05}" for i in rng.permutation(size)],
        [f"g{i // each:03}" for i in range(size)],
        [f"d{(i + each // 2) * districts // (size + each):02}" for i in range(size)],
        rng.integers(3, size=size),
        50 + np.arange(size) // each * 1e-3 + rng.random(size) * 1e-3,
        5 + rng.random(size) * 1e-3,
    )
    return Layout(city, size - halo)


def make_readings(layout, seed=0):
    noise = np.random.default_rng(seed).normal(size=(len(layout.city), layout.timing.readings))
    return (LEVELS[layout.city.kind, None] + noise).astype(np.float32)


def report(layout, gateway, readings, window=WINDOW):
    closer = Aggregator(layout.city.roster(gateway), layout.timing, layout.kinds)
    return closer.close(window, readings[layout.city.members[gateway]])


def reports(layout, readings, without=(), window=WINDOW):
    gateways = [g for g in range(len(layout.city.gateway_ids)) if g not in without]
    return [body for g in gateways if (body := report(layout, g, readings, window))]


class KnownErrors:
    """Says that every error has variance one, and that any two have this correlation.

    Its likely range is half of its bound.
    """

    def __init__(self, layout, correlation=0.5, unknown_gateways=()):
        self.layout, self.correlation, self.unknown_gateways = layout, correlation, list(unknown_gateways)
        self.observed = []

    def estimate(self, window, seen):
        layout = self.layout
        rows = np.flatnonzero(seen.count[layout.row_sensor] == 0)
        sensors = layout.row_sensor[rows]
        gateway, mean = layout.city.gateway[sensors], LEVELS[layout.city.kind[sensors]]
        reason = np.isin(gateway, self.unknown_gateways) * Reason.NO_NEIGHBOURS
        holes = []
        for total in np.unique(layout.row_total[rows[layout.row_is_member[rows]]]):
            inside = layout.row_total[rows] == total
            gateways, sizes = np.unique(gateway[inside], return_counts=True)
            covariance = self.correlation * np.outer(sizes, sizes) + (1 - self.correlation) * np.diag(sizes)
            if layout.total_channel[total] == LEQ:
                covariance = covariance / sizes.sum() ** 2
            holes.append(
                DistrictError(total, gateways, covariance, 0, Reason(reason[inside].max()), LEVELS[2])
            )
        live = np.flatnonzero(seen.count)[:4]
        evidence = [Evidence(np.unique(sensors[gateway == g]), live, live[:0]) for g in np.unique(gateway)]
        sd, shape = np.ones(len(rows)), np.zeros(len(rows), int)
        return Estimates(
            rows, mean, sd, shape, reason, NORMAL_CURVE[None], holes, evidence, NORMAL_CURVE[None] / 2
        )

    def forget(self, sensors, windows):
        pass

    def parameters(self):
        return b""

    def adopt(self, parameters):
        pass

    def observe(self, window, seen):
        self.observed.append(seen)


def make_publisher(layout, **errors):
    publisher = Publisher(layout, DEFAULT_RULES)
    publisher.estimator = KnownErrors(layout, **errors)
    return publisher


def just_above(stored, true):
    """Spreads are rounded up for storage, by under 0.8%."""
    return bool(np.all((true * (1 - 1e-6) <= stored) & (stored <= true * 1.008)))


def seen_by_reader(layout, block, confidence=0.95):
    """Every result of a block, or of its bytes, by scope, id, kind and stat."""
    block = codec.decode(*block) if isinstance(block, tuple) else block
    table, stats = ResultTable(layout), ("avg", "sum", "leq")
    rows = table.sensors(block, confidence, stats).to_pylist()
    rows += table.districts(block.summary, confidence, stats).to_pylist()
    return {(row["scope"], row["id"], row["kind"], row["stat"]): row for row in rows}
