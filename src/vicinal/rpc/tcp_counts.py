"""What the kernel has counted of a TCP connection. No busy or paused process distorts that."""

import socket
import struct
from typing import Any, NamedTuple

OVERFLOW_QUEUE_US, OVERFLOW_BYTES_PER_S_MAX = 80_000, 2e6
_TCP_INFO = struct.Struct("=68xI28xI16xQ16xII4xIQ8xQ32xI")
"""Of Linux's `struct tcp_info`, from 4.19 on."""


class TcpCounts(NamedTuple):
    rtt_us: int = 0
    retransmits: int = 0
    bytes_acked: int = 0
    unsent_bytes: int = 0
    least_rtt_us: int = 0
    segments: int = 0
    bytes_per_s: int = 0
    unread_us: int = 0
    """For how long the peer's process has left no room."""
    needless: int = 0
    """Retransmits of what had arrived."""

    def has_overflowed_since(self, earlier: "TcpCounts") -> bool:
        """Whether a slow link lost packets beside a long queue. One that is merely lossy has none."""
        is_queued = self.rtt_us > self.least_rtt_us + OVERFLOW_QUEUE_US
        return (
            self.retransmits > earlier.retransmits
            and is_queued
            and self.bytes_per_s < OVERFLOW_BYTES_PER_S_MAX
        )


def counts_of(plain: Any) -> TcpCounts | None:
    """None if the socket is None or closed, or the system does not say."""
    if not (hasattr(socket, "TCP_INFO") and plain):
        return None
    try:
        return TcpCounts(
            *_TCP_INFO.unpack(plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
        )
    except (OSError, struct.error):
        return None
