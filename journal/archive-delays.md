# What late data and SQL wait for

## The problem

[Both rigs of the ledger](checks/ledger-and-upgrade.md#the-final-runs) failed twice. Late data for evicted hours took two to four minutes to count,
and SQL lagged by over a minute beyond `quiet_s`. A model ran both seeds again with a log of every job of the archiver, and of each replica's state every 5 s.

A span that late data needed stayed unfetched for up to 105 s, though the job that fetches it takes 0.1 s. There were four causes.

1. **Blocks were fetched only between rounds.** A request cut short the stage that was running, but each later stage then ran in full.
2. **All cells shared one queue, in the order of asking.** Every recut leaves its ended cells on the node, and the rigs reached about 20. Each scrubs a span every `quiet_s`,
   which is 10 s there. So each of a round's ten or more jobs waited behind 20 others, for up to 21 s.
3. **The one child has the lowest priority.** On full cores its jobs took six to ten times their CPU, and its first answer up to 12 s. After a boot, a replica revises nothing
   old until that child has looked at the archive for each cell.
4. **Evictions held up uploads** for 30 s a stage, whatever `quiet_s` was.

## Wrong guesses

- *A restored or full replica is the cause.* No wait for such a replica was found. The queue grows with the recuts, so it is longest at the end of a run, where both seeds have those faults.
  A restore does add work, since old reports come again, and each of their spans is fetched.
- *Raising the whole rig's priority rules out crowding.* It probably changed little. The child stays 19 steps below its own node, and this kernel shares the cores equally between sessions, of which each node has its own.

## Options

Seconds on a virtual clock, from `tests/archive/test_delays.py`. A job of the lowest priority takes about 20 s in the first two rows, and 1 s in the others. `quiet_s` is 8.

| Wait | Change | Before | With all changes | Without this one alone |
|---|---|---|---|---|
| For an evicted block | A loop of its own, and a second child at the niceness of a load | 112 to 129 | At most 1 | Not tried |
| The same after a restore | That child also takes a boot's first look | 238 | At most 4 | Not tried |
| SQL, beside 11 other cells | Cells whose disks have changed, or that owe SQL a span, go first. Others wait 60 s at most | 73 and 76 | 18 to 23 | 90 to 99 |
| The same | After such a cell's job, the child is kept for 0.25 s for its next | | | 23 to 24 |
| SQL, beside 20 evictions | While SQL waits, evictions give way after a quarter of `quiet_s` | 94 | 18 | 93 |

The test of other cells first passed on the old code, since its recuts had changed nothing and made no cells. It now counts them.
Its limit was then set again, from 12 to 20 s beyond `quiet_s`.

The second child costs about a second of CPU at each start, and its memory until it has been idle for 30 s. Its peak was not measured.

| Not built | Why |
|---|---|
| One child, with late data first in its queue | It would still wait for the running job, which is a minute's CPU for a lossy hour, and for the cores |
| Uploads at the higher priority too | A backlog [already slows publishing](archive.md#what-was-missed) at the lowest. So on saturated cores SQL still lags: by up to 47 s beyond `quiet_s` in the third run of `upgrade`, just after all nodes had restarted. In the first runs it was 96 and 116 s |
| Fewer scrubs of ended cells | At the default `quiet_s` they are hourly, and the queue's order already makes them harmless |

## Runs

`failures` had seed 7401 and `upgrade` 7402. They ran side by side on five cores, which they saturate. Tests shared those cores in all runs but the last.

| Run | Commit | `failures` | `upgrade` |
|---|---|---|---|
| 1 | 2aa65bc0, with the log | **Failed:** SQL was behind in 61 of 11,971 results. A span stayed unfetched for 95 s | **Failed:** 51 of 1,127, and 105 s |
| 2 | The fix, with the log | **Failed** at the start, by a mistake in the added logging | **Failed** alike |
| 3 | The fix, with the log | **Failed, on bounds:** they held 8,430 of 9,100 truths. Every reading counted, and SQL was behind in none of 8,272. A span stayed unfetched for about 5 s | Passed. No span was unfetched at two looks in a row |
| | cbb3761a | Stopped after seconds, as it lacked the fix | Stopped alike |
| 4 | 18cc193b | **Failed, on hubs:** one of 3,412 revisions lowered `observed`. Every reading counted, SQL was behind in none of 8,659, and bounds held 10,027 of 10,041 | Passed |

The fix is f6d8529e, which runs 2 and 3 had before a rebase.

**The bounds of run 3** held 4,401 of 4,420 truths in live windows, and 4,029 of 4,680 in the twelve from hours ago. For those, all sensors send the same one of three periods, with nothing before or after.
They lie whole waves of the smoke apart, so the time at which a run starts decides whether all are on a ramp of 9 µg/m³ a period, as here. That is
[a step that no sensor heard](../docs/guarantees.md#what-an-unseen-source-can-do), which the bounds do not cover and the judge does not excuse. The rig is unchanged, so it can fail so again with any seed.

**The revision of run 4** was of a live window of `hu-28`, which posts undated readings to the hubs. Version 2 had two of three periods, and version 3 had one, with another mean.
Its posts of that time were confirmed up to 14 s late, all within 3 s. Two nodes and a hub had just been killed, and a retraction and the loss of the other hub's disk followed within 15 s.
The window was never evicted. The cause is not traced, and it has no failing test.
