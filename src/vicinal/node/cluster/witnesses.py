"""Passes to the start read what gateways and peers say, without proof, of changes that this node lacks."""

from collections.abc import Callable

from vicinal.core.report import Batch
from vicinal.node.cluster.start_read import StartRead
from vicinal.site.auth.tokens import Access
from vicinal.site.site import Site


def _named_by(batch: Batch) -> int:
    return max(batch.plan, batch.schedule or 0, batch.newest)


class Witnesses:
    def __init__(
        self, site: Site, name: str, access: Access, start_read: StartRead, on_first_start: Callable[[], None]
    ) -> None:
        self._site, self._name, self._access = site, name, access
        self._start_read, self._on_first_start = start_read, on_first_start
        self._claimants: dict[str, list[str]] = {}
        """The gateways that named a configuration which it lacked, and the proofs of their tokens then."""

    def hear_gateways(self, batches: list[Batch]) -> None:
        """After the first, only a batch that names an unknown configuration has anything to add."""
        newest = self._site.newest.number
        for batch in batches:
            if _named_by(batch) > newest or batch is batches[0]:
                self.hear_gateway(batch)

    def hear_gateway(self, batch: Batch) -> None:
        number, source = _named_by(batch), f"gateway {batch.gateway!r}"
        if number > self._site.newest.number and self._start_read.hear_of(number, source):
            self._claimants[source] = self._access.gateway_proofs(batch.gateway)
        has_reported = bool(batch.acknowledged or batch.schedule) or number > 1
        if self._start_read.hear_gateway(has_reported):
            self._on_first_start()

    def hear_peer(self, plans: int) -> None:
        """Notes how many plans a peer has. The only node makes its own, so it has lost any it lacks."""
        if plans > len(self._site.plans) and self._site.is_alone(self._name):
            self._start_read.hear_of(self._site.newest.number + 1, "another node")

    def disbelieve_revoked(self) -> None:
        """A gateway's word ends with its token, which may have been stolen."""
        for source, proofs in list(self._claimants.items()):
            if not all(map(self._access.gateway_with, proofs)):
                self._start_read.disbelieve(source)
                del self._claimants[source]
