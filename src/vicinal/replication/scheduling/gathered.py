"""The reports of a recent window that a replica has in memory. They need not be on its disk yet."""

from collections.abc import Iterable

import numpy as np

from vicinal.replication.pack import IdSet, Pack, StoredReport, packed
from vicinal.replication.scheduling.gateway_sets import GatewaySet


class Gathered:
    def __init__(self, window: int, nobody: GatewaySet) -> None:
        self._window = window
        self._packs: list[tuple[Pack, GatewaySet]] = []
        self._unnamed: dict[bytes, StoredReport] = {}
        """From the disk of a peer that did not know their gateways."""
        self.gateways = nobody

    def __len__(self) -> int:
        """How many gateways it has heard. A report with no name counts as one more."""
        return len(self.gateways) + len(self._unnamed)

    def add(self, pack: Pack, gateways: GatewaySet) -> None:
        """`gateways` are the pack's. A repeated report is kept once."""
        if len(gateways) < len(pack) or not gateways.isdisjoint(self.gateways):
            pack = pack.without(self.named_ids())
        if pack:
            self._packs.append((pack, gateways))
        self.gateways |= gateways

    def add_unnamed(self, reports: list[StoredReport]) -> None:
        if reports:
            known = self.named_ids().has(b"".join([report.id for report in reports]))
            self._unnamed |= {
                each.id: each for each, is_known in zip(reports, known, strict=True) if not is_known
            }

    def named_ids(self) -> IdSet:
        return IdSet(b"".join([pack.ids for pack, _ in self._packs]))

    def all(self) -> list[Pack]:
        return [pack for pack, _ in self._packs] + packed(self._unnamed.values())

    def of(self, gateways: Iterable[str]) -> list[Pack]:
        is_wanted = (names := set(gateways)).__contains__
        wanted = self.gateways & names
        return [
            pack.take(np.fromiter(map(is_wanted, pack.gateways), bool, len(pack)).nonzero()[0])
            for pack, its in self._packs
            if not wanted.isdisjoint(its)
        ]
