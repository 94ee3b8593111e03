"""Learns from Linux that the wall clock has been set, even if it was set back before anyone read it.

A timer with `TFD_TIMER_CANCEL_ON_SET` fails its next read after each such change. See timerfd_create(2).
"""

import ctypes
import errno
import os
import time
from functools import cache

_ABSOLUTE, _CANCEL_ON_SET = 1, 2
_UNARMED = bytes(32)
"""A `struct itimerspec` of zeros, on any processor."""
_count = 0


def count() -> int:
    """A number that has risen if the clock was set since the last call. Other systems always give zero."""
    global _count
    try:
        os.read(_timer(), 8)
    except OSError as error:
        _count += error.errno == errno.ECANCELED
    return _count


@cache
def _timer() -> int:
    """The descriptor of one timer for the whole process, or -1 if the system has none."""
    libc = ctypes.CDLL(None)
    if not hasattr(libc, "timerfd_create"):
        return -1
    timer: int = libc.timerfd_create(time.CLOCK_REALTIME, os.O_NONBLOCK | os.O_CLOEXEC)
    libc.timerfd_settime(timer, _ABSOLUTE | _CANCEL_ON_SET, _UNARMED, None)
    return timer
