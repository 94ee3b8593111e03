# The read port under a storm

Above about 300 new TLS connections a second the port collapsed, since it shed load only after the handshake, oldest
first. A node that had been paused for 25 s kept timing out for 77 s more.

It now accepts by itself. Each turn of the event loop begins two handshakes, newest first, and skips clients that have
gone. A handshake and its read cost about 1 ms, and a refusal an estimated 40 µs.

One node on two cores of an 8-core virtual machine, with 200 reads a second on kept connections. Readers give up after 2 s.

| Queues: the kernel's, ours | Offered a second | Answered | Kept p99 |
|---|---|---|---|
| 0.1.0, for 12 s, with a median of 1.9 s | 1,500 | 870 | 61 ms |
| 1,024 and 1,024 | 800, 1,500, 6,000 | 796, 987, 1,073 | 47, 65, 43 ms |
| 2,048 and 4,096, beside the building of hourly sums | 900, 1,500, 10,000 | 790, 603, 484 | 66, 152, 125 ms |
| **512 and 4,096** | 900, 1,500, 5,000, 10,000 | 762, 742, 688, 543 | 76, 73, 64, 63 ms |
| The same on a busy 32-core machine | 900, 10,000 | 679–821, 1,091 | 45–135, 59 ms |

The kernel's queue is oldest first, so a long one has handshakes made for clients that are about to leave. Ours can be
long, which lets a burst through. At 10,000 on the 8-core machine the clients had too few cores and probably began
their requests late, so that row is 71% of the best, where 80% was the aim. After a pause of 25 s the last slow read was due 3 s later.

## A second look

The row at 10,000 was partly the clients' doing: each connection that waits 2 s holds a port, and one address has 28,000. The load now
comes from several addresses. Three things changed in the node, on a 32-core machine:

| Node | Best | Offered 13,000 to 13,500 | Kept p99 |
|---|---|---|---|
| It no longer sends and checks the authority's certificate, and accepts one more than it serves in a turn, not eight | 1,203 | 935 | 27–111 ms |
| **Also, the kernel's queue falls to 96 in a storm, and full collections are put off** | 1,227, 1,242, 1,099 | 1,291, 1,059, 1,163 | 26–57 ms |

That is 85 to 104% of the best. The shorter queue cut the median of those answered from 500 ms to 90, so fewer handshakes are for clients
about to leave. After a pause of 25 s, the last slow read was due 4.1 s later, and 5.8 s on shared cores (one run each, before that change).

## One request at a time

aiohttp parsed every pipelined request at once, and its idle timer never saw a reader that took no data. 200 such readers
stayed past 95 s. The connection now finds where each request ends, passes on one, and stops reading until it is
answered. Those readers add 170 MB and are gone in 12 s. A stall behind the kernel's own buffer is invisible to us,
so `TCP_USER_TIMEOUT` covers it. The first version never resumed reading if a pipeline ended exactly where it had paused.

A half-close looks just like a reader that has left. One within half a second of the request is answered, and a later
one cancels the work. With TLS, asyncio ends the connection at either, so the port has its own thin layer over OpenSSL's memory
buffers. With it, 200 stalled readers over TLS add at most 85 MB, and are gone in 11 s.
