# Late windows and alerts in chaos

## The problem

At a4222728, on five or six cores, [chaos seeds 15001, 15002 and 13003 failed](checks/level-4.md#chaos-at-800-gateways). Windows took over 15 s in jumps of the clocks, and alerts for missed windows were late.
A seed takes 25 minutes, so a short run stood in for them, with each process's CPU sampled and `VICINAL_DEBUG=vicinal.replication.scheduling`:

`vicinal chaos --gateways 800 --minutes 6 --seed 15001 --fault clocks-jump --fault blackout --fault gateway-clocks --fault lose-two`

| Commit | Cores | Faults | Worst wait | Verdict |
|---|---|---|---|---|
| 2aa65bc0 | Five. Tests shared them in its last minute, and a profiler for 8 s | 11 | 17.9 s | **Failed:** five late reads of windows, three late warnings, and an alert for a missed window that was 17 s late |
| 6dc56a39, with only the limit on estimates | Three for the nodes, and three for the rest | 7 | 2.0 s in the first jump. Then tests took the nodes' cores, and it was 19.3 s | Stopped, with no verdict |
| 64c51568, with all three changes | Five | 14 | 10.1 s | Passed |

These are single runs on a busy machine, and the first had more stolen time. So the pass does not show what each change gains. The figures below do.

## Where the seconds go in a jump

The guesses were handshakes, and a grace that nodes wait out. Both were wrong. In most late windows the reports were gathered within 6 s, and the nodes' main processes were not busy.

A jump cuts short each gateway's open window, so it imputes all its sensors, with a model that it must first fit. It does so again under the new clock, and when the clock returns. Then it files the withheld readings again.
Each step takes a gateway some tens of milliseconds, which is nothing on its own machine. In `vicinal chaos`, 800 do it at once on the nodes' cores, and fill five for 4 to 10 s.
Workers and read processes have a lower priority, so that a node's intake comes first. Each node then got about a quarter of a core.

| What was late | Cause | State |
|---|---|---|
| A build that began 0.6 s after the close ended at 19 s | Whether there was time for estimates was judged beforehand, by the last build. With every gateway silent they take 0.9 s of CPU, and the rest of the build 0.04 s | **Mended.** A live build gives them up if its next kind would end over 11 s after the close. Those results are `overloaded`, and are estimated a minute later |
| Builds that estimated little took 7 to 10 s | Probably the review, below. They were not profiled as they ran | **Mended** |
| A block that was chosen at 10.9 s was read at 16 to 26 s | The read processes were starved | **Unavoidable on shared cores.** A higher priority for reads would take the time from intake, in the overloads that a real node has |

The limit is looked at between kinds, so a build can still overrun by its first kind, which is a third of this city's.

## Alerts for missed windows

A review follows each track's earlier records, and read and decoded a block's whole alert state **once for each district.** No time limit is looked at in that step, and it grows with the alerts that a run has had.
The block that closes a gap had 1 s for [its early corrections](early-corrections.md), of which reading the windows took half on a free core. A live block has until 7 s after its close, and a review that runs out of time is begun again by the next.
The late alert above fits that: the block that closed its gap had no early correction, and only the third live block after it told the hazard.

| CPU time on that run's disk, with 452 series | Before | Each block read once |
|---|---|---|
| The early review of a gap of two windows | 2.2 s | 0.6 s |
| A live block's review of 14 windows | 2.3 s | 0.45 s |

Also, a missed window's review may now use the calm before the next close, up to 3 s.

One delay stays. A window that closed just before a break can wait the whole 12 s for a backlog that has already come, since a disk does not keep the names of the gateways that it holds reports of. It was filled in 15 to 27 s after the nodes' return.

## Seed 13003

On eight cores at 2aa65bc0, it started on time, and recovered from each of its first seven faults. With a majority, no window took over 7.2 s to be read on some node. It was stopped after three and a half minutes, with no verdict.
It used **6.5 cores on average,** and about 6 before any fault, where the failed run had five or six. So that run was starved from its start. Its window of 161 s was not reproduced, and its record is gone.

## Simulation seed 401171

It **still fails,** by the same 21.9 s, since its outage is at level 2. Below level 4 that is unavoidable. A node of the earlier release may build the next block, and can neither read an early correction nor take one back.
So a correction must ride on a live block, and with windows of 60 s the next may be a minute away. The same site at level 4 passed at 64c51568, with three long outages and two restarts beside a dead node.

## What was tried, and dropped

A draft that is built before reports have begun to come estimates every gateway, and held up the real block for 2 to 4 s. Waiting while nine tenths are missing mended that in a seeded test.
But five other tests then failed, three of them on how soon rivals stop outbidding each other. They were not traced.

## Tests

`tests/node/test_publishers.py` starves a build, `tests/alerts/test_early.py` counts a review's reads, and `tests/node/test_loading.py` has the limits.
