"""Gives a test process a network of its own, so that no other's ports or stray datagrams can reach it."""

import ctypes
import fcntl
import socket
import struct
import sys

CLONE_NEWNET = 0x40000000
SIOCSIFFLAGS, IFF_UP = 0x8914, 1


def enter_own_network():
    """Moves this thread, and all that it starts later, to a new network namespace that has only loopback.

    Only root on Linux may. Anyone else stays on the machine's network, and relies on the shares of `ports`.
    """
    if sys.platform == "linux" and ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        with socket.socket() as control:
            fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
