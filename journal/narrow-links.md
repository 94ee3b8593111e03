# Narrow links

## The problem

`backlog-on-narrow-links` gives all links the least bandwidth, and has the gateways return with a backlog. It first had 256 kbit/s and allowed no
refused read. It failed, and was eased to 1 Mbit/s and 1% of the newest reads, which [a second reader rejected](checks/narrow-links-and-floors.md). So it was put back.

Runs below have 2,000 sensors on 256 kbit/s with a queue of 0.2 s, and about 1,200 reads in the fault. Each is one run, on busy cores, with every large frame and
dropped packet logged.

| Step | Reads that failed | Median read |
|---|---|---|
| As it was | 102 | 1.8 s |
| A commit passes other blocks. Live blocks are paced once a backlog has shown the link's rate | About 180 | 1.8 s |
| A probe finds the rate sooner, and readers borrow later | About 170 | 1.7 s |
| A longer memory of the shortest round trip, and no replica yields for round trips that its own blocks cause | 9 | 0.36 s |
| **Each piece is a TLS record of its own** | **None,** in two seeds, and then in `--grey` | 0.12 to 0.15 s |

## The cause

The pacer wrote a window's pieces in one call. They shared a TLS record, which the receiver can only read whole. A window that arrives at once was
the sign of a busy process, and it made the window four times as large. So on a narrow link the window grew until a third of the packets were dropped.
The pacer's tests had no TLS, and could not show it.

Loss then fed itself. Heartbeats were late, so the first replica called itself slow, and rivals proposed. Each rival's `Promise` or `Decided` carried the block again.
A replica that lagged fetched it from both peers, and its readers borrowed it from both too. One block crossed the links ten times.

The first guess was that those duplicates were the cause, and the first two steps removed some. They gained nothing. Counting dropped packets found it.

## Telling a narrow link from a busy process

Pacing all live blocks would be simplest. It costs round trips, and on an overloaded node each takes as long as its event loop. So they are paced only on a link that is found narrow.

| Option | Verdict |
|---|---|
| The receiver times a large frame | It gets 16 KiB at a time, so a small block is one read |
| Send the next live block through the pacer, as a test | Built, and dropped. Under overload it would delay one cell's block every 30 s |
| **After a block that takes 0.4 s, pace 40 kB of padding.** Pieces that queue and come apart show a narrow link | Built |
| **The kernel counts loss beside a long queue, at a low rate** | Built, for Linux. Pieces behind a lost packet arrive at once, and passed for a busy process |

A wrong finding must cost little. Four bunches in a row end it, and a test covers a link that becomes distant or busy. That test found that a flow at
its least window never measured a longer route again, and crawled for good. It now lets a piece go alone every 1.5 s. In 150 s of faults on saturated cores with
200 gateways, no link was called narrow.

On a narrow link, replicas wait for each other's blocks, a late proposer gets a `Nack` in place of the decided block, and readers borrow later, in turn, and from the
replica whose links carry no blocks. A follower that waits for a full link takes a window itself after 150 s, as the first replica may lack its reports.

## 40,000 sensors on 2 Mbit/s

`vicinal chaos --gateways 800 --seed 4`, with gateways, nodes and readers all on four cores.

| Code and cores | Newest reads that failed | Other reads that failed |
|---|---|---|
| Before | 13 of 497 | Not counted |
| Without the kernel's counts | One node fell behind for good, and borrowed until its links were full | |
| With them, beside a test suite | None of 476 | 69 |
| Final, on cores that were overloaded from the start | 13 of about 495 | About 145 |
| Final, beside a second run, twice | None of 465, and none of 467 | About 80, and about 90 |
| Final, alone, with a full verdict | 3 of 510 | 23 |

In the last, the worst wait was 8.4 s, and 5.3 s after a restart beside a dead node. **The fault still fails at this size,** since it allows no failed read. Nearly all are reads of history
and hours that time out after 8 s, just as 800 gateways file their backlog on the same cores. In the one run that was sampled, the cores had no idle time then, and the links were nearly empty.
In the last run they were all on one node, which got three blocks 3 s after its peers. That is not traced.

On eight cores [the fault passed](grey-failures.md#where-the-goals-stand), with no failed read.

## Left to do

- The first block after a link has become narrow is not paced, and can fail some reads.
- An `Accept` that a later revision has overtaken is still sent to a peer that lags.
- `Found` and `Promise` replies of a live window are not paced.
- CUBIC, and many cells on a node, were not measured.
