# One worker for each core

## The problem

Each cell had a worker process on each of its nodes. A million sensors make 18 cells, so 18 workers shared each
node's two cores: 18.6 of the tier's 24 GB, and 1.7 to 4 core-seconds for each start. Three mechanisms kept them in
order: ranks that gave way to each other, two levels of niceness, and a restart for a worker that was needed while it
loaded gently. All three replicas learned, the standbys in the same window: 21.5 core-seconds every sixth window.

## The decision

A process for each core holds many cells, and the node hands it one job at a time. Live windows go first. Every
other job gets a deadline when it is asked for: 1 s for a missed window, 4 s for upkeep, 5 s for backlog and 10 s for
learning. A cell asks for one job of each kind at a time, so under overload each kind still gets a job for each such
period. No shares had to be set. A job that would run into a close is held back, until its deadline at most.

- A cell stays with one worker, as its history is there. First turns are spread evenly, and so are those that each
  peer's death would bring. Moving cells between workers would balance an outage better, but costs a restore.
- Loading is in jobs too. Opening a cell costs 0.15 to 0.23 core-seconds and lets it publish without estimates. The
  estimator's geometry, 0.5 to 0.6, and recent blocks follow.
- Only the first replica learns, and it sends the others its parameters every sixth window.
- The third replica stays loaded. Absorbing is all that it costs, and a cold one would take seconds.

At 40,000 sensors, in alternating runs, a standby's worker fell from 0.10 to 0.055 core-seconds a window. The leader's
fell from 0.27 to 0.20, with cheaper learning and new screening in the same change.

## Placement

All of a dead node's cells used to fall to one other node. Now they alternate between two, and so do its gateways.
Spreading them over every node would halve that again on a large site, but neighbouring cells would then be on
different nodes, and their halos would cross the network. So where the nodes divide by three, they form groups of
three. A node passes the reports that it stores to its own cells, and three nodes send no halo at all.

Within a group, each node at first led a run of neighbouring cells. An outage of 7.5% of a million sensors covers three
to six neighbouring cells, so one node built them all, and one worker two of them in a row: 1.09 and 0.65 s, while the
other worker had been idle for 1.4 s. Now the nodes lead cells in rotation. The bench's outage covers cells 10 to 13,
which were led by nodes 2, 2, 2 and 3, and are now led by 1, 2, 3 and 1. Existing sites get this at their next recut.
