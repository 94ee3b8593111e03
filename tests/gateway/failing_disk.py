"""Makes the calls on the files of one folder fail, from a chosen call on and for a while."""

import errno
import io
import math
import os
import sys
import time
from pathlib import Path

import vicinal

SOURCE = str(Path(vicinal.__file__).parent)
KINDS = ("that call", "that file", "reads", "everything", "full")
"""What fails once the chosen call has come."""


class FailingDisk:
    """`places` has, for each call so far, the lines of the source that led to it.

    A failed sync loses what was appended since the last, at the next `cut_power`, unless it is written again.
    """

    def __init__(self, folder, monkeypatch, first=math.inf, kind="everything", for_s=0.0):
        self._folder, self._first, self._kind, self._for_s = str(folder), first, kind, for_s
        self.places, self.until_s, self._chosen = [], -math.inf, None
        self._synced, self._lost = {}, set()
        self._stat = os.stat
        for name in ("stat", "rename", "replace", "unlink", "mkdir", "scandir", "listdir", "open", "pread"):
            monkeypatch.setattr(os, name, self._failing(name, getattr(os, name)))
        monkeypatch.setattr(os, "fsync", self._fsync)
        monkeypatch.setattr(Path, "open", self._opener(Path.open))

    def recover(self):
        self._folder = "nowhere"

    def cut_power(self):
        for path in Path(self._folder).rglob("*"):
            if path.suffix in (".log", ".spool", ".sheets", ".csv"):
                state = self._stat(path)
                os.truncate(path, min(self._synced.get(state.st_ino, 0), state.st_size))
        self._lost.clear()

    def call(self, name, target):
        path = os.readlink(f"/proc/self/fd/{target}") if isinstance(target, int) else str(target)  # noqa: PTH115
        if not path.startswith(self._folder) or not (place := _place()):
            return
        if chosen := len(self.places) == self._first:
            self._chosen, self.until_s = (name, path), time.time() + self._for_s
        self.places.append((name, *place))
        if (chosen or time.time() < self.until_s) and self._fails(name, path):
            number = errno.ENOSPC if self._kind == "full" else errno.EIO
            raise OSError(number, os.strerror(number))

    def _fails(self, name, path):
        return {
            "that call": (name, path) == self._chosen,
            "that file": path == self._chosen[1],
            "reads": name in ("read", "pread"),
            "everything": True,
            "full": name == "extend",
        }[self._kind]

    def _failing(self, name, function):
        def call(target=".", *arguments, **options):
            self.call(name, target)
            return function(target, *arguments, **options)

        return call

    def _fsync(self, descriptor):
        state = os.fstat(descriptor)
        try:
            self.call("fsync", descriptor)
        except OSError:
            self._lost.add(state.st_ino)
            raise
        if state.st_ino not in self._lost:
            self._synced[state.st_ino] = state.st_size

    def _opener(self, plain):
        disk = self

        class File(io.FileIO):
            def readall(self):
                disk.call("read", self.name)
                return super().readall()

            def readinto(self, buffer):
                disk.call("read", self.name)
                return super().readinto(buffer)

            def write(self, data):
                state = os.fstat(self.fileno())
                extends = "a" in self.mode or self.tell() + len(data) > state.st_size
                disk.call("extend" if extends else "write", self.name)
                if not self.tell():
                    disk._lost.discard(state.st_ino)
                if not state.st_size:
                    disk._synced.pop(state.st_ino, None)
                return super().write(data)

        def open_file(path, mode="r", buffering=-1, **options):
            self.call("open", path)
            if not str(path).startswith(self._folder):
                return plain(path, mode, buffering, **options)
            file = File(path, mode.replace("b", ""))
            if buffering:
                kind = io.BufferedRandom if "+" in mode else io.BufferedReader if "r" in mode else None
                file = (kind or io.BufferedWriter)(file)
            return file if "b" in mode else io.TextIOWrapper(file, **options)

        return open_file


def _place():
    frame, lines = sys._getframe(), []
    while frame := frame.f_back:
        if frame.f_code.co_filename.startswith(SOURCE):
            lines.append(f"{frame.f_code.co_name}:{frame.f_lineno}")
    return lines
