# Hubs say when they have finished a window

**Problem.** With [a country on one broker](one-broker.md), 2.8% and 12% of live sensors were first published as estimates. Nodes guessed from past delays when a group was silent,
and never waited over 5 s. A hub's close took 9 s while its twin caught up. Nodes also drafted whole cells before any report had come, which was nine tenths of their building.

**Decision.** Each of a hub's calls has a `Watermark`. It names the last few windows whose live reports are all stored, and the newest window that the hub no longer means to report live.
A replica that lacks any group of its cell or halo builds nothing until some hub has finished, no hub that is alive means to, or 10 s have passed. After that word, missing groups get no grace, [unless another hub is still reporting](bugs/hub-without-its-twin-ends-the-wait.md).
Only then do nodes still add a second for hubs. The code is in `scheduling/hub_watermarks.py`, `Gatherer.awaits_hubs` and `Uplink._finish`.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A longer guess | Every outage's first window would wait for the worst close ever seen, and a slower one would still be estimated |
| The hub lists its silent groups before it sends the others | Dark cells could start one round trip sooner. But a lost halo report would hold a cell until the deadline, so it needs a watermark as well. Worth trying once hubs send cell by cell |
| Wait for every hub that is alive | A returning hub would delay a country whose reports are all stored |
| One watermark for all nodes | Built first. With one cell down no window was ever finished, so other cells with silent groups would wait until the hub gave up. Each node now has its own |
| **The first hub to finish ends the wait** | Chosen |

## What it had to be guarded against

- **A hub that lacks the readings says that it has finished.** A wiped hub used to report after 5 s of copying, whatever it had. It now closes no window until it has the recent readings of each twin in touch.
  A hub that is over 5 s behind its broker, with no twin further on, still sends what it has.
- **A node that hubs cannot reach.** Its peers hold back their answer to its search for reports while they wait for a hub.
- **A slow hub passes for a slow node.** A window that took over 6 s made a replica put off late work, pause its intake and drop estimates from 9 s. Those times now count from the end of the wait for hubs.
  With 2 s windows that must hold for the windows queued behind it too, which the test found.
- **The time is set back,** so that finished windows close again. A hub then drops those from its watermark, and a node goes by each hub's last call alone.
- **Hubs of 0.4.0.dev3** send no watermark, and their groups get the grace of gateways. Waiting for them would have cost 10 s in every window of an outage.

## Figures

`benchmarks/scale/one_broker_local.py`: 100,000 devices, two hubs with a third of a core each, and everything else on four cores of a busy machine. It has a cold start, two wiped hubs, two edits and a burst of late messages.
No run lost a result or had a wrong one. The release failed in the same way as at full size, which has not been run again.

| 24 windows of 15 cells | 0.4.0.dev3 | With watermarks, two runs |
|---|---|---|
| Live sensors first published as not exact | 4,067,760, or 22%, in 8 windows | None; none |
| Median and worst wait | 4.2 and 9.7 s | 4.3 and 10.4 s; 5.1 and 11.3 s |
| Proposals in a calm window | Not counted. About two for each cell at full size | One for each cell |
| Results left `overloaded` | 132,336 | 23,712; 71,136 |

The second run shared its cores with a run of all tests. The waits are the hubs' own: a cell with no outage is chosen 0.1 to 0.9 s after its reports come.

**Costs.** A cell with silent groups waits for the slowest cell's acknowledgement, for up to 2 s more than its own. When the last hub dies, windows wait for up to 8 s.
A hub makes one more small call to each node in each window.

## Deadlines

`scheduling/deadlines.py` counts back from 15 s: the last three turns at publishing, then estimates by 12 s, reports by 10.5 s and hubs by 10 s.
Turns were first made the same for all sizes, with the second replica's at 12 s. That repeated a small site's slow builds, which a test forbids. So the last turns are 0.9 s there as before, and 1.5 s in a large site.

Three waits are not clipped. `Proposer._rival_wins` yields only for three times as long as its own tries took, and cutting that short would make replicas outbid each other just when they are slowest.
`learn_before` is needed for right alerts. And after a break, a window waits for the gateways to return, since a block before that would have no readings.
