"""Faults that leave a country's hubs and nodes running, and their planned restarts."""

import random
import signal
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager

from msgspec.structs import replace

from vicinal.live.country import PATIENCE_S, LiveCountry
from vicinal.live.supervisor import Job
from vicinal.testing.chaos import fault_shim, network

SYNCS_S = 0.3, 1.5, 4.0
CLOCK_ERRORS_S = 1.2, 1.8, -1.2, -1.8
STARVED_S, FED_S = 0.45, 0.05
LOSSY = network.Condition(delay_s=0.15, loss=0.2)


class DialledCountry(LiveCountry):
    """Its nodes and hubs obey the dials of `fault_shim`."""

    def dial_file(self, name: str) -> str:
        return str(self.data / f"{name}.dial")

    def _start(self, jobs: Sequence[Job]) -> None:
        super()._start([self._dialled(job) for job in jobs])

    def _dialled(self, job: Job) -> Job:
        function = f"{fault_shim.__name__}:run_node"
        if job.name not in self.nodes + self.hubs or job.function == function:
            return job
        fault_shim.write_hook(hook := self.data / f"{job.name}.hook")
        arguments = [sys.executable, *job.arguments], str(hook), self.dial_file(job.name)
        return replace(job, function=function, arguments=arguments)


@contextmanager
def half_failed(
    live: DialledCountry, links: network.Network, how: str, name: str, chance: random.Random
) -> Iterator[None]:
    dial = fault_shim.open_dial(live.dial_file(name))
    with ExitStack() as mending:
        match how:
            case "slow-disk":
                dial[fault_shim.SYNC_S] = chance.choice(SYNCS_S)
                mending.callback(dial.__setitem__, fault_shim.SYNC_S, 0.0)
            case "clock":
                fault_shim.set_clock(dial, chance.choice(CLOCK_ERRORS_S))
                mending.callback(fault_shim.set_clock, dial, 0.0)
            case "lossy":
                links.impair((way for twin in live.hubs for way in ((name, twin), (twin, name))), LOSSY)
                mending.callback(links.heal)
            case "starve":
                starving = threading.Thread(target=_starve, args=(live, name, ended := threading.Event()))
                starving.start()
                mending.callback(starving.join)
                mending.callback(ended.set)
        yield


def _starve(live: LiveCountry, name: str, ended: threading.Event) -> None:
    while not ended.wait(FED_S):
        live.pause_node(name)
        time.sleep(STARVED_S)
        live.resume_node(name)


def roll(live: LiveCountry, name: str) -> str:
    """Returns what went wrong, if anything."""
    live.supervisor.signal([name], signal.SIGTERM)
    until_s = time.monotonic() + PATIENCE_S
    while (code := live.supervisor.job_states().exits.get(name)) is None and time.monotonic() < until_s:
        time.sleep(0.05)
    live.restart_node(name)
    return "" if code == 0 else f"{name} did not stop cleanly: exit code {code}"
