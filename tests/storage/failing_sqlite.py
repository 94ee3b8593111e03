"""Lets a `FailingDisk` fail SQLite's own system calls too, by the hooks of its Unix VFS."""

import _sqlite3
import contextlib
import ctypes
import gc
from ctypes import CFUNCTYPE, c_char_p, c_int, c_int64, c_size_t, c_ssize_t, c_void_p

import pytest

_TRANSFER = c_ssize_t, c_int, c_void_p, c_size_t, c_int64
CALLS = {
    b"open": ("open", c_int, c_char_p, c_int, c_int),
    b"fstat": ("stat", c_int, c_int, c_void_p),
    b"ftruncate": ("write", c_int, c_int, c_int64),
    b"unlink": ("unlink", c_int, c_char_p),
    b"pread": ("pread", *_TRANSFER),
    b"pread64": ("pread", *_TRANSFER),
    b"pwrite": ("extend", *_TRANSFER),
    b"pwrite64": ("extend", *_TRANSFER),
}


class _Vfs(ctypes.Structure):
    _fields_ = (
        ("sizes", c_int * 3),
        ("others", c_void_p * 16),
        ("set_call", CFUNCTYPE(c_int, c_void_p, c_char_p, c_void_p)),
        ("get_call", CFUNCTYPE(c_void_p, c_void_p, c_char_p)),
    )


@contextlib.contextmanager
def failing_sqlite(disk):
    if not (find := getattr(ctypes.CDLL(getattr(_sqlite3, "__file__", None)), "sqlite3_vfs_find", None)):
        pytest.skip("this Python hides SQLite's symbols")
    find.restype = ctypes.POINTER(_Vfs)
    vfs = find(None).contents
    plain = {name: address for name in CALLS if (address := vfs.get_call(None, name))}
    hooks = {name: _hook(disk, address, *CALLS[name]) for name, address in plain.items()}
    gc.disable()  # Within a hook, it could close a lost connection, and wait for a lock that SQLite holds.
    try:
        for name, hook in hooks.items():
            vfs.set_call(None, name, hook)
        yield
    finally:
        for name, address in plain.items():
            vfs.set_call(None, name, address)
        gc.enable()


def _hook(disk, address, name, *signature):
    function = CFUNCTYPE(*signature, use_errno=True)
    plain = function(address)

    def call(target, *arguments):
        try:
            disk.call(name, target.decode() if isinstance(target, bytes) else target)
        except OSError as error:
            ctypes.set_errno(error.errno)
            return -1
        return plain(target, *arguments)

    return function(call)
