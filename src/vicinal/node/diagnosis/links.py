"""Measures one link, mostly by the kernel's counts, which no busy or paused process distorts."""

from collections import deque
from typing import NamedTuple

from vicinal.aio import monotonic_s
from vicinal.rpc.connection import RpcConnection
from vicinal.rpc.pacer import Pacer
from vicinal.rpc.tcp_counts import TcpCounts, counts_of
from vicinal.schema.vitals import LinkVitals

MEMORY_S = 25
PACKET_BYTES = 1500
QUEUE_S = 0.03
"""A full link's round trips take at least this much longer than its shortest."""
LONG_QUEUE_S = 0.07
BEST_S = 600
"""For how long the shortest round trip is remembered, whatever becomes of the connection."""


class _Second(NamedTuple):
    segments: int = 0
    retransmits: int = 0
    full_bytes: int = 0
    """What was carried, if the link was full."""
    queue_s: float = 0.0


class LinkMeter:
    def __init__(self, peer: str) -> None:
        self._peer = peer
        self._seconds: deque[_Second] = deque(maxlen=MEMORY_S)
        self._round_trips_s: deque[float] = deque(maxlen=5)
        self._kernel_trips_us: deque[int] = deque(maxlen=BEST_S)
        self._connection: RpcConnection | None = None
        self._counts, self._lag_s = TcpCounts(), 0.0
        self._heard_s = monotonic_s()

    def note_answer(self, asked_s: float, lag_s: float) -> None:
        self._heard_s, self._lag_s = monotonic_s(), lag_s
        self._round_trips_s.append(self._heard_s - asked_s)

    def look(self, connection: RpcConnection | None, bulk: Pacer | None) -> None:
        """Call it each second, with the connection that carries the heartbeats.

        The link is full while live messages wait, be it there or in the `bulk` one.
        """
        if connection is None or (now := counts_of(connection.socket())) is None:
            self._seconds.append(_Second())
            return
        self._heard_s = max(self._heard_s, connection.heard_s)
        was = self._counts if connection is self._connection else TcpCounts()
        self._connection, self._counts = connection, now
        self._kernel_trips_us.append(now.rtt_us)
        queue_s, carried = (now.rtt_us - min(self._kernel_trips_us)) / 1e6, now.bytes_acked - was.bytes_acked
        is_full = now.unsent_bytes > PACKET_BYTES and queue_s > QUEUE_S
        paced = int(bulk.bytes_per_s or 0) if bulk and bulk.holds_urgent() else 0
        self._seconds.append(
            _Second(
                now.segments - was.segments,
                now.retransmits - was.retransmits - (now.needless - was.needless),
                carried if is_full and now.unread_us == was.unread_us else paced,
                queue_s,
            )
        )

    def vitals(self, is_heard: bool, bulk: Pacer | None) -> LinkVitals:
        seconds = self._seconds
        full = [each.full_bytes for each in seconds if each.full_bytes]
        segments, lost = sum(each.segments for each in seconds), sum(each.retransmits for each in seconds)
        return LinkVitals(
            self._peer,
            is_heard,
            silent_s=monotonic_s() - self._heard_s,
            round_trip_s=min(self._round_trips_s) if len(self._round_trips_s) > 2 else 0.0,
            loss=max(lost, 0) / max(segments, 1),
            lossy_s=sum(each.retransmits > 0 for each in seconds),
            full_s=len(full),
            queued_s=sum(each.queue_s > LONG_QUEUE_S for each in seconds),
            bytes_per_s=sum(full) / len(full) if len(full) > 2 else bulk.bytes_per_s if bulk else None,
            peer_lag_s=self._lag_s,
        )
