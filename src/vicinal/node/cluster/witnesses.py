"""Passes to the start read what gateways and peers say of changes that this node lacks."""

from collections.abc import Callable
from functools import lru_cache

from vicinal.core.reports.report import Batch, ChainProof
from vicinal.core.sensors.groups import title_of
from vicinal.node.cluster.start_read import StartRead
from vicinal.site.auth.signatures import proves
from vicinal.site.auth.tokens import Access
from vicinal.site.schedules import chain_proof
from vicinal.site.site import Site

PROOF_LEVEL = 3
"""Below it, a gateway may have heard of a change only from nodes that give no proof."""
_proves = lru_cache(16)(proves)


def named_by(batch: Batch) -> int:
    """The newest configuration that its gateway knows of."""
    return max(batch.plan, batch.schedule or 0, batch.newest)


class Witnesses:
    def __init__(
        self,
        site: Site,
        name: str,
        access: Access,
        start_read: StartRead,
        on_first_start: Callable[[], None],
        ask_peers: Callable[[], None],
    ) -> None:
        self._site, self._name, self._access = site, name, access
        self._start_read, self._on_first_start, self._ask_peers = start_read, on_first_start, ask_peers
        self._claimants: dict[str, list[str]] = {}
        """The gateways that named a configuration which it lacked, and the proofs of their tokens then."""

    def proof(self) -> ChainProof:
        return chain_proof(self._site)

    def hear_gateways(self, batches: list[Batch]) -> None:
        """After the first, only a batch that names an unknown configuration has anything to add."""
        newest = self._site.newest.number
        for batch in batches:
            if named_by(batch) > newest or batch is batches[0]:
                self.hear_gateway(batch)

    def hear_gateway(self, batch: Batch) -> None:
        number, source = named_by(batch), title_of(batch.gateway)
        is_ahead = number > self._site.newest.number
        proved = self._proved(batch) if is_ahead else 0
        if is_ahead and self._start_read.hear_of(number, source, self._credible(batch), proved):
            self._claimants[source] = self._access.gateway_proofs(batch.gateway)
            if proved > self._site.newest.number:
                self._ask_peers()
        has_reported = bool(batch.acknowledged or batch.schedule) or number > 1
        if self._start_read.hear_gateway(has_reported, number):
            self._on_first_start()

    def _credible(self, batch: Batch) -> int:
        """The newest change for which the batch needs no second witness. A lone gateway has none."""
        site = self._site
        if site.level < PROOF_LEVEL or all(cell.gateways == (batch.gateway,) for cell in site.newest.cells):
            return named_by(batch)
        return self._proved(batch)

    def _proved(self, batch: Batch) -> int:
        proof = batch.proof
        return proof.signed if proof and _proves(proof.signature, proof.signed, self._site.path) else 0

    def hear_peer(self, plans: int) -> None:
        """Notes how many plans a peer has. The only node makes its own, so it has lost any it lacks."""
        if plans > len(self._site.plans) and self._site.is_alone(self._name):
            self._start_read.hear_of(lost := self._site.newest.number + 1, "another node", lost)

    def disbelieve_revoked(self) -> None:
        """A gateway's word ends with its token, which may have been stolen."""
        for source, proofs in list(self._claimants.items()):
            if not all(map(self._access.gateway_with, proofs)):
                self._start_read.disbelieve(source)
                del self._claimants[source]
