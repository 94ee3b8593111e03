"""A store has the mark of its site, and is refused without it.

So a share that is not mounted, or a mistyped prefix, is never taken for an empty log. A folder that has seen
the mark notes the store's address. Only a folder with no such note takes up a store from before level 5.
"""

from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.archive.store import Missing, ObjectStore
from vicinal.core.errors import Unavailable
from vicinal.site import paths
from vicinal.site.auth.ca import fingerprint
from vicinal.site.files import make_folder, write_atomic

MARK = "log/site.json"
NOTE = Path(paths.DESKS, "store")


class _Owner(msgspec.Struct):
    site: str


class Mark:
    def __init__(self, store: ObjectStore, folder: Path) -> None:
        """`folder` is the site's, or a desk's bundle."""
        self._store, self._folder, self._site = store, folder, fingerprint(folder)

    def is_there(self) -> bool:
        """Raises `Unavailable` if the store has another mark."""
        try:
            owner = msgspec.json.decode(self._store.get(MARK), type=_Owner)
        except Missing:
            return False
        except msgspec.DecodeError:
            raise Unavailable(f"{self._store.url}/{MARK} is damaged; restore it from a copy") from None
        if owner.site != self._site:
            raise Unavailable(f"{self._store.url} has the log of another site; give each its own store")
        return True

    def write(self) -> None:
        self._store.put(MARK, msgspec.json.encode(_Owner(self._site)))

    def noted(self) -> str | None:
        """The address of the store that this folder last saw marked."""
        with suppress(FileNotFoundError):
            return (self._folder / NOTE).read_text(encoding="utf-8")
        return None

    def note(self) -> None:
        make_folder(self._folder / NOTE.parent)
        write_atomic(self._folder / NOTE, self._store.url.encode())
