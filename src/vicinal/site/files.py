"""Files that survive a crash: atomic writes, safe names, and a checksummed envelope."""

import errno
import hashlib
import os
import re
import secrets
import struct
import zlib
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from vicinal.core.errors import Damaged, InputError, TooNew

PUBLIC = 0o644
SECRET = 0o600

_SINGLE_SYNCS_MAX = 2000
_PLAIN_NAME = re.compile(r"[a-z0-9][a-z0-9_-]{0,63}")
_ENVELOPE = struct.Struct("<8sII")
ENVELOPE_BYTES = _ENVELOPE.size
"""What the file is, its format, and a CRC-32 of those two and the body."""


def safe_name(text: str) -> str:
    """A file name for any id. Distinct ids get distinct names, even where case is ignored."""
    if _PLAIN_NAME.fullmatch(text):
        return text
    hint = re.sub(r"[^a-z0-9]+", "_", text.lower())[:32]
    return f"{hint}+{hashlib.blake2b(text.encode(), digest_size=10).hexdigest()}"


def sync(path: Path) -> None:
    """Flushes a file, or the names in a folder."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_with_name(path: Path) -> None:
    """Makes a file that was just written outlast a power cut. A pipe or a terminal is left alone."""
    if path.is_file():
        sync(path)
        try:
            sync(path.resolve().parent)
        except PermissionError:  # A drop folder may be written, but not opened.
            os.sync()


def make_folder(path: Path) -> None:
    """Creates a folder and its parents, so that they outlast a power cut."""
    if path.is_file():
        raise NotADirectoryError(errno.ENOTDIR, "a file is in the way of this folder", str(path))
    if not path.is_dir():
        make_folder(path.parent)
        path.mkdir(exist_ok=True)
        sync(path.parent)


def write_new(path: Path, data: bytes, mode: int = PUBLIC) -> None:
    """Creates a file with its final mode, so a secret is never readable by others. It does not sync."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        file.write(data)


def write_atomic(path: Path, data: bytes, mode: int = PUBLIC) -> None:
    """Replaces a file. After a crash, it holds the old bytes or the new ones."""
    draft = _draft_of(path)
    try:
        write_new(draft, data, mode)
        sync(draft)
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    sync(path.parent)


def write_together(folder: Path, files: Sequence[tuple[str, bytes]], mode: int = PUBLIC) -> None:
    """As `write_atomic` for each name, with their syncs shared. A crash may leave any of them unwritten."""
    drafts = {folder / name: _draft_of(folder / name) for name, _ in files}
    try:
        for name, data in files:
            write_new(drafts[folder / name], data, mode)
        _sync_all(list(drafts.values()), folder)
        for path, draft in drafts.items():
            draft.replace(path)
    finally:
        for draft in drafts.values():
            draft.unlink(missing_ok=True)
    sync(folder)


@contextmanager
def new_folder(path: Path) -> Iterator[Path]:
    """Yields a draft that becomes `path`, synced, only if the block ends well. Never overwrites.

    It first removes the drafts that killed processes have left.
    """
    import shutil  # It loads three compressors, which a gateway has no memory to spare for.

    path = path.resolve()
    for left in (*_drafts_of(path), *_drafts_of(path / "new")):
        with suppress(OSError), _held(left):
            shutil.rmtree(left)
    if path.exists() and (not path.is_dir() or any(part.name != "lost+found" for part in path.iterdir())):
        raise InputError(f"{path} already exists and is not an empty folder; move it or choose another")
    make_folder(path.parent)
    # An existing folder may be a mount point or a shell's working directory, so it is filled, not replaced.
    filling = path.exists()
    draft = _draft_of(path / "new" if filling else path)
    draft.mkdir()
    with ExitStack() as stack:
        with suppress(OSError):  # Where folders cannot be locked, no draft is taken for a dead one.
            stack.enter_context(_held(draft))
        stack.callback(shutil.rmtree, draft, ignore_errors=True)
        yield draft
        _sync_all([*draft.rglob("*"), draft], draft)
        if filling:
            # Folders go last, so that data never stands without the files that say what it is.
            for part in sorted(draft.iterdir(), key=Path.is_dir):
                part.rename(path / part.name)
        else:
            draft.rename(path)
        sync(path if filling else path.parent)


@contextmanager
def _held(folder: Path) -> Iterator[None]:
    """Locks a folder for as long as this process lives. Raises `OSError` if another has it."""
    import fcntl

    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)


def _sync_all(parts: Sequence[Path], folder: Path) -> None:
    """They are all in that folder."""
    if len(parts) <= _SINGLE_SYNCS_MAX or not _sync_file_system(folder):
        with ThreadPoolExecutor(32) as pool:  # The file system commits concurrent syncs together.
            list(pool.map(sync, parts))


def _sync_file_system(folder: Path) -> bool:
    """Calls Linux's `syncfs`, which Python lacks. Returns whether that worked."""
    import ctypes

    syncfs = getattr(ctypes.CDLL(None), "syncfs", None)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        return syncfs is not None and syncfs(descriptor) == 0
    finally:
        os.close(descriptor)


def discard_drafts(path: Path) -> None:
    """Removes what `write_atomic` left when its process was killed."""
    for draft in _drafts_of(path):
        draft.unlink(missing_ok=True)


def _drafts_of(path: Path) -> list[Path]:
    own = re.compile(rf"\.{re.escape(path.name)}\.[^.]+\.draft")
    return [draft for draft in path.parent.glob(".*.draft") if own.fullmatch(draft.name)]


def _draft_of(path: Path) -> Path:
    return path.with_name(f".{path.name}.{secrets.token_hex(4)}.draft")


def version_of(path: Path) -> tuple[int, int, int]:
    """A value that changes whenever the file is replaced or edited, or its owner or mode changes."""
    status = path.stat()
    return status.st_ino, status.st_ctime_ns, status.st_size


def wrap(magic: bytes, format_: int, body: bytes) -> bytes:
    """Puts a header with the file's type, format and checksum before the body."""
    return _ENVELOPE.pack(magic, format_, _checksum(magic, format_, body)) + body


def unwrap(magic: bytes, format_: int, data: bytes | memoryview, source: Path) -> memoryview:
    """Checks what `wrap` made, and returns the body. Raises `Damaged`, or `TooNew`."""
    body = memoryview(data)[_ENVELOPE.size :]
    if len(data) < _ENVELOPE.size:
        raise Damaged(f"{source} is cut short")
    found_magic, found_format, checksum = _ENVELOPE.unpack_from(data)
    if found_magic != magic or checksum != _checksum(magic, found_format, body):
        raise Damaged(f"{source} fails its checksum")
    check_format(found_format, format_, source)
    return body


def wrapped_format(data: bytes | memoryview) -> int:
    """The format of a file that `unwrap` has passed."""
    return int(_ENVELOPE.unpack_from(data)[1])


def check_format(found: int, known: int, source: Path) -> None:
    if found > known:
        raise TooNew(f"{source} has format {found}, but this release reads up to {known}; upgrade Vicinal")


def _checksum(magic: bytes, format_: int, body: bytes | memoryview) -> int:
    return zlib.crc32(body, zlib.crc32(b"%s %d" % (magic, format_)))
