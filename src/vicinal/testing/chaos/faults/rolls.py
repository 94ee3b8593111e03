"""Planned restarts of every node in turn, each gated by `/safe-to-stop` alone."""

import signal
import time
from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from vicinal.core import levels
from vicinal.testing.chaos.faults.operations import run_command
from vicinal.testing.chaos.history import Fault
from vicinal.testing.chaos.nemesis import Nemesis

PATIENCE_S = 90.0
POLL_S = 0.1

Step = tuple[str, Callable[[], None]]
"""A node, and what is done to it while it is stopped."""


def roll(s: Nemesis) -> list[Fault]:
    return _in_turn(s, [(node, lambda: None) for node in s.cluster.nodes])


def reimage(s: Nemesis) -> list[Fault]:
    """Each node returns on an empty disk."""
    return _in_turn(s, [(node, partial(s.cluster.replace_disk, node, None)) for node in s.cluster.nodes])


def upgrade(s: Nemesis) -> list[Fault]:
    """The first node then goes back, with all that it has stored beside new peers, and forward again."""
    cluster = s.cluster
    if not (old := [node for node in cluster.nodes if node in cluster.outdated]):
        return [Fault("", time.time(), time.time())]
    forward: list[Step] = [(node, partial(cluster.outdated.discard, node)) for node in old]
    *faults, last = _in_turn(s, [*forward, (old[0], partial(cluster.outdated.add, old[0])), forward[0]])
    failure = last.stuck or run_command("upgrade", cluster.site.path, "--finish")
    cluster.follow_site()
    if not failure and cluster.site.level != levels.NEWEST:
        failure = f"the site is still at level {cluster.site.level}"
    return [*faults, replace(last, stuck=failure, note=f"level {cluster.site.level}")]


def _in_turn(s: Nemesis, steps: Sequence[Step]) -> list[Fault]:
    faults: list[Fault] = []
    for node, meanwhile in steps:
        faults.append(_restart(s, node, meanwhile))
        if faults[-1].stuck:
            break
    return faults


def _restart(s: Nemesis, node: str, meanwhile: Callable[[], None]) -> Fault:
    cluster = s.cluster
    if not _until(lambda: cluster.passes(node, "/safe-to-stop")):
        return Fault(s.kind, time.time(), time.time(), stuck=f"{node} is never safe to stop")
    start_s = time.time()
    cluster.processes(node)[0].send_signal(signal.SIGTERM)
    _until(lambda: node in cluster.supervisor.job_states().exits)
    code = cluster.supervisor.job_states().exits.get(node)
    cluster.kill_node(node)
    meanwhile()
    cluster.start_node(node)
    end_s, stuck = time.time(), "" if code == 0 else f"{node} did not stop cleanly: exit code {code}"
    if not _until(lambda: cluster.passes(node, "/safe-to-stop")):
        stuck = f"{node} did not come back: {cluster.last_words(node)}"
    return Fault(
        s.kind, start_s, end_s, (node,), began_s=start_s, recovered_s=time.time(), stuck=stuck, planned=True
    )


def _until(condition: Callable[[], bool]) -> bool:
    deadline_s = time.monotonic() + PATIENCE_S
    while not (met := condition()) and time.monotonic() < deadline_s:
        time.sleep(POLL_S)
    return met
