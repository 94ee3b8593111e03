"""What process trees cost: CPU time, memory and traffic."""

import contextlib
from collections.abc import Container, Iterable, Mapping

import msgspec
import psutil

MB = 1e6


class Usage(msgspec.Struct):
    core_s: float = 0.0
    memory_mb_max: float = 0.0
    """Proportional set size where the system has it, so that shared pages count once."""
    core_s_by_process: list[float] = []
    """The eight busiest."""
    core_s_by_module: dict[str, float] = {}
    """By what each process runs, such as `vicinal.node.reader`."""


class Meter:
    """Follows named groups of process trees across kills and restarts. CPU counts from the first sample."""

    def __init__(self) -> None:
        self._first: dict[psutil.Process, float] | None = None
        self._latest: dict[str, dict[psutil.Process, float]] = {}
        self._modules: dict[psutil.Process, str] = {}
        self._memory_mb_max: dict[str, float] = {}

    def sample(self, groups: Mapping[str, Iterable[int]], sized: Container[str]) -> None:
        """`groups` gives each group's root pids. Memory is slow to read, so only the `sized` have it read."""
        children: dict[int, list[psutil.Process]] = {}
        for process in psutil.process_iter(["ppid"]):
            children.setdefault(process.info["ppid"], []).append(process)
        for group, roots in groups.items():
            latest, memory_mb = self._latest.setdefault(group, {}), 0.0
            for process in _trees(roots, children):
                with contextlib.suppress(psutil.Error):
                    times = process.cpu_times()
                    self._modules[process] = self._modules.get(process) or _module_of(process)
                    latest[process] = times.user + times.system
                    if group in sized:
                        sizes = process.memory_full_info()
                        memory_mb += getattr(sizes, "pss", sizes.uss) / MB
            self._memory_mb_max[group] = max(self._memory_mb_max.get(group, 0.0), memory_mb)
        if self._first is None:
            self._first = {process: s for latest in self._latest.values() for process, s in latest.items()}

    def usage(self) -> dict[str, Usage]:
        first = self._first or {}
        usage = {}
        for group, latest in self._latest.items():
            spent = {process: s - first.get(process, 0.0) for process, s in latest.items()}
            busiest, by_module = sorted(spent.values(), reverse=True)[:8], dict[str, float]()
            for process, s in spent.items():
                by_module[self._modules[process]] = round(by_module.get(self._modules[process], 0.0) + s, 2)
            usage[group] = Usage(
                sum(spent.values()), self._memory_mb_max[group], [round(s, 2) for s in busiest], by_module
            )
        return usage


def _module_of(process: psutil.Process) -> str:
    return next((word for word in process.cmdline() if word.startswith("vicinal")), "").partition(" ")[0]


def _trees(roots: Iterable[int], children: Mapping[int, list[psutil.Process]]) -> list[psutil.Process]:
    processes = []
    for pid in roots:
        with contextlib.suppress(psutil.Error):
            processes.append(psutil.Process(pid))
    for process in processes:
        processes += children.get(process.pid, [])
    return processes
