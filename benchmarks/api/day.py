"""Times a sensor's day by window, with all its pages, and prints a digest by which to compare releases.

    python benchmarks/api/day.py SITE [--to TIME]

SITE comes from stage.py, which must be running. Each read is of another sensor.
"""

import argparse
import hashlib
import random
import statistics
import time
from urllib.parse import quote

import msgspec
import pyarrow as pa

from vicinal.client import Client
from vicinal.site.site import Site


def read(client, path):
    """The bodies of all pages."""
    bodies = []
    while path:
        answer = client.transport.get(path)
        bodies.append(answer.body)
        if "format=json" in path:
            path = msgspec.json.decode(b"{" + answer.body.rpartition(b"],")[2])["next"]
        else:
            path = answer.next
    return bodies


def rows_of(form, body):
    if form == "arrow":
        return pa.ipc.open_stream(body).read_all().to_pylist()
    return msgspec.json.decode(body)["results"] if form == "json" else body.splitlines()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site")
    parser.add_argument("--to", type=int, default=int(time.time()))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--reads", type=int, default=9)
    options = parser.parse_args()
    ids, chance = Site.open(options.site).plans[-1].city.sensor_ids, random.Random(options.seed)
    client, period = Client.for_site(options.site), f"from={options.to - 86_400}&to={options.to}"
    client.transport.get("/v1/districts")
    for form in "arrow", "json", "csv":
        times_ms, digest = [], hashlib.sha256()
        for name in chance.sample(ids, options.reads):
            began_s = time.perf_counter()
            bodies = read(client, f"/v1/sensors/{quote(name, safe='')}/history?{period}&format={form}")
            times_ms.append(1000 * (time.perf_counter() - began_s))
            rows = [row for body in bodies for row in rows_of(form, body)]
            digest.update(repr(rows).encode())
        print(
            f"{form:6}first {times_ms[0]:.0f} ms, median {statistics.median(times_ms):.1f},",
            f"worst {max(times_ms):.0f};",
            f"{len(bodies)} pages, {len(rows)} rows, {digest.hexdigest()[:12]}",
        )


if __name__ == "__main__":
    main()
