"""Tells replicas what is on its way over the links, so that they do not send it a second time."""

from vicinal.aio import monotonic_s
from vicinal.node.rpc.peers import Mesh
from vicinal.replication.interfaces import Traffic

FULL_S = 6.0
"""A link counts as full for this long, which outlasts the pause that backlog makes at each close."""


class LinkTraffic(Traffic):
    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh

    def is_arriving(self, peer: str) -> bool:
        return any(each.is_receiving() for each in self._mesh.inbound(peer))

    def is_full(self, peer: str) -> bool:
        ours = self._mesh.bulk_connection(peer)
        times_s = [each.trickled_s for each in (*self._mesh.inbound(peer), ours) if each]
        if ours and ours.pacer:
            times_s.append(ours.pacer.full_s)
        return any(monotonic_s() - at_s < FULL_S for at_s in times_s)

    def is_narrow(self, peer: str) -> bool:
        return self._mesh.is_narrow(peer)
