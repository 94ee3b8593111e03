"""The time and bytes that alerts and rollups take, on Harbourview's layout.

python benchmarks/alerts/cost.py [--gateways 800]
"""

import argparse
import time

import numpy as np
from msgspec.structs import replace

from vicinal.alerts.evaluator import Evaluator
from vicinal.core.layout import Layout
from vicinal.core.rules import DEFAULT_RULES
from vicinal.core.spread import NORMAL_CURVE
from vicinal.results.block import DistrictRows, Summary
from vicinal.results.rollup import Tally
from vicinal.synth.city import make_city


def districts(layout, level, rng):
    ones = np.ones(len(layout.total_size), int)
    mean, offsets = level + rng.random(len(ones)), rng.random((len(ones), 1, 1)) * NORMAL_CURVE
    return DistrictRows(mean, layout.total_size * 9, ones * 0, ones < 0, ones, offsets, mean * 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", type=int, default=800)
    city, rng = make_city(parser.parse_args().gateways, 0), np.random.default_rng(0)
    layout = Layout(city, len(city))
    daily = (*DEFAULT_RULES, replace(DEFAULT_RULES[2], name="daily", average_s=86_400))
    print(f"{len(city.district_ids)} districts\n\n| Case | decide, ms: median / 99% | note, ms | Bytes |")
    print("|---|---|---|---|")
    for case, rules, level in (
        ("No alert", DEFAULT_RULES, 20),
        ("Every alert open", DEFAULT_RULES, 140),
        ("No alert, and a 24-hour rule", daily, 20),
    ):
        evaluator, times = Evaluator(layout, rules), []
        for window in range(evaluator.reach + 1000):
            rows, silent, began = districts(layout, level, rng), np.array([], int), time.perf_counter()
            state = evaluator.decide(Summary(window, rows, silent, b""))
            decided = time.perf_counter()
            evaluator.note(Summary(window, rows, silent, state))
            times.append((decided - began, time.perf_counter() - decided))
        (decide, note), (slow, _) = 1000 * np.percentile(times[-900:], [50, 99], axis=0)
        print(f"| {case} | {decide:.2f} / {slow:.2f} | {note:.2f} | {len(state)} |")

    hour, began = [districts(layout, 50, rng) for _ in range(360)], time.perf_counter()
    tally = Tally.of_districts(layout, hour)
    tallied = time.perf_counter()
    Tally.merge([tally] * 24).roll(8640, layout.total_channel, layout.timing.readings)
    print(f"\nAn hour of every district: {1000 * (tallied - began):.0f} ms, {len(tally.to_bytes())} bytes")
    print(f"A day from 24 such hours: {1000 * (time.perf_counter() - tallied):.1f} ms")


if __name__ == "__main__":
    main()
