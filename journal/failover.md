# Failover in a large site

## The problem

With datagrams, a node's death no longer resets a connection, so its gateways must time out. Two regressions against ec1130d2 followed.

- Five of ten `large` simulations estimated live gateways when a node failed.
- `many` waited longer at the kill in every run, and its median wait did not fall although its CPU did.

These are medians of three runs in turn, on a quiet 32-core machine with three 2-core nodes. `many` ran for six windows.

| | ec1130d2 | 8622b6b5 | Target |
|---|---|---|---|
| `many`: intake, core-s a window | 20.4 | 10.2 | 0.3 times |
| All CPU | 30.6 | 19.4 | |
| Median wait | 2.63 s | 2.86 s | 1.3 s |
| Worst wait | 5.00 s | 6.18 s | 3 s |
| Nodes' memory | 7.2 GB | 5.3 GB | |
| Steady intake | Not run | 80 µs | 71 µs |
| 800 gateways: CPU, core-s a window | 3.06 | 2.58 | |
| Their median wait | 0.33 s | 0.39 s | No slower |

Only the new commit's runs of 800 gateways had another benchmark on the machine's other cores. `many` needed a patch to the bench, which it now has.

## Why live gateways were estimated

The guess had been CoAP's timers. A trace of every request in the failing seeds showed five other causes, and the timers in none.

| Seed | Cause | Change |
|---|---|---|
| 740212 | Each end worked out the hedge from its own mean wait. After a stall a gateway had 2.25 s, and the node 1.5 | The receipt tells it. A node waits for the longest that it, or a peer, has lately told |
| 740215 | One late receipt made a gateway take the nodes for crowded, and so hedge after 7 s | That holds only for HTTPS, where a hedge may cost a handshake |
| 740221 | A node that had answered no datagram waited for no hedge | Heartbeats carry it |
| 740221 | Once most of a dead node's gateways had come, the rest no longer stood out as a broken path | It waits up to 3.5 s while over 0.1% of the expected gateways are that node's, and missing |
| 740212, after those | After a blackout the send budget allowed one datagram a window, which twice went to a node that was down | A new report always tries two replicas, and ends a request that has waited 3 s |

A fresh seed, 740107, then showed a sixth. UDP was blocked, and the only open connection was to the first replica, so the hedge went as a datagram. Now that connection is tried beside it.

Silent nodes now get two datagrams a window from each gateway, where they got one. Gateways had sent seven in the run that [collapsed](datagrams.md#a-collapse-on-real-machines).

## What `many`'s wait consists of

One run on a borrowed 32-core virtual machine, with the changes above. A fifth of its time was stolen, and it took half as much CPU again as the quiet one.

| Window | Gathered | Built | Chosen | What it waited for |
|---|---|---|---|---|
| Calm | 1.4 to 1.7 s | 1.5 to 2.2 | 2.0 to 2.3 | One thread takes 16,700 reports |
| An outage's first | 1.7 to 1.8 | 2.1 to 2.7 | 4.1 to 4.5, and 5.7 for the worst cell | The hedge, of 3 s, since an outage looks like blocked UDP. Then nine votes at once |
| The kill | 4.5 to 5.1 | 5.0 to 6.6 | 5.5 to 6.7 | The hedge again, then the dead node's reports, then five builds on two workers |
| Two nodes | 1.7 to 2.1 | 2.1 to 4.3 | 2.2 to 4.4 | The cells with thousands of dead gateways take 1.2 to 2.2 s to build |

Gateways send within 0.4 s of the close, so their spread is not the limit. Five of the six windows have some event, so the median is not that of a calm window.

| Cause | Change |
|---|---|
| The hedge was three times the mean wait of the last 40 to 80 s, which a cold start held at its limit | It is 1.75 times the wait of the last close's last receipts, up to 5 s. No copy leaves before those are due |
| The standby's context was made after two minutes on average, so half of a failover needed a challenge | After 30 s |
| A peer whose heartbeat took 0.25 s lost its turn, so replicas outbid each other in most windows | A large site allows a fifth of `patience_s` |
| A replica took itself for slow by the noise in its timings, and one node then built seven cells of nine | The margin grows with `patience_s`, and is larger if one peer would get all the work |
| Revisions, backlog and learning began 3 s after a close, while live blocks were still being built | They wait for up to 6 s |
| All of a node's cells were gathered at the same moment, so no build overlapped with intake | A long queue of datagrams is read a cell at a time |

Only the last was timed alone. It was turned on and off in alternate windows of a national run's lead-in, and the median block was chosen at 2.8 s against 3.1.

A second run on that machine **failed**, with a median of 10.7 s, a worst of 21.4 s and 15% unheard. Its gateways began 85 s late, probably because of the machine's disk, so it ran into its own cold start.
That was not traced, and `many` was not run again there.

## `many` on the quiet machine again

Three runs of each in turn, by `benchmarks/scale/rows.py many --minutes 1`. These are medians, with ranges. None broke a promise.

| | ec1130d2 | 85eb3062 | Target |
|---|---|---|---|
| Intake, core-s a window | 18.9 (17.3 to 19.7) | 9.2 (8.6 to 11.2), or 0.49 times | 0.3 times. Missed |
| All CPU | 27.9 (26.2 to 30.1) | 17.8 (16.5 to 21.5) | |
| Median wait | 2.43 s (2.30 to 2.70) | 2.30 s (2.02 to 2.57) | 1.3 s. Missed |
| Worst wait | 4.60 s (3.55 to 5.82) | 4.28 s (4.04 to 4.78) | 3 s. Missed |
| Live sensors first published unheard | 0 (0 to 0.001%) | **0.029% (0.015 to 0.137%)** | 0.1%. Missed in one run |
| A read's 99th percentile | 0.40 s (0.13 to 0.60) | 0.11 s (0.10 to 0.13) | |
| Nodes' memory | 7.3 GB | 5.1 GB | |

So the wait at the kill is no longer worse, and neither wait is shown to be better. More live sensors are estimated than with HTTPS, in every run, as at 8622b6b5 (0 to 0.038%).

### Why they were unheard

The guess was the kill. A node waited for a lost replica's gateways only while over 0.1% were missing, and its tests had too few gateways to show that.
A scaled test failed on all three seeds, so it now waits for the last one (79473ee0). But that can explain at most 0.017% of six windows, and no run below showed it.

`many` then ran with 6,000 gateways, told the patience of 50,000, on three shared cores. All 55 unheard gateways had just **come back from the outage**.
Nodes wait only for gateways that they know are back. One that restarted with a verified clock first called after 1 to 3 s, and never in the last second before a close.
If that call slipped past the close, its report needed a challenge and a check of its clock first, and lost the race. Now it calls at once, as one with an unverified clock always did (baca9ffa).

| One run each | The last gateway restarted, into the window | Live sensors unheard | Median wait |
|---|---|---|---|
| e5bfbce3 | 6.2 s | 0.147% | 2.07 s |
| Both changes | 5.8 s, too early to show anything | 0 | 1.89 s |
| Only 79473ee0, with the restarts put off by 1.5 s | 7.3 s | 0.778% | 1.92 s |
| Both changes, the same | 7.4 s | 0 | 1.92 s |

These runs do not show that 50,000 gateways have no other cause.

**`vicinal chaos --gateways 20 --minutes 2.5 --seed 18001` then failed** at 0334b053. In one window, 53 live sensors were estimated while connections to n1 were cut, 16 s after a restore of all nodes began.
Its record was not kept, and **it is not traced**. None of its faults restarts a gateway, and under 1,000 gateways the wait is as it was, so neither change seems to bear on it.
To compare, the seed ran on 2aa65bc0 and 0334b053 side by side. Both passed, but there the cut came 26 s after the restore began, so that clears nothing.

## Cheaper datagrams

`benchmarks/scale/datagrams.py`, medians of three on a noisy virtual machine:

| | µs a report |
|---|---|
| Without the extension | 33.9 |
| `recvmmsg` and `sendmmsg` | 28.6 |
| And AES-CCM in C, with busy sockets looked at every 4 ms | 24.8 |

Steady intake was 80.6 µs with only the first, on busy cores. The target is 71.

At 800 gateways, both transports then ran side by side on the borrowed machine, once. Intake took 1.26 core-s a window with datagrams and 1.24 with HTTPS. The median waits were 0.41 and 0.38 s, and the worst 0.60 and 1.54.
That run could not tell them apart.

The quiet machine then ran three of each commit in turn, with `steady.py` on half of its cores and 800 gateways on the other half.

| Median, and range | ec1130d2 | 14a5c456 | Target |
|---|---|---|---|
| Steady intake, µs a report | 122 (119 to 127) | 84 (81 to 92), or 0.69 times | 71, or 0.4 times. Missed |
| 800 gateways: median wait | 0.43 s (0.38 to 0.44) | 0.38 s (0.34 to 0.46) | No slower. Met |
| Their worst wait | 0.69 s (0.68 to 0.71) | 0.63 s (0.60 to 0.65) | |
| Their intake, core-s a window | 0.92 (0.87 to 1.01) | **1.14 (1.08 to 1.29)** | |
| All of their CPU | 2.99 (2.85 to 3.31) | **3.78 (3.50 to 4.28)** | |

So the C paths have not shown in steady intake, which was 80 µs at 8622b6b5 on another such machine. And a city's nodes use a quarter more CPU than at ec1130d2, in every run.
Under a third of that is in intake's processes. Most of the rest was [a needless wake-up](a-citys-extra-cpu.md).

## What five groups added

[The first national run](where-the-time-goes.md#five-groups-again) with these changes was worse than the one before them. One group had shown none of this.

| Cause | Change |
|---|---|
| Hedges and copies left after at most 3 s, when slow machines' receipts took longer. So each report came 2.1 times | The limit is 5 s, and the slack 1.75 where it was 1.25. It came 1.05 times |
| `sendmmsg` overran the interface's queue, which dropped 1.5% of a node's packets unseen | Receipts are paced, at 40,000 a second. None were dropped |
| Gateways' background calls came while the node was still gathering | They keep clear of the told hedge |
| Three replicas outbid each other for 20 s, since a vote outlasted any backoff. This fits the earlier vote of 22 s, whose own log is gone | A later replica leaves an earlier one alone. In the protocol's simulation the worst vote fell from 6.0 s to 2.3 |
| A second replica repeated a build that took over a second | Its turn comes after half of `patience_s` |
| Drafts were built while a third of the gateways were still failing over, and thrown away | None is begun then |
| Four revisions of a cell at once kept slow machines from catching up | One at a time, while the site is short of time |

## The simulation's seeds

Of the five that were reported, three failed again at the start of this work, and all five pass. Of about 38 fresh ones, three failed.

| Seed | Cause | State |
|---|---|---|
| 740107 | Above | Mended |
| 740101, which had passed four times and failed at 8c0429d9 | A gateway's first two replicas were down at the close. One was back 1.4 s later, so nobody seemed stranded | A peer that missed the close strands its gateways too |
| 741013 | After a silence of all gateways, the node expected only those that had already come back | It expects all while each window brings back over 2% more |
| 742004 | UDP was blocked just after gateways had lost their spare connections, and a large site opens those slowly | **Not mended.** It is in [the known issues](../docs/known-issues.md#delays-and-refusals) |

So `large` is still not drawn for random seeds.

`vicinal chaos`, seed 9301, passed 13 faults through an upgrade from ec1130d2, with half of the gateways left on that release. The script that mixes them is still outside the repository.
Nobody but their author has read `ccm.c` and `datagrams.c`.
