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

## Forks: three designs

1. **Merge only.** In a fault run a disk stalled for two and a half minutes, twenty windows were built from one state,
   and six opened the same alerts. `opened` moved back as each older window landed: 1,128 contradictions. From two
   blocks a reader cannot tell which was served first, so no rule of merging can mend that.
2. **A chain** (release 0.1.0). A block moved alerts only if its builder had seen every window since the last that did,
   or 30 windows had passed. A wait of two windows had given 386 contradictions. The record was then spotless, and
   the city unprotected: any gap stopped alerts for five minutes. In independent checks on separate machines 729 of
   799 and 601 of 635 due alerts came on time.
3. **Raise at once, and end only on a whole record** (now). The two directions have different costs. A late all-clear
   is a nuisance, and a late alert is the failure. So a builder that lacks any of the last 30 windows still warns and
   opens, but ends nothing and announces no correction. One id has one end, as under the chain.

What it gives up: an alert that opens over a gap may be opened by a missing window too, and the earlier opening wins.
With nothing else changed, 23 of the 40 seeded schedules in `tests/alerts/test_schedules.py` showed `opened` moving.
No design avoids this without waiting, so such an alert says that it is `provisional`, and the history check holds
every other opening to one time. Three things keep it rare, or make it harmless:

- **Holds are counted from the stored verdicts**, not carried as a counter. A counter is wrong after any fork: three
  windows built from one state each counted one.
- **A builder's own undecided verdicts count toward holds.** I also let it carry an opening from one undecided block
  into the next, which kept `opened` still through a stall. A fault run with slow disks then told a warning from a
  block that had lost its vote, against an exact result, so that is gone.
- **An id is the site, the day and a count of endings**, so both sides of a fork agree on it. It used to hold the first
  window that the builder knew of, which a new cell or an empty disk gets wrong. The day is there because a count
  can go back, after a restore, and a receiver would then drop a real alert as a repeat. A builder
  that has missed a whole alert uses its id again, so an opening over a gap also has its window in its webhook key.

A window that is filled in after its successor used to raise nothing. A fault run on separate machines missed an alert that way, by one
window. The next block now takes any warning or opening that the last minute's verdicts called for.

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

Reviewing is idempotent, so every replica does it, between windows and 180 windows at a time. The runs still owed
ride in the live state, so they outlast a restart. The property test found one fault: two reviews that overlapped
kept each other's stale findings.

## The past is a linked list

Listing past alerts by scanning summaries costs 8,640 reads for each day, and an index would need its own repair
after a wipe. Instead each track names the window of its last ending, and that record names the one before. A page
costs about one read a record.
