"""Where each of the log's objects lies in the store. Every call blocks.

The store has no conditional write, so nothing is numbered. The desk writes `entries` and then a mark in
`waiting`. The clerk writes an `offer`, proposes it, writes `decisions`, and then removes marks and offers.
"""

import hashlib
import re
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Self, TypeVar

import msgspec

from vicinal.archive.store import PATIENT, Bucket, Folder, Missing, ObjectStore
from vicinal.core.errors import Damaged, Refused, Unavailable
from vicinal.core.settings.archive_settings import S3
from vicinal.core.threads import ahead
from vicinal.logbook.entries import FORMAT, Change, Decision, Delay, Entry, Offer, Signed
from vicinal.logbook.keys import known_signers
from vicinal.logbook.mark import Mark
from vicinal.logbook.settings import DeskSettings
from vicinal.site import paths
from vicinal.site.files import check_format

T = TypeVar("T")
ENTRIES, WAITING, DECISIONS, OFFERS, CHANGES, REVOKED = (
    f"log/{name}" for name in ("entries", "waiting", "decisions", "offers", "changes", "revoked")
)
SET_ASIDE = "log/set-aside"
"""Names the damaged entries that are known to bear on no amendment."""
DELAY = "log/delay.json"
_OBJECT = re.compile(r"([0-9a-f-]+)\.json")
"""A write that was cut short leaves a file by another name."""


def name_of(key: str) -> str:
    """A key may be any text, and some file systems ignore case."""
    return hashlib.sha256(key.encode()).hexdigest()[:32]


def change_name(number: int, digest: bytes) -> str:
    return f"{number:09d}-{digest.hex()}"


def open_desk_store(folder: Path, settings: DeskSettings) -> ObjectStore:
    """The desk has keys of its own, so that the archive's readers see no names."""
    if settings.store.startswith(S3):
        keys = folder / paths.DESK_KEYS
        return Bucket(settings.store, settings.endpoint, settings.region, keys, "default", PATIENT)
    return Folder(Path(settings.store.removeprefix("file://")))


class Objects:
    """The sorts of object that both the store and the clerk's folder hold."""

    def __init__(self, store: ObjectStore) -> None:
        self.store = store

    def check(self) -> None:
        """Raises `Unavailable` unless the store is the right one. Nothing counts as absent without this."""

    def names(self, folder: str) -> set[str]:
        if isinstance(self.store, Folder):  # A share may be mounted just after the listing.
            self.check()
        listed = self.store.sizes(folder)
        self.check()
        return {found[1] for each in listed if (found := _OBJECT.fullmatch(each))}

    def get(self, folder: str, name: str, type_: type[T]) -> T | None:
        try:
            return self._decoded(self.store.get(path := f"{folder}/{name}.json"), path, type_)
        except Missing:
            self.check()
            return None

    def put(self, folder: str, name: str, value: object) -> None:
        """Reads the object back, since nothing else has a copy."""
        self.check()
        self.store.put(path := f"{folder}/{name}.json", data := msgspec.json.encode(value))
        if self.store.get(path) != data:
            raise Unavailable(f"{self.store.url} did not keep {path} as it was written")
        self.check()

    def add_offer(self, offer: Offer) -> None:
        self.put(OFFERS, change_name(offer.number, offer.digest), offer)

    def remove_offer(self, offer: Offer) -> None:
        self.store.delete(f"{OFFERS}/{change_name(offer.number, offer.digest)}.json")

    def changes(self, names: Iterable[str]) -> list[Change]:
        """It leaves out damaged ones, which the clerk makes again from its copy or from the chain."""

        def read(name: str) -> Change | None:
            with suppress(Damaged):
                return self.get(CHANGES, name, Change)
            return None

        return list(filter(None, ahead(partial(read, name) for name in names)))

    def add_change(self, change: Change) -> None:
        self.put(CHANGES, change_name(change.number, change.digest), change)

    def _decoded(self, data: bytes, path: str, type_: type[T]) -> T:
        try:
            return msgspec.json.decode(data, type=type_)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise Damaged(f"{self.store.url}/{path} is damaged ({error}); restore it from a copy") from None


class Logbook(Objects):
    def __init__(self, store: ObjectStore, folder: Path) -> None:
        """`folder` is the site's, or a desk's bundle. Nothing is contacted yet."""
        super().__init__(store)
        self.mark, self._folder, self._has_noted = Mark(store, folder), folder, False

    @classmethod
    def open(cls, folder: Path, settings: DeskSettings) -> Self:
        return cls(open_desk_store(folder, settings), folder)

    def check(self) -> None:
        if not self.mark.is_there():
            if self._has_noted or self.mark.noted() or not self.is_unmarked_log():
                raise Unavailable(
                    f"{self.store.url} lacks the mark of this site's log; mount it, or put it back. "
                    "A new store gets its mark from `vicinal bundle SITE --desk NAME`"
                )
            try:
                self.mark.write()
            except Refused:  # A reader's keys may only read.
                return
        if not self._has_noted:
            self._has_noted = True
            with suppress(OSError):  # A reader's folder may be read-only.
                if self.mark.noted() != self.store.url:
                    self.mark.note()

    def is_unmarked_log(self) -> bool:
        """Whether a desk of this site wrote it before stores had marks.

        One with entries needs one that such a desk has signed. One with none has validated files.
        """
        unchecked, own = Objects(self.store), known_signers(self._folder)
        if not (names := unchecked.names(ENTRIES)):
            return bool(own and self.store.sizes("validated"))
        for name in names:
            with suppress(Damaged):
                if (signed := unchecked.get(ENTRIES, name, Signed)) and signed.signer in own:
                    return True
        return False

    def signed(self, name: str) -> Signed | None:
        if signed := self.get(ENTRIES, name, Signed):
            check_format(signed.format, FORMAT, Path(ENTRIES, name))
        return signed

    def entry_of(self, signed: Signed, name: str) -> Entry:
        return self._decoded(bytes(signed.entry), f"{ENTRIES}/{name}.json", Entry)

    def entry(self, name: str) -> Entry | None:
        signed = self.signed(name)
        return self.entry_of(signed, name) if signed else None

    def entries(self, names: Iterable[str] | None = None) -> list[Entry]:
        """By default, all. It leaves out those that are set aside."""

        def read(name: str) -> Entry | None:
            try:
                return self.entry(name)
            except Damaged:
                if self.is_set_aside(name):
                    return None
                raise

        wanted = self.names(ENTRIES) if names is None else names
        return list(filter(None, ahead(partial(read, name) for name in wanted)))

    def add(self, key: str, signed: Signed) -> None:
        self.put(ENTRIES, name_of(key), signed)

    def is_set_aside(self, name: str) -> bool:
        return self.get(SET_ASIDE, name, dict) is not None

    def set_aside(self, name: str) -> None:
        self.put(SET_ASIDE, name, {})

    def mark_waiting(self, name: str) -> None:
        self.put(WAITING, name, {})

    def decision(self, name: str) -> Decision | None:
        return self.get(DECISIONS, name, Decision)

    def is_decided(self, name: str) -> bool:
        try:
            return self.decision(name) is not None
        except Damaged:
            return True

    def decide(self, name: str, decision: Decision) -> None:
        """A decision that is there already stands."""
        if self.decision(name) is None:
            self.put(DECISIONS, name, decision)
        self.unmark(name)

    def unmark(self, name: str) -> None:
        self.store.delete(f"{WAITING}/{name}.json")

    def offers(self) -> list[Offer]:
        return list(filter(None, (self.get(OFFERS, name, Offer) for name in sorted(self.names(OFFERS)))))

    def is_revoked(self, signer: str) -> bool:
        return self.get(REVOKED, name_of(signer), dict) is not None

    def revoke(self, signer: str) -> None:
        self.put(REVOKED, name_of(signer), {})

    def delay(self) -> Delay | None:
        """None if it is missing or damaged, as the clerk soon writes another."""
        with suppress(Damaged):
            return self._decoded(self.store.get(DELAY), DELAY, Delay)
        return None

    def note_delay(self, delay: Delay) -> None:
        self.check()
        self.store.put(DELAY, msgspec.json.encode(delay))
