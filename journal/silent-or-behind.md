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
