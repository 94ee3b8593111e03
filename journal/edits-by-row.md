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

## Measurements

`benchmarks/edits.py`: 200,000 labelled sensors, a quarter with gains, on three nodes with no gateways running. The nodes and the command shared three cores of a machine at load averages of 50 to 90.
Releases, and sites, took turns. The old release was given the whole list.

| One addition | Seconds | Bytes stored |
|---|---|---|
| 0.4.0.dev2, three runs of three | 7.9 to 11.9, median 11.4 | 4.1 MB |
| By row, but stored as before; one run | 3.7 to 4.0 | 4.1 MB |
| **Now**, three runs of three | 1.9 to 2.6, median 2.5 | 664, or 3,514 for a site's first |
| Now, all on hubs; one run | 2.2, 2.4 and 3.2 | The same |
| After 2,000 edits; one run | 3.3 to 4.1. It was 4.0 and 4.6 while every gateway's file that any edit had touched was read again | 667 |

The 2,000 edits are written straight to the folder, each in a window of its own. They come to 1.2 MB. The first `apply` after them took 18 s, presumably to write the gateways' files that they had skipped.

| Seconds | Fresh | After 2,000 edits | Ratio of medians |
|---|---|---|---|
| A first start | 7.1 | 8.0 | 1.1 |
| A restart | 14.9, 15.2, 16.0 | 16.2, 15.0, 17.6 | 1.1 |
| An export of one window | 6.4, 7.3, 5.1, 8.0 | 8.1, 7.9, 11.8, 9.5 | 1.3; the worst pair was 2.3 |
| A node's bundle | 0.77, 0.85, 0.73, 0.85 | 1.69, 1.73, 2.02, 2.41 | **2.3**, where the target was 2 |
| An empty node with the site's first bundle | | 85, once | **Far over** |

## What stands in the way

- **A bundle** copies 2,000 more files. In one profile, `syncfs` took 0.46 s on a disk that others were writing to, and copying and opening 0.3 s each. One file for a run of headers would remove most of that.
- **An empty node with an old bundle** fetches, checks and syncs each edit by itself, at 41 ms each. `AskPlan` could ask for many.
- **The command** still builds and compares the whole list, which takes about 0.5 s at 200,000 sensors and grows with the list. Imports take about 1.2 s.
- **An export that spans many edits** fetches the cell's whole list for each one that its blocks name. That was not timed.
- **Every gateway** is still sent its schedule after each edit of the list, whether or not its own sensors changed. The timings had no gateways.
- A hub's index repeats the kinds in each term: 1.9 MB for 2,000 edits within the lateness.
