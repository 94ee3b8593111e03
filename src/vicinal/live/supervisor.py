"""A small process that starts others, and ends them all when its own parent goes, however it goes.

Its children are forked from one frozen heap, so hundreds of gateways share most of their memory. Each leads
its own process group: Ctrl-C reaches the parent alone, and a signal to a central node reaches all its parts.
"""

import contextlib
import gc
import os
import pkgutil
import select
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Sequence
from pathlib import Path
from typing import Any, BinaryIO, NoReturn

import msgspec
from setproctitle import setproctitle

from vicinal.core.errors import Unavailable, VicinalError
from vicinal.core.process import die_with_parent, raise_file_limit

STOP_GRACE_S = 3.0


class Job(msgspec.Struct, frozen=True):
    """A call of `function`, given as "module:name", in a new process. The arguments must survive JSON."""

    name: str
    function: str
    arguments: Sequence[Any]
    log: str
    """The file that its output is appended to."""
    cores: Sequence[int] = ()
    """The cores that it and its children may run on. Empty means any."""
    preload: str = ""
    """A function that the supervisor calls once, with the same arguments, to set up what jobs share."""


class _Request(msgspec.Struct, frozen=True):
    jobs: Sequence[Job] = ()
    names: Sequence[str] = ()
    signal: int = 0


class JobStates(msgspec.Struct, frozen=True):
    pids: dict[str, int]
    """The jobs that are running."""
    exits: dict[str, int]
    """The exit code of each job that has ended. A negative one names a signal."""


class Supervisor:
    """The parent's handle. Safe to share between threads."""

    def __init__(self, leftovers: Sequence[Path] = ()) -> None:
        """`leftovers` are files to delete once the jobs have ended."""
        self._lock = threading.Lock()
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, *leftovers],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"},
            start_new_session=True,
        )

    def start(self, jobs: Sequence[Job]) -> None:
        """A job whose name is already running is left alone."""
        self._ask(_Request(jobs=jobs))

    def signal(self, names: Sequence[str], number: int) -> None:
        """Sends a signal to jobs. After SIGKILL, it returns once they are gone."""
        self._ask(_Request(names=names, signal=number))

    def job_states(self) -> JobStates:
        return self._ask(_Request())

    def close(self) -> None:
        """Ends every job: politely at first."""
        assert self._process.stdin and self._process.stdout
        with contextlib.suppress(BrokenPipeError):
            self._process.stdin.close()
        self._process.stdout.close()
        self._process.wait()

    def _ask(self, request: _Request) -> JobStates:
        assert self._process.stdin and self._process.stdout
        with self._lock, contextlib.suppress(BrokenPipeError):
            self._process.stdin.write(msgspec.json.encode(request) + b"\n")
            self._process.stdin.flush()
            if line := self._process.stdout.readline():
                return msgspec.json.decode(line, type=JobStates)
        raise Unavailable("the process that holds the nodes and gateways has ended")


class _Children:
    def __init__(self) -> None:
        self.pids: dict[str, int] = {}
        self.exits: dict[str, int] = {}
        self._preloaded = False

    def start(self, jobs: Sequence[Job]) -> None:
        functions = {name: pkgutil.resolve_name(name) for name in {job.function for job in jobs}}
        if not self._preloaded and (job := next((job for job in jobs if job.preload), None)):
            self._preloaded = True
            with contextlib.suppress(VicinalError, OSError):  # the job itself will say what is wrong
                pkgutil.resolve_name(job.preload)(*job.arguments)
            gc.collect()
            self._ballast = _ballast()
        # Frozen objects are never visited by the collector, so their pages stay shared after the fork.
        gc.freeze()
        for job in jobs:
            if job.name not in self.pids:
                supervisor = os.getpid()
                pid = os.fork()
                if pid == 0:
                    _become(job, functions[job.function], supervisor)
                with contextlib.suppress(OSError):
                    os.setpgid(pid, pid)
                self.pids[job.name] = pid
                self.exits.pop(job.name, None)

    def signal(self, names: Sequence[str], number: int) -> None:
        running = [name for name in names if name in self.pids]
        for name in running:
            _signal_group(self.pids[name], number)
        while number == signal.SIGKILL and any(name in self.pids for name in running):
            time.sleep(0.002)
            self.reap()

    def reap(self) -> None:
        while self.pids:
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                return
            _signal_group(pid, signal.SIGKILL)
            name = next(name for name, known in self.pids.items() if known == pid)
            del self.pids[name]
            self.exits[name] = os.waitstatus_to_exitcode(status)

    def stop(self) -> None:
        self.signal(list(self.pids), signal.SIGTERM)
        self.signal(list(self.pids), signal.SIGCONT)
        deadline_s = time.monotonic() + STOP_GRACE_S
        while self.pids and time.monotonic() < deadline_s:
            time.sleep(0.02)
            self.reap()
        self.signal(list(self.pids), signal.SIGKILL)


def _ballast() -> list[object]:
    """Fills the heap's small gaps. A child that used them would copy a page for every few objects."""
    sizes = [*range(4000, 480, -500), *range(465, 0, -16)]
    return [bytes(size) for size in sizes for _ in range(1000)] + [float(n) for n in range(9000)]


def _signal_group(leader: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(leader, number)


def _become(job: Job, function: Any, supervisor: int) -> NoReturn:
    code = 1
    try:
        os.setpgid(0, 0)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        die_with_parent()
        if sys.platform == "linux" and job.cores:
            os.sched_setaffinity(0, job.cores)
        log = os.open(job.log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        for descriptor, source in enumerate([os.open(os.devnull, os.O_RDONLY), log, log]):
            os.dup2(source, descriptor)
        setproctitle(f"vicinal {job.name}")
        if os.getppid() == supervisor:
            function(*job.arguments)
            code = 0
    except (VicinalError, OSError) as error:
        print(f"{job.name}: {error}", file=sys.stderr)
    except BaseException:
        traceback.print_exc()
    finally:
        with contextlib.suppress(OSError):
            sys.stdout.flush()
            sys.stderr.flush()
        os._exit(code)


def run_python(*arguments: str) -> NoReturn:
    """A job that becomes a fresh Python interpreter."""
    os.execv(sys.executable, [sys.executable, "-P", *arguments])


def _serve(requests: BinaryIO, children: _Children) -> None:
    while True:
        readable, _, _ = select.select([requests], [], [], 0.1)
        children.reap()
        if readable:
            line = requests.readline()
            if not line.endswith(b"\n"):
                return
            request = msgspec.json.decode(line, type=_Request)
            if request.jobs:
                children.start(request.jobs)
            children.signal(request.names, request.signal)
            with open(sys.stdout.fileno(), "wb", closefd=False) as answers:
                answers.write(msgspec.json.encode(JobStates(children.pids, children.exits)) + b"\n")


def main() -> None:
    leftovers = [Path(argument) for argument in sys.argv[1:]]
    raise_file_limit()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    children = _Children()
    try:
        with contextlib.suppress(BrokenPipeError):
            _serve(sys.stdin.buffer, children)
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        children.stop()
        for leftover in leftovers:
            leftover.unlink(missing_ok=True)


if __name__ == "__main__":
    main()
