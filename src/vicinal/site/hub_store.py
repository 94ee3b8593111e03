"""The sensor lists on a hub's machine: those that it was started with, and those that it has fetched."""

import logging
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged
from vicinal.core.reports.report import ChainProof
from vicinal.core.sensors.hub_list import HubIndex, HubLists
from vicinal.site import paths
from vicinal.site.files import make_folder, unwrap, wrap, write_atomic
from vicinal.site.hub_file import HubFile
from vicinal.site.hub_index import ListReader, file_in, index_of
from vicinal.site.sensor_file import SensorFile
from vicinal.site.site import Site

log = logging.getLogger(__name__)
FORMAT, _MAGIC = 1, b"VICIHUBI"


def write_index(folder: Path, index: HubIndex) -> None:
    make_folder(folder)
    write_atomic(folder / paths.HUB_INDEX, wrap(_MAGIC, FORMAT, msgspec.msgpack.encode(index)))


def _read_index(folder: Path) -> HubIndex | None:
    path = folder / paths.HUB_INDEX
    with suppress(OSError, Damaged):
        return msgspec.msgpack.decode(unwrap(_MAGIC, FORMAT, path.read_bytes(), path), type=HubIndex)
    return None


class ListStore:
    """Every method reads or writes files, so keep them off an event loop, and call one at a time."""

    def __init__(self, file: HubFile, data_dir: Path) -> None:
        folder = Path(file.folder)
        self._fetched, self._bundled = data_dir / paths.HUB_LISTS, folder / paths.HUB_LISTS
        self._site = Site.open(folder) if (folder / paths.PLANS).exists() else None
        self._reader = ListReader(lambda name: self._find(name) or self._fetched / name)
        given = index_of(self._site, time.time()) if self._site else _read_index(self._bundled)
        own = [each for each in (_read_index(self._fetched), given) if each and each.site == file.site]
        nodes = tuple((link.name, link.host, link.port) for link in file.nodes)
        self.index = HubIndex(file.site, 0, 0.0, ChainProof(), (), nodes, ())
        self.lists = HubLists(0, (), nodes)
        """It has no terms if this machine has no sound list."""
        for index in sorted(own, key=lambda each: -each.number):
            try:
                self.index, self.lists = index, self._reader.read(index)
                return
            except (Damaged, OSError) as error:
                log.warning("passing over the lists of change %d: %s", index.number, error)

    def lacking(self, index: HubIndex) -> list[str]:
        """The files that must be given to `add` before `adopt`."""
        return sorted(name for name in _named_by(index) if self._find(name) is None)

    def add(self, name: str, data: bytes) -> None:
        make_folder(self._fetched)
        write_atomic(self._fetched / name, data)

    def adopt(self, index: HubIndex) -> None:
        """Raises `Damaged` or `OSError`, and then keeps the lists that it had."""
        lists = self._reader.read(index)
        if lists.terms == self.lists.terms:
            lists = msgspec.structs.replace(lists, terms=self.lists.terms)
        self.index, self.lists = index, lists
        with suppress(OSError):  # After a restart it would only fetch the index again.
            write_index(self._fetched, index)
            for path in self._fetched.iterdir():
                if path.name not in (paths.HUB_INDEX, *_named_by(index)):
                    path.unlink()

    def _find(self, name: str) -> Path | None:
        """A sound copy."""
        given = file_in(self._site, name) if self._site else self._bundled / name
        for path in filter(None, (self._fetched / name, given)):
            with suppress(Damaged, OSError):
                SensorFile(path, None).check()
                return path
        return None


def _named_by(index: HubIndex) -> set[str]:
    return {name for term in index.terms for name in term.files}
