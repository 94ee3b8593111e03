import socket
import sys

import pytest

from vicinal.rpc.tcp_counts import TcpCounts, counts_of


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux counts these")
def test_the_kernels_counts_are_read_from_their_places():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as ours,
        server.accept()[0] as theirs,
    ):
        for _ in range(3):
            ours.sendall(bytes(1000))
            theirs.sendall(theirs.recv(1000)[:1])
            ours.recv(1)
        counts = counts_of(ours)
    assert (counts.bytes_acked, counts.unsent_bytes, counts.unread_us) == (3001, 0, 0)
    assert counts.segments - counts.retransmits == 3 and 0 < counts.least_rtt_us <= counts.rtt_us
    assert 1e3 < counts.bytes_per_s < 1e12 and counts_of(ours) is None


@pytest.mark.parametrize(
    ("change", "overflowed"),
    [
        ({}, True),
        ({"retransmits": 0}, False),
        ({"least_rtt_us": 200_000}, False),
        ({"bytes_per_s": 10**7}, False),
    ],
)
def test_only_loss_beside_a_long_queue_on_a_slow_link_is_an_overflow(change, overflowed):
    counts = TcpCounts(rtt_us=230_000, least_rtt_us=30_000, retransmits=3, bytes_per_s=32_000)._replace(
        **change
    )
    assert counts.has_overflowed_since(TcpCounts()) == overflowed
