"""Shapes the links between nodes packet by packet, so that TCP behaves as it does in the field.

Each node calls each peer at a loopback address of that pair's own, which is routed to a TUN device. A packet
that is read there goes back with its two addresses swapped, which leaves its checksums right.
"""

import fcntl
import heapq
import itertools
import math
import os
import random
import select
import shutil
import socket
import struct
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from vicinal.core.errors import InputError
from vicinal.site.provisioning.port_allocation import LOOPBACK
from vicinal.site.settings import Node
from vicinal.testing.chaos.network import Way

VARIABLE = "VICINAL_CHAOS_OWN_NETWORK"
DEVICE, MTU = "shaped", 1500
IDLE_S = 0.1
_TUNSETIFF, _TUN_WITH_NO_HEADER = 0x400454CA, 0x1001
_UNSHARE = ("unshare", "--user", "--map-root-user", "--net")
_PATH = os.pathsep.join([os.environ.get("PATH", os.defpath), "/usr/sbin", "/sbin"])


@dataclass(frozen=True)
class Shape:
    delay_s: float = 0.0
    loss: float = 0.0
    bytes_per_s: float = math.inf
    queue_s: float = 0.2
    """A packet that would wait longer for its turn is dropped."""
    packet_bytes_max: int = MTU
    flap_s: float = 0.0
    """If given, the link is down and up in turn, each for this long."""

    def __str__(self) -> str:
        return ", ".join(
            f"{name} {value:g}" for name, value in vars(self).items() if value != getattr(Shape, name)
        )


def enter_own_network() -> None:
    """Runs this command again in a network namespace, which needs no root. It returns only inside that."""
    if _is_in_own_network():
        _ip("link set lo up")
        return
    has_tools = shutil.which("unshare") and shutil.which("ip", path=_PATH) and Path("/dev/net/tun").exists()
    if not has_tools or subprocess.run([*_UNSHARE, "true"], capture_output=True).returncode:
        raise InputError("those faults need Linux with user namespaces, /dev/net/tun, `unshare` and `ip`")
    inside = f'export {VARIABLE}="$(readlink /proc/self/ns/net)"; exec "$@"'
    os.execvp("unshare", [*_UNSHARE, "sh", "-c", inside, "sh", *sys.orig_argv])


class PacketLinks:
    """Runs in a thread of its own."""

    def __init__(self, seed: int) -> None:
        if not _is_in_own_network():
            raise InputError("links are shaped only in the network that `vicinal chaos` makes for itself")
        self._random = random.Random(seed)
        self._addresses: dict[Way, str] = {}
        self._callers: dict[bytes, tuple[Way, int]] = {}
        """By address: who calls whom at it, and the port."""
        self._shapes: dict[Way, Shape] = {}
        self._free_s: defaultdict[Way, float] = defaultdict(float)
        self._device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self._device, _TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), _TUN_WITH_NO_HEADER))
        Path(f"/proc/sys/net/ipv4/conf/{DEVICE}/route_localnet").write_text("1")
        _ip(f"link set {DEVICE} up mtu {MTU} txqueuelen 10000")
        _ip(f"route add table local unicast 127.1.0.0/16 dev {DEVICE} src {LOOPBACK}")
        self._closed = False
        self._thread = threading.Thread(target=self._carry, daemon=True)
        self._thread.start()

    def route(self, caller: str, peer: Node) -> Node:
        """The peer, at the address at which the caller's packets to its link port are shaped."""
        way, (high, low) = (caller, peer.name), divmod(len(self._addresses), 250)
        host = self._addresses.setdefault(way, f"127.1.{high}.{low + 1}")
        self._callers[socket.inet_aton(host)] = way, peer.link_port
        return msgspec.structs.replace(peer, host=host)

    def shape(self, ways: Iterable[Way], shape: Shape) -> None:
        self._shapes = self._shapes | dict.fromkeys(ways, shape)

    def heal(self) -> None:
        self._shapes = {}

    def close(self) -> None:
        self._closed = True
        self._thread.join()
        os.close(self._device)

    def _carry(self) -> None:
        waiting, numbers = list[tuple[float, int, bytes]](), itertools.count()
        while not self._closed:
            wait_s = min(max(waiting[0][0] - time.monotonic(), 0), IDLE_S) if waiting else IDLE_S
            if select.select([self._device], [], [], wait_s)[0]:
                packet = os.read(self._device, MTU)
                if (due_s := self._due_s(packet)) is not None:
                    back = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                    heapq.heappush(waiting, (due_s, next(numbers), back))
            while waiting and waiting[0][0] <= time.monotonic():
                os.write(self._device, heapq.heappop(waiting)[2])

    def _due_s(self, packet: bytes) -> float | None:
        """None if it is dropped."""
        if packet[0] != 0x45 or packet[16:20] not in self._callers:  # Not plain IPv4 between nodes.
            return None
        way, port = self._callers[packet[16:20]]
        way, now_s = way if int.from_bytes(packet[22:24]) == port else way[::-1], time.monotonic()
        if (shape := self._shapes.get(way)) is None:
            return now_s
        is_down = shape.flap_s and now_s // shape.flap_s % 2
        is_full = self._free_s[way] - now_s > shape.queue_s
        if is_down or is_full or len(packet) > shape.packet_bytes_max or self._random.random() < shape.loss:
            return None
        self._free_s[way] = max(self._free_s[way], now_s) + len(packet) / shape.bytes_per_s
        return self._free_s[way] + shape.delay_s


def _is_in_own_network() -> bool:
    return VARIABLE in os.environ and os.environ[VARIABLE] == str(Path("/proc/self/ns/net").readlink())


def _ip(command: str) -> None:
    subprocess.run(["ip", *command.split()], check=True, env=os.environ | {"PATH": _PATH})
