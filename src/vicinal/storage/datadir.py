"""A node's data folder belongs to one node of one site, and to one process at a time."""

import secrets
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from vicinal.core.errors import Damaged, InputError
from vicinal.site.files import make_folder, unwrap, wrap, write_atomic
from vicinal.site.locks import lock_folder
from vicinal.storage.damage import set_aside

FORMAT = 2
"""Format 1 lacks `labelled`."""
CELLS = "cells"
STAMP = "stamp"
TIMELINE = "timeline"
DISK_ID = "disk"
_NAME_BYTES = 8
_MAGIC = b"VICIDATA"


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
            write_stamp(data_dir, Stamp(site_id, node, labelled=new))
        else:
            check_stamp(data_dir, found, Stamp(site_id, node))
    except BaseException:
        lock.close()
        raise
    return lock


def disk_id(data_dir: Path, older: bool = False) -> str:
    """A random name for this folder, and then its age, which `older` adds one to.

    It is made on first use, and backups lack it. It is empty if it cannot be kept.
    """
    path = data_dir / DISK_ID
    try:
        if not path.exists():
            write_atomic(path, secrets.token_bytes(_NAME_BYTES))
        if older:
            kept = path.read_bytes()
            write_atomic(path, kept[:_NAME_BYTES] + (int.from_bytes(kept[_NAME_BYTES:]) + 1).to_bytes(8))
        return path.read_bytes().hex()
    except (OSError, OverflowError):
        return ""


def was_known_as(disk: str, known: str) -> bool:
    """Whether the disk once had that `disk_id`. A copy from before then has a lower age."""
    return disk[: 2 * _NAME_BYTES] == known[: 2 * _NAME_BYTES] and known <= disk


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
