# Details behind docs/architecture.md

Passages that [the page](../../docs/architecture.md) shortens or leaves out, in its order.

The **main process** takes reports and peers' calls on the link port, writes the store and sends alerts. On Linux it forks its
first children, so that a start loads the code once. It restarts any that die. Past 2,000 gateway connections, it passes new ones to **front ends**, which do TLS and HTTP and keep nothing.

One **worker** for each core builds blocks and learns models for its share of the cells. Live windows go first, and
other jobs go by deadline. Estimates that would come over 9 s after a window's close are published as unknown, with the reason
`overloaded`. That limit is 12 s for a window that has waited out a storm of reconnections.

The **read process** serves the API and the map at a lower priority, with its own children for heavy reads. So a flood
of readers cannot delay a vote.

With an archive, an **archiver** at the lowest priority writes the hours to the stores. The read process compacts finished days, which are never the only copy.

**Publishing** falls to the cell's first replica. It leaves a gateway out only if a majority lack its report. For one
that reported lately, they must lack it after a learned grace, having read all that has arrived. The grace is longer
while gateways change replicas, or may be falling back from UDP to HTTPS. The next replica steps in if the first is silent for 0.25 s, slow, or has just started.
Under overload, a cell takes as much backlog as live reports, and revises windows every 10 s.

**Backlog, history and models** travel on a second connection, paced by the link's delay, so that no vote waits behind them (`rpc/pacer.py`).

Safety rests on these rules:

1. Sync a report or vote before sending it.
2. Never skip Paxos's prepare phase, and commit only what a majority accepted under one ballot.
3. Sync a commit before dropping its votes and reports.
4. Acknowledge even a repeated report only once a majority has it.
5. Never vote on a window that has not closed.
6. After a start, catch up from both peers, or show the token of a [clean stop](../../docs/upgrades.md#with-another-node-down), before voting on older windows or confirming reads of them.
7. Store, vote and serve only after the start read. A change that alters results is confirmed on W of the N registrars,
   and a node reads from R, with W + R = N + 2. See `core/quorums.py`.
8. Two nodes talk about a cell only once both have its newest epoch.
9. An heir opens a cell only once it has found the move on both other replicas and W registrars. A cell has at most one unfinished move.
   A planned move is announced first. Its leaver then stands in for either replica, both there and, unless it or the heir has
   restarted, in the catch-up. In return, a leaver that starts must hear two of the other three.
10. Before building a live block, fetch the recent ones that a majority has, since alerts carry over from block to block.

Whether a node may store, vote or serve is one table, in `replication/permissions.py`.

## Time

Nodes go by the median of their clocks. They tend to share a time server, so they can be wrong together. A starting node
therefore publishes only once something else confirms its time: the gateways, a peer that kept running, or the site's
record of when it last ran. From then on it keeps time by its monotonic clock. It follows drift, but with
[few exceptions](../../docs/clocks.md#steps-that-need-no-operator) no jump, until `vicinal time accept` records that as a configuration.
See `replication/clock.py`.

A gateway never adopts the nodes' time. It checks its own clock against their receipts, and withholds what it cannot date.

## Changes of configuration

Configurations form a **chain**. The registrars choose each entry by Paxos, and each block names the configuration that it
was built under. So an edit needs no pause in publishing, and history keeps the sensor list of its time.

A **recut** makes new cells, and each window must belong to exactly one plan. So every replica of every old cell first
promises to leave alone the windows from the new plan's first, until the recut is decided. See
`replication/reconfiguration/protocol.py`.

## Replacement

Replacing a node needs no key, since the operator has already signed the pool of nodes. Each registrar works out the next
step from the chain and from which nodes it hears (`site/healing.py`). The step enters the chain once a write quorum of
them have signed the same one. Such an entry can change only replicas and nodes' roles, or raise the versions of a cell that has lost all its disks (`site/floors.py`).

The heir votes on new windows as soon as rule 9 allows, and copies the history in the background. The replaced node erases
its copy only once three others have all of it.

## The archive

One replica uploads each quiet span as Parquet, and writes its manifest last. Each replica swaps its blocks for a stub only once it
has itself matched the stored copies to them. A stub keeps the serials, so reads are confirmed and replicas repaired
as before. Late data makes a replica fetch the blocks, revise them, and upload the span again. At a boot, a replica takes archived
blocks as it would a peer's, and a generation is replaced only by one that has absorbed all its reports. See `archive/archiver.py`.

## Other mechanisms

**Upgrades** go by the level in the chain. A release reads its own level and the one before. It writes, sends and derives only
what the site's level allows, so two releases can share a site.

**[Hubs](../../docs/hubs.md)** each hold the same set of readings, and report for hidden *groups* of neighbouring devices. The nodes take a group for a gateway, and either twin's
report, so nothing fails over. Only screening takes each device by itself. See `hub/core.py` and `core/sensors/grouping.py`.

**Outages** need no vote. Each live block records its cell's silent gateways, and readers group the records of all cells.

**Derived kinds** are rows that the publisher adds to each block; the estimator never sees them. **Daily rules** go by hourly averages that live
blocks carry, so they outlast a recut. A partner's **mean** over several windows is a record in the block of the last one.

| `outages` | [Outages](../../docs/outages.md): their record in each block, their grouping, and the order of repair |
| `places` | [Estimates for spots](../../docs/places.md) that have no sensor, from one block alone |

`make lint test` runs ruff, mypy and the tests. `.ci/run` first installs the programs, such as Spin, Mosquitto, RabbitMQ and two
browsers, without which some tests are skipped. `tests/formats` checks that the files of each release still open. `tests/chaos/test_rolls.py` takes the level before from Git history.
[The simulation](../../docs/simulation.md) replays any failure from its seed.
With 12 cores or more, `.ci/run` runs the tests marked `loaded` before all others, as they fail if their nodes are starved.
`pytest -m "not live"` leaves out the tests that run in real time. Those can build on `vicinal.live.harness.LiveCity`.

The map is plain ES modules in `src/vicinal/web/static/`, with no build step, and starts at `app.js`. Its routes under
`/map/` may change with any release. It includes unchanged copies of Leaflet 1.9.4 (BSD 2-Clause) and uPlot 1.6.32
(MIT).

## The mechanisms in brief

**Time.** Nodes go by the median of their [clocks](../../docs/clocks.md). These can be wrong together, so a starting node publishes only
once something else confirms its time. A gateway never adopts the nodes' time, and withholds what it cannot date.

**Configurations** form a chain. The registrars choose each entry by Paxos, and each block names the configuration that it
was built under. So an edit needs no pause in publishing, and history keeps the sensor list of its time.

**Replacing a node** needs no key, since the operator has already signed the pool of nodes. The heir copies the history in the
background, and the replaced node erases its copy only once three others have all of it.

**The archive** is uploaded by one replica. Each replica drops its own blocks only once it has matched the stored copies to them.

**Upgrades** go by the level in the chain. A release reads its own level and the one before, and writes only
what the site's level allows, so two releases can share a site.

**[Hubs](../../docs/hubs.md)** each hold the same readings, and report for groups of neighbouring devices. The nodes take either twin's
report, so nothing fails over.

A cell's reports of one window go through all that together, as a **pack**.

## The packages, one by one

| Package | Job |
|---|---|
| `native` | The optional C extension. Each function has a twin in Python, which `VICINAL_NO_EXTENSIONS=1` selects. See `call.h` |
| `core`, `aio`, `rpc` | Windows, kinds and reports; async helpers; calls to peers and child processes |
| `recording`, `synth` | Recorded and synthetic cities |
| `site` | Settings, plans and credentials |
| `gateway`, `hub` | Readings in, durable reports out: on a pole, or on twin servers for a country |
| `estimator` | [Estimates](../../docs/estimator.md) for silent sensors |
| `results`, `screening`, `alerts` | Blocks and their encoding; suspect sensors; verdicts and delivery |
| `outages`, `places` | [Outages](../../docs/outages.md); [estimates for spots](../../docs/places.md) that have no sensor |
| `publisher` | Builds and revises blocks |
| `replication` | The protocol, with no I/O |
| `storage` | A replica's SQLite files |
| `archive` | [History](../../docs/archive.md) in a folder or S3: its files, eviction and SQL |
| `schema`, `api`, `web`, `client` | Shared types, HTTP reads, the map and the Python client |
| `report` | [A period's figures](../../docs/reports.md), as CSV files and a page |
| `quality` | [Silent and drifting devices, and their correction](../../docs/devices.md) |
| `opendata` | [Static files and a public page](../../docs/open-data.md), from any `Hours` |
| `validated` | [Amended hours](../../docs/desk.md#validated-hours), their files and their readers |
| `node`, `admin` | A node's processes and sockets; the operator's side of `apply` |
| `logbook`, `desk` | [Staff's log](../../docs/desk.md) in a store; the desk's routes, and the clerk |
| `replay`, `live` | Whole cities on a virtual clock, and in real time |
| `testing` | The bench and `vicinal chaos` |
| `cli` | The commands |

## When estimates are left out

Estimates that would come over 9 s after a
  window's close (12 s after a storm of reconnections) are published as unknown, with the reason `overloaded`.
