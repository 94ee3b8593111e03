"""Checks `vicinal whatif` against really killing the gateways.

Each city is run twice: whole, and with its outage. At the outage's end, the whole one is asked what it would
have published. The figures are of its districts' widths, over the real ones.

    python -m benchmarks.outages.whatif --seed 8000
"""

import argparse
import os
import time

import numpy as np

from benchmarks.accuracy.cases import TIMING, Case, in_parallel
from benchmarks.accuracy.tables import show
from benchmarks.outages.trial import dark_in, every_report, publish, widths_of
from vicinal.core.settings.layout import Layout
from vicinal.publisher.publisher import Publisher
from vicinal.publisher.whatif import had_they_died
from vicinal.recording.source import kinds_of

GENERATORS = ("synth", "heldout", "varied")


def run(case: Case) -> tuple[np.ndarray, float]:
    """The ratio for each district row that the outage touches, and the time that the answer took."""
    source = case.source()
    layout = Layout(source.city, len(source.city), TIMING, kinds_of(source))
    whole, failing, copy = (Publisher(layout, ()) for _ in range(3))
    windows = 0
    for window, reports in every_report(source):
        dark = dark_in(source, window)
        seen, real = publish(whole, window, reports, ()), publish(failing, window, reports, dark)
        whole.learn()
        failing.learn()
        windows += bool(dark)
        if dark and not dark <= dark_in(source, window + 1):
            break
    began_s = time.process_time()
    copy.restore(whole.snapshot())
    supposed, _ = had_they_died(copy, seen, [layout.city.gateway_ids[each] for each in dark], windows)
    touched = (real.summary.districts.count < seen.summary.districts.count) & np.isfinite(widths_of(real))
    return widths_of(supposed)[touched] / widths_of(real)[touched], time.process_time() - began_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=8000, help="of the first run")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    plan = [(generator, "substation", size) for size in (800, 400, 200, 100) for generator in GENERATORS]
    cases = [Case(*each, 25, seed) for seed, each in enumerate(plan, arguments.seed)]
    runs, rows = dict(zip(cases, in_parallel(run, [(c,) for c in cases], arguments.jobs), strict=True)), []
    for name in (*GENERATORS, "all"):
        own = [result for case, result in runs.items() if name in (case.generator, "all")]
        ratios = np.concatenate([each for each, _ in own])
        figures = [*np.quantile(ratios, [0, 0.05, 0.5, 0.95, 1]), max(took_s for _, took_s in own)]
        rows.append([name, len(ratios), *(f"{each:.2f}" for each in figures)])
    head = ["Generator", "Rows", "Least", "5%", "Median", "95%", "Most", "Longest, core-s"]
    show("The predicted width, over the real one", head, rows)


if __name__ == "__main__":
    main()
