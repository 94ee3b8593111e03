"""Writes the site's id into the files of release 0.1.0, once. After that, a file with none is foreign."""

import logging
from contextlib import closing
from pathlib import Path

import msgspec

from vicinal.core.errors import Unavailable
from vicinal.storage import damage
from vicinal.storage.database import Database, File, FileDamaged, ForeignFile
from vicinal.storage.datadir import CELLS, read_stamp, write_stamp
from vicinal.storage.files import CellFiles

log = logging.getLogger(__name__)


def label_files(data_dir: Path) -> None:
    """Labels a claimed folder that has no cell open. If it is cut short, the next start finishes it."""
    stamp = read_stamp(data_dir)
    if stamp is None or stamp.labelled:
        return
    try:
        for folder in (data_dir / CELLS).glob("*/"):
            files = CellFiles(data_dir, folder.name)
            for file in (files.hot, files.index, files.stubs, *map(files.history, files.history_spans())):
                if file.path.exists():
                    _label(file, folder)
        write_stamp(data_dir, msgspec.structs.replace(stamp, labelled=True))
    except (Unavailable, OSError) as error:
        log.warning("cannot yet write the site's id into its files: %s", error)


def _label(file: File, cell_folder: Path) -> None:
    try:
        with closing(Database(file)) as trial:
            if trial.names_its_site():
                return
        with closing(Database(file, writable=True)) as database:
            database.relabel()
    except ForeignFile:
        pass
    except FileDamaged as found:
        damage.remake(file, cell_folder, found.reason)
