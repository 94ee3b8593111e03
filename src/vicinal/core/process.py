"""Sets up a long-running process: its logging, its limits on files and cores, and its machine's boot."""

import ctypes
import logging
import math
import os
import resource
import secrets
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

_TIME_ERROR, _NTP_BYTES = 5, 256
"""What `ntp_gettime` returns for an unsynchronised clock, and room for the structure that it fills."""
_PR_SET_PDEATHSIG = 1


def start_logging(name: str, level: int = logging.INFO) -> None:
    """The loggers that `VICINAL_DEBUG` names, with spaces between them, log every detail."""
    logging.basicConfig(
        level=level, format=f"%(asctime)s %(levelname)s {name.replace('%', '%%')}: %(message)s"
    )
    logging.getLogger("asyncio").addFilter(_is_news)
    for logger in os.environ.get("VICINAL_DEBUG", "").split():
        logging.getLogger(logger).setLevel(logging.DEBUG)


def raise_file_limit() -> int:
    """Raises the soft limit on open files to the hard one, and returns the limit that then holds."""
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def die_with_parent() -> None:
    """On Linux, has this process killed as soon as the thread that started it ends."""
    if prctl := getattr(ctypes.CDLL(None), "prctl", None):
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


@cache
def boot_id() -> str:
    """Names this boot of the machine. Where the system does not, each process has its own."""
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text(encoding="ascii").strip()[:13]
    except OSError:
        return secrets.token_hex(6)


def suspended_s() -> float:
    """For how long the monotonic clock has stood still since the boot."""
    since_boot = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)
    return abs(time.clock_gettime(since_boot) - time.clock_gettime(time.CLOCK_MONOTONIC))


class KernelClock(NamedTuple):
    """What the kernel knows of this machine's clocks."""

    suspended_s: float = 0.0
    synchronised: bool | None = None
    """Whether a time service has set the wall clock, and keeps it right. None if the system cannot say."""


def kernel_clock() -> KernelClock:
    state = read(ctypes.create_string_buffer(_NTP_BYTES)) if (read := _ntp_gettime()) else -1
    return KernelClock(suspended_s(), None if state < 0 else state != _TIME_ERROR)


@cache
def _ntp_gettime() -> Callable[[object], int] | None:
    return getattr(ctypes.CDLL(None), "ntp_gettime", None)


def usable_cores() -> list[int]:
    """The cores that this process may run on."""
    if hasattr(os, "sched_getaffinity"):
        return sorted(os.sched_getaffinity(0))
    return list(range(os.cpu_count() or 1))


def core_count() -> int:
    """How many cores this process may run on, or fewer if its container has a quota."""
    cores = len(usable_cores())
    with suppress(OSError, ValueError):
        quota, period = map(int, Path("/sys/fs/cgroup/cpu.max").read_text().split())
        cores = min(cores, math.ceil(quota / period))
    return cores


def _is_news(record: logging.LogRecord) -> bool:
    """Filters out the traceback that uvloop logs when the other end of a TLS connection hangs up first."""
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, ConnectionResetError):
        return not record.getMessage().startswith("Future exception was never retrieved")
    return not (isinstance(error, RuntimeError) and str(error).endswith("the handler is closed"))
