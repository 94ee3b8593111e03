"""The log's entries, as the desk holds them in memory and hands them to the clerk. Every call blocks."""

import logging
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from vicinal.admin.batches import Outcome
from vicinal.core.errors import Damaged, Refused
from vicinal.core.threads import ahead
from vicinal.desk.views import sensors_named
from vicinal.logbook.book import DECISIONS, ENTRIES, WAITING, Logbook, name_of
from vicinal.logbook.entries import Decision, Entry, Muting, Signed, amendments_in_force
from vicinal.validated import manifest

log = logging.getLogger(__name__)
TICK_S = 1e-3
"""The least time between two entries, so that their times give their order."""
OVERTAKEN = "the store failed while it was written, and a later request for the same device has come first"


class Intake:
    def __init__(self, book: Logbook) -> None:
        self._book = book
        self._signed: dict[str, Signed] = {}
        self._entries: dict[str, Entry] = {}
        self._unmarked: set[str] = set()
        """The entries that the clerk may not have been told of."""
        self._last_s = 0.0
        self._writing = threading.RLock()
        self.damaged: dict[str, str] = {}
        """By name, what is wrong with each entry that could not be read."""

    def known(self) -> list[Entry]:
        return list(self._entries.copy().values())

    def refresh(self) -> list[Entry]:
        """All that can be read. It writes back those that the store has lost, as after a restore."""
        held, listed = self._signed.copy(), self._book.names(ENTRIES)
        new = sorted(listed.difference(held))
        found = zip(new, ahead(partial(self._damage, name) for name in new), strict=True)
        damaged = {name: damage for name, damage in found if damage}
        for name in damaged.keys() - self.damaged.keys():
            log.warning("%s", damaged[name])
        self.damaged = damaged
        with suppress(Refused):  # A full store can still be read.
            for name in sorted(held.keys() - listed, key=lambda name: self._entries[name].at_s):
                self._write(self._entries[name], held[name])
            if self._unmarked:
                self._hand_on()
        return self.known()

    def whole(self) -> list[Entry]:
        """As `refresh`, but raises `Damaged` unless the amendments in force are certain."""
        entries = self.refresh()
        for name, damage in self.damaged.items():
            if not self._book.is_set_aside(name):
                if not self._bears_on_no_amendment(name, entries):
                    raise Damaged(f"{damage}, since it may be an amendment")
                self._book.set_aside(name)
        return entries

    def find(self, name: str) -> Entry | None:
        if name not in self._entries and (signed := self._book.signed(name)):
            self._hold(self._book.entry_of(signed, name), signed, name)
        return self._entries.get(name)

    def add(self, name: str, now_s: float, make: Callable[[float], tuple[Entry, Signed]]) -> Entry:
        """Returns the entry of that name once the store has it, and the clerk is told of it.

        If there is none yet, it calls `make` with the new entry's time.
        """
        with self._writing:
            if not (entry := self.find(name)):
                self._hand_on()
                self._last_s = round(max(now_s, self._last_s + 2 * TICK_S), 3)
                entry, signed = make(self._last_s)
                self._write(entry, signed)
            elif not self._book.signed(name):
                self._write(entry, self._signed[name])
            self._hand_on()
        return entry

    def _damage(self, name: str) -> str | None:
        try:
            self.find(name)
        except Damaged as error:
            return str(error)
        return None

    def _hold(self, entry: Entry, signed: Signed, name: str) -> None:
        self._entries[name], self._signed[name] = entry, signed
        self._last_s = max(self._last_s, entry.at_s)
        if entry.needs_clerk:
            self._unmarked.add(name)

    def _write(self, entry: Entry, signed: Signed) -> None:
        """A write that fails may still have reached the store."""
        with self._writing:
            self._unmarked.add(name := name_of(entry.key))
            self._book.add(entry.key, signed)
            self._hold(entry, signed, name)

    def _hand_on(self) -> None:
        """Marks the entries that the clerk was not told of, in order. One that is overtaken is refused.

        Marks are read before decisions, since the clerk removes a mark only after it has decided.
        """
        with self._writing:
            if not (names := self._unmarked.copy()):
                return
            told = self._book.names(WAITING)
            if len(names) > 1:  # One listing costs less than a look for each, as at the start.
                told |= self._book.names(DECISIONS)
            found = {name: entry for name in names - told if (entry := self.find(name)) and entry.needs_clerk}
            untold = {name: entry for name, entry in found.items() if not self._book.is_decided(name)}
            for name, entry in sorted(untold.items(), key=lambda pair: pair[1].at_s):
                others = (each for other, each in self._entries.copy().items() if other not in untold)
                if any(each.at_s > entry.at_s and _clash(entry, each) for each in others):
                    self._book.decide(name, Decision.of_all(entry, Outcome.REFUSED, OVERTAKEN))
                else:
                    self._book.mark_waiting(name)
            self._unmarked -= names

    def _bears_on_no_amendment(self, name: str, entries: list[Entry]) -> bool:
        """Whether it was for the clerk, or the validated files that counted it are the same without it."""
        if name in self._book.names(WAITING) or self._book.is_decided(name):
            return True
        if not ((made := manifest.read(self._book.store)) and name in (counted := set(made.entries))):
            return False
        in_force = amendments_in_force([each for each in entries if name_of(each.key) in counted])
        return [each.key for each in in_force] == made.amendments


def _clash(one: Entry, other: Entry) -> bool:
    """Whether two entries edit, or mute, the same sensor or gateway."""
    if isinstance(one.act, Muting) and isinstance(other.act, Muting):
        return (one.act.target, one.act.id) == (other.act.target, other.act.id)
    return type(one.act) is type(other.act) and not sensors_named(one.act).isdisjoint(
        sensors_named(other.act)
    )
