# Edits: changing a city without new cells

## The problem

A city edits its sensor list every day. Each change was a [recut](changing-plans.md): it replaced every cell, needed
every node up, and restarted every worker. A power cut in the middle stopped publishing until the third node was back.
Rules lived in a file on each node, so whichever node published decided them.

## The design

A recut needs seals because a window must belong to one plan's cells. If the cells stay, nothing needs to agree on
*when* a change begins. Each block names the configuration that it was built under, and is read under that one. A stale
pair may publish a window under the old list, and that is right, only late. So an edit is one more entry in the chain
of plans, chosen by the same Paxos, with no seals.

| Option | Trouble |
|---|---|
| Hand a signed list to any two nodes, with no vote | Two operators give one sensor two homes (`chain.pml`, removal 111) |
| Read a block under the list that is scheduled for its window | Rows are positions, so it serves another sensor's value (`newest.pml`, 142). The history check caught exactly this while the read path was half converted |
| Translate reports at ingest, as recuts did | The block may name another list than the ingesting node expected, and an acknowledged reading is lost (`edits.pml`, 124) |
| Let an edit take a sensor to another cell | It counts twice, unless it passes through a list that counts it nowhere, and every replica of the old cell has answered twice (121). Modelled, with 61 million states, and not built: a city of one cell never needs it |
| **Edits within cells; anything else is a recut** | A large city recuts when a sensor crosses a cell's border |

## One rule in place of four

The first models had four rules about lists: a `Prepare` names its list and is refused for an older one, a report names
the list that routed it, a list is stored before any block that names it, and catching up includes lists. They touch the
proposer, the acceptor, ingest and repair.

The refusals only protect a sensor that changes cells, which is now a recut. `edits.pml` lets each cell use any list,
however old, and holds. What is left is that a node must hold whatever its data names, and one rule on the connection
gives that for every path at once. Each request about a cell carries two numbers: the sender's newest configuration, and
the newest edit that it has in use. The receiver fetches what it lacks before it answers, and refuses a sender that lacks
its own, before and after it handles the request. An edit is in use only once its first window is touched, so installing
one delays no message. The protocol's own code knows nothing of edits.

A report whose roster a worker cannot find fails that build, and so stays stored and unused. With levelling that needs a
lost or damaged list.

One case is only argued. A gateway that is a whole recut behind may report a sensor that the recut retired and a later
edit brought back. A node that lacks that edit does not route the report to the sensor's cell, unless another of its
sensors is there.

## Gateways of 0.1.0

A node stops when most gateways know a newer plan, as a last guard for lost disks. For an edit that would bring back the
stop after a blackout (`chain.pml`, 114), and an old gateway has one field for its plan. But it echoes its plan's proof
unread. So the proof that comes with an edit holds the number and proof of the recut before it.

## Settings before the first `apply`

Nodes on their own machines cannot sign, and operators edit `alerts.toml` in bundles before the first start.

| Option | Trouble |
|---|---|
| Sign the files at `init` | They do not exist yet |
| Sign them at `bundle` | A site of 0.1.0 has its rules on the nodes, and later edits to a bundle would be ignored |
| Read the files at every start | A typo stops a restart, and one node's edit changes a third of the verdicts |
| **Each node keeps the files of its first start, and nodes compare** | They can disagree until `apply`, which `status` then asks for |

A folder with no `alerts.toml` keeps the rules in force, or the first `apply --sensors` on an upgraded site would wipe
them. For the same reason a shorter retention is refused together with any other change.

## Handing history over

An ended cell could have been copied to new replicas, which needs a protocol for the late data that still revises it.
Instead an edit gives the retired node's seat to an heir, who is then just a replica that has lost its disk. Levelling
makes that safe: the heir must catch up from both other replicas, which thereby hold the edit and refuse the old node
from then on. `level.pml` fails without any of these steps. Reads between nodes had to be levelled too, or the old node
and one stale peer could confirm an old version.

## Evidence

| Check | Result |
|---|---|
| `chain`, `edits`, `level` and `newest`, with 3 ballots and 1 restart | 0.9, 0.5, 2.0 and 3.1 million states, with no violation. Each of 19 removals fails |
| The real `ConfigState`, `HeldCell`, replicas and files in virtual time: 4 nodes, rival operators, crashes, partitions, empty and old disks. One seed in four is a blackout during an edit | No violation in 1,500 schedules, with 4,899 edits, 1,775 recuts and 903 handovers. Each of 6 removals is caught, the rarest at seed 51 |
| A real gateway of 0.1.0, while one of its sensors was retired and brought back with a node down | Exact in the last window before, and the first after |

The models leave out edits interleaved with recuts, which the simulation has. Both leave out the worker, and hours and days.

## What it costs

Waits in seconds, at 800 light gateways during the substation outage, with the first node killed. The edit moved 100 sensors.
It was decided during windows −4 and −3, and began at 0.

| Run | −5 | −4 | −3 | −2 | −1 | 0 | +1 |
|---|---|---|---|---|---|---|---|
| 1 | 0.31 | 0.26 | 0.37 | 0.33 | 0.29 | 0.32 | 0.21 |
| 2 | 0.34 | 0.44 | 0.40 | 0.40 | 0.36 | 0.33 | 0.25 |
| 3 | 0.53 | 0.48 | 0.48 | 0.54 | 0.55 | 0.51 | 0.40 |

The worker takes up the list when it has absorbed the window before: 0.67 core-seconds, against 0.01 for a usual absorb. The
first build then took 0.185 against 0.14. A cell that an edit leaves as it was keeps its layout, and so its models.

The first attempt at this measurement ran 800 full gateways in one process. Its waits of 1 to 7 s were that process's own,
before the edit as after it, and showed nothing.

## What went wrong on the way

- A gateway's file was given the table of kinds before its new roster, so a sensor of a new kind found no table.
- An heir counted its cells by the replicas that their plan had first named, found none, and divided by zero.
- The read process cached a sensor's history without `raw` in the key.
- Checking every list's checksum each minute would have read half a gigabyte a minute after a year of daily edits.
