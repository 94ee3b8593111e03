"""Wrong verdicts during outages: Vicinal, beside the same rules on last values and on live sensors only.

    python benchmarks/alerts/verdicts.py [--scenarios heat,smoke] [--seeds 1000-1003] [--gateways 800]

A verdict is one rule, district and window. Only those whose average covers a silent sensor are counted.
The truth is the same rule on every reading. All methods share the product's averaging and life cycle.
"""

import argparse
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product

import numpy as np

from vicinal.alerts.evaluator import Watch
from vicinal.alerts.rules import DARK, DEFAULT_RULES
from vicinal.alerts.state import Verdict, decode
from vicinal.alerts.verdicts import lines_of, windows_in
from vicinal.core.layout import Layout
from vicinal.core.timing import Timing
from vicinal.replay.run import Replay
from vicinal.replay.truth import Catalogue
from vicinal.synth.scenarios import build

METHODS = ("vicinal", "last value", "live only")


class Plain:
    """Runs the rules on district means that are taken at face value."""

    def __init__(self, layout):
        self.watch = Watch(layout, DEFAULT_RULES)

    def decide(self, summary, mean):
        districts = replace(
            summary.districts,
            clean_mean=mean,
            clean_offsets=np.zeros_like(summary.districts.offsets),
            fleeting_sd=np.zeros(len(mean)),
            reason=np.isnan(mean).astype(np.uint8),
            count=np.isfinite(mean).astype(int),
        )
        alerts = self.watch.decide(summary.window, districts)
        self.watch.note(replace(summary, districts=districts, alerts=alerts))
        return decode(alerts)


def district_means(layout, values, used):
    with np.errstate(invalid="ignore"):
        return np.bincount(layout.row_total, np.where(used, values, 0)) / np.bincount(layout.row_total, used)


def states(scenario, layout):
    """For each window: each method's state, and which district rows have a silent sensor."""
    catalogue = Catalogue(scenario.city, layout.timing)
    plain = {name: Plain(layout) for name in ("truth", *METHODS[1:])}
    last = np.full(len(layout.row_sensor), np.nan)
    for publication in Replay(scenario, layout.timing, layouts=[layout]):
        if publication.frame is None:
            continue
        summary, sensors = publication.block.summary, publication.block.sensors
        live = sensors.count > 0
        last[live] = sensors.mean[live]
        means = {
            "truth": catalogue.truth(publication.frame).value[catalogue.sensor_rows :],
            "last value": district_means(layout, last, np.isfinite(last)),
            "live only": district_means(layout, last, live),
        }
        found = {name: plain[name].decide(summary, mean) for name, mean in means.items()}
        yield found | {"vicinal": decode(summary.alerts)}, np.bincount(layout.row_total, ~live) > 0


def run(name, seed, gateways, minutes):
    scenario = build(name, gateways, minutes, seed)
    layout = Layout(scenario.city, len(scenario.city), Timing())
    counts = {method: Counter() for method in METHODS}
    opened, touched = defaultdict(dict), set()
    silent_at = np.full(len(layout.total_size), -np.inf)
    for found, silent in states(scenario, layout):
        truth = found["truth"]
        lines = lines_of(layout, truth.rules)
        silent_at[silent] = truth.window
        scored = np.array(
            [truth.window - silent_at[row] < windows_in(layout, r.average_s) for r, _, row in lines]
        )
        scored &= truth.judged["verdict"] != Verdict.UNDECIDED
        touched |= {
            (rule.name, district) for (rule, district, _), on in zip(lines, scored, strict=True) if on
        }
        over = truth.judged["verdict"][scored] == Verdict.OVER
        for method in METHODS:
            verdict = found[method].judged["verdict"][scored]
            counts[method].update(
                verdicts=len(verdict),
                false_alarms=int(((verdict == Verdict.OVER) & ~over).sum()),
                misses=int(((verdict == Verdict.UNDER) & over).sum()),
                undecided=int((verdict == Verdict.UNDECIDED).sum()),
                undecided_over=int(((verdict == Verdict.UNDECIDED) & over).sum()),
            )
        for method, state in found.items():
            for track in state.tracks:
                if track.alert and track.rule != DARK and (track.rule, track.district) in touched:
                    opened[method].setdefault((track.rule, track.district), state.window)
    delays = {}
    for method in METHODS:
        due, fired = opened["truth"], opened[method]
        delays[method] = [(fired[key] - due[key]) * layout.timing.window_s for key in due if key in fired]
        counts[method].update(due=len(due), never=len(due.keys() - fired), needless=len(fired.keys() - due))
    return counts, delays


def row(name, method, results):
    total = sum((counts[method] for counts, _ in results), Counter())
    delays = [delay for _, each in results for delay in each[method]]
    delay = " / ".join(f"{s:.0f}" for s in np.percentile(delays, [50, 90, 100])) if delays else "-"
    undecided = total["undecided"] / max(total["verdicts"], 1)
    cells = [name, method, total["verdicts"], total["false_alarms"], total["misses"]]
    cells += [f"{undecided:.1%} ({total['undecided_over']})", total["due"], total["never"], total["needless"]]
    return "| " + " | ".join(map(str, [*cells, delay])) + " |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", default="heat,smoke")
    parser.add_argument("--seeds", default="1000-1003", help="FIRST-LAST")
    parser.add_argument("--gateways", type=int, default=800)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    first, last = map(int, options.seeds.split("-"))
    names = options.scenarios.split(",")
    runs = defaultdict(list)
    with ProcessPoolExecutor(options.jobs) as pool:
        for name, seed in product(names, range(first, last + 1)):
            runs[name].append(pool.submit(run, name, seed, options.gateways, options.minutes))
    print(
        "| Scenario | Method | Verdicts | False alarms | Misses | Undecided (truly over) | Alerts due "
        "| Never fired | Needless | Delay s: median / 90% / most |\n" + "|---" * 10 + "|"
    )
    for name, method in product(names, METHODS):
        print(row(name, method, [future.result() for future in runs[name]]))


if __name__ == "__main__":
    main()
