"""Times each read three times on an idle node, each time for another id or window, so no answer is cached.

python benchmarks/api/endpoints.py SITE
"""

import math
import random
import sys
import time
from urllib.parse import quote

from vicinal.client import Client, InputError, NotPublished
from vicinal.site.site import Site

READS = [
    "/v1/districts?confidence={confidence}",
    "/v1/districts/{district}",
    "/v1/sensors/{sensor}",
    "/v1/sensors/{sensor}?explain=true&at={past}",
    "/v1/windows/{past}?scope=district",
    "/v1/windows/{past}?format=arrow",
    "/v1/windows/{past}",
    "/v1/windows/{past}?format=geojson",
    "/v1/windows/{past}?format=geojson&bbox={box}",
    "/v1/districts/{district}/history?to={past}",
    "/v1/sensors/{sensor}/history?to={past}",
    "/v1/districts/{district}/history?step=hour&from={month}",
    "/v1/districts/{district}/history?step=hour&from={month}&format=arrow",
    "/v1/districts/{district}/history?step=day&tz=Europe/Dublin",
    "/v1/districts/{district}/history?step=day&tz=Asia/Kolkata",
    "/v1/sensors/{sensor}/history?step=hour",
    "/v1/districts/{district}/rolling?period=day",
    "/v1/sensors/{sensor}/rolling?period=day",
    "/v1/districts/{district}/nowcast",
    "/v1/history?to={past}&stat=avg",
    "/v1/history?step=hour&from={month}&stat=avg&kind=pm25&format=csv",
    "/v1/windows/{past}?format=csv",
    "/v1/latest",
    "/v1/suspects",
    "/v1/alerts",
    "/v1/cells/p1-c1",
    "/v1/status",
    "/metrics",
    "/openapi.json",
]


def main():
    city, client = Site.open(sys.argv[1]).plans[-1].city, Client.for_site(sys.argv[1])
    now_s = int(time.time()) // 10 * 10
    windows = min(sum(client.get("/v1/cells/p1-c1/spans").values()), 8000)
    for read in READS:
        times = []
        for _ in range(3):
            at = random.randrange(len(city))
            path = read.format(
                confidence=random.uniform(0.5, 0.99),
                district=quote(city.district_ids[city.district[at]], safe=""),
                sensor=quote(city.sensor_ids[at], safe=""),
                past=now_s - 10 * random.randrange(windows // 11 + 2, windows),
                month=now_s - 30 * 86_400,
                box=",".join(f"{city.lon[at] + side},{city.lat[at] + side}" for side in (-0.01, 0.01)),
            )
            began_s = time.perf_counter()
            try:
                size = len(client.transport.get(path).body)
            except (InputError, NotPublished):
                size = math.nan
            times.append(time.perf_counter() - began_s)
        print(*(f"{each * 1000:8.1f}" for each in times), f"ms {size / 1000:9.1f} kB  {read}", flush=True)


if __name__ == "__main__":
    main()
