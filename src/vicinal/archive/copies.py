"""The archive's one or two stores, read as one."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

from vicinal.archive.store import ObjectStore
from vicinal.core.errors import Damaged, Unavailable

T = TypeVar("T")


class Copies:
    def __init__(self, stores: Sequence[ObjectStore], others: Sequence[ObjectStore] = ()) -> None:
        """The `others`, such as those that the archive has moved from, are only ever read."""
        self.stores, self._others = stores, others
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

    def find(self, checked: Callable[[ObjectStore], T]) -> T:
        """As `read`, for an object that never changes, and so may come from the other stores too."""
        try:
            return self.read(checked)
        except (Damaged, Unavailable):
            for store in self._others:
                with suppress(Damaged, Unavailable):
                    return checked(store)
            raise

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

    def mend(self, name: str, check: Callable[[bytes], object]) -> None:
        """Reads every store's copy, and replaces one that `check` finds `Damaged` by a sound one."""

        def checked(store: ObjectStore) -> bytes:
            check(data := store.get(name))
            return data

        try:
            for store in self.stores:
                checked(store)
        except Damaged:
            self.keep(name, self.find(checked))


def _holds(store: ObjectStore, name: str, data: bytes) -> bool:
    with suppress(Damaged):
        return store.get(name) == data
    return False
