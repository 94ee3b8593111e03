"""Overloads three nodes, lifts the load, and checks that the backlog drains and every reading counts.

python -m verification.blackbox.overload FOLDER --share 0.02 --minutes 3

The nodes run for only a share of the time, as under a CPU quota. Meanwhile they owe no deadline, and every
other promise. It exits 1 if a promise is broken or was never checked.
"""

import signal
import time
from pathlib import Path

import typer

from verification.blackbox.checks import check
from verification.blackbox.city import City
from verification.blackbox.deployment import CURRENT, Deployment
from verification.blackbox.trial import PATHS, Trial
from vicinal.live.signals import interrupt_on_termination

DISTRICTS, REAL_GATEWAYS = 6, 6
QUOTA_PERIOD_S = 0.2
AFTER_S = 85
"""For so long after the overload, windows are judged too."""


def throttle(deployment: Deployment, share: float, length_s: float) -> None:
    nodes = [node for node in deployment.nodes if node in deployment.processes]
    end_s = time.monotonic() + length_s
    while time.monotonic() < end_s:
        deployment.signal(signal.SIGSTOP, *nodes)
        time.sleep(QUOTA_PERIOD_S * (1 - share))
        deployment.signal(signal.SIGCONT, *nodes)
        time.sleep(QUOTA_PERIOD_S * share)


def main(
    folder: Path,
    gateways: int = 60,
    share: float = 0.02,
    minutes: float = 3,
    kill: bool = False,
    port: int = 8400,
) -> None:
    """KILL also kills a node halfway, and starts it on an empty disk as the load is lifted."""
    interrupt_on_termination()
    with Trial(folder.absolute(), City(gateways, DISTRICTS), CURRENT) as trial:
        deployment = trial.deployment
        trial.init(3, port)
        deployment.make_bundles()
        trial.start(range(0, gateways, max(2, gateways // REAL_GATEWAYS)), PATHS)
        trial.record.add("overload", share=share)
        with trial.without_majority():
            throttle(deployment, share, 30 * minutes)
            deployment.kill(*["n1"] * kill)
            throttle(deployment, share, 30 * minutes)
        trial.record.say("The load is lifted")
        if kill:
            deployment.wipe("n1")
            deployment.start("n1")
        time.sleep(AFTER_S)
        trial.finish()
    raise typer.Exit(not check(trial.record.path))


if __name__ == "__main__":
    typer.run(main)
