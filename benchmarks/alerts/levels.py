"""Missed and false minutes of warnings and alerts in outages, beside the average of the live sensors.

    python -m benchmarks.alerts.levels FOLDER [--seeds 1000-1015] [--shard 1/1] [--jobs 4]

Runs that are not yet in FOLDER are replayed and saved there, and all that are there are scored.
A minute is one rule in one district whose 5-minute average covers a silent sensor. It is missed if the true
average is over and nothing is raised, and false if something is raised and the true average is under.
The live sensors raise whenever their average is over. An alert stays open for `clear_s` by design, so those
minutes are not counted. Longer than that is false, and is also shown apart, as held open.
"""

import argparse
from collections import defaultdict
from pathlib import Path

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from benchmarks.accuracy.cases import TIMING, Case, in_parallel
from vicinal.alerts.state import LEVELS, Event, decode
from vicinal.core.settings.layout import Layout
from vicinal.replay.run import Replay
from vicinal.replay.scoring.truth import ResultNumbering

SPAN = CLEAR = 30
GROUPS = {
    "heat": "Heat",
    "smoke": "Smoke from outside",
    "upwind": "Smoke from outside",
    "inside": "Fires inside",
}


def cases(seeds):
    for seed in seeds:
        yield from (Case("synth", name, 200, 60, seed) for name in ("heat", "smoke"))
        for name in ("upwind", "inside"):
            yield from (Case("synth", name, 200, 40, seed + 5000 * n, strength=3**n) for n in (0, 1))


def tape(case, path):
    """Saves (windows, lines) arrays."""
    source = case.source()
    layout, numbering = Layout(source.city, len(source.city), TIMING), ResultNumbering(source.city, TIMING)
    row_of, columns = layout.published.row_of, defaultdict(list)
    for publication in (each for each in Replay(source, TIMING, layouts=[layout]) if each.frame):
        sensors, state = publication.block.sensors, decode(publication.block.summary.alerts)
        keys = state.index.keys(state.rules)
        rows, live = [row_of[district, terms.channel] for terms, district in keys], sensors.count > 0
        heard = np.bincount(layout.row_total, live)
        mean = np.bincount(layout.row_total, np.where(live, sensors.mean, 0)) / np.where(heard, heard, np.nan)
        levels = {track.key: LEVELS.index(track.level) for track in state.tracks}
        ended = {
            (r.rule, r.district)
            for link in state.records
            if (r := link.record).steps[-1].event == Event.CLEARED
        }
        columns["truth"].append(numbering.truth(publication.frame).value[numbering.sensor_rows :][rows])
        columns["live"].append(mean[rows])
        columns["silent"].append((heard < layout.total_size)[rows])
        columns["judged"].append(state.judged)
        columns["level"].append([levels.get((terms.name, district), 0) for terms, district in keys])
        columns["cleared"].append([(terms.name, district) in ended for terms, district in keys])
    np.savez_compressed(path, threshold=[terms.threshold for terms, _ in keys], **columns)


def trailing(values, windows):
    """(windows, lines, span), with NaN before the start."""
    padded = np.vstack([np.full((windows - 1, values.shape[1]), np.nan), values])
    return sliding_window_view(padded, windows, axis=0)


def scored(run):
    """Which windows count, which are truly over, which linger, and which the live sensors raise."""
    over = trailing(run["truth"], SPAN).mean(-1) >= run["threshold"]
    counted = np.nansum(trailing(run["silent"], SPAN), -1) > 0
    counted[:SPAN] = False
    live = trailing(run["live"], SPAN)
    heard = np.isfinite(live).sum(-1)
    raised = np.nansum(live, -1) / np.where(heard, heard, np.nan) >= run["threshold"]
    return counted, over, np.nansum(trailing(over, CLEAR + 1), -1) > 0, raised


def minutes(run):
    counted, over, recent, live = scored(run)
    level = run["level"]
    lingering = (level == 2) & recent & ~over
    found = (
        over,
        over & ~live,
        live & ~over,
        over & (level == 0),
        (level > 0) & ~over & ~lingering,
        (level == 2) & ~recent,
    )
    clears = (run["cleared"] & over).sum()
    return np.array([*((each & counted).sum() * TIMING.window_s / 60 for each in found), clears, 1])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seeds", help="FIRST-LAST")
    parser.add_argument("--shard", default="1/1", help="K/N: only the Kth of N equal shares")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    if options.seeds:
        (first, last), (shard, shards) = (
            map(int, options.seeds.split("-")),
            map(int, options.shard.split("/")),
        )
        options.folder.mkdir(parents=True, exist_ok=True)
        runs = [(case, options.folder / f"{case.name}.npz") for case in cases(range(first, last + 1))]
        in_parallel(tape, [run for run in runs[shard - 1 :: shards] if not run[1].exists()], options.jobs)
    totals = defaultdict(float)
    for path in sorted(options.folder.glob("*.npz")):
        totals[GROUPS[path.name.split("-")[1]]] += minutes(np.load(path))
    print("| Case | Runs | Minutes over | Live sensors: missed / false | Vicinal: missed / false |", end="")
    print(" Of those, held open | False all-clears |")
    print("|---" * 7 + "|")
    for name, (over, *live, missed, false, held, clears, runs) in totals.items():
        pairs = f"{live[0]:.0f} / {live[1]:.0f} | {missed:.0f} / {false:.0f}"
        print(f"| {name} | {runs:.0f} | {over:.0f} | {pairs} | {held:.0f} | {clears:.0f} |")


if __name__ == "__main__":
    main()
