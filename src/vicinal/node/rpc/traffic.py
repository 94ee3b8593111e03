"""Tells replicas what is on its way over the links, so that they do not send it a second time."""

from collections.abc import Callable, Iterable

from vicinal.aio import monotonic_s
from vicinal.node.rpc.peers import Mesh
from vicinal.replication.interfaces import Traffic
from vicinal.rpc.connection import RpcConnection

FULL_S = 6.0
"""A link counts as full for this long, which outlasts the pause that backlog makes at each close."""


class LinkTraffic(Traffic):
    def __init__(self, mesh: Mesh, inbound: Callable[[str], Iterable[RpcConnection]]) -> None:
        """`inbound` gives the connections that a peer has made to this node."""
        self._mesh, self._inbound = mesh, inbound

    def is_arriving(self, peer: str) -> bool:
        return any(each.is_receiving() for each in self._inbound(peer) if not each.pacer)

    def is_full(self, peer: str) -> bool:
        times_s = [each.trickled_s for each in self._inbound(peer)]
        if pacer := self._mesh.pacer(peer):
            times_s.append(pacer.full_s)
        return any(monotonic_s() - at_s < FULL_S for at_s in times_s)
