"""Faults of overload: a slow node, a stall of every node, and a storm of connections."""

import asyncio
import contextlib
import ssl
import time

import uvloop

from vicinal.live.scenario import STALL_S
from vicinal.testing.chaos import fault_shim
from vicinal.testing.chaos.cluster import SIDES, between
from vicinal.testing.chaos.history import Fault
from vicinal.testing.chaos.nemesis import Nemesis
from vicinal.testing.chaos.network import Condition

SLOW_WINDOWS = 3
SLOW_COMMIT_S = 0.45
"""What a synced write takes on a disk that manages 20 operations a second."""
RUN_S, STOP_S = 0.01, 0.19
STORM_PER_S = 3000
STORM_PATIENCE_S = 1.0


def slow_node(s: Nemesis) -> Fault:
    """A node's disk is slow, or it gets a twentieth of the time to run, or its links crawl."""
    cluster, part, start_s = s.cluster, s.random.choice(("disk", "processor", "network")), time.time()
    if part == "disk":
        cluster.dials[s.node][fault_shim.SYNC_S] = SLOW_COMMIT_S
    if part == "network":
        cluster.network.impair(
            between([s.node], [*cluster.nodes, *SIDES]), Condition(delay_s=0.3, bytes_per_s=1e5)
        )
    while time.time() < start_s + SLOW_WINDOWS * s.window_s:
        if part == "processor":
            cluster.pause_node(s.node)
        time.sleep(STOP_S)
        cluster.resume_node(s.node)
        time.sleep(RUN_S)
    cluster.dials[s.node][fault_shim.SYNC_S] = 0
    cluster.network.heal()
    return Fault(s.kind, start_s, time.time(), (s.node,), note=part)


def stall(s: Nemesis) -> Fault:
    """Every node is paused. Each window that closes afterwards has its usual deadline."""
    for node in s.cluster.nodes:
        s.cluster.pause_node(node)
    fault = s.last(s.cluster.nodes, at_least_s=STALL_S, majority=False, resume_s=0.0)
    for node in s.cluster.nodes:
        s.cluster.resume_node(node)
    return fault


def storm(s: Nemesis) -> Fault:
    """Far more callers than a node can greet come to its port for readers, or to that for gateways.

    It is not excused, since readers that it already knows must still be served.
    """
    node, readers = s.cluster.site.node(s.node), s.random.random() < 0.7
    s.cluster.start(
        "storm", f"{__name__}:call_in_crowds", node.host, node.port if readers else node.link_port
    )
    fault = s.last([], at_least_s=2 * s.window_s, note=f"{s.node}, {'readers' if readers else 'gateways'}")
    s.cluster.check_jobs(["storm"])
    s.cluster.kill_jobs(["storm"])
    return fault


def call_in_crowds(host: str, port: int) -> None:
    """Begins TLS handshakes, and hangs up on each after a second, until it is killed."""
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname=host).do_handshake()
    hello = outgoing.read()

    async def call() -> None:
        with contextlib.suppress(OSError):
            async with asyncio.timeout(STORM_PATIENCE_S):
                _, writer = await asyncio.open_connection(host, port)
                try:
                    writer.write(hello)
                    await asyncio.Event().wait()
                finally:
                    writer.transport.abort()

    async def run() -> None:
        async with asyncio.TaskGroup() as callers:
            while True:
                for _ in range(STORM_PER_S // 100):
                    callers.create_task(call())
                await asyncio.sleep(0.01)

    uvloop.run(run())
