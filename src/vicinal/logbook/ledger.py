"""The log as the clerk sees it, with a copy in the clerk's own folder of all that it has done.

The chain's edits do not name their entries. So after the store is put back from a backup, only this copy says
which waiting entries have been decided since, and which devices were retired or muted that day.
"""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.archive.store import Folder
from vicinal.core.errors import Damaged, TooNew
from vicinal.logbook.book import CHANGES, DECISIONS, OFFERS, Logbook, Objects, change_name
from vicinal.logbook.entries import Change, Decision, Offer
from vicinal.site import paths


class _Kept(msgspec.Struct, frozen=True):
    fingerprint: str
    """The entry's, since a key that the store has lost may be used for another request."""
    decision: Decision


class Ledger(Logbook):
    """Each write goes to the folder first, and each read takes what either has."""

    def __init__(self, book: Logbook, site_path: Path) -> None:
        super().__init__(book.store, site_path)
        self._own = Objects(Folder(site_path / paths.DESKS))

    def decision(self, name: str) -> Decision | None:
        """Writes it back if the store has lost or spoilt it."""
        try:
            if decision := super().decision(name):
                return decision
        except Damaged:
            if not self._kept(name):
                raise
        if decision := self._kept(name):
            self.put(DECISIONS, name, decision)
        return decision

    def decide(self, name: str, decision: Decision) -> None:
        self._keep(name, self.decision(name) or decision)
        super().decide(name, decision)

    def offers(self) -> list[Offer]:
        own = self._own.names(OFFERS)
        names = sorted(own | self.names(OFFERS))
        return list(filter(None, ((self._own if n in own else self).get(OFFERS, n, Offer) for n in names)))

    def add_offer(self, offer: Offer) -> None:
        self._own.add_offer(offer)
        super().add_offer(offer)

    def remove_offer(self, offer: Offer) -> None:
        super().remove_offer(offer)
        self._own.remove_offer(offer)

    def add_change(self, change: Change) -> None:
        self._own.add_change(change)
        super().add_change(change)

    def changes_but(self, known: Iterable[str]) -> dict[str, Change]:
        """Those with other names than these."""
        found = (
            each for side in (self, self._own) for each in side.changes(side.names(CHANGES).difference(known))
        )
        return {change_name(each.number, each.digest): each for each in found}

    def reconcile(self) -> None:
        """Gives each side the decisions and changes that only the other has."""
        for name in self.names(DECISIONS) ^ self._own.names(DECISIONS):
            with suppress(Damaged, TooNew):
                if decision := self.decision(name):
                    self._keep(name, decision)
        for source, target in (self._own, self), (self, self._own):
            for change in source.changes(source.names(CHANGES) - target.names(CHANGES)):
                target.add_change(change)

    def _kept(self, name: str) -> Decision | None:
        kept = self._own.get(DECISIONS, name, _Kept)
        entry = self.entry(name) if kept else None
        return kept.decision if kept and entry and entry.fingerprint == kept.fingerprint else None

    def _keep(self, name: str, decision: Decision) -> None:
        with suppress(Damaged):  # A damaged entry cannot be applied again.
            if entry := self.entry(name):
                self._own.put(DECISIONS, name, _Kept(entry.fingerprint, decision))
