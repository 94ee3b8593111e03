# Edits by row, at the cost of what they change

## The problem

An agency changes dozens of devices a day. `apply` wanted the whole list, and one bad row refused them all. One addition among 200,000 labelled sensors took
10 s and stored 4.1 MB on every node for good (17 s and 10 MB on a list with longer labels). The list already had patches, so those bytes were the calibrations and the labels, stored whole,
and a header that named every gateway. The patches were cumulative too, and grew towards a tenth of the list.

## Answers for rows

`work_out` judges a whole list, and stays the only judge. `admin/batches.py` builds the new list from the rows, and leaves rows out until that passes:

1. What one row shows: bad cells, an unknown id, another cell's district.
2. What the list's reader finds of a sensor that a row has placed: a stray position, a misspelt district, a full gateway.
3. Anything else, by bisection over the devices, with retirements last. Each step costs one `work_out`, so a rule that refuses many rows of a large batch belongs in 1 or 2.

Restating each of `work_out`'s checks for single rows was the alternative. Any check that was added later would have refused the whole batch again.

An empty cell keeps its value, since a file for moves and gains at once has many. So `-` clears. A row edit leaves no note for [the check of stale lists](stale-lists.md),
so the folder's own older whole list is refused afterwards. It keeps the settings in force, as a mute does, so a half-edited `alerts.toml` is not signed by accident.

## The stored form

| Option | Why not |
|---|---|
| Cumulative patches, for the other parts too | The 400th edit stores all 400 gateways, and the next stores the list |
| A patch of only the changed gateways, as a file | 2.5 kB an edit, but opening merges whole gateways: half the list after 2,000 edits |
| Skip deltas, as in Subversion | Few files to open, but edit 1,024 stores all before it |
| Deleting old lists | Blocks name them for as long as history is kept |
| **Changed rows, in the header** | Chosen. One file an edit, and nothing new that can be damaged or missing by itself |

Only the last was built. A row has a *rank*, which is its place in the order. A change keeps it, and an addition takes the next. So a node hides stored rows by number, with no search
for ids, and a small list keeps its order. The header also has only the differences in cells and mutes, and names the configuration that it follows: after a lost change's number has been
given again, a delta would otherwise be applied to another list.

Every process keeps the headers. So an edit of over 2,000 rows or 5% of the list gets a file, and so does a part once edits have changed a tenth of it. The 5% came from
an existing test of memory, which the first version failed with 55 kB an edit.

## What else opened every list

Small files were the lesser half. These took time in proportion to the number of edits:

| Where | Was | Now |
|---|---|---|
| A gateway's schedule | Its roster in every list of 35 days, all held open | Only the lists that touch that gateway (`GatewayHistories`) |
| An export | Every list of each cell, as JSON | The lists that its blocks name, and where it needs ids one list of all ever (`ever=true`) |
| A retired sensor's last result | A layout for each edit since it was added | Only for edits whose rows mention it |
| A hub's kinds by term | Each term compared with the newest: 1.3 s more at 300 terms, and quadratic | Each from the next: 1.4 s more at 2,000 |
| The check before a vote | The changed cell laid out, and all calibrations and labels decoded | The changed rows. If the cells do not plainly follow, the whole check runs |
| A first start from a bundle | Two syncs for each edit | Shared syncs |

An export cannot just go by the lists that were due in its period, since a replica that lacked an edit may have published under an older one. Hence the list of all ever.

## Evidence

`tests/site/test_deltas.py` makes random edits on two copies of a site, one with deltas and one without. Lists, layouts, schedules and hubs' terms must be equal.
Before it landed, nine schedules of the whole simulation had an edit as about every second fault, beside recuts, spares, restores, wiped and old disks, the archive, and a rolling upgrade from
0.4.0.dev2's own code. None of their 86 faults broke a promise. Nor did 9 faults of `vicinal chaos` with gateways, or 13 with hubs. No gateway of an earlier release was run against a delta, though what gateways are sent is unchanged.

