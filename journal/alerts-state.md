# Where an alert's state lives, and why it waits for nothing

## The problem

An alert must keep one identity when the node that publishes changes, and the replicas have no leader and no log.
Each window is its own Paxos instance, so a replica may publish window w + 1 without having seen w, and states fork.
A state that was simply "the previous block's, stepped once" could drop an open alert, or open it twice.

| Option | Why not, or why |
|---|---|
| A separate replicated register | A second round of consensus on every window, and a second thing to catch up. Not built |
| Recompute from history on each read | Late data would rewrite the past, and the record must keep what was known. Not built |
| In the block, taken from the newest block alone | Loses alerts on a fork. Not built |
| **In the block, merged over every block seen** | Built. The track that has got furthest wins, in any order of arrival |

## Forks: four designs

1. **Merge only.** In a fault run a disk stalled for two and a half minutes, twenty windows were built from one state,
   and six opened the same alerts. `opened` moved back as each older window landed: 1,128 contradictions. From two
   blocks a reader cannot tell which was served first, so no rule of merging can mend that.
2. **A chain** (release 0.1.0). A block moved alerts only if its builder had seen every window since the last that did,
   or 30 windows had passed. A wait of two windows had given 386 contradictions. The record was then spotless, and
   the city unprotected: any gap stopped alerts for five minutes. In independent checks on separate machines 729 of
   799 and 601 of 635 due alerts came on time.
3. **Raise at once, and end only after 30 whole windows.** Every block was merged for ever, and the track that had got
   furthest won. All-clears and corrections waited five minutes after any gap. Worse, a block whose vote an outage had
   cut short was decided minutes later, when the third node returned, and its ending won. An open alert then vanished,
   and its successor came 22 to 25 s late: 3 of 22 fault runs. A hold also waited for missed windows (35 s at worst).
4. **Checkpoints** (now). A block whose builder had the last 30 s of windows is a checkpoint. Only checkpoints end
   alerts, and other blocks only raise, or [tell of a missed hazard](bugs/alert-in-missed-window-is-late.md). The present is the newest checkpoint plus what later
   blocks raised, so a block that turns up behind a checkpoint ends and re-dates nothing.

### What cannot be had

A builder that lacks window w cannot tell whether w's block has been shown to anyone. So it either waits for w, or
risks telling a step that w has told, with another time. No rule of merging avoids this, and any cut-off has a race:
w may be decided between the building of the checkpoint that skips it and that checkpoint's own commit.

| Way out | Why not |
|---|---|
| Acceptors refuse w + 1 while they hold a vote for w | Publishing would stop whenever w cannot be decided, as after a restart with a node down |
| A new id for each telling | A stall of 20 windows would page 20 times, and endings would still collide |
| Readers hide an opening until its gap has settled | The list would be late after every gap, to hide a rare shift of a few seconds |
| Wait for as long as the gap can be filled | Under overload, or after an hour's outage, that is minutes again |

So the design makes the race rare, and keeps its harm to a time that is told twice. Alerts have since been given
[versions](alert-versions.md), which say when that has happened.

### What the simulation found

A simulation, since [replaced](whole-simulation.md), ran three real replicas with evaluators, dispatchers and readers on a virtual
clock, under the history check's rules. A seed has five faults, most aimed at the instant of a vote, and takes about
5 s. The first draft of checkpoints failed 9 of 12 seeds. Each line below is a cause, and what removed it.

| Failure | Now |
|---|---|
| After a stall, several windows are live at once, and different replicas built them within milliseconds | A window waits up to 2 s for those before it, and longer while they keep being decided. This was the commonest cause of a moving `opened` |
| A block that an outage cut short was decided before the first new checkpoint | Blocks after an outage name those windows `void`, if they are at least 15 s old |
| A builder lacked the block that ended an alert, and the district was over again | A block that is no checkpoint stores its *trigger*, from which any reader makes the successor at once |
| One builder opened an alert in each window of a stall | If it is still surely over, it reuses the opening of its own undecided block. I first did so only if half of the district was heard, and three of four moved times were then on estimates |
| One block ended a warning while the next made it an alert | The alert stands, and a late `warning_ended` waits for the next checkpoint |
| I took up what a late block had raised, and an alert then covered 100 s of calm | After about 50 s it is left to a correction |
| Corrections took the level from each block's tracks, which a skipped block gets wrong | They take it from the record of alerts |
| A node that had been away told an id that had ended, or fired it again in Alertmanager | It first asks whether its peers have a later checkpoint |
| After one late window, a surely high estimate was passed over for that window's low reading | Estimates count if they make a hazard 75% likely |
| A proposal that was never decided dated an opening a minute later | Proposals are forgotten at the next checkpoint |
| A review that took several windows announced what it had judged before later data came | It stops at the first window that was revised meanwhile |

The history check at full load then found five faults that the simulation had no means to show.

| Failure | Now |
|---|---|
| A returning node's worker read its disk only up to the window that it was building, and took that for the newest. I inferred this from the code; it did not recur | It reads to the newest block |
| Any late report reset one timer for the whole cell, so corrections waited ten minutes | The settled beginning of a run is reviewed by itself |
| My follow-up review of a spell that goes on was merged with the other runs, which then waited for it | It is kept apart |
| A node that held only an ended plan's cell fired its alerts again | It stops when the next plan's first window closes |
| The cached list of alerts ignored a late block of an earlier plan | Its key has every cell that was read |

On the final code, 996 of 1,000 fresh seeds passed, with 5,000 faults and 78,803 due alerts. No due alert was late or
missing, and none vanished. In three seeds an opening's time moved back by one window: under slow disks, after a stall,
and after a partition that cut a vote short. In one, under slow disks, an alert that had cleared was listed as open
again. I tried calling a window void whenever the builder had tried only its successor. That suits a vote that is cut
short, but a builder that merely lagged then reopened alerts, and I took it out. Waiting up to 15 s for the earlier window
on slow disks gained nothing: 2 failures against 1, in 40 seeds.

Other choices:

- **Holds are counted from the stored verdicts**, not carried as a counter, which is wrong after any fork. A missed
  window counts toward an opening if its waiting reports are over (`bugs/outage-of-nodes-skips-the-hold.md`). With no
  reports it restarts that count. It neither counts toward an ending nor restarts that one.
- **An id is the site, an epoch and a count of endings**, so both sides of a short fork agree on it, and on its keys. A
  gap that could hide a whole alert begins a new epoch (`bugs/alert-id-recurs.md`). An id that named its first window would
  never recur either, but every race between two builders would then page twice. One that named the builder's last
  checkpoint would do so whenever votes overlap. An epoch that began only at the first checkpoint after a gap would leave
  out the likeliest alert, which is the one that holds when the nodes return.
- **A builder keeps how far each track has ever got.** Otherwise one checkpoint from an empty disk would lose the past
  for good. It looks as far back for a checkpoint as a reader does: when it looked less far, 22 past alerts vanished
  behind two hours of blocks that had none.

An average also went unknown for 225 s after any gap, being over a quarter missing. It now goes on with the windows
that exist. My first version let the gap's bound run far below zero, so smoke of 400 µg/m³ after a gap of four
windows stayed undecided. An unseen window is now held to its kind's range.

## Delivery

It ran in the read process, from confirmed reads of the newest block and of a day of endings. So it stopped when one
old hour was damaged, when both survivors had restarted, and when readers crowded in, which an alert makes them do.

| Option | Why not, or why |
|---|---|
| A child process | Another 80 MB and another thing to restart, and peers' receipts would cross two channels. Not built |
| A task on the node's event loop | Wording a thousand alerts would hold up reports. Not built |
| **A thread of the node, reading its own disk** | Built. It starts only if there are receivers |

A committed block is already chosen, so it needs no confirming. What a node cannot know is whether it is the newest.
Age stands in for that: a block may announce until its successor is 60 s overdue, and give an all-clear until that
is 10 s overdue. An all-clear that is no longer true is held, not replaced by a new kind of message, since receivers
written for 0.1.0 end an alert only on `cleared` or `withdrawn`.

There is still no queue. What a receiver should know follows from the states, so a node with an empty disk can take
over. Replicas send to a webhook 2 s apart by their rank in the cell. It was 3 s by rank in the whole site, which
delayed alerts by up to 32 s in a partition. My first version lost every heartbeat that was more frequent than that
delay, since the next replaced it before it fell due.

Prometheus gives `endsAt` four resend periods. Here that would turn a lost majority into an all-clear, so open alerts
get a day and an explicit resolution. Each node therefore keeps the labels that it has posted, and resolves those
that a change of settings leaves behind.

## Corrections

Each revision used to be judged as it came, and like changes were joined. A backlog that came newest first was judged
before its predecessors, and never again: an officer was told of 90 s of a 400 s episode.

| Option | Why not, or why |
|---|---|
| Each node derives them, outside the blocks | Nodes would list different records, with different times. Not built |
| Digests of all revisable history in every block | 840 digests a block. Not built |
| **Judge a settled run again from the disk, and announce the difference from what was told** | Built |

Reviewing is idempotent, so every replica does it, between windows. Reading 240 windows from the disk for each review
cost 0.86 core-seconds a window at a million sensors. Recent runs now use the averages in memory, which costs 0.1 if every block is revised,
and older ones are read 180 windows at a time. A hazard in a filled-in window is reviewed as the next block is built. The runs still owed
ride in the live state, so they outlast a restart. The property test found one fault: two reviews that overlapped
kept each other's stale findings.

## Cost

`python -m benchmarks.alerts.cost` gives core-seconds a window on three nodes together, at a million sensors, with two
receivers and every block revised once. It ran once, on a busy machine. The aim was 0.3.

| Districts alerting | Deciding | Noting | Reviewing | Delivering | All |
|---|---|---|---|---|---|
| None | 0.07 | 0.14 | 0.10 | 0.07 | 0.38 |
| A tenth | 0.10 | 0.18 | 0.11 | 0.38 | 0.77 |

Delivering took 1.5 with a tenth alerting, while each of 18 cells' blocks began a round over the whole city. Following
districts by cell gained almost nothing alone. Gathering a second's blocks into one round gained most of the rest. What
is left is that every node words every open alert for Alertmanager in every window.

## The past is a linked list

Listing past alerts by scanning summaries costs 8,640 reads for each day, and an index would need its own repair
after a wipe. Instead each track names the window of its last ending, and that record names the one before. A page
costs about one read a record.
