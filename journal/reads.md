# Serving reads

The target is 10,000 reads a second on three small nodes, each confirmed by a peer, with p99 under 100 ms while
maps, history and bulk reads are mixed in.

Figures marked *quiet* are from an otherwise idle 32-core virtual machine, with 100 gateways to a process, four
measured windows and three runs. The rest are from a shared 32-core virtual machine that other jobs kept 50 to 96% busy. The read process is
niced, so its latency there is mostly other jobs' doing. Processor time for each read is the steadier figure.
The site is `benchmarks/api/stage.py`: 40,000 sensors, 41 districts, 30 days of history, three real nodes, TLS.

## Load, claim, serve

A node loads what it would answer, claims that range's digest, and serves only if a peer agrees. The newest
result needs no disk: the node claims what it last served, and reloads only after a commit hint or a false claim.

One set of typed questions is put to the local replica or to another node's read service. That one mechanism
serves cells that a node does not hold, a replica that is catching up, and a damaged disk. The next replica is
asked after 0.15 s. With five real nodes and each replica of a cell paused in turn, the slowest read of
`/v1/districts` from a fourth node took 166 to 330 ms over six pauses, and none was refused.

A range of windows is claimed whole, and cut in eight where the claim is false. A backlog then holds up only the
windows that it is revising. An hour or a day cannot be cut, as its version is a sum. Across a change of plan no
claim covers both cells, so the tallies are collected until all cells but one repeat themselves.

## Questions to slow peers

A question that lost its race was cancelled, which closed its TLS connection. Short of cores, every question was put to
every replica, and most then needed a handshake that was cancelled in turn. Now a quick question that has been sent is
heard out on its **line**, one that is abandoned while it waits is never sent, and patience follows the usual answer.

| Bound | Trouble |
|---|---|
| 16 lines to each peer | A cell with no majority, or one that the peer has yet to learn of, held all 16, and healthy cells waited |
| 8 lines to each replica of a cell, from one pool of 64 a peer | 64 slow reads of history left no connection for the newest results |
| The same with no limit on the pool | Three plans' cells may open over 100 connections to a peer |
| **The same, with a second pool for heavy questions** | Eight stuck cells still take a peer's whole quick pool, for up to 5 s |

[Changing plans](changing-plans.md#two-cores-still-fail) has the runs, which do not show that the last is the best.
With five nodes, five cells and 60 gateways it passed 34 pauses, kills, partitions and slow links, with a worst wait of 2.2 s.

Ordinary reads did not change. These are three alternating *quiet* runs of `tail.py` at 10,000 reads a second, in which
every node holds the one cell. The later changes to the pools were not timed.

| Code | A district's p50 | p99 | Core-s a window |
|---|---|---|---|
| Before, `5cdc58c` | 9 ms | 42, 27, 26 ms | 15.6, 15.3, 15.1 |
| With lines, `bb22d77` | 9 ms | 30, 26, 43 ms | 15.1, 15.0, 17.2 |

## Pacing confirms

The first version began a confirm at most every 4 ms. At 500 reads a second that was nearly a confirm a read.
The second let the gap grow by 4 ms for each further read that the last confirm served. At 167 reads a second a
node, that rule never takes off: a short gap gathers one read, which keeps the gap short.

Now overlapping reads gather for 60 ms, or until 24 wait. A fixed gap would cripple a script that reads in a
loop, so there is none if no two reads overlapped in the last second, or if the last confirm's readers are all
back within 3 ms. `latest` now takes one confirm in place of two, and rendered history is kept and claimed again.

| *Quiet*, 500 reads a second | Core-s a window, all nodes | A district's p50, p99 |
|---|---|---|
| The baseline, 11cb09f, run alternately with the last row | 5.59, 5.60, 5.27 | 3 ms, 12–15 ms |
| Gathering for 40 ms, in an earlier series | 3.05, 3.13, 2.92 | 22 ms, 43–44 ms |
| No readers, beside the row above | 1.22 (one run) | |
| Gathering for 60 ms, with parsed requests cached | 3.86, 3.47, 2.93 | 37 ms, 64–65 ms |

**The target of a third of the baseline is missed: the gain is 1.4 to 1.8 times.** A third is 1.85 core-s, which
leaves about 130 µs for a read, and one costs about that even at full load. The last row shared its machine with an
export on other cores, and its 10,000-read runs cost 17% more than the second row's. So whether 60 ms beats 40 is
not shown. The profile at this rate is flat, with 64% in the interpreter. Parsing arrivals in batches, while the
processor's caches are warm, is the next thing to try.

## The cost of one read

At 3,400 newest reads a second, in cores of the read process:

| Design | Cores |
|---|---|
| aiohttp with TLS, returning a constant | 0.54 (one run) |
| The first version | 0.91, 0.91 |
| With a busy block's rows worked out at once, plain counters and rarer collection | 0.83, 0.71, 0.88 |
| With the lane in front of aiohttp, run alternately with the row above | 0.54, 0.60, 0.68 |

I expected aiohttp to cost about 50 µs a request, from a first measurement without TLS. Here it cost 160 µs, and with the mix
the first version was saturated: p99 259 ms, and 9.7 s when held to two cores that other jobs also used. Trimming
our own code could not fix that. Rendering one sensor fell from 54 to 26 µs, which is 2% of the whole.

So `lane.py` answers a plain read of one sensor or district itself. In the alternating runs p99 was 160, 200 and
58 ms with it, and 1,486, 651 and 2,077 ms without. Its risk is a second HTTP parser. It takes only a request
that arrives whole and alone with no body, and one byte of anything else leaves the connection to aiohttp for
good. A test compares both paths under cut and pipelined requests. `load.py --no-lane` runs the loser.

## The tail

On the shared machine, p99 of newest reads was 150 to 484 ms. We suspected maps, the interpreter lock, garbage
collection and niceness. With the lane and gathering, a quiet machine shows no such tail:

| *Quiet*, 10,000 reads a second | A district's p99 | Core-s a window |
|---|---|---|
| The baseline, 11cb09f, run alternately with the last row | 1,163, 1,365, 1,202 ms | 22.6, 22.9, 22.9 |
| Gathering for 40 ms, in an earlier series | 51, 46, 22 ms | 15.7, 16.7, 14.4 |
| Now, beside an export on other cores | 83, 54, 37 ms | 19.1, 18.1, 18.3 |

`tail.py` shows what is left: p99 reaches about 110 ms in a fifth of a second somewhere in the first second after
a close, and 40 to 80 ms at 4 to 6 s, where the bench samples memory. Hence little margin on a slower machine.

## Overload

At 12,000 reads a second on 2,500 connections, the lag rule alone left admitted reads at 976 ms at the median.
The lane now refuses without starting a task, and admits only 200 at once while its loop is over 90% busy.

| Limit while busy | Answered | p50 |
|---|---|---|
| None (one run) | 54% | 976 ms |
| 200 | 50%, 37%, 42%, 34% | 99, 57, 417, 679 ms |
| 600 | 42%, 38%, 38% | 510, 537, 597 ms |
| 200, *quiet*, on a node six seconds old | 18%, 22%, 12% | 96, 51, 195 ms |

**This trades answers for latency, and does not hold 100 ms.** A refusal still costs a TLS read and write, so the
queue forms in the sockets, where no limit sees it. These runs lasted 6 to 8 s, on new connections.

## Heavy reads

They run in child processes, not threads. This is reasoned, not measured: the loop gives up the interpreter lock
at every socket call, and would wait for a busy thread each time. Arrow is array work and stays in a thread.

| Read, three times each | Before | After |
|---|---|---|
| A sensor's 24 hours by hour, with a third of the hours cached, then all | 3.0 to 4.5 s | 0.18 to 0.23 s |
| A district's 30 days by day in India, before and after caching half hours | 1.5 to 1.9 s | 0.13 to 0.19 s |

Only the background job writes the cache, and it waits for a span to stand still. Building 30 days of districts
from nothing took under six minutes.

## Export

A day is 693 million rows, so nodes send blocks as stored and the client makes the rows. The Parquet writer has
one thread and sets the pace. In its processor seconds for a day, scaled from a few windows:

| Encoding | Seconds | GB |
|---|---|---|
| PyArrow's defaults | 154, 362 | 7.3 |
| Zstandard, plain numbers | 120, 144 | 8.8 |
| Zstandard, numbers split by byte (chosen) | 79, 78, 76 | 8.5 |
| The same at level −1 | 70, 73, 73 | 9.6 |
| The same with delta-coded times | 80, 82, 78 | 8.5 |

A third thread for making rows, larger row groups and a native file object changed nothing beyond the noise.
Encoding row groups in parallel would need our own rewriting of Parquet footers, and was not built.

A whole day then took 160 s on the shared machine. By column, ids cost the writer most: 17 of 108 s.

| Writer, three times each | Seconds | GB |
|---|---|---|
| As above | 67, 108, 109 | 8.4 |
| Batches of 16,384 rows | 106, 101, 103 | 8.4 |
| Never-null columns declared so | 93, 94, 92 | 8.4 |
| That, with batches of 65,536 and pages of 131,072 rows (chosen) | 98, 84, 84 | 7.0 |

The gain in size is clear, and the gain in time is within the noise. *Quiet*, a day takes 113, 107 and 95 s to a
RAM disk. The old writer was not timed there, so the quiet machine may be most of that.

## Memory

After 640 reads of different past windows, the read process stayed between 483 and 511 MB. It starts at about
170 MB, and its caches hold about 130 MB. The rest is probably the allocators' slack, which I did not confirm.

**It still grows with the city:** at rest, 127 MB for 40,000 sensors and 424 MB for 1,000,000 on a node with 3 of
16 cells. It makes rows for every cell from shared blocks, so it needs every cell's ids. Forwarding each read to a
replica would avoid that, but would give up the shared confirm. Workers now drop the whole city after each job.
