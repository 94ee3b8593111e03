"""The faults that strike clocks. See `faults`."""

import asyncio
import time

from msgspec.structs import replace

from vicinal.live.schedule import sleep_until
from vicinal.testing.chaos import fault_shim, health
from vicinal.testing.chaos.cluster import FEW, MOST, SIDES, Cluster, between
from vicinal.testing.chaos.faults import steps
from vicinal.testing.chaos.history import Fault, load_joined
from vicinal.testing.chaos.nemesis import CLOCK_ERRORS_S, Nemesis
from vicinal.testing.readers.http import node_urls, open_session

QUIET_PHASE_S = 0.75
"""Within each second, when no datagram is in flight. One that was would be stamped by the other clock."""
LEAPS_S = (3600, 40 * 86_400, 365 * 86_400)
UNHEARD_S = 35.0
TOLD_S = 5.0


def node_clock(s: Nemesis) -> Fault:
    """A node's clock jumps, and jumps back. That must change nothing, so no node is excused."""
    s.cluster.dials[s.node][fault_shim.CLOCK_S] = error_s = s.clock_error_s()
    fault = s.last([], at_least_s=s.window_s, note=f"{s.node} by {error_s:+} s")
    s.cluster.dials[s.node][fault_shim.CLOCK_S] = 0
    return fault


def boot_with_wrong_clock(s: Nemesis) -> Fault:
    """A node starts with a wrong clock on an empty disk, where the clock matters most."""
    s.cluster.kill_node(s.node)
    s.cluster.replace_disk(s.node, None)
    s.cluster.dials[s.node][fault_shim.CLOCK_S] = error_s = s.clock_error_s()
    s.cluster.start_node(s.node)
    fault = s.last([s.node], at_least_s=s.window_s + 4, note=f"by {error_s:+} s")
    s.cluster.dials[s.node][fault_shim.CLOCK_S] = 0
    return fault


def boot_two_wrong_clocks(s: Nemesis) -> Fault:
    """All nodes but one restart with the same wrong clock, which is later set. Every gateway's is right."""
    cluster, began_s = s.cluster, time.time()
    wrong, error_s = cluster.others(s.node), s.random.choice((*LEAPS_S, -3600, -int(began_s) + 86_400))
    for node in wrong:
        cluster.kill_node(node)
    for node in wrong:
        cluster.dials[node][fault_shim.CLOCK_S] = error_s
        cluster.start_node(node)
    facts = {"majority": False, "may_acknowledge": True, "began_s": began_s}
    fault = s.last(
        cluster.nodes, at_least_s=s.window_s + 12, note=f"all but {s.node} by {error_s:+} s", **facts
    )
    for node in wrong:
        cluster.dials[node][fault_shim.CLOCK_S] = 0
    return fault


def clocks_leap(s: Nemesis) -> Fault:
    """No gateway has been heard for a while, when every node's clock leaps past the retention.

    The nodes may restart meanwhile. Their clocks are set before the gateways are back.
    """
    cluster, began_s = s.cluster, time.time()
    error_s, restarted = s.random.choice(LEAPS_S[1:]), s.random.random() < 0.5
    cluster.network.impair(between(cluster.nodes, SIDES))
    time.sleep(UNHEARD_S)
    for node in cluster.nodes:
        cluster.dials[node][fault_shim.CLOCK_S] = error_s
    for node in cluster.nodes if restarted else ():
        cluster.restart_node(node)
    note = f"by {error_s:+} s, {'restarted' if restarted else 'running'}"
    # Gateways reach the nodes that were added during the run without a proxy.
    facts = {"majority": False, "may_acknowledge": bool(load_joined(cluster.records)), "began_s": began_s}
    fault = s.last(cluster.nodes, at_least_s=s.window_s + 12, note=note, **facts)
    for node in cluster.nodes:
        cluster.dials[node][fault_shim.CLOCK_S] = 0
    cluster.network.heal(reset=True)
    return fault


def clocks_jump(s: Nemesis) -> Fault:
    """Every clock jumps, of nodes, gateways and sensors, and jumps back.

    No node is excused: all must publish on time by the true time, and say that the clocks have jumped.
    """
    cluster, error_s = s.cluster, s.random.choice((*CLOCK_ERRORS_S, *LEAPS_S)) * s.random.choice((-1, 1))
    sleep_until(int(time.time()) + 1 + QUIET_PHASE_S)
    start_s = time.time()
    for dial in cluster.dials.values():
        fault_shim.set_clock(dial, error_s)
    time.sleep(s.window_s + TOLD_S)
    silent = asyncio.run(_not_telling(cluster))
    sleep_until(int(time.time()) + 1 + QUIET_PHASE_S)
    for dial in cluster.dials.values():
        fault_shim.set_clock(dial, 0)
    stuck = f"the status of {' and '.join(silent)} did not tell of the jump" if silent else ""
    return Fault(s.kind, start_s, time.time(), stuck=stuck, note=f"by {error_s:+} s")


async def _not_telling(cluster: Cluster) -> list[str]:
    async with open_session(cluster.site, 0) as session:
        said = {node: await health.status(session, url) for node, url in node_urls(cluster.site).items()}
    told = {node for node, each in said.items() if each and "vicinal time accept" in " ".join(each.problems)}
    return sorted(said.keys() - told - cluster.site.gone)


def gateway_clocks(s: Nemesis) -> Fault:
    """Sets the clocks of a tenth of the gateways wrong, or of nearly all, and their sensors' with them."""
    group, error_s = s.random.choice((FEW, FEW, MOST)), s.clock_error_s()
    sleep_until(int(time.time()) + 1 + QUIET_PHASE_S)
    fault_shim.set_clock(s.cluster.dials[group], error_s)
    s.length_s = max(round(s.length_s), s.window_s)
    wrong = tuple(name for name in s.cluster.gateways if (name in s.cluster.few) == (group == FEW))
    fault = s.last([], note=f"{group} by {error_s:+} s", strands=True, holds_up=wrong)
    fault_shim.set_clock(s.cluster.dials[group], 0)
    return fault


def fast_clock_one_down(s: Nemesis) -> Fault:
    """One replica is down and a second restarts, perhaps on nothing, while its or the third's clock is ahead.

    That lasts for two windows after publishing has resumed, or has had well over its time.
    """
    cluster, began_s = s.cluster, time.time()
    cell = s.random.choice(cluster.site.plan_at(cluster.story.timing.window_at(began_s)).cells)
    down, restarted, running = s.random.sample(cell.replicas, 3)
    fast, wiped = s.random.choice((restarted, running)), s.random.random() < 0.5
    cluster.kill_node(down)
    cluster.dials[fast][fault_shim.CLOCK_S] = error_s = s.random.choice(CLOCK_ERRORS_S)
    time.sleep(s.length_s)
    cluster.kill_node(restarted)
    if wiped:
        cluster.replace_disk(restarted, None)
    note = f"{down} down, {restarted} {'wiped' if wiped else 'restarted'}, {fast} by {error_s:+} s"
    facts = {"majority": False, "may_acknowledge": len(cluster.nodes) > 3, "began_s": began_s}
    fault = s.last(cluster.nodes, note=note, **facts)
    cluster.start_node(restarted)
    asyncio.run(steps.await_publishing(cluster, cluster.others(down), fault.end_s))
    time.sleep(2 * s.window_s)
    cluster.dials[fast][fault_shim.CLOCK_S] = 0
    cluster.start_node(down)
    return replace(fault, undone_s=time.time())
