# Changing plans

## The problem

A recut makes new cells from some window W. (Changes that keep the cells are [edits](edits.md). The code now calls seals fences.)
Windows are
decided one by one, with no log, so nothing orders "the plan changed" against "W was published". If two replicas
that have not heard of the change publish W in the old cell, while two that have publish it in the new one, the
window has two histories. It must be safe with one node down, and with a node on an old disk.

## Options

These were argued on paper. Only the last two were built.

| Option | Trouble |
|---|---|
| Copy the plan to each node, well before W | A node that is down misses it. Two that miss it are a majority. |
| Put the change in a block, to apply K windows later | A vote on a window does not need the blocks before it. That independence is what lets two nodes resume after a power cut. |
| Seals alone: the plan holds once a majority of every cell has sealed | With one node down, one seal and one refusal decide nothing. The sealed node may not vote and the other is alone, so publishing stops until the third is back. |
| All three seals, alone | A node that dies halfway leaves the others sealed, and publishing stops. |
| A majority's seals, then Paxos between the plan and no change | Two live nodes can always choose no change, and a change works with a node down. It shipped first, and had the hole described below. |
| **All three seals, then the same Paxos** | One dead machine forbids every change until it is replaced. |

The prepare phase comes before the seals. A change that could not be decided is then refused before it has
sealed anything.

Seals are asked for twice, and count only if one boot gave both answers. Otherwise a node could seal, lose its
disk, and catch up from a peer that had not sealed yet. A cell's proposer avoids this by syncing its own vote
first, but the proposer of a plan is not a replica of every cell.

## What cannot be had

Say that C is down during a change, A later returns on a disk from before it, and B is then unreachable. A and C
see exactly what they would see after a power cut with no change, and after a power cut they must publish. No
protocol among the three can tell the cases apart.

Our first answer was a fourth witness. Each batch names the plan that its gateway knows, and a node stops while the
median is ahead of its own. That left the case in which no gateway is heard either, which the manual stated as an
assumption. It is a wrong answer all the same. With real processes it took one try to get windows under both plans,
and 27 of 60 seeded schedules of that story did it too. So one of these had to go:

| Give up | Cost |
|---|---|
| Resuming on two nodes after a power cut | The city goes dark until a third machine is mended |
| Resuming without most of the gateways, who would become voters | Dark when half the gateways are, which is when estimates matter. Gateways would need to keep seals |
| Either, but only after a lease has run out | Both costs, each deferred, and safety would rest on clocks |
| **Changing the plan while a replica is down** | A planned job waits for a repair that is due anyway |

With every replica's seal, any two include one that kept its disk, and so the seal or the plan. The gateways' word
stays, as a guard for when more disks than that are lost.

The random schedules had hidden the hole: their nodes voted only after hearing every peer, which real ones need not.
Without that condition the first 60 seeds still missed it, and seed 255 finds it.

### A power cut in the middle of a change

[The history check](history-check.md) struck this moment once, and two nodes waited for the third. They hold seals and no accepted plan.
They would see the same if one of them had accepted the plan with the third, and then come back on an older disk. So they may not choose
no change. These ways out were argued on paper, and none was built.

| Option | Trouble |
|---|---|
| A plan needs all three to accept it, so that a pair with no accept may drop it | A pair that does hold one must wait, and now after a single kill too |
| One more round before the plan is proposed, without which a pair may drop it | The same wait begins at that round. Any number of rounds has a last step that two pairs see differently |
| Go on under the old plan, for windows since the restarts | `apply` may have confirmed the new plan, and cells on other nodes may be publishing under it |
| A fourth registrar | It would work, but a site has three machines |

The wait ends when the third node is back or replaced, and it costs no data. It still breaks the 30 s to resume.

## A node that began alone

"Any two replicas include one that kept its disk" says nothing of a cell with one. An independent check grew a trial
to three nodes and wiped the first. Its bundle said that it was alone, so it had heard everyone at once. It served
two windows of the old plan before the gateways stopped it, and then waited for ever, knowing no peer's address.

Its disk and bundle are exactly those of a first start, so the difference has to come from outside.

| Option | Trouble |
|---|---|
| A flag for the first start | An extra step, which ends up in the unit file |
| Mark the bundle when the site grows | It may be read-only, or be installed again with the machine |
| Refuse to grow until the bundle is renewed | An extra step, and the old bundle can still come back |
| Wait for most of the gateways | A trial that is installed one gateway at a time would publish nothing |
| **Wait 4 s for a call, and for one gateway** | With no gateway, a lone node on a bundle is dark. Gateways that missed the change can mislead it, if no peer gets through |

It waits at every start, since an old disk knows no more than an empty one. A node that runs from the operator's own
folder needs no gateway, since growing rewrites that folder. Every request for news now carries the asker's address,
so the node follows whoever calls, and fetches the plan in the usual way.

### One informed gateway

"Most gateways" was the rule because a gateway's word could not be checked, and one stolen token must not stop a node.
But gateways that missed the change call only the first node, while the informed ones prefer the others. So that node
hears just the wrong sample. In a test with seven of eight gateways held through the change, it published under the
old plan although the eighth had told it.

| Option | Trouble |
|---|---|
| Believe any one gateway | One bad gateway stops a true one-node site |
| Believe any two | Still wrong with one, and two can be stolen |
| Gateways tell the node that it has lost data | A true one-node site then needs an operator after a lost disk. An old disk from after their last receipt passes |
| **Gateways carry the plan's signature** | About 100 bytes, once on each connection |

**It cannot be closed.** Take a node whose bundle, disk and every message are those that it would have had if the site
had never grown. A true one-node site must publish then, so this one does too. Nothing that `apply` does reaches a copy
of the old bundle, and a lease on the bundle would stop every one-node site whose operator is away. That case is now
all that is left: no peer, and no informed gateway since the start. A proof is not kept across a restart, as the disk
is what cannot be trusted.

### Its clock stayed alone

Whether a node's own clock is the time was settled at its start, from the list of nodes. That was wrong both ways.
A first node that kept running, or came back on its first bundle, never looked at its peers' clocks. And one that
restarted on a bundle made between the two steps of growing had listed peers but no cell to hear them in, so it never
had a time, and published nothing. The newest plan now decides, and a lone node listens to the waiting nodes' clocks,
so it has an agreed time at the moment of the change. Which windows began after its start was never affected: that is
worked out for each cell, from the cell's own peers.

One run of the test of an old disk failed afterwards. It killed a second node about half a second after the first had
fetched the plan, and three older windows then stayed unrevised, as they must if that one had not caught up. Its wait
for readiness could pass on the old cell alone, so it now waits again once the plan is there.

## Gateways are not part of the decision

They could have been made to switch at W exactly, but one may be offline for a month. Instead the centre rewrites
a report from the roster that it was made under to its window's roster. A covariance stays valid when rows and
columns are dropped. The roster's timing then matters only to sensors that are new to the gateway.

## "Newest" needed a fence too

An ended cell's last window is confirmed as its newest for ever. A node that slept through the change would
serve it, through a peer, after another node had served later windows. So each check and each borrowed question
names the asker's plan, and is refused once a later one is about to publish.

The first run on five nodes lost one read the other way round: a read process took up the plan, and asked a
peer's about a new cell a moment before that one had. A question about an unknown cell now waits briefly.

A node's own clock chose the plan in five more places. Forty days ahead, a new subscriber was not told of an ended
cell's revisions; it now goes by the newest confirmed window. Status, readiness and metrics must answer without a
majority, so they go by the agreed time, and so does the edge of retention. The fence itself fell back on the node's
own clock until one was agreed. It now counts an unknown time as too late.

A change feed went silent in one run of several. A subscriber that one node had sent away for the new plan
reached the next just as that one took it up: its cells were chosen before, and the plans counted after.

## A slow disk

The first timeouts were 1.5 s for a seal and 4 s before a seal counted as abandoned. When other work pushed the
test machine's `fsync` to between 0.4 and 1.8 s, with longer stalls, four changes of five failed. All failed
safely. A seal does no harm until its window, so it now stands until halfway there, up to 30 s. The second ask
writes nothing.

## A damaged sensor list

The same check flipped one byte in a learned plan's sensor list. Only headers were verified at a start, so the read
process and the workers met the damage, died, and met it again for ever.

Dropping such a plan at the start, as is done for a damaged header, would have reused the usual fetch. But it makes
a node forget a change that it can still see, a lone node would go back to the old plan, and a running node would
need a restart. So the node keeps the plan, verifies its files each minute, and overwrites them from a peer.

## Ended cells

Closing an ended cell's store would free the most, but reopening is a boot, and a boot needs both peers. History
would be unreadable whenever one node was down. So the store stays open, the replica answers, and only its loops
stop. A heartbeat must not wake it, or two replicas would keep each other awake in turns.

The read process had a leak of the same kind: finding a sensor loaded every plan's list. It now keeps 12 bytes a
sensor for each plan, and the lists of five.

## What a recut costs

Seed 540 of the [history check](history-check.md) missed the deadline after a cut into eight cells. To repeat it, the
same check ran 200 gateways on five nodes, with 10 reads a second, all pinned to **two** cores. It retired a node, which
turns five cells into eight, 15 s ahead. That is four times as many starts for each core as in seed 540. Other work
shared those cores, at load averages of 50 to 135 on 32, so the runs differ by more than their code.

| Work, with each job timed | Core-seconds |
|---|---|
| Starting 24 workers: nearly all imports, a quarter of it for want of cached bytecode | 22.7 |
| Inheriting models and summaries | 3.4 |
| The first learning and checkpoints | 3.7 |
| The first window's builds | 1.4 |
| A usual window's builds | 0.3 |

Live windows did not come first:

- A worker lowered its priority only after its imports. So 24 starts outranked every build, and the read processes
  most of all. The window that closed during them was built within 8 s, but took up to 34 s to read.
- All started at once, so no new cell had a worker until nearly all had three.
- Learning took no notice of the node's other cells, or of the next close, and a build queues behind it.
- A first window waited 3 s for an older cell that was late.

All four are mended. If a run recovered in time, the check retired a second node 2 s after the new cells' first close,
which starts 18 more workers. The code before never got that far.

| Code | Cores | Changes | Violations | Slowest listed read | Worst wait on the first node to serve |
|---|---|---|---|---|---|
| Before | 2 | 1 | 4, 4 | 34.0, 29.3 s | 18.4, 18.4 s |
| Standbys start in turn, at the workers' priority | 2 | 1 | 1 | 18.6 s | 7.6 s |
| All start in turn | 2 | 1 | 1, 0 | 18.4 s, none late | 7.2, 4.8 s |
| And load below the reader, in the first change only | 2 | 2 | 1 | 15.8 s | 4.1 s |
| And in both | 2 | 2 | 8 | 28.7 s | 16.9 s |
| And no start waits for a standby's | 2 | 2 | 10, 4 | 65.8, 26.0 s | 10.0, 9.1 s |
| The same | 4 | 2 | 0 | None late | 2.7 s |

**Two cores still failed.** With loading below the reader, every listed violation is for a window that closed 2 s before
the second change or later. In the run that we traced, the late window was built within 4 s, and the read processes
then answered "no majority confirmed" for 30 s. They have the lowest priority of a node's processes, and a slow read is
put to every replica, which we suspected kept them behind. Seed 540 itself was not run again.

Forking workers from one loaded process would remove the cost in place of ordering it. It was not tried: it adds a
process that can hang, and workers could no longer be told apart by their command lines.

## Two cores still fail

[Reads between nodes](reads.md#questions-to-slow-peers) did feed their own overload. The command above was not kept. This
one makes the same two changes, to eight cells and then six, though its seed and window are guesses:

```sh
taskset -c 0,1 python benchmarks/recovery/growing.py --gateways 200 --nodes 5 --cells 5 --no-changes \
    --fault retire-node --seed 540 --reads 10 --window 5 --minutes 2
```

With the two cores to itself, even the old code passes. So a busy loop joined it on those cores, under `setsid`, from 5 s before the first change: either for 60 ms in every 100, or all the time, which leaves about one core.
No bytecode was cached for Vicinal's own code. Each figure is one run's slowest read of a window on any node, in
seconds, and bold ones failed.

| Code | No loop | Loop, 60% | Loop, 100% |
|---|---|---|---|
| Before, `5cdc58c` | 5.3, 4.7 | **32.9**, 14.8, **32.9**, **38.8**, **24.9**, **33.1** | **113**, **123**, **105** |
| `b105ab9`: 16 lines to a peer | | | **34.6** |
| `bc4680b`: 8 lines a cell, from one pool of 64 | | 5.5 | **22.3**, **18.8**, **35.3** |
| `4cbd36a`: no limit on the pool | 3.4, 3.0 | 9.4, 3.7, 6.0, 3.8, 7.1, 4.4 | **90.6**, **121**, **31.4** |
| `d9172a9`: two pools of 64, as now | 5.5 | 14.7, 6.3, **90.7**, **29.0**, 14.7 | **100**, **94.7**, **133** |

At 60%, the old code alternated with `bc4680b` and `4cbd36a`. It refused or timed out 10 to 18% of reads, and they 0.2 to
2.5%. So hearing questions out does help.

**The last row is worse**, but it ran later, with no other code beside it. So `baa81d7` ran at 60% with the pools of each
of the last two rows: ten runs at once, on a pair of cores each, and then again with the pairs swapped. **All 20 failed.**
The slowest read took 34 to 114 s with two pools, and 26 to 104 s with one unlimited pool, with medians of 100 and 96 s. So the
rest of the machine's load seems to decide the outcome, not the pools, and the passes above had little to spare.

The second pool came from a wrong guess. The first two runs of `4cbd36a` at 100% were far worse than those of `bc4680b`, and we blamed
the unlimited pool. With the limit back they were no better.

No code passes at 100%. In one of the best runs, reads were answered but the new cells had not published: their workers
were still loading, and were started again at the usual priority. That needs cheaper starts, such as forking. In the
worst, the read processes still refused for a minute or more.

The old code also passed with no loop and 10 s windows, at 10 and at 40 reads a second. With 4, 8 or 14 loops it failed
before any change was made, and a run with 2 was stopped for the same reason.

## Measurements

`benchmarks/changes.py`, one run each, on a machine that was heavily loaded by other work.

| | |
|---|---|
| Replica process, 8 gateways, 1 s windows, one plan | 2.9% of a core, 61 MB, one worker |
| The same after 8 changes | 2.8%, 74 MB, one worker |
| `apply` on 40,000 sensors, whole command | 3.9 s |
| Reads around that change, from each node in turn with no retry | 2,380; none refused, none went back |
| Wait of the new plan's first window, 200 gateways | 2.19 s at first; 0.48 s once the new cell is told who reported the window before |
| The 13 windows around it, in that last run | 0.39 to 1.42 s |
| A plan of 1,000,000 sensors | 12.5 MB; 0.5 s to pack, 9.5 s to compare with the old, 1.2 s for a node's routes |

At 800 gateways the benchmark, which hosts them all in one thread, gave waits of 2.5 to 6 s well before the
change. So the switch's wait has not been measured at full size.

The decision ran through 1,500 seeded schedules with rival operators, lost messages, cuts, crashes and old disks:
4,593 plans, no window under two, and no seal left standing. A majority's seals gave 8,511 plans, since fewer changes
were refused. With a rule removed, the first failing seed was 0 without seals, 255 with a majority's, and 285 without
taking over peers' seals and votes. The schedules do not model the gateways' word; a test with real processes covers
that.
