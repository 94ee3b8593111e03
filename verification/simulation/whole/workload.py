"""The workload of `vicinal chaos`, cut down, since every process shares one core."""

from functools import cache

from vicinal.live import warm
from vicinal.testing.chaos import city, client
from vicinal.testing.readers import http

GATEWAYS, READS_PER_S = 6, 2
WARMING_S = 6.0


def lighten():
    city.ALERT_RULES, city.HELD_RULES, city.LATE_SENSORS = 3, 1, 4
    http.client_context = cache(http.client_context)
    # These measure the machine, and here computing takes no time.
    warm.time_needed_s = lambda *_: WARMING_S
    client._Recorder._feel_stalls = client._feel_disk = _no_stall


async def _no_stall(*_):
    return 0.0
