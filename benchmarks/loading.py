"""Builds a synthetic country's blocks as `vicinal load` does, with no nodes, and counts the CPU time.

    python benchmarks/loading.py [--devices 12000] [--minutes 1440] [--window 300] [--cores N] [--compare]

A power cut silences a twentieth of the devices for a part of the time. `--compare` also builds the blocks on
one core, checks that all but the estimates is the same, and scores both ways' estimates against the truth.
Use one BLAS thread.
"""

import argparse
import resource
import tempfile
import time
from pathlib import Path

import numpy as np

from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.spread import offsets_at
from vicinal.core.process import core_count
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import DAY_S, HOUR_S, Timing
from vicinal.recording.folder import Recording
from vicinal.recording.writer import write_batches
from vicinal.replay.past import Past
from vicinal.replay.stretches import STRETCH
from vicinal.results import codec
from vicinal.results.block import Block, View
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.synth.country import KINDS, Country, Network

Blocks = dict[tuple[str, int], Block]


def children_s() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def built(site: Site, recording: Recording, cores: int) -> Blocks:
    """The serial part is timed from the second stretch on, since the first is built in full."""
    windows, values = Past.windows_of(site, recording), []
    began_s, own_s, others_s, settled_s = time.monotonic(), time.process_time(), children_s(), 0.0
    for cell, value in Past(site, recording, windows, cores):
        values.append((cell, value))
        if value.window == windows[STRETCH - 1]:
            settled_s = time.process_time()
    serial_s = (time.process_time() - settled_s) / (len(windows) - STRETCH)
    all_s = (time.process_time() - own_s + children_s() - others_s) / len(windows)
    month = 30 * DAY_S / site.settings.timing.window_s / HOUR_S
    print(
        f"{cores} cores, {len(windows)} windows in {time.monotonic() - began_s:.0f} s. CPU a window: "
        f"{all_s:.3f} s, of which serial {serial_s:.3f}. A month: {all_s * month:.1f} core-hours, "
        f"of which serial {serial_s * month:.2f}",
        flush=True,
    )
    return {(cell, each.window): codec.decode(each.summary, each.detail) for cell, each in values}


def check_alike(one: Block, other: Block) -> None:
    heard = one.sensors.count > 0
    for name in "count", "suspect", "version":
        np.testing.assert_array_equal(getattr(one.sensors, name), getattr(other.sensors, name))
    for name in "mean", "sd", "reason":
        np.testing.assert_array_equal(getattr(one.sensors, name)[heard], getattr(other.sensors, name)[heard])
    np.testing.assert_equal(vars(one.standing), vars(other.standing))


def truth_of(country: Country, layout: Layout, window: int) -> np.ndarray:
    """For each row, in the middle of the window."""
    devices, timing = country.network.devices, layout.timing
    values = country.values(
        np.arange(devices), np.full(devices, timing.start_s(window) + timing.window_s / 2)
    )
    index = country.city.key_index
    places = [index[key] for key in zip(layout.city.sensor_ids, layout.city.kind.tolist(), strict=True)]
    return values.ravel()[places][layout.row_sensor]


def score(label: str, blocks: Blocks, site: Site, country: Country) -> None:
    parts = []
    for (cell, window), block in sorted(blocks.items(), key=lambda item: item[0][1])[STRETCH:]:
        layout, rows = site.layout(cell, None), block.view(View.SCREENED)
        sides = [rows.sd[:, None] * offsets_at(rows.curves, each)[rows.shape] for each in (0.8, 0.95)]
        error = truth_of(country, layout, window) - rows.mean
        held = [(-each[:, 0] <= error) & (error <= each[:, 1]) for each in sides]
        columns = layout.row_channel, rows.reason == Reason.KNOWN, error, sides[1].sum(axis=1), *held
        parts.append(np.array(columns, np.float64)[:, block.sensors.count == 0])
    channel, known, *figures = np.hstack(parts)
    for kind in KINDS:
        error, width, at_80, at_95 = (each[(channel == kind) & (known > 0)] for each in figures)
        print(
            f"{label} {kind.name}: known {known[channel == kind].mean():.4f}, "
            f"error {np.sqrt((error**2).mean()):.4f}, median width {np.median(width):.4f}, "
            f"held {at_80.mean():.4f} at 0.8 and {at_95.mean():.4f} at 0.95"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"devices": 12_000, "minutes": 1440, "window": 300, "cores": core_count()}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--compare", action="store_true")
    asked = parser.parse_args()
    country = Country(Network(asked.devices, cut_off=0.05, hubs=True), asked.minutes)
    with tempfile.TemporaryDirectory() as folder:
        write_batches(country, country.batches(), Path(folder, "past"))
        recording, timing = Recording.open(Path(folder, "past")), Timing(asked.window, asked.window)
        hubs = "127.0.0.1:9001", "127.0.0.1:9002"
        site = create_site(Path(folder, "site"), recording.city, timing=timing, hubs=hubs)
        blocks = built(site, recording, asked.cores)
        if asked.compare:
            score("stretches", blocks, site, country)
            score("one core ", serial := built(site, recording, 1), site, country)
            assert blocks.keys() == serial.keys()
            for key, block in blocks.items():
                check_alike(block, serial[key])
            print("All but the estimates is the same.")


if __name__ == "__main__":
    main()
