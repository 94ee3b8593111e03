"""What a change costs. Run from the repository's root: python -m benchmarks.changes edit|recut|ended|size

edit    The wait of each window around an edit that is made with a node down, on real nodes.
recut   The same around a recut, with every node up.
ended   A node's CPU and memory before any recut, and after several.
size    The time of the steps that grow with the sensor list, with no nodes.
"""

import argparse
import tempfile
import threading
import time
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from tests.node.changing import ChangingTier
from tests.node.tier import until
from vicinal.admin.changes import Request, work_out
from vicinal.core.timing import Timing
from vicinal.node.ingest.routing_table import routes_of
from vicinal.site import enrolment
from vicinal.site.auth.ca import Authority
from vicinal.site.plan import Configuration, Contents, checked_header, pack_plan, write_packed_plan
from vicinal.site.site import create_site
from vicinal.synth import make_city


def started(root, gateways, timing):
    tier = ChangingTier(root, gateways=gateways, timing=timing)
    tier.start()
    return tier


def switch(root, gateways, recut):
    tier, waits = started(root, gateways, timing := Timing()), {}

    def time_windows(first):
        with tier.client() as client:
            for window in range(first, first + 14):
                client.window(timing.start_s(window), scope="district", wait=60)
                waits[window] = time.time() - timing.close_s(window)

    try:
        tier.start_gateways(tier.files)
        tier.ready()
        if not recut:
            tier.always = ()
            tier.kill("n1")
        time.sleep(60)
        timer = threading.Thread(target=time_windows, args=[timing.window_at(time.time())])
        timer.start()
        tier.watch()
        time.sleep(40)
        began_s = time.monotonic()
        rows = dict(list(tier.rows.items())[100:])
        rows |= {name: [*row[:3], row[3] + 0.0005, row[4]] for name, row in list(rows.items())[:100]}
        tier.apply(rows, "--in-seconds", 40)
        print(f"apply took {time.monotonic() - began_s:.1f} s")
        timer.join()
        first = tier.site.newest.first_window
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
    request = Request(lambda _: Contents(city.take(np.arange(100, len(city)))))
    change = timed("compare", work_out, site, request, site.shared, site.shared)
    packed = timed("pack", pack_plan, change.header(site, 9), change.contents, Authority.load(site.path).sign)
    timed("check", checked_header, packed, site.plans[0], site.path)
    print(f"{len(city):,} sensors in {len(packed) / 1e6:.1f} MB")
    site.extend([Configuration.read(timed("store", write_packed_plan, site.path, packed), site.newest)])
    timed("a node's routes", routes_of, site.newest)
    timed("gateways' files", enrolment.update_gateways, site)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["edit", "recut", "ended", "size"])
    parser.add_argument("--gateways", type=int, default=800)
    options = parser.parse_args()
    runs = {
        "edit": partial(switch, recut=False),
        "recut": partial(switch, recut=True),
        "ended": ended,
        "size": size,
    }
    with tempfile.TemporaryDirectory() as folder:
        runs[options.what](Path(folder), options.gateways)
