# Checking the protocol

The protocol is our own, so it has three checks that fail in different ways: an exhaustive model, a simulation
of the real code, and a history check of real processes (`history-check.md`). This is about the first two.

## The model

One model of everything would not fit in memory, so there are three: a register (Paxos, commit marks,
restarts), a report (acknowledgement and absorption), and reads of a range. Each takes the others' results as
given. Messages are sets, which covers any delay, loss or repeat.

| Search | Register | Reports | Reads |
|---|---|---|---|
| 2 ballots, any number of restarts | 21.0 M states | 16.2 M | 22.8 M |
| 3 ballots, 1 restart | 11.0 M | 0.13 M | 6.0 M |
| 3 ballots, 2 restarts | 111 M | | |

None has a violation. Each of 18 removals of a rule gives one.

**A wrong guess:** that two ballots were enough. With two, the model is safe even when an adopted value is
committed without an accept phase. The failure needs a third proposer. So the tests search three ballots with
one restart, which catches every removal in a minute. Three ballots with unlimited restarts was not searched.

Writing it showed two orderings that the rules had not stated, and that the code happened to have. Catch-up must
fetch votes and reports *before* blocks, since a peer drops the first as it gains the second. And a peer must hold
*exactly* a read's claim: "at least" is enough for one window, but lets two sums of versions collide.

Not modelled: clocks (the model knows whether the window has closed), a second serial, and changes of plan.

## The simulation

| Option | For | Against |
|---|---|---|
| A state machine of events and instructions | Simple to drive | Every exchange becomes a table of pending states |
| **Coroutines over ports, on a virtual event loop** | The code reads in order, and what runs is what ships | 0.19 s a schedule, mostly heartbeats and asyncio |

The first was not built. The second needed a loop of 25 lines.

### It found one bug

Seed 750 of the first 4,400. A value was accepted by a majority and committed on one disk, which was then lost.
No report was waiting, and the window lay before the oldest block, so nothing proposed it again and its votes
stayed for ever. Late work now also finishes any vote that it sees in two scans running.

### Random faults were not enough

The first version missed two of 16 mutants in 500 schedules, and caught a third for the wrong reason: a sleep in
the mutant made it miss a deadline. Waiting for a second value to commit needs three or four coincidences. What
helped:

| Change | What it caught |
|---|---|
| An ambush: wipe a node just after it answers, and hold the answer back | A report sent before its sync: seed 113, from 495 |
| A host that is deaf to some kinds of message, and checking the cause rather than the harm: a committed value must be known to two replicas that may vote | Votes not caught up on (seed 602), and voting early (313) |
| Making that check at each commit, not every 0.25 s. Repair hid the gap within milliseconds | A vote asked for before our own is synced (287) |

A pause is only approximate: the host's messages, disk and builder stop, but its timers run.

At `33e0f39`, seeds 1,000,000 to 1,103,999 gave no violation in 1,427,322 faults. At `2889e7e`, with the kept time and
the late work's turns, seeds 2,000,000 to 2,007,999 gave none in 109,443. The schedules are too short to starve a window,
and always bring the third replica back, so `tests/replication/test_recovery.py` tells those stories.
