# A check of healing, restarts, the archive, places and outages

The tester is a model that wrote none of these. It spent an hour on commits from 7fd5f49 to e5c4a88, so it did not see the last fixes.

## Method

Real nodes and gateways ran on bundles. The gateways got known readings for 200 to 1,800 sensors, in one to six cells, and some were held
back for late data. Each district crossed a rule's threshold every two minutes. Every node was read twice a second, and a webhook kept each message.
At the end, each district's PM2.5 and temperature had to be exact and true in every window, on each node that was ready. That covers all that was
sent, acknowledged or not. Sites had the defaults, but for small cells and a `--replace-after` of 10 to 90 s.

**In 12 runs and 45,621 reads, nothing was lost, and no version had two values.** Versions went back only after `vicinal rebuild`, as its
manual says they may. Five messages came twice, each under one key and after a kill, a pause or the rebuild.

| Site | What was done | Worst wait |
|---|---|---|
| Six nodes, three spares | A zone killed, and one paused. A cell's three replicas replaced in turn; the first returned on its disk. No read was refused | 1.7 s |
| The same run | Two replicas stopped. `partial=true` named the two districts on five routes. `dark` opened and cleared once for each | No majority |
| The same shape | 27 random faults around replacements: heirs and survivors killed, old and empty disks, edits, recuts and three blackouts | 3.0 s, blackouts apart |
| Three nodes, one spare, twice | Replaced 21 s into a delay of 20; a second node destroyed; a dead one retired | 1.1 s |
| Six nodes of 0.3.3 | Upgraded, given zones and spares. Gateways of 0.3.3 followed the replacement of all three of their nodes, and a restart | 0.6 s, the upgrade apart |
| Three nodes | Nine restarts, and 12 on empty disks, gated by `/safe-to-stop`. No client's read failed | 1.6 s |
| The same run, and one with a spare | Patch runs with a node dead. In the first, also an old disk with its token | No majority |
| An archive in a folder, and on MinIO | Eight queries gave the same answers after eviction. With the store paused, killed or spoiled, they gave those or 503. Late data and a replacement went on | 1.2 s |
| `vicinal load` | Killed midway, then run again while a node was lost. All 540 windows had a replay's means. Hours outlived `window_days` unchanged | 0.9 s |
| `vicinal rebuild` | From a survivor that was 40 s behind. The lost nodes were then started | No majority |
| Three cells, with labels and places | A feeder silent for four minutes while two nodes died in turn. Its start and end were told once | 3.8 s |

An alert missed its window only in a district with a silent gateway or no majority, or where the last one was still open.
Also tried: about 55 lists and boundaries for `init`, 80 odd requests, 20 SQL queries, the new options of `replay`, and the map in
Chromium at two sizes. None crashed.

## Found

| Finding | State |
|---|---|
| `apply` ignored a new `[archive]`, and nothing said that nodes on bundles lacked it | Fixed by its author, and seen to work |
| `vicinal sql` counted no rows, and exited 0, when the archive's folder was missing | The same |
| Three nodes and a spare did not heal a second time, and `status` gave no reason | The same |
| Retiring a dead node said that the move waited for that node, and called its heir retired | The same |
| The manual said that a rebuilt cell publishes with one heir. It needs both | The manual is corrected |
| A folder in memory counted as durable; intervals printed as Python objects; a paused store took up to 28 s to refuse; a spoiled object was said to be under repair | Reported, and not tried again |
| A commit in a cell that had just moved away crashed the read process's news of commits | Fixed by the tester: `tests/api/test_commits.py` |
| `PM2,5` was split into two kinds | Fixed by the tester |
| The linter failed in a fresh checkout | Fixed by the tester |

The tester also fixed [a lost alert](../bugs/loud-spot-taken-for-a-bad-update.md) that `vicinal chaos` had found, and tightened its rules for
[microphones](../bugs/chaos-seed-12705.md#second-reading) and [successors](../bugs/warning-split-by-a-filled-gap-is-late.md). The tester's own changes had no second reader.

## Open

- **With one node dead, any read that spans a clean restart gets 503,** the default history, rolling values and a plain `export` included. The export
  named no range that would work. If a spare then replaces the dead node, all earlier history is refused too, until `vicinal apply --lost`.
- After three nodes and a spare have healed, none is safe to stop while the dead node is still a registrar.
- A node that wakes from a pause takes the requests that waited for it as signs of wrong clocks. `status` blamed two sound gateways two minutes later, and no longer after three.
- Right after each blackout, history took over 8 s. Nine nodes were starting on three cores, so that may be the machine.

## Not tried

A zone that is cut off, a large city, and the time to copy a long history. Two runs were given up: one when `apply` ignored the archive, and one that
the tester had put on another's ports.
