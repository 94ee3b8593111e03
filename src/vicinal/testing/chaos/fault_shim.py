"""Shifts a process's clock and slows its disk, as told by a small file that can be changed while it runs.

Every gateway and every Python process of a node loads it, so its imports are light.
"""

import mmap
import os
import sqlite3
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

VARIABLE = "VICINAL_CHAOS_DIAL"
CLOCK_S, SYNC_S, SLOWED, SET_AT_S, EARLIER_S = _NUMBERS = range(5)
"""A dial's numbers: the clock's error, the delay of each commit, how many commits were delayed, the true
time of the last `set_clock`, and the error before that."""


def open_dial(path: Path | str) -> "memoryview[float]":
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        if not os.fstat(descriptor).st_size:
            os.ftruncate(descriptor, 8 * len(_NUMBERS))
        return memoryview(mmap.mmap(descriptor, 0)).cast("d")
    finally:
        os.close(descriptor)


def set_clock(dial: "memoryview[float]", error_s: float) -> None:
    dial[EARLIER_S], dial[SET_AT_S] = dial[CLOCK_S], time.time()
    dial[CLOCK_S] = error_s


def error_at(dial: "memoryview[float]", true_s: float) -> float:
    return dial[CLOCK_S if true_s >= dial[SET_AT_S] else EARLIER_S]


def write_hook(folder: Path) -> None:
    """Writes a `sitecustomize`. On `PYTHONPATH`, it makes a node and its children obey their dial."""
    folder.mkdir(exist_ok=True)
    # A copy, since a node may run another release.
    (folder / "sitecustomize.py").write_text(f"{Path(__file__).read_text()}\n\nobey_as_node()\n")


def run_node(command: list[str], hook: str, dial: str) -> NoReturn:
    path = os.pathsep.join(filter(None, [hook, os.environ.get("PYTHONPATH")]))
    os.execvpe(command[0], command, os.environ | {"PYTHONPATH": path, VARIABLE: dial})


def obey_as_node() -> None:
    dial = open_dial(os.environ[VARIABLE])
    shift_clock(dial)
    _slow_commits(dial)


def shift_clock(dial: "memoryview[float]") -> None:
    true_time = time.time
    time.time = lambda: true_time() + dial[CLOCK_S]


def linger(dial: "memoryview[float]") -> None:
    if dial[SYNC_S]:
        dial[SLOWED] += 1
        until_s = time.monotonic() + dial[SYNC_S]
        while dial[SYNC_S] and time.monotonic() < until_s:
            time.sleep(0.01)


def _slow_commits(dial: "memoryview[float]") -> None:
    connect = sqlite3.connect

    class Slow(sqlite3.Connection):
        def execute(self, sql: str, parameters: Any = (), /) -> sqlite3.Cursor:
            if sql[:6].upper() == "COMMIT":
                linger(dial)
            return super().execute(sql, parameters)

        def commit(self) -> None:
            linger(dial)
            super().commit()

        def __exit__(self, *error: Any) -> Any:
            if self.in_transaction:
                linger(dial)
            return super().__exit__(*error)

    def slow_connect(*arguments: Any, **options: Any) -> Any:
        options.setdefault("factory", Slow)
        return connect(*arguments, **options)

    def slow_sync(sync: Callable[[Any], None], fd: Any) -> None:
        linger(dial)
        sync(fd)

    sqlite3.connect = slow_connect
    for name in {"fsync", "fdatasync"} & vars(os).keys():
        setattr(os, name, partial(slow_sync, getattr(os, name)))
