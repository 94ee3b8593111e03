"""Measures the memory that a piece of code keeps."""

import sys
import tracemalloc
from unittest import mock


def kept_bytes(make):
    """What `make` allocates, and its result holds on to.

    Paths intern their parts, and the interpreter's table of those grows by megabytes at a time.
    """
    with mock.patch.object(sys, "intern", str):
        tracemalloc.start()
        try:
            _result = make()
            return tracemalloc.get_traced_memory()[0]
        finally:
            tracemalloc.stop()
