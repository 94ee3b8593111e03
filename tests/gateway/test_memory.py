"""The resident memory of a gateway's own process."""

import asyncio
import contextlib
import sys

import numpy as np
import psutil
import pytest

from tests.datagrams.ends import Ports
from tests.gateway.centre import Centre, until
from vicinal.core.timing import Timing


@pytest.mark.live
def test_a_gateway_of_50_sensors_needs_55_mb(tmp_path):
    """It takes 50 to 53 MB, as the page cache has it."""

    async def story():
        async with centre.running(), contextlib.AsyncExitStack() as stack:
            ports = Ports(centre, stack)
            command = sys.executable, "-m", "vicinal", "gateway", centre.site.path, "--id", "g"
            child = await asyncio.create_subprocess_exec(*command)
            try:
                await until(lambda: len(centre.windows()) >= 6, 120)
                await ports.next_report(by_datagram=True)
                return psutil.Process(child.pid).memory_info().rss
            finally:
                child.kill()
                await child.wait()

    centre = Centre(tmp_path, Timing(10, 1), sensors=50)
    centre.values[np.random.default_rng(0).random(centre.values.shape) < 0.02] = np.nan
    assert asyncio.run(story()) <= 55e6
