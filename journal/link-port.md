# The link port under a crowd

## The problem

Peers share their port with the gateways. After a power cut at 200,000 sensors, nodes could not hear each other through
the gateways' handshakes, and cells took 31 and 48 s to publish. At a million, nothing was published at all.

## The floor

On the test machines a handshake costs the node 0.38 ms, and a report about 0.11 ms, from TLS to receipt. A million
sensors are 6,200 reports a window on each of three nodes, or 0.7 s of the one thread that can take them. They
need 13,300 connections on each node, or 5 s of a core, and gateways that get no answer open up to 20,000.
The machines' network runs through a tunnel, which took a further half of a core in a storm and kept that thread
waiting for 42% of the time.

## What was tried

Each row adds to the last. A million sensors start cold against three 2-core machines, for one to three minutes.

| Change | Handshakes a second | What happened |
|---|---|---|
| Gateways get a selector of their own, in slices of 6 ms. Handshakes get 1 ms of each. Peers are told by a mark in their hello | About 200 | Peers were heard, and windows came in 8 to 11 s, mostly unknown. A trickle of reports cost a sync and two messages each, and that kept it a trickle |
| Batches wait 0.12 s, or 0.6 s in a crowd, but end when the last regular gateway has come | 150 to 200 | One thread was doing everything, with 45% of a core |
| Handshakes on two other threads | 300 | **No report was stored in 150 s.** Accepting outran reading, so at the limit on files new callers pushed out finished handshakes |
| Hellos are sorted as they are accepted | 330 | The handshake threads starved the loop, so no gateway got an answer within the 3 s that verifies its clock |
| One thread, and only while reading keeps up. Slices grow to 50 ms | 100 | Reports flowed, but a vote takes some thirty turns of the loop, and so took 5 s. Windows came in 14 to 21 s |
| Short slices again. Backlog is put off for 30 s. No authority in the gateways' TLS context: 0.51 to 0.41 ms | 260, then 100 | Windows in 8 to 14 s. The 19,000 callers that waited inside timed out every 20 s and called again, 1,000 a second |
| Only 1,536 may wait. The kernel drops the rest, and peers dial every 0.2 s until they get in | 150 to 300 | Windows in 7 to 11 s, with no eviction. 600,000 sensors settled in a minute. A million had not after 220 s |

The first guess, to accept everyone at once so that a peer is never dropped, was the costliest. Pinning the loop's thread to a
core, or lowering the other threads' priority, left it 37 to 45% of a core.

Not tried: a second process for ingest, which would lift the limit of one thread but needs a copy of each report,
and a port of their own for peers, which every site would have to open.

## Where it stands

With each node held to two cores of a larger machine, so that the tunnel ran elsewhere, a million sensors took 13,000 to
16,000 handshakes in their first 20 s and settled. Over ten minutes with a node killed, the median wait was 4.3 s and the
worst 13.4 s, for 34 core-seconds a window. The loop's thread is busy for about 2.5 s after each close, against the 0.7 s
above, since it also takes the peers' 12,400 reports, and shares the interpreter with the stores' threads. Its profile is flat.

Sampling every 0.25 s showed that all reports arrive in the first 0.25 s, and that the workers stood idle until 1.75 s.
Four changes followed. Waiting connections are sorted again every 0.15 s, cells with large outages are read first, a
node with several cells drafts a block only once its queues are empty, and a cold node turns gateways' probes away.
The first builds then began at about 1.0 s, but both cores are full from there to 4 s, so the median did not improve.

| Run, each of ten minutes with a node killed for two | Median, worst | Core-seconds | Promises |
|---|---|---|---|
| Before (`runs/pooled-million.json`) | 4.3 s, 13.4 s | 34 | Kept |
| After, with a bug (`runs/pooled-million-collapsed.json`) | 4.3 s, 18.7 s | 31 | **Broken**: the 15 s, and late data |
| After, with only that bug fixed (`runs/pooled-million-last.json`) | 4.5 s, 13.2 s | 30 | Kept |

The bug ranked the cells again whenever reports of two windows alternated, which took a quarter of the loop just when it
was behind. When a backlog came while a node was down, the run never recovered. So overload can still sustain itself here.

Five million sensors ran on fifteen nodes, each held to two cores of a 4-core machine. Three minutes after the gateways
started, three of the five groups of nodes published in 3 to 8 s. The other two took 7 to 12 s and were still reconnecting:
one with its tunnel saturated, and one at the machines' limit of 20,000 open files. Nodes reached 6.5 to 8.2 GB. The run
was not scored. Three million on fifteen plain 2-core machines, before the pauses for a backlog were shortened, broke the
checks on late data and on readings that came in time, and one read of history had no rows. That was not run again.
