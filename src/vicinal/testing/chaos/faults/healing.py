"""The faults that take a whole zone, or a node for so long that a spare replaces it."""

import asyncio
import time
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from vicinal.core import levels
from vicinal.testing.chaos import health
from vicinal.testing.chaos.cluster import SIDES, Cluster, between
from vicinal.testing.chaos.history import Fault
from vicinal.testing.chaos.nemesis import Nemesis
from vicinal.testing.readers.http import node_urls, open_session

ZONES = ("a", "b", "c")
REPLACE_AFTER_S = 20
HEAL_S = 90
"""After the delay, every cell must have three replicas again within this."""
OUTLAST_S = 10
WAYS = KILLED, PAUSED, CUT_OFF = "killed", "paused", "cut off"
UNWRITABLE = "unable to write"

Statuses = dict[str, health.NodeHealth | None]


def zone(s: Nemesis) -> Fault:
    """Every third time it outlasts the delay, and even then none of its nodes may be replaced."""
    cluster, way, pool = s.cluster, s.random.choice(WAYS), s.cluster.site.newest.pool
    lost = [node for node in cluster.nodes if pool.zones[node] == pool.zones[s.node]]
    rest = [node for node in cluster.nodes if node not in lost]
    before = present_replicas(cluster, rest)
    _take_away(cluster, lost, way)
    at_least_s = OUTLAST_S + (pool.replace_after_s if s.random.random() < 1 / 3 else 0)
    fault = s.last(lost, at_least_s, note=way, alone=tuple(lost) if way == CUT_OFF else (), others_serve=True)
    after = present_replicas(cluster, rest)
    _bring_back(cluster, lost)
    cluster.network.heal(reset=s.random.random() < 0.3)
    return replace(fault, stuck=f"replicas moved from {before} to {after}" if after != before else "")


def replace_(s: Nemesis) -> list[Fault]:
    """A node dies with its disk, and is replaced. A second replica of its cells then loses its disk too."""
    cluster, (old, second) = s.cluster, _two_replicas(s)
    first = _await_replacement(s, old, KILLED)
    if not first.stuck:
        cluster.replace_disk(old, None)
        cluster.kill_node(second)
        cluster.replace_disk(second, None)
    then = replace(s.last([old, second], note=f"{second}, once {old} was replaced"), kind="empty-disk")
    _bring_back(cluster, [old, second])
    return [first, then]


def replaced_returns(s: Nemesis) -> list[Fault]:
    """A replaced node returns, and a survivor goes back to a disk from before it was replaced.

    They reach only each other and the gateways. By their disks they are a majority, but they must not act.
    """
    cluster, (old, second) = s.cluster, _two_replicas(s)
    began_s = time.time()
    cluster.pause_node(second)
    earlier = cluster.copy_disk(second)
    cluster.resume_node(second)
    _await(cluster, cluster.nodes, _are_whole, HEAL_S)
    first = replace(_await_replacement(s, old, s.random.choice(WAYS)), began_s=began_s)
    if first.stuck:
        _bring_back(cluster, [old])
        cluster.network.heal()
        return [first]
    pair = [old, second]
    cluster.kill_node(second)
    cluster.replace_disk(second, earlier)
    cluster.network.impair_only(between(pair, [node for node in cluster.nodes if node not in pair]))
    _bring_back(cluster, pair)
    _await(cluster, pair, lambda statuses: all(statuses.values()), OUTLAST_S)
    then = s.last(
        pair, OUTLAST_S + s.window_s, alone=tuple(pair), began_s=first.end_s, note="both out of date"
    )
    cluster.network.heal()
    return [first, replace(then, kind="isolate")]


def replace_unwritable(s: Nemesis) -> Fault:
    """A node runs on, but cannot write. It must be replaced, and is then mended."""
    fault = _await_replacement(s, node := _two_replicas(s)[0], UNWRITABLE)
    s.cluster.mend_disk(node)
    return replace(fault, recovered_s=None)


def heir_fails(s: Nemesis) -> Fault:
    """A node dies, and the first spare's disk fails just before or after it is chosen. Another takes over."""
    cluster, node, start_s = s.cluster, _two_replicas(s)[0], time.time()
    pool = cluster.site.newest.pool
    spares = next((each.spares for each in _statuses(cluster, cluster.nodes).values() if each), ())
    alike = [each for each in spares if pool.zones.get(each) == pool.zones.get(node)]
    if len(alike) < 2:
        return Fault("", start_s, start_s)
    cluster.kill_node(node)
    time.sleep(pool.replace_after_s + s.random.uniform(-3, 4))
    fault = _await_replacement(s, alike[0], UNWRITABLE, gone=[node])
    cluster.mend_disk(alike[0])
    cluster.start_node(node)
    return replace(fault, start_s=start_s, nodes=(node, alike[0]), recovered_s=None, others_serve=False)


def no_disk_writes(s: Nemesis) -> Fault:
    """No holder of a cell can write, for longer than the delay. None may be replaced."""
    cluster = s.cluster
    before = present_replicas(cluster, cluster.nodes)
    _take_away(cluster, holders := sorted(set[str]().union(*before.values())), UNWRITABLE)
    fault = s.last(cluster.nodes, cluster.site.newest.pool.replace_after_s + OUTLAST_S, majority=False)
    for node in holders:
        cluster.mend_disk(node)
    time.sleep(OUTLAST_S)
    after = present_replicas(cluster, cluster.nodes)
    return replace(fault, stuck=f"replicas moved from {before} to {after}" if after != before else "")


def _await_replacement(s: Nemesis, node: str, way: str, gone: Sequence[str] = ()) -> Fault:
    """The nodes that are `gone` already must be replaced too."""
    cluster, away = s.cluster, {node, *gone}
    limit_s, start_s = cluster.site.newest.pool.replace_after_s + HEAL_S, time.time()

    def is_replaced(statuses: Statuses) -> bool:
        listed = (nodes for each in statuses.values() if each for nodes in each.replicas.values())
        return _are_whole(statuses) and all(away.isdisjoint(nodes) for nodes in listed)

    _take_away(cluster, [node], way)
    healed = _await(cluster, [each for each in cluster.nodes if each not in away], is_replaced, limit_s)
    stuck, end_s = "" if healed else f"its cells lacked a replica after {limit_s} s", time.time()
    return Fault(s.kind, start_s, end_s, (node,), recovered_s=end_s, stuck=stuck, note=way, others_serve=True)


def _two_replicas(s: Nemesis) -> list[str]:
    return s.random.sample(s.random.choice(sorted(present_replicas(s.cluster, s.cluster.nodes).values())), 2)


def _take_away(cluster: Cluster, nodes: Sequence[str], way: str) -> None:
    if way == CUT_OFF:
        cluster.network.impair(
            between(nodes, [*(each for each in cluster.nodes if each not in nodes), *SIDES])
        )
        return
    for node in nodes:
        if way == UNWRITABLE:
            cluster.limit_files(node, 0)
        else:
            (cluster.kill_node if way == KILLED else cluster.pause_node)(node)


def _bring_back(cluster: Cluster, nodes: Sequence[str]) -> None:
    for node in nodes:
        cluster.resume_node(node)
        cluster.start_node(node)


def _are_whole(statuses: Statuses) -> bool:
    return all(each and not (each.under_replicated or each.moving) for each in statuses.values())


def present_replicas(cluster: Cluster, nodes: Sequence[str]) -> dict[str, tuple[str, ...]]:
    """Each cell's, as these nodes have them. The operator's folder knows nothing of replacements."""
    if cluster.site.level == levels.FIRST:  # It has none, and its release's status names no replicas.
        plan = cluster.site.plan_at(cluster.story.timing.window_at(time.time()))
        return {cell.id: cell.replicas for cell in plan.cells}
    return next((each.replicas for each in _statuses(cluster, nodes).values() if each), {})


def _await(cluster: Cluster, nodes: Sequence[str], holds: Callable[[Statuses], bool], limit_s: float) -> bool:
    until_s = time.time() + limit_s
    while not holds(_statuses(cluster, nodes)):
        if time.time() > until_s:
            return False
        time.sleep(0.5)
    return True


def _statuses(cluster: Cluster, nodes: Sequence[str]) -> Statuses:
    async def ask() -> list[health.NodeHealth | None]:
        urls = node_urls(cluster.site)
        async with open_session(cluster.site, 0) as session:
            return await asyncio.gather(*(health.status(session, urls[node]) for node in nodes))

    return dict(zip(nodes, asyncio.run(ask()), strict=True))
