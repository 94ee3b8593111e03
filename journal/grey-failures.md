# Grey failures

Clean deaths were handled well. A machine that half worked stayed in its seat, or `status` blamed the wrong thing.
Links below were shaped packet by packet, under BBR. Each figure is one run on four cores of a busy machine, which other tests shared.

## Disks

Each node makes a small synced write every 2 s. The failure detector takes "cannot write" for silence, so there is no second rule for replacing,
for choosing a spare, for an heir that fails, or for a fault of many nodes at once. A node counts itself silent too, or it would refuse
to endorse the step that passes it over, and five registrars need four. A slow or nearly full spare is only ranked last, since all may be so.

## Votes first

At 1 Mbit/s a backlog queued for 4 s ahead of heartbeats, and nodes lost each other.

| Option | Trouble |
|---|---|
| Priorities within one connection | The kernel's buffer and the link's queue are still first come, first served |
| A second connection alone | TCP fills the link's queue, and a transfer cannot be withdrawn once it is written |
| Pace by the kernel's delivery rate | Linux only, and blind behind a proxy |
| **A second connection, in acknowledged pieces, with a window that follows the delay** | Built |

Requests are sorted by type and by their window's age. A context variable was the first plan, but shared tasks would have inherited it.

Each step, with 40,000 sensors on 2 Mbit/s, and 22 minutes of backlog from all 40 gateways:

| Step | Median and worst wait | Newest reads that failed |
|---|---|---|
| The paced connection, and taking late reports only as fast as it carries them | 12.2 and 20.5 s; again 3.7 and 19.0 s | None |
| No rival for a block that is arriving, and old windows gather while the backlog streams | 1.8 and 3.5 s | None |

The guess that pacing would be enough was wrong. A log of large frames showed one window's block crossing the links 20 times. The leader's
`Accept` took over the 0.9 s after which the next replica steps in, and each rival's `Promise` carried the block again. A replica now
sees the frame arriving, and waits for it until 6 s after the close.

In that run a live block still got only a third of the link, since a queue of 100 ms never shows the pacer much delay. So bulk also
stands back while its own node has a live message on a narrow link.

With 24,000 sensors on 1 Mbit/s, one run in two still had a window of 22.8 s, on saturated cores. In the run that passed, the second replica outbid the first in
three windows of five, since 0.9 s ran out before any frame was seen, and a backoff of 30 ms is nothing beside a block's 0.6 s. Now a replica behind a full link
leaves the window to the first until 6 s, and an outbid one waits up to 3 s for its rival. The next run had no rival votes, and a worst wait of 3.5 s.

A first window of 128 KiB held a link of 256 kbit/s for 5 s, and undamped steps made the queue swing. It is now 16 KiB, and grows fourfold
when a whole window arrives at once. That also keeps a busy process from being taken for a narrow link.

A restart beside a dead node, on the same links, had its first window after 1.3 s. It had taken 28 s at 3 Mbit/s.

The manual's floor was first to be 256 kbit/s. `backlog-on-narrow-links` refuted that on 2,000 sensors: windows took 30 s, and 18% of reads failed.
Revisions, relayed reads and a fit of 128 KB do not shrink with the city. It was raised to 1 Mbit/s, which was wrong: [the pacer had a bug](narrow-links.md), and the floor is 256 kbit/s again.

## One diagnosis

| First try | What went wrong | Now |
|---|---|---|
| Timers' lag on the whole second | It missed a node that had 5% of the time, and would fall in step with any CPU quota | Uneven ticks, and a limit of 30 ms |
| Narrow if data waits and loss is low | At 32 kbit/s connections collapse, and it said lossy or cut | Loss or silence beside a long queue is narrow too |
| Narrow if the round trip has grown by 0.5 s | It said so of a distant node | Dropped |
| The part in which a replica is slower than its peers | A starved node's disk and network look slow too | Used only if nothing is past its own limit |

A slow disk, link or CPU is a problem only once it does harm, or any busy machine would be unhealthy.
A node cannot tell a cut link from a dead peer, so `status` decides that, having asked both.

## Missed windows

They had one lane, and two round trips each. Now those older than 30 windows have up to 128 lanes. One block is built at a time, so a live window
waits for one build at most. The newest 30 stay in turn, as each is estimated from the one before.
`benchmarks/recovery/gap.py --gateways 18 --hours 24 --minutes 5 --round-trip-ms 150` measures it.

| Lanes | A day of 900 sensors, with zones 150 ms apart |
|---|---|
| One | Over 40 minutes, by calculation |
| 32, with two builds at once | 271 s. Live windows waited at most 2.1 s |
| 32, with one | About 30 windows a second, and stopped. The worker was three quarters idle, and each close halved the lanes |
| 128, with one, halved only if votes go on 1.5 s after the last build | 259 s. Two runs beside other tests had 15 to 45 windows a second, and were stopped |

The history check of the first of those runs failed: the feed had not yet given 435 revisions, and the nodes did not list every alert. The fill ended
about when the story did, which may explain both, but that was not traced. The last run was stopped before its check.

## The runs of `vicinal chaos --grey`

| Seed | Causes named within 30 s | Sound nodes called down | Verdict |
|---|---|---|---|
| 1, before the changes above | 9 of 12 | None | **Failed,** also on links of 256 kbit/s |
| 2 | 13 of 13, after 2 to 12 s | None | **Failed:** 18 of 449 newest reads in one of two backlogs on 1 Mbit/s. The machine stalled for 4.7 s in that run, and it lacked the wait for a rival |

`backlog-on-narrow-links` with 800 gateways on 2 Mbit/s (seed 4) had a worst wait of 7.7 s, but **failed:** 13 of 497 newest reads were refused. [That is now traced](narrow-links.md).

## Left to do

- Gateways whose reports are withheld, or stuck behind a path that drops large packets, are still called "connected but hearing no sensor".
- A store's own warning of little room repeats `disk_low`.
- The probe tests the data folder, and not each cell's files.
- `vicinal chaos` has no loss of a site that loses data. `tests/node/test_site_loss.py` has that, on a small city.
- CUBIC, many cells on a node, and the pacer's cost for a catch-up on a fast link were not measured.

## After the work on narrow links

| Run | Result |
|---|---|
| `--grey --seed 1`, 13 faults | **Failed:** 10 of 11 causes were named in time, and no sound node was called down. On saturated cores a starved node gave no status, and so was named after 43 s. Its peers now pass on its lag, and in one such run since it was named after 15 s |
| The outside scripts of these bugs | All six pass, and so do their controls |
| A day's gap, 150 ms apart | **About 20 windows a second on shared cores, where 5 minutes need 29.** It was stopped. Side by side, the code before and after had each filled 505 in 70 s |

## Where the goals stand

One run each, on a busy machine. Testers are models.

| Goal | Commit, cores and command | Result |
|---|---|---|
| The outside scripts pass | eae4cb32, groups 211 to 213 | Six of six, and six of six controls |
| `status` names 95% of causes within 30 s, and calls no sound node down | 2aa65bc0, two cores: `vicinal chaos --grey --minutes 22 --seed 3` | 19 of 19, after 1 to 17 s, and none was called down. **The run failed** another check: 2 of 2,972 reads on 256 kbit/s timed out. Tests had its cores for those 35 s, and two replicas proposed one block |
| At 40,000 sensors on 2 Mbit/s no window is late, and under 1% of the newest reads fail | eae4cb32, eight cores: `vicinal chaos --gateways 800 --minutes 4 --seed 4 --fault backlog-on-narrow-links --fault restart-on-narrow-links` | Passed, with a worst wait of 6.4 s. None of 1,385 reads failed in the backlog. Beside the dead node, none of 457 of the newest did, leaving out the restart and the 19 s until publishing resumed. The runs that failed 2% had four cores |
| A day of 900 sensors is filled in within 5 minutes, 150 ms apart | `benchmarks/recovery/gap.py --gateways 18 --hours 24 --minutes 6 --round-trip-ms 150` | **223 s** at eae4cb32 on six cores, and live windows waited 2.0 s at most. **Its history check failed,** as below. On three saturated cores, 2aa65bc0 had 6,129 of 8,640 after 299 s, and was stopped |
| No version has two values after the loss of a site | eae4cb32: `pytest tests/node/test_site_loss.py` | Passed |
| The late windows and alerts of four seeds | | [Traced, and partly mended](late-in-chaos.md). The three chaos seeds were not run whole |

The gap's history check failed as it had before, and both causes are now known. Neither is mended.

- **The feed lacked 531 revisions.** It was still working through the filled-in day, at about three windows a second, which would take 50 minutes. The record's reader reconnects every few seconds.
- **The list of alerts was still `incomplete`.** A gap is searched for earlier alerts at 180 windows for each live one, so a day takes eight minutes. The record ended sooner.
