# Moving replicas, and replacing dead nodes

## The problem

A cell's replicas were part of its identity, so any change of nodes was a recut, which needs every holder, the dead one
included. Only the operator's key could make a configuration. `--hand-over` served only ended cells, and restarted their
other replicas, which then trusted nothing until the heir had answered.

## Options

| Question | Tried or argued | Chosen |
|---|---|---|
| Who moves a replica? | `apply` signs each move. Going from three nodes to three others takes three moves a cell, each after a copy of hours, so the command would have to stay running | The operator signs only *targets*. The registrars make every move, so planned and automatic ones share one path |
| How do registrars agree on a step? | The proposer sends facts, and each checks each. That is a second copy of every rule | `next_step` is a pure function. Each endorses a step only if it arrives at the same one. Views that differ cost a retry a second later |
| Where is the epoch checked? | A number for each cell on each request | The check that edits already had: a request names its sender's newest configuration, and a move is in use at once. It is stricter, and changed no message |
| The dead node may hold the only copy | The design had a flag, `whole`, and *live only* heirs that neither give nor take a catch-up. It left open how the old node would ever give its data back | A move has *sources*: former replicas that every catch-up must also pull from. A returning node opens its store for just that. A planned move keeps its source too, so it costs no redundancy |
| Registrars after a replacement, on four nodes | Keep all four: one more failure and a restart would stop publishing, which three nodes survive. Shrink to three at once, as first built: a model tester destroyed a second node and restarted the first, which then stood idle beside a cell that lacked a replica | Keep four for an hour, while a return is likely, and then shrink. That left nothing safe to stop, so a question to `/safe-to-stop` now ends the hour. Both at once are impossible: if two nodes may start alone, the others must not have been able to replace one of them |
| Retiring a dead one of three registrars | Refuse, as W = 3 cannot be met. That is the commonest site | Lower that one outgoing quorum on the operator's word, and state the limit. Nodes never do this themselves |
| `--add-node` with `--in-seconds` | Always move. Nine scripts for the last release wait for a new plan | A scheduled change is still a recut, unless a holder is dead |
| The founding settings in the first entry | They would replace the votes in `founding.py`. But the manual lets operators edit `alerts.toml` on the nodes after `init` | The votes stay. See [the start read](start-read.md) |

## Wrong guesses

- **The order of a catch-up seemed not to matter.** Spin found a report left on one disk: the heir pulls from a blank survivor,
  that survivor recovers from the source, the source loses its disk, and the heir pulls from it last. Sources now come first.
- **"The proposer's vote is on disk first" seemed enough for more registrars.** It relies on a restarted one hearing *all* the others,
  which a dead node rules out. With more than three, the proposer now checks that each voter's boot is unchanged once all have voted.
- **Steps seemed harmless on a new site.** If a spare was late and no gateway had called, marking it out gave the chain a second entry.
  Every new disk then counted as lost, and waited for `apply`. Only a node with a sound disk now takes steps.
- **An edit's note of who must confirm it outlived those nodes,** so `apply` would have failed for ever after one was replaced.
- **An heir seemed always to be a lost disk.** Beside a survivor on an empty disk, that raised "data may be lost" although the source had everything.
  The alarm now comes only if the source is given up.
- The simulation's first reader skipped the node's check of reads, and at once saw versions go back on a replaced node and a
  survivor with an old disk. That is the trap that the start read closes.

## Evidence

The models are `moves.pml`, `votes.pml` and `joint.pml`. `python -m verification.simulation --healing` runs the real controller, cells and
files in virtual time. Seeds 0 to 167 and 1,000 to 1,559 had no violation, with 1,075 moves and 47,953 confirmed reads. Removing the start
read, the heir's confirmation or the sources each gives a window two values. Runs on real nodes are in [the check](checks/healing.md).

A site of three moved to three other nodes, was given a spare and lost a node, with half its gateways on 0.3.3. All six gateways learned the new
nodes, and none of 696 reads was refused. The three moves took 9 s, less than a window, so a gateway could have been left knowing only retired nodes.
Planned moves of one cell are now two windows apart.

`benchmarks/recovery/catch_up.py --replace --gateways 200 --days 1.5`, once, with all on three cores of a busy machine: the cell had three replicas
25 s after the delay, with 549 MB copied, and live windows waited at most 1.6 s. That is 25 MB/s, so over about 3 GB the goal of 90 s plus
100 MB/s is missed. There, the store alone wrote 63 MB/s in pages of 1 MB and 90 MB/s in pages of 7 MB, and read 240 MB/s.

`copy_speed.py` then ran on a quiet machine, three times alternately for each row. These are medians and ranges, in MB/s, from the node's start.

| Change | Before | After |
|---|---|---|
| Fetch the next page while the last is written, and let pages grow to 8 MB while each takes under 0.1 s. With 10 s windows and no gateways | 28 (27–32) | 45 (39–48) |
| Those, and read a page in one call to the store's thread, and skip the settling of windows with no votes. With no live windows | 52 (52–53) | 91 (89–99) |

I had blamed the syncs. Timers showed the donor instead: a call to its thread for each block took 5.1 s for 366 MB, and one for each page takes 1.3 s.
The first row's benchmark also spent a third of its time giving way to windows that waited for gateways, so the rows cannot be compared. The other changes were not timed alone.
The writer now limits it too, at 120 to 140 MB/s, since the write-ahead log writes everything twice. Writing a whole span as a new file would be next. Several pages
in flight were not tried, as they would time out on a slow link.

Three more changes were tried, and none kept:

| Change | Result |
|---|---|
| Sixteen blocks to a statement | 96 MB/s (83–112) against 85 (84–113), for 1,059 MB on a quiet machine. That is within the noise |
| SQLite pages of 16 KiB | The store alone, in memory and once, wrote blocks of 42 kB at 394 MB/s against 307. But files grew by 3 to 8% for blocks of 6 kB or more |
| A span's first page written into its new file, with no log | 444 MB/s in the same test. It was not timed between nodes. Blocks would be in a file before its name is synced, which a start after a crash does not allow for |

With the heir killed a third of the way through 596 MB, the cell had three replicas 22 s after the delay. With a survivor killed, 18 s. Both records passed.

The live tests first waited for `healthy`. With 28 nodes on three cores they failed 7 times of 7, as a node truly reports overload for minutes.
They now allow that one report.
