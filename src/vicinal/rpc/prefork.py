"""Children that are forked ahead of need, so that a node's processes load their shared code only once.

Imports are most of what a start costs. A fork is safe only before there is a thread, an event loop or an
open database, so a child that is needed later, as after a crash, is a new interpreter.
"""

import ctypes
import fcntl
import gc
import os
import pickle
import runpy
import signal
import socket
import sys
import traceback
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import NoReturn

from setproctitle import setproctitle

from vicinal.core.process import die_with_parent

ORDER_BYTES_MAX, DESCRIPTORS_MAX = 1 << 16, 8
_MALLOPT = {"MALLOC_TRIM_THRESHOLD_": -1, "MALLOC_MMAP_THRESHOLD_": -3, "MALLOC_ARENA_MAX": -8}
"""glibc reads these variables only when a program starts. The numbers name the same settings to `mallopt`."""
_waiting: dict[str, "Fork"] = {}


class Fork:
    """The parent's handle. It has the methods of `subprocess.Popen` that are used."""

    def __init__(self, module: str) -> None:
        self.orders, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            try:
                self.pid = os.fork()
            except OSError:
                self.orders.close()
                raise
            if self.pid == 0:
                _become(module, theirs)

    def kill(self) -> None:
        self.orders.close()
        with suppress(ProcessLookupError):
            os.kill(self.pid, signal.SIGKILL)

    def wait(self) -> None:
        with suppress(ChildProcessError):
            os.waitpid(self.pid, 0)


@contextmanager
def preforked(*modules: str) -> Iterator[None]:
    """On Linux, forks a child for each module. Those that were never `resumed` end on the way out."""
    gc.freeze()  # The collector would write to the pages that the children share.
    with suppress(OSError):
        for module in modules if sys.platform == "linux" else ():
            _waiting[module] = Fork(module)
    try:
        yield
    finally:
        while _waiting:
            _, fork = _waiting.popitem()
            fork.kill()
            fork.wait()


def resumed(
    module: str, arguments: Sequence[str], descriptors: Sequence[int], environment: Mapping[str, str]
) -> Fork | None:
    """Has this module's fork go on as `python -Pm module arguments` would. None if no live one waits."""
    if fork := _waiting.pop(module, None):
        with suppress(OSError), fork.orders:
            socket.send_fds(fork.orders, [pickle.dumps((arguments, descriptors, environment))], descriptors)
            return fork
        fork.kill()
        fork.wait()
    return None


def _become(module: str, orders: socket.socket) -> NoReturn:
    code = 0
    try:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        die_with_parent()
        _retitle(module)
        _close_all_but(orders)
        with orders:
            order, received, *_ = socket.recv_fds(orders, ORDER_BYTES_MAX, DESCRIPTORS_MAX)
        if order:
            sys.argv[1:], descriptors, environment = pickle.loads(order)
            _renumber(received, descriptors)
            _adopt(environment)
            _retitle(module, *sys.argv[1:])
            runpy.run_module(module, run_name="__main__", alter_sys=True)
    except SystemExit as asked:
        code = asked.code if isinstance(asked.code, int) else 1
    except BaseException:
        code = 1
        traceback.print_exc()
    finally:
        os._exit(code)


def _close_all_but(orders: socket.socket) -> None:
    """A copy of one of the parent's sockets would hide the parent's end from whoever has the other side."""
    while _waiting:
        _waiting.popitem()[1].orders.close()
    os.closerange(3, orders.fileno())
    os.closerange(orders.fileno() + 1, os.sysconf("SC_OPEN_MAX"))


def _renumber(received: Sequence[int], wanted: Sequence[int]) -> None:
    """The arguments name descriptors by their numbers in the parent."""
    aside = [fcntl.fcntl(descriptor, fcntl.F_DUPFD, max(wanted) + 1) for descriptor in received]
    for descriptor in received:
        os.close(descriptor)
    for descriptor, number in zip(aside, wanted, strict=True):
        os.dup2(descriptor, number)
        os.close(descriptor)


def _adopt(environment: Mapping[str, str]) -> None:
    mallopt = getattr(ctypes.CDLL(None), "mallopt", None)
    for name in environment.keys() - os.environ.keys():
        os.environ[name] = environment[name]
        if mallopt and name in _MALLOPT:
            mallopt(_MALLOPT[name], int(environment[name]))


def _retitle(*words: str) -> None:
    """Linux shows a title that is shorter than the first command line with empty arguments after it."""
    setproctitle(" ".join([sys.executable, "-Pm", *words]).ljust(len(" ".join(sys.orig_argv)) + 1))
