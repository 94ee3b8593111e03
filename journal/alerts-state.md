# Where an alert's state lives

## The problem

An alert must keep one identity when the node that publishes changes, and the replicas have no leader and no
log. Each window is its own Paxos instance, so a replica may publish window w + 1 without having seen w.
States therefore fork. A state that was simply "the previous block's, stepped once" could drop an open alert
(an all-clear that nobody decided) or open it twice.

## Options

| Option | Why not, or why |
|---|---|
| A separate replicated register for alerts | A second consensus round on every window, and a second thing to catch up. Not built |
| Recompute from history on each read | Late data would rewrite the past, and the record must keep what was known. Not built |
| In the block, taken from the newest block alone | Loses alerts on a fork. Not built |
| **In the block, merged over every block seen** | Built |

Each rule and district has a track. Merging keeps the one that has got furthest: more closings, then open over
not open, then the earlier opening. The order in which blocks arrive does not matter.

## Identity: three tries on paper

1. The window in which the alert opened. Two sides of a fork open it in different windows.
2. The window in which the previous alert closed. That fixes openings, but a stale replica can close the old
   alert again, later, and that closing then outranks a newer alert that is open.
3. A count of closings, and the first window of the cell's line of states. Both sides of a fork agree on both.
   The second part keeps ids unique if a district is retired and comes back.

## One id, several openings

One id was not enough. In a fault run the disk stalled for two and a half minutes, so twenty windows were built
from the same state and decided in any order. Six of them opened the same alerts. Merging kept the earliest
opening, so `opened` moved back each time an older window landed: 1,128 contradictions. From two blocks alone a
reader cannot tell which was served first, so no rule of merging can mend that. The fork has to be prevented.

| Option | Why not, or why |
|---|---|
| Put the opening in the id | Consistent, but one event becomes several alerts. Not built |
| Decide windows strictly in order | Results would wait behind a gap. Not built |
| Move alerts only along an unbroken line of windows | No fork, but after an hour without a majority alerts wait for the whole hour to be filled. Not built |
| **The same, but start again after 30 windows apart** | Built. The first block of the new era moves nothing, and in a tie the later era wins |

The builder also reads what is on its disk and not yet absorbed, which gives a replica that started empty the old
alerts. `tests/alerts/test_chain.py` replays such stalls: all 20 failed before the change.

My first guess at the wait was two windows. It passed those tests, and failed on real nodes with 386
contradictions: one node paused, one back on an old disk and one stale, so the two that published could not read
what had been served. They cannot know that state, so the choice is to wait or to risk telling it twice. Waiting
for ever would stop all alerts while one machine is dead and another has restarted. Thirty windows cost little:
readers were already refused for that long, and a 5-minute average is unknown for most of it after a long gap.

What remains: the same three faults, lasting over 30 windows. And a replica that publishes four windows in a row
without receiving any block from a peer takes the site for new, and can open an alert under a second id.

## One chain for each district

A history check saw one read, on a node that had just restarted, list six closed alerts as open. A replica was down and a
plan was 7 s old. The logs were lost, so the cause is inferred: it gives that symptom under those conditions in a test.

The reader kept a ledger for each cell and merged them in the order of their plans. It minded errors only from the current
and later cells. A restarted node cannot vouch for the cell that has just ended, so it skipped that one. The new cell had not
inherited yet, and an older cell, on other nodes, answered with the alerts that were open when it ended.

Marking every district of a failed earlier cell would have mended that read, but a cell that ended a month ago could then
stop all alerts. Instead builders and readers now share one `Chain` for each stay of a district, across cells. A reader needs
exactly the cells that may hold a window after the head. That replaced `Lineage`, `Ledger`, the merging across cells and the
timer for ended cells. A fresh reader no longer reads every cell of every plan. With the repairs below it is 140 lines longer.

Going through the class found more, each now with a test in `tests/alerts/test_plans.py` or `test_worker.py`:

| Fault | Now |
|---|---|
| A new cell whose forebear never answered took the site for new after two windows | It waits 30 |
| It never asked again for a gap below a forebear's newest window, so it waited 30 windows and could repeat an event | It asks each window |
| A cell cut from two took stale counts from one of them | Each district has its own head |
| A district that returned within an hour inherited the alert that had been withdrawn | Its chain starts at its return |
| A retired district's alert was withdrawn while its last window could still clear it | Withdrawal waits for that window |
| A retired district's past was left out if its cell did not answer | 503 |
| A reader looked back 30 windows at most, and then believed a block that was apart | It reads back to a chained one |
| A closing's window that was decided but not yet confirmed was cached as empty | 503, and nothing is cached |
| Webhooks were sent the open alerts of unavailable districts | They are left out |
| A reader that knew more than the publishers overruled them for ever | For 30 chained windows |
| `as_of` went back when one new cell began after its sibling | It is the least over districts |

`tests/alerts/test_schedules.py` runs the real builders and readers through seeded plans, stalls, restarts and unreadable cells,
and gives their answers to the history check's judge. The earlier code failed 37 of its 40 seeds. This passes 400
(`ALERT_SCHEDULES=400`). It fakes replication, and keeps each spell of faults under the 30 windows.

Every run of `benchmarks/recovery/growing.py` for this change, by its author, on a shared 32-core machine at a load of 30 to 90:

| Code | Run | Faults | Alerts | Reads of alerts: answered / 503 | Outcome |
|---|---|---|---|---|---|
| `dbaa8d9` | Seed 519, 200 gateways, 5 s windows, 15 minutes | 72 | 315 | 3,544 / 107 | Passed |
| `dbaa8d9` | Seed 601, 24 gateways, 2 s, 12 minutes: `fast-clock-one-down`, `blackout`, `old-disk` | 53 | 136 | 1,999 / 751 | Passed |
| `ecf6052`, before the change | The same | 58 | 141 | 1,915 / 622 | Passed |
| `dbaa8d9` | Seed 602, 24 gateways, 2 s, 7 minutes, four cells on five nodes: `fast-clock-one-down`, `empty-disk`, `kill` | 42 | 96 | 1,569 / 261 | Passed |

The earlier code passed too, so these runs show no harm but do not confirm the cause. That rests on the tests.

Not done: a node that cannot read one of the last day's endings delivers nothing at all. It could deliver the other
tracks and keep each one's order.

## The past is a linked list

Listing past alerts by scanning summaries costs 8,640 reads for each day. An index beside the store would need
its own repair after a wipe. Instead each track names the window of its last closing, and that record names the
one before. A page costs about one read a record, however sparse they are, and the state at any time gives the
heads of the lists as of then, so an old page does not walk from today.

Corrections did not fit at first. They arise in old blocks, where no reader looks. So each replica gathers the
changes in the revised blocks that it absorbs, and the next live block announces them. That also turns hundreds
of revised windows into one message.

## Delivery has no queue

What a receiver should know follows from the newest states, so each node derives it and subtracts what it knows
to have been delivered. A node with an empty disk can take over.

- Prometheus gives `endsAt` four resend periods. Here that would turn a lost majority into an all-clear
  a minute later. Open alerts get a day and an explicit resolution; only the watchdog expires.
- A node that cannot confirm sends nothing. Resending what it last knew would reopen alerts that the others
  have resolved, since Alertmanager takes the newest post.
- Three nodes posting to a chat webhook would triple every message. They take turns and compare receipts.

## Wrong guesses

- The reader first decided by its own clock that a cell had ended. A clock running ahead would have withdrawn a
  retired district's alerts early, and stopped reading the cell for good. It now goes by what has been published.
- It also merged the tracks of all cells that ever held a district. A district that came back, with no closings,
  would have had its new alert outranked by its old, closed track. Both faults were found by reading the code.
- A new cell took a window as seen once any of the cells before it had given it. A history check, with no majority across a change
  from three cells to four, then saw two alerts clear twice. The first repair gave each district a second chain until the new cell
  had one, and took an earlier cell that never answered for no earlier cell.
- In the same run, readers were told for 7 to 10 s that two alerts were withdrawn, since the new cell had published before it had
  inherited them.
- Those two repairs were patches, and the same seed failed again. See "One chain for each district".

## Cost

Measured with `benchmarks/alerts/cost.py`; the figures are in `docs/alerts.md`. Most of a quiet state is the
verdicts' values, bounds and probabilities. They could be recomputed from the summaries, but not after late
data has revised those.
