"""Decides whether a node may act on its plan, which an old or empty disk could have left out of date.

| A node that                                 | may store and serve                             |
|---------------------------------------------|-------------------------------------------------|
| has heard all that share a cell with it     | at once, since a recut fences every replica     |
| has not, or is the only node                | `GATEWAY_WAIT_S` after its start                |
| is the only node, and runs from a bundle    | once the operator, or a gateway that knew no    |
|                                             | other or later disk of its, has been in touch   |
| has been told of a newer plan               | only once it has fetched that plan              |

It can be told by a gateway that shows the plan's signature or, until it has heard all its peers, by one peer.
"""

import asyncio
from pathlib import Path

from vicinal.core.errors import Unavailable
from vicinal.replication.reconfiguration.protocol import Reconfiguration
from vicinal.replication.recovery.voting_floor import GATEWAY_WAIT_S
from vicinal.site import paths
from vicinal.site.auth.signatures import proves, recut_named
from vicinal.site.site import Site
from vicinal.storage.datadir import disk_id, was_known_as

AGEING_S = 60.0


class PlanCheck:
    def __init__(self, site: Site, name: str, data_dir: Path, reconfiguration: Reconfiguration) -> None:
        self._site, self._name, self._reconfiguration = site, name, reconfiguration
        self._peers_heard = False
        self._gateway_needed = not (site.path / paths.AUTHORITY_KEY).exists()
        """The operator's own folder is rewritten by every change, so it needs no gateway's word."""
        self._disk = disk_id(data_dir) if self._alone() else ""
        self._data_dir, self._disk_replaced = data_dir, False
        self._proved_plan = 0
        """The newest whose signature a gateway has shown."""

    def require(self, running_s: float) -> None:
        """Raises `Unavailable` unless the node, which started `running_s` ago, may act on its plan."""
        self._peers_heard = self._peers_heard or (
            self._reconfiguration.has_heard_peers() and not self._alone()
        )
        if not self._peers_heard and running_s < GATEWAY_WAIT_S:
            raise Unavailable(f"{self._name} is asking its peers for the newest plan")
        if self._outdated():
            raise Unavailable(f"{self._name} has yet to fetch the newest plan")
        if self._gateway_needed and self._alone():
            raise Unavailable(f"{self._name} is alone, and waits until a gateway confirms its plan")

    def problem(self) -> str | None:
        """What keeps the node from acting, for the operator."""
        if self._outdated() or self._reconfiguration.rumoured_plan > self._plan():
            return "a newer plan exists, which this node has yet to fetch from a peer or a fresh bundle"
        if self._gateway_needed and self._alone() and self._disk_replaced:
            return (
                "this node is alone, and its gateways knew another disk, or a later state of this one, "
                "which may have held a newer plan; it publishes and serves nothing until you run "
                "`vicinal apply`"
            )
        if self._gateway_needed and self._alone():
            return "this node is alone, and publishes and serves nothing until a gateway confirms its plan"
        return None

    def vouched_disk(self) -> str:
        """The name that gateways are to know its disk by, once nothing speaks against it."""
        return self._disk if self._alone() and not self._gateway_needed else ""

    async def age_disk(self) -> None:
        """Keeps changing that name, so that gateways can tell a plain copy from the disk itself."""
        while self._alone():
            if vouched := self.vouched_disk():
                self._disk = await asyncio.to_thread(disk_id, self._data_dir, older=True) or vouched
            await asyncio.sleep(AGEING_S if vouched else 1.0)

    def hear_operator(self) -> None:
        """The operator's folder has no plan that this node lacks."""
        self._gateway_needed = False

    def hear_gateway(self, number: int, proof: bytes, disk: str) -> None:
        """Notes the configuration that a gateway knows. Only a connection's first batch has a proof."""
        if not disk or was_known_as(self._disk, disk):
            self._gateway_needed = False
        else:
            self._disk_replaced = True
        plan, proof = recut_named(number, proof)
        if proof and plan > max(self._plan(), self._proved_plan) and proves(proof, plan, self._site.path):
            self._proved_plan = plan

    def hear_peer(self, plans: int) -> None:
        """Notes how many plans a peer has. The only node makes its own, so it has lost any it lacks."""
        if plans > len(self._site.plans) and self._alone():
            self._reconfiguration.rumoured_plan = max(self._reconfiguration.rumoured_plan, self._plan() + 1)

    def note_recut(self) -> None:
        """Starts again with the new plan's peers."""
        self._peers_heard = False

    def _outdated(self) -> bool:
        """Whether a newer plan exists."""
        rumoured = 0 if self._peers_heard else self._reconfiguration.rumoured_plan
        return max(self._proved_plan, rumoured) > self._plan()

    def _plan(self) -> int:
        return self._site.plans[-1].number

    def _alone(self) -> bool:
        return self._site.is_alone(self._name)
