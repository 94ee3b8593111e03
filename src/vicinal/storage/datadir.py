"""A node's data folder belongs to one node of one site, and to one process at a time."""

from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from vicinal.core.errors import Damaged, InputError
from vicinal.replication.reconfiguration.messages import Disk
from vicinal.site.files import make_folder, sync, unwrap, wrap, write_atomic
from vicinal.site.locks import lock_folder
from vicinal.storage.damage import set_aside

FORMAT = 2
"""Format 1 lacks `labelled`."""
BALLAST = "ballast"
CELLS = "cells"
STAMP = "stamp"
TIMELINE = "timeline"
UNCONFIRMED = "unconfirmed"
"""It exists from a start on an empty disk, or a restore, until the node is sure that it lacks no change."""
WRITTEN_OFF = "written-off"
_MAGIC, _WRITTEN_OFF_MAGIC = b"VICIDATA", b"VICIWOFF"


class Stamp(msgspec.Struct, frozen=True, omit_defaults=True):
    """Whose data a folder holds."""

    site: str
    node: str
    labelled: bool = False
    """Whether all of its own databases name the site."""


def claim(data_dir: Path, site_id: str, node: str) -> BinaryIO:
    """Creates, locks and stamps the folder. Keep the result open, as in a `with`, while the node runs."""
    make_folder(data_dir)
    lock = lock_folder(data_dir)
    try:
        new = not (data_dir / CELLS).exists()
        try:
            found = read_stamp(data_dir)
        except Damaged as error:
            set_aside(data_dir, [data_dir / STAMP], str(error))
            found = None
        if found is None:
            if new:
                write_disk(data_dir, Disk.NEW)
            write_stamp(data_dir, Stamp(site_id, node, labelled=new))
        else:
            check_stamp(data_dir, found, Stamp(site_id, node))
    except BaseException:
        lock.close()
        raise
    return lock


def read_disk(data_dir: Path) -> Disk:
    """A mark that is empty, as earlier releases wrote it, or cannot be read, stands for a lost disk."""
    try:
        mark = (data_dir / UNCONFIRMED).read_bytes()
    except (FileNotFoundError, NotADirectoryError):
        return Disk.SOUND
    except OSError:
        return Disk.LOST
    return next((disk for disk in (Disk.NEW, Disk.EMPTIED) if mark == disk.name.encode()), Disk.LOST)


def write_disk(data_dir: Path, disk: Disk) -> None:
    if disk is Disk.SOUND:
        (data_dir / UNCONFIRMED).unlink(missing_ok=True)
        sync(data_dir)
    else:
        write_atomic(data_dir / UNCONFIRMED, disk.name.encode())


def read_written_off(data_dir: Path) -> int:
    """The newest change that was given up under release 0.4.0.dev1, whose chain has no record of it."""
    path = data_dir / WRITTEN_OFF
    with suppress(Damaged, OSError):
        return msgspec.json.decode(unwrap(_WRITTEN_OFF_MAGIC, 1, path.read_bytes(), path), type=int)
    return 0


def check_stamp(data_dir: Path, found: Stamp, wanted: Stamp) -> None:
    if found.site != wanted.site:
        raise InputError(f"{data_dir} holds the data of another site; choose another folder with --data")
    if found.node != wanted.node:
        raise InputError(
            f"{data_dir} holds the data of node {found.node}, not {wanted.node}; choose another with --data"
        )


def read_stamp(data_dir: Path) -> Stamp | None:
    path = data_dir / STAMP
    try:
        return msgspec.json.decode(unwrap(_MAGIC, FORMAT, path.read_bytes(), path), type=Stamp)
    except FileNotFoundError:
        return None


def owner_of(data_dir: Path) -> Stamp:
    """The folder's stamp, with empty names if it is missing or damaged."""
    with suppress(Damaged, OSError):
        if stamp := read_stamp(data_dir):
            return stamp
    return Stamp("", "")


def write_stamp(data_dir: Path, stamp: Stamp) -> None:
    write_atomic(data_dir / STAMP, wrap(_MAGIC, FORMAT, msgspec.json.encode(stamp)))
