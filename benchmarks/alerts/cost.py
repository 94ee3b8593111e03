"""The CPU time that alerts take in a window, on three nodes together: judging, and delivery to two receivers.

python -m benchmarks.alerts.cost [--gateways 20000] [--windows 60] [--burning 0 0.1]

It runs one node, and counts thrice what every replica does. Every block is revised
once, a window later. The receivers are stubs that accept everything.
"""

import argparse
import asyncio
import tempfile
import time
from collections import Counter
from contextlib import closing, contextmanager
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from vicinal.alerts.evaluator import Evaluator
from vicinal.alerts.notify.dispatcher import Dispatcher, Host
from vicinal.alerts.notify.progress import SILENCE
from vicinal.core.bounds.spread import NORMAL_CURVE
from vicinal.core.settings.layout import Layout
from vicinal.node.alerting.disk import LocalHistory, LocalReads
from vicinal.publisher.publisher import Publisher
from vicinal.replication.store import Value
from vicinal.results import codec
from vicinal.results.block import DistrictRows, Heard, Summary
from vicinal.site.alerts_file import AlertSettings
from vicinal.site.provisioning.create import create_site
from vicinal.storage.store import SqliteStore
from vicinal.synth.city import make_city

NODES, WARM_UP = 3, 45
SETTINGS = AlertSettings(webhooks=("http://stub",), alertmanagers=("http://stub",))


def summary_of(layout, window, burning, version):
    """That share of the districts is far over every threshold."""
    rng, ones = np.random.default_rng(window), np.ones(len(layout.total_size), int)
    mean = np.where(layout.total_district % 20 < 20 * burning, 140.0, 20.0) + rng.random(len(ones))
    offsets = rng.random((len(ones), 1, 1)) * NORMAL_CURVE / version
    rows = DistrictRows(
        mean, layout.total_size * (7 + version), ones * 0, ones < 0, ones * version, offsets, mean * 0
    )
    return Summary(window, rows, np.array([], int), b"", heard=Heard(layout.total_size, mean, ones < 0))


async def measure(site, data_dir, burning, windows):
    cells, timing = [cell.id for cell in site.plans[0].cells], site.settings.timing
    layouts = {cell: site.layout(cell, None) for cell in cells}
    stores = {cell: await SqliteStore.open(data_dir, cell) for cell in cells}
    evaluators = {
        cell: Evaluator(layouts[cell], history=LocalHistory(site, cell, data_dir)) for cell in cells
    }
    newest, spent, clock = {}, Counter(), SimpleNamespace(window=180_000_000)

    tiny = make_city(4, 0)
    block = Publisher(Layout(tiny, len(tiny)), ()).first(0, [], [], overloaded=True)

    @contextmanager
    def timed(part, times):
        began = time.thread_time()
        yield
        spent[part] += (time.thread_time() - began) * times

    async def commit(cell, summary, serial):
        await stores[cell].commit(
            [Value(summary.window, serial, b"", *codec.encode(replace(block, summary=summary)))]
        )
        with timed("noting", NODES):
            evaluators[cell].note(summary)
        with timed("reviewing", NODES):
            evaluators[cell].review()

    async def accept(*_):
        return None

    async def ask(*_):
        return SILENCE

    with closing(LocalReads(data_dir, lambda: newest)) as reads:
        name = site.cell(cells[0]).replicas[0]
        host = Host(
            site, name, data_dir, reads, lambda: timing.close_s(clock.window) + 1, ask, lambda: newest
        )
        dispatcher, states = Dispatcher(host, SETTINGS), {}
        for receiver in dispatcher.receivers:
            receiver.post = accept
        running = asyncio.create_task(dispatcher.run())
        for step in range(WARM_UP + windows):
            clock.window += 1
            if step == WARM_UP:
                spent.clear()
            for cell, layout in layouts.items():
                summary = summary_of(layout, clock.window, burning, 1)
                with timed("deciding", 1):
                    before, states[cell] = states.get(cell), evaluators[cell].decide(summary)
                await commit(cell, replace(summary, alerts=states[cell]), 1)
                newest[cell] = clock.window
                with timed("delivering", NODES):
                    dispatcher.wake()
                    await asyncio.sleep(1.5 / len(cells) if step >= WARM_UP - 2 else 0)
                if before:
                    await commit(
                        cell, replace(summary_of(layout, clock.window - 1, burning, 2), alerts=before), 2
                    )
            with timed("delivering", NODES):
                await asyncio.sleep(1.1 * (step >= WARM_UP - 2))
        running.cancel()
    for store in stores.values():
        await store.close()
    return {part: seconds / windows for part, seconds in spent.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gateways", type=int, default=20_000)
    parser.add_argument("--windows", type=int, default=60)
    parser.add_argument("--burning", type=float, nargs="+", default=[0, 0.1], help="shares of the districts")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        site = create_site(Path(folder, "site"), city := make_city(options.gateways, 0))
        print(f"{len(city):,} sensors, {len(city.district_ids)} districts, {len(site.plans[0].cells)} cells")
        for burning in options.burning:
            (data_dir := Path(folder, f"data-{burning}")).mkdir()
            spent = asyncio.run(measure(site, data_dir, burning, options.windows))
            parts = ", ".join(f"{part} {seconds:.3f}" for part, seconds in spent.items())
            print(f"{burning:.0%} of districts alerting: {sum(spent.values()):.3f} core-s a window ({parts})")


if __name__ == "__main__":
    main()
