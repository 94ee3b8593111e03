# Confirming the newest results

A read is served only if a majority holds the same block after it arrived. In 0.1.0 a confirm went from the read
process to its replica, on to a peer and back, for each cell. It cost so much that reads waited up to 60 ms to share
one. The aims were a median of 10 ms and a p99 of 30 at 500 reads a second, for no more processor time.

[Wake-ups](reads-wake-ups.md) has the later work, which met them.

Figures are from 8-core virtual machines, with three nodes on two cores each and 40,000 sensors, over TLS.

## Options

| Option | Result |
|---|---|
| A lease | Served stale answers after a suspend, as the holder cannot tell that time has passed |
| The old path with no gathering | Median 3–7 ms, for twice the processor time |
| **Ask two replicas at once, with one message to a node for all its cells** | Below |
| Read this node's own vote from shared memory | Would save about a third of a round, by estimate. Every commit, restart and fence would have to update it before any other answer, and a missed one is a stale read. Not built |
| Sleep through the gathering, so that arrivals are read in a batch | 226 to 198 ms of processor a second on a node, in one run. It delays handshakes, and can trap readers that loop. Dropped |

Any two replicas will do, so a node whose own replica is busy or paused confirms with the other two. The third is asked
after 20 ms, and a node that lagged is avoided for 2 s. A "no" proves nothing, and falls to the old path, which waits
for commits, repairs, and gives reasons. Each replica checks the fence of a recut as it answers.

| `vicinal bench --light --reads 500`, alternating | District p50 | p99 | Core-s a window | With no readers |
|---|---|---|---|---|
| 0.1.0's read path | 40, 40, 39 ms | 70, 66, 67 ms | 5.0, 5.1, 5.1 | 1.8 |
| Direct, gathering 14 ms | 10.4 ms | 30 ms | 8.6 | 1.6 |
| Direct, gathering 13 ms, later code | 8.4, 9.1 ms | 18, 19 ms | 7.0, 7.8 | |

**The processor target is missed: reads cost about 5.8 core-seconds a window, against 3.2.** I expected Python to be
the cost, but 55 to 65% of samples are in the event loop and the kernel. From the profile, a wake-up from idle here costs about
250 µs and a send 150. A round needs at least three wake-ups and two sends, about 1 ms, and a median of 10 ms needs 70
rounds a second on each node. That floor alone is 2.1 core-seconds, on top of 1.7 for a server that returns a constant.
So the two aims cannot both be met here. A small city has cores to spare and gets the quick answer. Gathering grows with
the square root of a node's cells, up to the old 60 ms at a million sensors, where they are scarce.

Under load a round is shared by many. In three alternating runs of the bench on 32 cores, 10,000 reads a second had
p50 12 ms and p99 47, 31 and 31 ms, just over the aim of 30. The median wait for a window was 0.56–0.60 s, against
0.52–0.60 with no readers, but the worst rose from 0.55–0.66 to 0.74–0.78 s.

700 reads a second, with 30% on new connections and 8% for an hour's history, took 1.7, 1.3 and 1.2 of the six cores as
the caches warmed, with p99 41, 30 and 28 ms. The old path took 3.8 cores, with p99 318 ms (one run).

## Reads between nodes

They went over HTTP to the peer's read port, on pools of connections. A cancelled request closed its connection, so
"lines" were added to hear each one out. They now ride the multiplexed link, where a cancel is one frame, and a node
confirms a cell that it does not hold by asking two of its replicas directly.

Six nodes with six cells had timed out 11% of a burst of 2,000 reads a second. With one core a node, on one machine:

| Load | Old path | New |
|---|---|---|
| Kept connections | No timeouts. p99 95–109 ms; 21–23 core-s a window | None. 54–63 ms; 16 core-s |
| 30% on new connections, 8% history, one run | 6.7% timed out; p50 171 ms | 0.05%; p50 32 ms, p99 680 ms |

So the rate alone was not the cause. The documented 3,000 a second was for kept connections to a node that holds
the cell. Here half of the reads also cost a peer an HTTP request and a confirm, on the very port and event loop that the
handshakes had filled. I did not separate the handshakes' share from history's.

A node still fetches the blocks of cells that it does not hold, and so keeps every cell's ids: 335 MB at a million sensors.
Forwarding single reads would cost about as much processor time at 500 a second, and less traffic. It was not built.

## Caches in front

Two plain one-second caches sent 5% of reads backwards. Now a block has a name made of its window, serial and a
digest, and only the pointer can be stale. The digest is there because a serial can be reused after a restore from
backup. Names are by cell: one name for the whole city would change with every cell's commit.

## History

| One hour, not cached, processor ms | Before | After |
|---|---|---|
| A district, unpacking all windows together | 82 | 18 |
| A sensor, whose blocks a worker has open | 280 | 20 |
| A sensor, from the disk | 280 | 190–250 |

A cold day of one sensor reads 1.3 GB of blocks, so 0.3 s is out of reach without storing every hour a second time, which
is what the cache is. A node that lacks its cache now asks a replica that has one. If none has, they share the hours.
With every cache deleted, a district's week took 0.8–2.4 s and a sensor's day 1.4–2.6 s, against 5–13 s before and an aim of 0.3.
