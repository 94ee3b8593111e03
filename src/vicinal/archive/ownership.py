"""Whose a store is. All sites name their cells alike, so none may write or delete before it has asked."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.archive import documents, manifest, progress
from vicinal.archive.copies import Copies
from vicinal.archive.store import Folder, ObjectStore
from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.site.files import write_atomic
from vicinal.site.paths import SHARES

OWNER = "site.json"


class Foreign(InputError):
    """The store is another site's."""


class _Owner(msgspec.Struct):
    site: str


def claim(store: ObjectStore, site: str, data_dir: Path | None) -> None:
    """Raises unless the store is this site's, or nobody's. `data_dir` is that of the node that asks."""
    if (named := _site_in(store, OWNER)) is None and data_dir and _is_unmounted(store, data_dir):
        raise Unavailable(f"the archive at {store.url} is not mounted")
    owner = named or next(filter(None, (_site_in(store, name) for name in _documents(store))), site)
    if owner != site:
        raise Foreign(f"{store.url} is the archive of another site; give each its own")
    if not named:
        Copies([store]).keep(OWNER, documents.encode(_Owner(site)))


def note_share(store: ObjectStore, data_dir: Path) -> None:
    """So that its bare mount point is not later taken for a store that has lost its disk, and filled."""
    shares = _shares(data_dir)
    if isinstance(store, Folder) and store.url not in shares and not store.is_on_own_disk(data_dir):
        with suppress(OSError):  # It is tried again at each look.
            write_atomic(data_dir / SHARES, "\n".join([*shares, store.url]).encode())


def _is_unmounted(store: ObjectStore, data_dir: Path) -> bool:
    return store.url in _shares(data_dir) and store.is_on_own_disk(data_dir)


def _shares(data_dir: Path) -> list[str]:
    with suppress(OSError):
        return (data_dir / SHARES).read_bytes().decode(errors="replace").splitlines()
    return []


def _site_in(store: ObjectStore, name: str) -> str | None:
    with suppress(Damaged):
        return documents.decode(store.get(name), _Owner, name).site
    return None


def _documents(store: ObjectStore) -> Iterator[str]:
    """The other objects that name their site."""
    yield from (f"{progress.FOLDER}/{name}" for name in store.sizes(progress.FOLDER))
    for cell in map(manifest.cell_folder, store.folders(manifest.SPANS)):
        for folder in (f"{cell}/{span}" for span in store.folders(cell)):
            yield from (f"{folder}/{name}" for name in store.sizes(folder) if name.endswith(".json"))
