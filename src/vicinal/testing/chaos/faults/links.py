"""The faults that strike links. See `faults`."""

import asyncio
from collections.abc import Sequence
from typing import Any

from vicinal.testing.chaos.cluster import SIDES, between
from vicinal.testing.chaos.faults import steps
from vicinal.testing.chaos.history import Fault
from vicinal.testing.chaos.nemesis import Nemesis
from vicinal.testing.chaos.network import Condition, Way

ROUGH = Condition(datagram_loss=0.15, repeat=0.3, reorder=0.2, replay=0.7, rebind=0.3)


def _impair(s: Nemesis, ways: list[Way], condition: Condition, nodes: Sequence[str], **facts: Any) -> Fault:
    """Impairs links for a time. While some node goes round the proxies, none is surely cut off."""
    if s.cluster.unproxied and facts.pop("alone", None):
        facts["may_acknowledge"] = True
    s.cluster.network.impair(ways, condition)
    fault = s.last(nodes, **facts)
    s.cluster.network.heal(reset=s.random.random() < 0.3)
    return fault


def _side(s: Nemesis, side: str) -> tuple[str, ...]:
    return tuple(gateway for gateway in s.cluster.gateways if s.cluster.side[gateway] == side)


def partition(s: Nemesis) -> Fault:
    """One node, with half of the gateways, is cut off from the rest."""
    ways = between([s.node, SIDES[0]], [*s.cluster.others(s.node), SIDES[1]])
    facts = {"alone": (s.node,), "strands": True, "holds_up": _side(s, SIDES[0])}
    return _impair(s, ways, Condition(cut=True), [s.node], **facts)


def isolate(s: Nemesis) -> Fault:
    """A node is cut off from its peers, but every gateway still reaches it."""
    return _impair(s, between([s.node], s.cluster.nodes), Condition(cut=True), [s.node], alone=(s.node,))


def one_way(s: Nemesis) -> Fault:
    """A node is mute, or deaf, or cannot open connections, or cannot be connected to."""
    outward, barred = s.random.random() < 0.5, s.random.random() < 0.4
    others = [*s.cluster.others(s.node), s.random.choice(SIDES)]
    ways = [(s.node, other) if outward else (other, s.node) for other in others]
    note = f"{'connections' if barred else 'bytes'} {'from' if outward else 'to'} it"
    alone = () if barred else (s.node,)
    return _impair(s, ways, Condition(cut=not barred, barred=barred), [s.node], alone=alone, note=note)


def cut_link(s: Nemesis) -> Fault:
    """Two nodes lose each other. Each still has a majority with the third, so none is excused."""
    other = s.random.choice(s.cluster.others(s.node))
    ways = between([s.node], [other])[: s.random.choice((1, 2))]
    return _impair(s, ways, Condition(cut=True), [], note=str(ways))


def cut_gateways(s: Nemesis) -> Fault:
    """No gateway reaches one node."""
    return _impair(s, between([s.node], SIDES), Condition(cut=True), [], note=s.node)


def split(s: Nemesis) -> Fault:
    """No node reaches another."""
    nodes = s.cluster.nodes
    facts = {"at_least_s": s.window_s, "alone": tuple(nodes), "majority": False}
    return _impair(s, between(nodes, nodes), Condition(cut=True), nodes, **facts)


def lossy_links(s: Nemesis) -> Fault:
    ways = between([s.node], [*s.cluster.nodes, *SIDES])
    return _impair(s, ways, Condition(loss=s.random.uniform(0.05, 0.3)), [s.node], at_least_s=s.window_s)


def slow_links(s: Nemesis) -> Fault:
    condition = Condition(delay_s=s.random.choice((0.05, 0.2, 0.6)), bytes_per_s=s.random.choice((1e5, 1e6)))
    ways = between([s.node], [*s.cluster.nodes, *SIDES])
    return _impair(s, ways, condition, [s.node], at_least_s=s.window_s, note=str(condition))


def duplicates(s: Nemesis) -> Fault:
    """Receipts are lost, so gateways repeat themselves. Some old reports come again too, at every node."""
    s.cluster.network.impair((node, SIDES[0]) for node in s.cluster.nodes)
    count = asyncio.run(
        steps.resend(s.cluster, [name for name in s.cluster.gateways if name in s.cluster.story.late][:8])
    )
    fault = s.last([], at_least_s=s.window_s, holds_up=_side(s, SIDES[0]), note=f"{count} reports resent")
    s.cluster.network.heal(reset=True)
    return fault


def block_datagrams(s: Nemesis) -> Fault:
    """No datagram reaches a node, as after a change to a firewall. Nothing is excused."""
    ways = [(side, node) for side in SIDES for node in s.cluster.nodes]
    return _impair(s, ways, Condition(datagram_loss=1.0), [], at_least_s=2 * s.window_s)


def block_some_datagrams(s: Nemesis) -> Fault:
    """UDP is dropped one way or both, at one node or all, for half of the gateways or all."""
    ways = between(s.random.choice(([s.node], s.cluster.nodes)), s.random.choice((SIDES, SIDES[:1])))
    ways = s.random.choice((ways, ways[::2], ways[1::2]))
    return _impair(s, ways, Condition(datagram_loss=1.0), [], at_least_s=2 * s.window_s, note=str(ways))


def rough_datagrams(s: Nemesis) -> Fault:
    """Datagrams are lost, repeated, reordered and replayed, and NATs rebind. Nothing is excused."""
    return _impair(s, between(s.cluster.nodes, SIDES), ROUGH, [], at_least_s=3 * s.window_s)
