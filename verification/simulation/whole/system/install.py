"""Puts the simulated system behind the standard library. Call `install` before importing the programs."""

import asyncio
import concurrent.futures
import fcntl
import gc
import io
import itertools
import logging
import os
import random
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import threading
import time
import weakref
from contextlib import suppress
from functools import partial

import uvloop
from cryptography.hazmat.primitives.asymmetric import ec

from verification.simulation.whole.system.disk import Connection
from verification.simulation.whole.system.network import Socket
from verification.simulation.whole.system.programs import Programs
from verification.simulation.whole.system.threads import EventLoop, Lock, ThreadPool, start_thread

COLLECT_S = 5.0
DISK_BYTES = 1 << 40


def install(kernel, network, folder):
    """The programs write only under `folder`."""
    _files(kernel, str(folder))
    _clocks(kernel)
    _chance(kernel)
    _threads(kernel)
    _processes(kernel)
    _output(kernel)
    _collector(kernel)
    Socket.network, socket.socket = network, Socket
    del socket.TCP_INFO


def _ignore(*_):
    return 0


def _clocks(kernel):
    def wall_s():
        return kernel.now_s + kernel.process.machine.clock_error_s()

    def monotonic_s(_=None):
        return kernel.now_s - kernel.process.machine.booted_s

    ticks = itertools.count()  # Files are named and told apart by such times.
    time.time, time.time_ns = wall_s, lambda: int(wall_s() * 1e9) + next(ticks)
    time.monotonic = time.perf_counter = time.clock_gettime = monotonic_s
    time.thread_time = time.process_time = _ignore
    time.sleep = kernel.block


def _chance(kernel):
    """TLS keeps its own, which decides nothing but the bytes on the wire."""
    source = random.Random(kernel.random.random())
    random.seed(source.random())
    os.urandom = random._urandom = source.randbytes
    ec.generate_private_key = lambda curve: ec.derive_private_key(source.getrandbits(250) + 1, curve)
    sign = ec.ECDSA.__init__
    ec.ECDSA.__init__ = lambda self, algorithm, *_: sign(self, algorithm, deterministic_signing=True)


def _threads(kernel):
    def finalize(generator):
        if loop := asyncio._get_running_loop():
            loop._asyncgen_finalizer_hook(generator)

    ThreadPool.kernel, concurrent.futures.ThreadPoolExecutor = kernel, ThreadPool
    Lock.kernel, threading.Lock, threading._allocate_lock = kernel, Lock, Lock
    asyncio.new_event_loop = asyncio.events.new_event_loop = uvloop.new_event_loop = partial(
        EventLoop, kernel
    )
    threading.Thread.start = start_thread
    uvloop.run = asyncio.run
    sys.set_asyncgen_hooks(None, finalize)
    sys.set_asyncgen_hooks = lambda *_, **__: None


def _processes(kernel):
    def fork():
        raise OSError("simulated processes share one interpreter")

    programs = Programs(kernel)
    subprocess.Popen = type(
        "Popen", (subprocess.Popen,), {"__new__": lambda _, *a, **k: programs.popen(*a, **k)}
    )
    subprocess.run, os.execv, os.fork = programs.run, programs.execv, fork
    os._exit = lambda code: kernel.process.exit(code)
    os.getpid = lambda: kernel.process.pid
    os.nice = os.setpriority = signal.signal = _ignore
    os.sched_getaffinity = lambda _: {0, 1}


def _files(kernel, folder):
    real_stat, real_flock, real_listdir, usage = os.stat, fcntl.flock, os.listdir, shutil.disk_usage("/")
    began_s, real_time = time.time() - 1, time.time

    def stat(path, **options):
        """A file that was written since the last look is dated now."""
        found = real_stat(path, **options)
        if began_s < found.st_mtime < real_time() + 1 and os.path.realpath(path).startswith(folder):
            now_ns = max(time.time_ns(), 0)
            os.utime(path, ns=(now_ns, now_ns), **options)
            return real_stat(path, **options)
        return found

    def fsync(descriptor):
        if disk := kernel.process.machine.disk:
            disk.fsync(descriptor)
        else:
            stat(f"/proc/self/fd/{descriptor}")

    def flock(file, operation):
        """A process that dies loses its locks, although its descriptors stay open here."""
        held = partial(still_open, file, os.fstat(file)) if isinstance(file, int) else weakref.ref(file)

        def unlock():
            with suppress(TypeError, ValueError, OSError):  # It is closed already.
                real_flock(held(), fcntl.LOCK_UN)

        real_flock(file, operation)
        kernel.process.at_exit[unlock] = None

    def still_open(descriptor, opened):
        return descriptor if os.path.samestat(opened, os.fstat(descriptor)) else None

    def disk_usage(_):
        disk = kernel.process.machine.disk
        return usage._replace(total=DISK_BYTES, free=0 if disk and disk.full else DISK_BYTES)

    os.stat, os.fsync, os.fdatasync, fcntl.flock, shutil.disk_usage = stat, fsync, fsync, flock, disk_usage
    os.listdir = lambda path=".": sorted(real_listdir(path))
    Connection.kernel, sqlite3.connect = kernel, Connection


def _output(kernel):
    class Stream(io.TextIOBase):
        def __init__(self, name):
            self._name = name

        def write(self, text):
            return getattr(kernel.process, self._name).write(text)

    def stamp(record):
        record.true_s, record.who = kernel.now_s, f"{kernel.process.name}/{kernel.process.pid % 1000}"
        return True

    sys.stdout, sys.stderr = Stream("output"), Stream("errors")
    logging.basicConfig(level=logging.INFO, format="%(true_s).3f %(levelname)s %(who)s: %(message)s")
    logging.root.handlers[0].addFilter(stamp)


def _collector(kernel):
    """Weak references end when it runs, so it runs by the virtual clock."""

    def collect(really=gc.collect):
        really(0)
        kernel.after(COLLECT_S, collect)

    gc.disable()
    gc.collect = gc.freeze = gc.enable = _ignore
    collect()
