"""Where each of the log's objects lies in the store. Every call blocks.

The store has no conditional write, so nothing is numbered. The desk writes `entries` and then a mark in
`waiting`. The clerk writes an `offer`, proposes it, writes `decisions`, and then removes marks and offers.
"""

import hashlib
import re
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Self, TypeVar

import msgspec

from vicinal.archive.store import PATIENT, Bucket, Folder, Missing, ObjectStore
from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.settings.archive_settings import S3
from vicinal.core.threads import ahead
from vicinal.logbook.entries import Change, Decision, Delay, Entry, Offer, Signed
from vicinal.logbook.settings import DeskSettings
from vicinal.site import paths
from vicinal.site.files import check_format

T = TypeVar("T")
FORMAT = 1
ENTRIES, WAITING, DECISIONS, OFFERS, CHANGES, REVOKED = (
    f"log/{name}" for name in ("entries", "waiting", "decisions", "offers", "changes", "revoked")
)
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


class Logbook:
    def __init__(self, store: ObjectStore) -> None:
        self.store = store

    @classmethod
    def open(cls, folder: Path, settings: DeskSettings) -> Self:
        return cls(open_desk_store(folder, settings))

    def names(self, folder: str) -> set[str]:
        return {found[1] for each in self.store.sizes(folder) if (found := _OBJECT.fullmatch(each))}

    def signed(self, name: str) -> Signed | None:
        if signed := self._get(ENTRIES, name, Signed):
            check_format(signed.format, FORMAT, Path(ENTRIES, name))
        return signed

    def entry_of(self, signed: Signed, name: str) -> Entry:
        return self._decoded(bytes(signed.entry), f"{ENTRIES}/{name}.json", Entry)

    def entry(self, name: str) -> Entry | None:
        signed = self.signed(name)
        return self.entry_of(signed, name) if signed else None

    def entries(self, names: Iterable[str] | None = None) -> list[Entry]:
        """By default, all."""
        wanted = self.names(ENTRIES) if names is None else names
        return list(filter(None, ahead(partial(self.entry, name) for name in wanted)))

    def add(self, key: str, signed: Signed) -> None:
        self._put(ENTRIES, name_of(key), signed)

    def mark_waiting(self, name: str) -> None:
        self._put(WAITING, name, {})

    def decision(self, name: str) -> Decision | None:
        return self._get(DECISIONS, name, Decision)

    def decide(self, name: str, decision: Decision) -> None:
        """A decision that is there already stands."""
        if self.decision(name) is None:
            self._put(DECISIONS, name, decision)
        self.unmark(name)

    def unmark(self, name: str) -> None:
        self.store.delete(f"{WAITING}/{name}.json")

    def offers(self) -> list[Offer]:
        return list(filter(None, (self._get(OFFERS, name, Offer) for name in sorted(self.names(OFFERS)))))

    def add_offer(self, offer: Offer) -> None:
        self._put(OFFERS, change_name(offer.number, offer.digest), offer)

    def remove_offer(self, offer: Offer) -> None:
        self.store.delete(f"{OFFERS}/{change_name(offer.number, offer.digest)}.json")

    def changes(self, names: Iterable[str]) -> list[Change]:
        return list(filter(None, ahead(partial(self._get, CHANGES, name, Change) for name in names)))

    def add_change(self, change: Change) -> None:
        self._put(CHANGES, change_name(change.number, change.digest), change)

    def is_revoked(self, signer: str) -> bool:
        return self._get(REVOKED, name_of(signer), dict) is not None

    def revoke(self, signer: str) -> None:
        self._put(REVOKED, name_of(signer), {})

    def delay(self) -> Delay | None:
        try:
            return self._decoded(self.store.get(DELAY), DELAY, Delay)
        except Missing:
            return None

    def note_delay(self, delay: Delay) -> None:
        self.store.put(DELAY, msgspec.json.encode(delay))

    def _get(self, folder: str, name: str, type_: type[T]) -> T | None:
        try:
            return self._decoded(self.store.get(path := f"{folder}/{name}.json"), path, type_)
        except Missing:
            return None

    def _decoded(self, data: bytes, path: str, type_: type[T]) -> T:
        try:
            return msgspec.json.decode(data, type=type_)
        except msgspec.DecodeError as error:
            raise Damaged(f"{self.store.url}/{path} is damaged ({error}); restore it from a copy") from None

    def _put(self, folder: str, name: str, value: object) -> None:
        """Reads the object back, since nothing else has a copy."""
        self.store.put(path := f"{folder}/{name}.json", data := msgspec.json.encode(value))
        if self.store.get(path) != data:
            raise Unavailable(f"{self.store.url} did not keep {path} as it was written")
