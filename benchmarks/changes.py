"""What a change of plan costs. Run from the repository's root: python -m benchmarks.changes switch|ended|size

switch  The wait of each window around a change, and the reads that were refused, on real nodes.
ended   A node's CPU and memory before any change, and after several.
size    The time of the steps that grow with the sensor list, with no nodes.
"""

import argparse
import tempfile
import threading
import time
from pathlib import Path

import psutil

from tests.node.changing import ChangingTier
from tests.node.tier import until
from vicinal.core.timing import Timing
from vicinal.node.ingest.routing_table import routes_of
from vicinal.site import changes
from vicinal.site.auth.ca import Authority
from vicinal.site.cells import cut_cells
from vicinal.site.plan import Header, checked_header, pack_plan, write_packed_plan
from vicinal.site.site import create_site
from vicinal.synth import make_city


def started(root, gateways, timing):
    tier = ChangingTier(root, gateways=gateways, timing=timing)
    tier.start()
    return tier


def switch(root, gateways):
    tier, waits = started(root, gateways, timing := Timing()), {}

    def time_windows(first):
        with tier.client() as client:
            for window in range(first, first + 14):
                client.window(timing.start_s(window), scope="district", wait=60)
                waits[window] = time.time() - timing.close_s(window)

    try:
        tier.start_gateways(tier.files)
        tier.ready()
        time.sleep(40)
        timer = threading.Thread(target=time_windows, args=[timing.window_at(time.time())])
        timer.start()
        tier.watch()
        time.sleep(40)
        began_s = time.monotonic()
        tier.apply(dict(list(tier.rows.items())[100:]), "--in-seconds", 40)
        print(f"apply took {time.monotonic() - began_s:.1f} s")
        timer.join()
        first = tier.site.plans[1].first_window
        print("waits:", ", ".join(f"{window - first:+d}: {wait_s:.2f}" for window, wait_s in waits.items()))
        print(f"{len(tier.seen)} reads, in order: {tier.seen == sorted(tier.seen)}, refused: {tier.refusals}")
    finally:
        tier.close()


def ended(root, gateways, count=8):
    tier = started(root, gateways, Timing(1, 1))

    def measure(label):
        node = psutil.Process(tier.processes["n2"].pid)
        before = sum(node.cpu_times()[:2])
        time.sleep(20)
        share = (sum(node.cpu_times()[:2]) - before) / 20
        size = node.memory_info().rss / 1e6
        print(f"{label}: replica process {share:.1%} of a core, {size:.0f} MB; workers {tier.workers('n2')}")

    try:
        tier.start_gateways(tier.files)
        tier.ready()
        measure("one plan")
        for retired in range(1, count + 1):
            tier.apply(dict(list(tier.rows.items())[retired:]), "--in-seconds", 10)
            time.sleep(max(0, tier.site.plans[-1].first_window + 1 - time.time()))
        until(lambda: len(tier.client("n2").status()["cells"]) == 1)
        measure(f"{count} ended cells")
    finally:
        tier.close()


def size(root, gateways):
    def timed(label, work, *arguments):
        began_s = time.monotonic()
        result = work(*arguments)
        print(f"{label}: {time.monotonic() - began_s:.2f} s")
        return result

    city = make_city(gateways, 1)
    site = create_site(root / "site", city, [f"c{at}.invalid:8400" for at in range(16)])
    nodes = site.settings.nodes
    cells = timed("cut", cut_cells, city, [node.name for node in nodes], 2)
    timed("compare", changes.describe, site, city, nodes, cells)
    header = Header(site.id, site.settings.timing, 2, 9, cells, tuple(nodes))
    packed = timed("pack", pack_plan, header, city, Authority.load(site.path).sign)
    timed("check", checked_header, packed, site.plans[0], site.path)
    print(f"{len(city):,} sensors in {len(packed) / 1e6:.1f} MB")
    site.extend([timed("store", write_packed_plan, site.path, packed)])
    timed("a node's routes", routes_of, site.plans[1])
    timed("gateways' files", changes.follow_plan, site)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["switch", "ended", "size"])
    parser.add_argument("--gateways", type=int, default=800)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        {"switch": switch, "ended": ended, "size": size}[options.what](Path(folder), options.gateways)
