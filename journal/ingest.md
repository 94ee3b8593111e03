# Taking 20,000 reports in a second

## The problem

At a million sensors the three replica processes spent 13 core-seconds a window, and each node's one thread was busy for
2.5 s after every close. No cell was built before 2 s, although all reports had arrived by 0.3 s.

To see that process alone, three real nodes ran with a builder that returns a constant block and with no read process,
against 20,000 bare TLS connections that post prepared reports. They took 9.5 core-seconds a window, or 160 µs for each
report on each replica. The profile was flat.

## The floor

A report must be read from a TLS socket and answered: three system calls, and about 35 µs here. Its 460 bytes are copied
to two peers and three disks, and each block of 420 kB is written twice on each. That is about 1.2 core-seconds a window
before any Python runs, and 0.25 s of each node's thread.

## What was tried

The machine was shared, so CPU times vary by about 15% between runs.

| Change | Core-seconds a window, three replicas | Last acknowledgement |
|---|---|---|
| Before | 7.9 to 10.3 | 2.2 to 3.9 s |
| Batches go through each step together, and their arrays are checked end to end. A request with the same head as the last is not parsed | 6.1 to 7.0 | 1.2 to 1.6 s |
| The reports of one write share a row | 5.2 to 5.5 | 1.1 to 1.5 s |
| Reading gives way to votes, each rank has a selector, and heartbeats are shared between cells. Half the reports now come 0.17 s late, as with radio loss | 5.0 | 1.4 s |
| A cell's batch stays open while more wait to be read: 57 transactions a node, not 215 | 4.0 | 1.06 s |

Whole runs are in [scale.md](scale.md). The last two rows are one run each, back to back. In the same series, three turns between slices in place of twelve moved
the first commit from 0.81 to 0.99 s. Slices of 15 ms, or a switch interval of 5 ms, changed CPU by under 2%.

**Order was not enough.** Connections were already read a cell at a time, yet the first cell was committed at 1.4 s and the
last at 1.6 s. Storing a report takes a dozen turns of the event loop and a vote three dozen, and each turn waited behind
a slice of reading. Reading now sits out twelve turns between slices.

**The stores' threads cost more than SQLite does.** Python's `sqlite3` gives up the interpreter about five times in each
statement, and each time it must be won back from a busy loop. So the number of transactions matters more than their size.

**A scrub for each cell** ran in the same instant for all eighteen, and added 5 core-seconds to every sixth window. A node
now scrubs one span a minute, whatever its number of cells.

## What failed

- Checking in bulk made small cities dearer, since reports trickle in by ones and twos and a check has sixty NumPy calls.
  The first cure took the selector off the event loop for 6 ms at a time. But adding one epoll set to another makes the
  kernel walk all its 19,000 members. Batches now wait 6 ms in the handler instead.
- A repeated report could be acknowledged at once if a peer's copy is already here. That is unsafe: the peer may have
  lost its disk, and caught up, while its message was on the way.
- Sending a cell's gateways to its leader first would need a third as many batches. But a replica tells a broken path
  from an outage by the fact that a gateway's node has nothing to do with its place.

## Not built

A native module would have to link OpenSSL to gain much, and then every install, a pole's too, would need a compiler
and headers. A second process for ingest lifts the limit of one thread, but both cores are already full after a close.
A handshake costs 0.55 ms and a connection 18 kB, nearly all of it in OpenSSL.

## With half the cores

A million sensors, with gateways of 0.1.0, ran for 2.2 minutes on three nodes of one core each (`runs/million-one-core-nodes.json`,
which says two). The median wait was 2.1 s and the worst 3.7 s, for 14.8 core-seconds a window. No live sensor was estimated and no
promise was broken. The first 30 s, in which every gateway connected, took up to 8.5 s a window and were not scored.
