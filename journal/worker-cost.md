# What a worker spends outside the estimator

## The problem

At a million sensors the workers of three nodes took 9.5 core-seconds a window and up to 2.7 GB a node. A node that came
back spent about 40 core-seconds loading its 18 cells. A live million takes minutes to start, so `benchmarks/worker.py`
replays one cell through the real jobs: 55,000 sensors, 30,000 more in the halo, 1,710 reports, 2% of readings lost.
It prints a digest of the blocks. Every change to building below left that digest as it was.

## The floor

A build reads 0.75 MB of reports, makes about 300 passes over arrays of 28,000 to 86,000 entries, and writes 0.28 MB.
From a warm cache such a pass takes 15 to 60 µs, so the passes come to about 7 ms. Decoding 1,710 reports is 2 ms, and
compressing 1 ms. So NumPy's floor is about 10 ms, and one fused native pass might take 3. In place, the same passes take
two or three times as long, on a quiet machine too: they do not fit a core's 1 MB cache, and a worker turns between nine
cells. The profile is flat, with no line over 8%. A native module would save at most 0.4 of the tier's 15 core-seconds.

## Building and absorbing

CPU ms for that cell, each change by itself. These are the least of five repeats, on a shared machine.

| Change | Before | After |
|---|---|---|
| One array gives the sensors of all reports, ties are sorted only when there are some, and the halo's errors are not read. In a build | 13.8 | 8.7 |
| The same, in an absorb | 3.2 | 1.8 |
| The check for other sensor lists decodes four fields of a report, and not all (profiled, so both are high) | 4.4 | about 1 |
| Patches are labelled with a few array operations. They are tiny, and SciPy spent its time on checking the matrix. With quicker medians, and no work on empty groups | 9.7 | 7.3 |
| A kind with no silent sensor prepares no evidence | 1.7 | 0.4 |
| Fewer passes in the estimator's `observe` | 4.4 | 4.2, within the noise |

All of these together took a build from 42 ms to 32, and an absorb from 13.4 to 9.0, in two processes side by side with no
repeats. Five replays of three cells each, with faults, loss, a fire and outages, gave the same 1,095 blocks byte for byte
under the old publisher and screen as under the new.

On a quiet machine, alternating, the gain is smaller, and some of it is within the noise. These are the medians of three
runs each, in CPU ms. The totals include the estimator's own changes of the same time.

| Job | 0.2.0 | After |
|---|---|---|
| A build with no outage | 42, 38, 32 | 30, 30, 24 |
| Of that, outside the estimator | 34, 31, 30 | 28, 29, 24 |
| A build with 40,000 sensors, outside the estimator | 25, 20, 20 | 26, 18, 17 |
| An absorb | 17, 16, 17 | 16, 15, 14 |
| A revision | 22, 28, 20 | 30, 16, 18 |

In a live million a build with no outage takes about 60 ms. It shares its cores with the replica, and most cells have a
suspect, which costs about 15 ms to estimate.

Of a worker's waiting builds the quickest now goes first, and the socket to it holds a whole job. Neither was measured alone.

## Late data

The backlog of 500 gateways trickled in over 10 s, and each late window was revised 2.2 times. A revision costs 27 ms, three
absorbs and a vote. So I let windows older than the last two gather for 5.4 s in place of 1.3. That gave 172 revisions for 200,
in one run each, since most of the second wave comes ten seconds after the first. I undid it as not worth the delay.
Then the simulated backlog under lasting overload took 31 builds on one seed, where its test allows 30, so the change is back.


## Starting and saving

| Change | Gain |
|---|---|
| A snapshot lists the blocks that it holds, and only the others are absorbed, with the newest three | 3 absorbs for a cell in place of 40 or more: about 0.5 core-seconds a cell. Absorbing again had also erased the halo's history |
| Parameters that a peer sends during loading are ignored | They built a geometry that the snapshot then replaced: 0.6 core-seconds for each cell that it struck |
| A worker fetches one snapshot at a time, and only from a peer that it hears | All 18 were asked for at once, and waited in the main process at about 30 MB each |
| Cells take turns to write checkpoints, and standbys write one in 120 windows | 0.9 saves a window in place of 54 in every thirtieth. A standby's is read only when no peer has the model |
| The main process holds one copy of the sensor list at a time while it makes its routes | A peak of 174 MB in place of 273 at a million |
| A worker drops the city's list of sensors once its cells are open | 31 MB a worker at a million. The list is 94 MB for each million |

Fetching one at a time was wrong at first. With one peer unreachable and the other starting, each of nine cells would have
waited out the same timeout in turn.

## Tried, and of no use

| Idea | Result |
|---|---|
| Huge pages, and an allocator that keeps its memory | Steady jobs have under 60 page faults, and 1,200 in a wide outage. Builds took 30 to 33 ms against 28 to 33. Only a snapshot gained, 115 ms to 45 |
| Rarer garbage collections | They take 1.3 ms a window in all |
| The three kinds estimated in threads, on two cores | 83 ms became 91 at 40,000 sensors, and 430 became 399 in a cell that is mostly dark. The operations are too short to release the interpreter |
| Pages of 16 or 64 KB for the history | A commit took 2.1 ms, against 2.2 and 1.8, and files grew by 2 to 3%, or by 10 to 64% for small blocks. A write costs about 1 ms whatever its size. SQLite, writes and syncs are under 5% of the main process |
| Updating only the listed sensors' strikes | 0.1 to 0.3 ms, for harder code |

## Weighed, and not built

- **A cold third replica** would save 27 absorbs a window, about 0.4 core-seconds, and a third of the memory. But a second
  fault soon after a first, as in a rolling restart, would then publish unknowns. Memory and this part's budget of 3 core-seconds are met without it.
- **Screening the halo only near holes** would save a third of 7 ms. The halo's suspects must be kept out of the history
  before anybody knows where the next hole will be.
- **Decoding reports as they arrive** moves 4 ms off a wait of 1.5 s, and costs a message for each batch.
- **Warming a standby.** Its first build costs 110 ms more than the leader's, and 400 in a cell that is mostly dark. Only
  about 50 of that can be done once, and for 6 MB a cell. The rest depends on the hole.
- **Revising part of a block.** A revision takes about 17 ms, a third of it in the codec. A stored difference would be a new
  format that every reader must apply.
