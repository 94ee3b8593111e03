"""Three nodes that share one core with other programs."""

import os
import subprocess
import sys
import time
from contextlib import ExitStack, suppress

import psutil
import pytest

from tests.node.changing import sleep_until
from vicinal.client import Client
from vicinal.core.errors import VicinalError

pytestmark = [pytest.mark.live, pytest.mark.loaded]
BUSY_PROGRAMS = 8
SPIN = "import time\nend = time.monotonic() + 40\nwhile time.monotonic() < end: pass"


@pytest.mark.xfail(
    strict=False, raises=TimeoutError, reason="new cells need CPU to load, and reads come last"
)
def test_the_first_window_of_a_recut_is_read_in_time_on_a_starved_core(make_tier):
    tier = make_tier(gateways=32)
    tier.apply(None, "--cell-sensors", 200)
    # The bench, which another test may be running, pins its nodes to the last cores.
    first, core = tier.site.plans[1].first_window, min(os.sched_getaffinity(0))
    with ExitStack() as stack:
        busy = [subprocess.Popen([sys.executable, "-c", SPIN]) for _ in range(BUSY_PROGRAMS)]
        for program in busy:
            stack.callback(program.wait)
            stack.callback(program.kill)
        for parent in map(psutil.Process, (each.pid for each in (*busy, *tier.processes.values()))):
            for process in (parent, *parent.children(recursive=True)):
                with suppress(psutil.NoSuchProcess, ProcessLookupError):
                    for thread in process.threads():
                        os.sched_setaffinity(thread.id, {core})
        sleep_until(first + 1)
        while time.time() < first + 16:
            with suppress(VicinalError), Client(tier.site.reader_urls(), timeout_s=0) as client:
                rows = client.get(f"/v1/windows/{first}?scope=sensor&stat=avg")["results"]
                if time.time() < first + 16:
                    assert len(rows) >= len(tier.rows)
                    return
            time.sleep(0.2)
    raise TimeoutError("the window was not read within 15 s of its close")
