"""A gateway that starts does not know how long ago its clock was last judged."""

import pytest
import uvloop

from tests.gateway.centre import Centre, until
from vicinal.aio import Background
from vicinal.core.timing import Timing
from vicinal.gateway.clock import Clock
from vicinal.gateway.notices import Notices
from vicinal.gateway.service import Gateway
from vicinal.gateway.spool.spool import Spool
from vicinal.gateway.windowing.aggregate import Aggregator


@pytest.mark.parametrize("skew_s", [0, 9])
def test_the_clock_is_judged_before_the_first_report_after_a_start(tmp_path, skew_s):
    async def story():
        async with Centre(tmp_path, Timing(1, 1)).running() as centre, Background() as background:
            file, spool, origin = centre.file, Spool(centre.data, Notices("g")), Clock().origin
            spool.trust(origin)
            report = Aggregator(file.roster, file.timing, file.kind_table).close(7, centre.values[:, :1])
            spool.add(7, origin, report, b"")
            for replica in centre.replicas:
                replica.skew_s = skew_s
            gateway = Gateway(file, centre.data)
            background.spawn(gateway.run())
            await until(lambda: 7 in centre.windows() or "the clock is" in centre.notices())
            _, first = min((each for r in centre.replicas for each in r.batches), key=lambda each: each[0])
            assert not first.reports and (7 in centre.windows()) == (not skew_s)

    uvloop.run(story())
