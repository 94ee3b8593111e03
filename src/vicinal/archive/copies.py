"""The archive's one or two stores, read as one."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

from vicinal.archive.store import ObjectStore
from vicinal.core.errors import Damaged, Unavailable

T = TypeVar("T")


class Copies:
    def __init__(self, stores: Sequence[ObjectStore]) -> None:
        self.stores = stores
        self._answered_last = stores[0]

    def read(self, checked: Callable[[ObjectStore], T]) -> T:
        """Tries each store, and once more after damage. Raises `Damaged` only if every copy is."""
        failures: list[Damaged | Unavailable] = []
        for store in sorted(self.stores, key=lambda each: each is not self._answered_last):
            try:
                with suppress(Damaged):
                    found, self._answered_last = checked(store), store
                    return found
                return checked(store)
            except (Damaged, Unavailable) as failure:
                failures.append(failure)
        raise max(failures, key=lambda each: isinstance(each, Unavailable))

    def read_each(self, read: Callable[[ObjectStore], T]) -> list[T]:
        """What each store that answers has. Raises `Unavailable` if one fails and the rest have none."""
        found, failure = [], None
        for store in self.stores:
            try:
                found.append(read(store))
            except Unavailable as error:
                failure = error
        if failure and not any(found):
            raise failure
        return found

    def keep(self, name: str, data: bytes) -> None:
        """Afterwards, each store has been seen to hold these bytes. A sound copy is not written again."""
        for store in self.stores:
            if not _holds(store, name, data):
                store.put(name, data)
                if not _holds(store, name, data):
                    raise Unavailable(f"{store.url} did not keep {name} as it was sent")

    def mend(self, name: str, check: Callable[[bytes], object]) -> bytes:
        """Reads every store's copy, and replaces one that `check` finds `Damaged` by a sound one."""
        sound, damage = [], None
        for store in self.stores:
            try:
                check(data := store.get(name))
                sound.append(data)
            except Damaged as found:
                damage = found
        if damage and not sound:
            raise damage
        if damage:
            self.keep(name, sound[0])
        return sound[0]


def _holds(store: ObjectStore, name: str, data: bytes) -> bool:
    with suppress(Damaged):
        return store.get(name) == data
    return False
