"""What a change costs. Run from the repository's root: python -m benchmarks.changes edit|recut|ended|size

edit    The wait of each window around an edit that is made with a node down, on real nodes.
recut   The same around a recut, with every node up.
ended   A node's CPU and memory before any recut, and after several.
size    The time of the steps that grow with the sensor list, with no nodes.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from tests.node.changing import ChangingTier
from tests.node.tier import until
from vicinal.admin.changes import work_out
from vicinal.admin.request import Request
from vicinal.client import Client
from vicinal.core.process import usable_cores
from vicinal.live.harness import prepare
from vicinal.node.ingest.routing_table import ListRoutes
from vicinal.recording.sensors import write_sensors
from vicinal.site.auth.ca import Authority
from vicinal.site.plan import Configuration, Contents, checked_header, pack_configuration, write_packed
from vicinal.site.provisioning import enrolment
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.synth import make_city
from vicinal.testing.bench.city import MeasuredCity
from vicinal.testing.bench.run import share_cores


def switch(root, gateways, recut):
    """100 sensors move, during the substation outage of `vicinal bench --light`."""
    prepare(root, gateways, minutes=3)
    with MeasuredCity(root) as live, Client.for_site(live.site.path) as client:
        story, waits, city = live.story, {}, live.site.newest.city
        write_sensors(replace(city, lat=city.lat + 0.0002 * (np.arange(len(city)) < 100)), root / "list.csv")
        node_cores, load_cores = share_cores(live.nodes, 2, usable_cores())
        live.warm(live.nodes)
        live.start_light(live.gateways, cores=load_cores)
        live.start_nodes(live.nodes, node_cores)
        live.wait_ready(live.nodes)
        command = [sys.executable, "-m", "vicinal", "apply", live.site.path, "--sensors", root / "list.csv"]
        for number, window in enumerate(story.measured):
            if number == 1 and not recut:
                live.kill_node("n1")
            if number == 7:
                applying = subprocess.Popen([*command, "--in-seconds", "30", *["--recut"] * recut])
            client.window(story.timing.start_s(window), scope="district", wait=60)
            waits[window] = time.time() - story.timing.close_s(window)
        assert applying.wait() == 0
        first = Site.open(live.site.path).newest.first_window
        print("waits:", ", ".join(f"{window - first:+d}: {wait_s:.2f}" for window, wait_s in waits.items()))


def ended(root, gateways, count=8):
    tier = ChangingTier(root, gateways=gateways)
    tier.start()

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
    packed = timed(
        "pack", pack_configuration, change.header(site, 9), change.contents, Authority.load(site.path).sign
    )
    timed("check", checked_header, packed, site.plans[0], site.path)
    print(f"{len(city):,} sensors in {len(packed) / 1e6:.1f} MB")
    site.extend([Configuration.read(timed("store", write_packed, site.path, packed), site.newest)])
    timed("a node's routes", ListRoutes, site.newest)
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
