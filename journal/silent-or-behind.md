# Silent gateways, or a replica that is behind?

## The problem

A replica built a window once a grace had passed, from the reports that it had synced. It could not tell a
gateway that had sent nothing from a report that it had not got to.

- With one node's disk held to 20 operations a second, that node went on publishing. Up to 22,423 of a cell's
  22,977 live sensors were estimated, a fire of 329 µg/m³ got a bound of −900 to 1,909, and `status` was healthy.
- After all nodes paused for 20 s, each took its own backlog for dead gateways. A build that lacks most reports costs
  about 1 core-second against 0.02 to 0.15, all three replicas made it, and that slowed ingest further. At 400,000
  sensors, waits stayed at 19 to 33 s until the run ended.
- In a partition between cells, 1,100 to 1,900 live sensors a window were estimated, as a gateway on a border knew
  only its home cell's nodes.

## Options

| Option | Result |
|---|---|
| A flag for pressure, from the loop's lag and CPU use. Under it, wait up to 7 s and publish unknown | A prototype met 15 s after a stall, but 8 of 11 windows had no estimates somewhere, and waits took 110 s to fall under 3 s. It cannot see a slow disk or link |
| Heartbeats that say how far each node has read | They come each 0.15 to 0.4 s, which is most of the grace. Not built |
| **Ask.** Before giving up on a gateway, read all that has reached this machine, and have the peers do the same and send what they hold | Chosen. It costs one round trip, and only in a window that lacks an expected gateway. Every acknowledged report is on a majority, so one answer shows them all |

With it:

- **Blocks are built from memory.** A report counts when it arrives, not when it is synced. It is acknowledged as before.
- **A gateway stays expected** until a window has been concluded without it, and is expected again once it connects.
- **Slowness is relative.** Each replica reports 4 syncs + 3 round trips + its builds, the last timed on absorbing,
  which all replicas do. One at over 2.5 times its peers' figure plus 0.5 s yields, and forwards its reports.
  An absolute limit would have made all three yield under one load.
- **A border gateway lists the nodes of all its cells.** A node refuses at once for a cell that it cannot reach, so
  even a gateway of 0.1.0 moves on to that cell's nodes.

## What failed on the way

| Guess | What happened |
|---|---|
| Reports fetched from a peer can be timed like others | The grace learned from itself, and rose to its limit: waits of 1.7 s where 0.5 s would do |
| The median of the last few syncs is steady | Writes that share a sync share its time, so the mark flapped and `status` never showed it. It now lasts as long again as it has held |
| 0.35 s is enough for gateways to leave a quiet peer | After a slow spell, a gateway of 0.1.0 hedges only after up to 3 s: 600 to 1,400 of 4,300 sensors were estimated in one window. The wait is now 3.5 s if a missing gateway last came through that peer |
| Gateways that return can wait a window | Their first report raced the block: 0.9% of a 90 s run's sensors were estimated needlessly |
| A gateway that connects need only be noted if it is not expected | One that had missed a single window was still expected when it connected, and no longer at the close. It is now noted if it is absent from the newest window |
| A replica can conclude any window that it sees to | One that had just started heard a few reports of the window before, took the rest for silent, and published without 213 acknowledged gateways. It now concludes nothing about a window that it was away for |
| A smoothed round trip suits the gateway's hedge | It stayed near 2 s for a minute after a bad spell, so 203 gateways that were cut off from one node came too late to the others. The last three round trips now cap it |
| A timeout always lets time pass | With 10⁻¹⁵ s left it fired at once, and the search spun for ever on a virtual clock |

## One rule in place of the special cases

A history check then found 32,775 live sensors estimated in one window. It was the first of a new plan, and its first
replica had restarted 4 s before the close. A new cell took the gateways that it had heard in the window before for all
that were alive, and this replica had heard a few. Nothing checked that belief, since peers were asked only when an
*expected* gateway was missing. The simulation fails the same way with the restart 0.5 to 1.9 s before the close.

**Now no first block leaves a gateway out until a majority has been found to lack its report.** If the gateway is
expected, they must lack it after the grace and a drain. Otherwise they are asked at once, while the block is being built,
so the question adds no wait. A peer counts only if it answered and may vote on the window; a refusal used to count as
an answer. A new cell expects its whole roster.

| Option | Verdict |
|---|---|
| Return the reports in Paxos's promise | The same guarantee with no new message, but the prepare phase could then not run before the close |
| Expect a gateway unless a majority holds it silent | A replica that has just started expects all, so each restart would cost every cell a grace |
| **A replica that has just started publishes only if no peer knows better** | Its first window had waited 2.9 s for gateways that were long dead, and now waits as long as any other |

The waits for gateways on the move also became one rule. Gateways are spread over a cell's replicas with no regard to
their place, so an outage strikes each replica's alike, and a broken path strikes one's. If one replica's are missing
more than the others', they get 3.5 s. That takes 2 points more if the replica is known to be quiet or slow, and
otherwise 20 points and a z-test. Before, a single missing gateway of a quiet peer cost 3.5 s, and a slow path to a
healthy replica was not noticed at all. The 1.5 s after a replica's return stays: those gateways come from both others.

## Windows of 14 to 19 s when gateways' clocks jumped

The clocks were a red herring. A jump makes each gateway impute for the first time, which cost 80 ms and 2,000 page
faults in a forked process. With 720 of them on the nodes' own eight cores, that is 60 core-seconds at once. Each
time that a node was held up for 1 s it began its 3.5 s wait for gateways again, up to 13 s. But a short hold-up loses
nothing, as the requests are in its sockets. Now only a break of 3 s counts, and under overload a window is cut short at 7 s.

## A slow leader

| With one node at a tenth of its CPU, 15,000 sensors | Waits of three windows, s |
|---|---|
| Yielding by the time that absorbing takes, which is too short to tell at this size | 3.9, 2.8, 1.9 |
| **A standby builds too, 0.9 s after the reports are in, if it has nothing else to build** | 1.95, 1.6, 1.5 |

Standbys that built regardless had once tripled the load of a starved site. An idle one costs nobody anything.

Slowness is now compared part by part. As a sum, 0.5 s of builds on all replicas raised the bar for a disk to 0.44 s a
sync, which is just what 20 operations a second give.

## Gateways that hedge late

A later history check slowed one node's links. Fourteen of its gateways tried another only after 1.8 to 3 s, and 0.19% of
sensors were estimated. The slow node had passed their last reports on, so they seemed to belong to its healthy peers.
Gateways are now also grouped by their replica in the last calm window. The same check showed the opposite error: in a
cell of 133 gateways, one that fell silent was over 2 points of its replica's, and cost 3.5 s. A suspect replica's
excess must now pass a z-test of 2 as well.

## Measured

`benchmarks/recovery/failover.py`: 40,000 sensors, one run each on a busy machine. Twenty gateways fall silent in the
window in which the fault begins, so that window also waits out the grace. No live sensor was estimated.

| Fault | Worst wait, s | After the return, s |
|---|---|---|
| Killed; paused; powered off | 0.84; 0.92; 0.89 | 0.65 at most |
| Cut off outwards; inwards | 0.85; 0.86 | 0.69 at most |
| Syncs of 0.45 s; a tenth of its CPU; 2 Mbit/s | 1.54; 1.67; 1.82 | 0.61 at most |

Before these changes, a return after a power loss took 2.9 s, and a slow disk 2.9 s.

At a million sensors on three 2-core nodes, one run each: after a stall of 20 s, later windows took at most 7.5 s, and
waits were normal after 24 s. The stalled windows and the next were first published mostly unknown, and all revised. After
a power cut with one node away, every cell published within 18.6 s. That had been 34 s. Of the gain, 10 s came from
trusting a restarted replica with the first window that *closes* 5 s after its boot, and not the first that begins after it.

## A slow link

Seed 9185 still estimated 1,334 live sensors when one node's links took 0.6 s each way round. Its gateways had learned to wait
up to 3 s before asking another node, and their reports were on the link, where no replica could see them. Two statistical
tests on who had come by which path both missed it, since that node had just returned and had passed its reports on. Now,
while one peer's last three round trips stand out, a missing gateway gets the full 3.5 s. That costs time only in a window
in which a gateway really falls silent. Capping the gateways' wait instead would not have helped those of older releases.
