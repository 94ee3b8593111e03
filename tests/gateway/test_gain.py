"""A gateway tells the nodes of a jump of its clock, which they cannot see across a reboot of their own."""

import asyncio
import time

from tests.gateway.centre import Centre
from vicinal.core.report import Batch
from vicinal.core.timing import Timing
from vicinal.gateway.uplink.http import Link


def test_a_batch_says_how_far_the_clock_has_jumped_ahead_of_the_last_receipt(tmp_path):
    centre = Centre(tmp_path, Timing())

    async def run():
        link = Link(centre.file)
        async with centre.running():
            for error_s in (900, 0, -900, 900):
                await link.connect(0)
                await link.post(0, Batch("g", time.time() + error_s, []))
            link.close()

    asyncio.run(run())
    *none, jumped = (batch.gained_s for _, batch in centre.replicas[0].batches)
    assert none == [0, 0, 0] and 885 < jumped <= 900
