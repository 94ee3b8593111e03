# Details behind docs/maintenance.md

These passages give the mechanisms, rare cases and measurements that [the page](../../docs/maintenance.md) leaves out.

## Starting

A node stores, votes and serves only once it is sure that it has missed no [change](../../docs/changes.md). It asks a majority of the
[registrars](../../docs/changes.md#registrars), which may include itself, or else all three nodes of each of its own cells. Until then it
answers 503, and `vicinal status` says what it waits for.

| At a start | What happens |
|---|---|
| A new site | Any majority of the registrars begin, with no command |
| A one-node site on a bundle | It waits 4 s, and for a gateway. On an empty or restored disk, or if a gateway knows of a change that it lacks, it waits for `vicinal apply` |

Gateways keep your signature of the newest change. Without it, as from earlier releases, a node that kept its disk needs the word of two, unless the site has only one.

Empty disks with bundles from before the site's first change look like a new site, until a gateway that has reported
before calls. So renew the bundles after your first change. Nodes that run in your own folder, with `ca.key`, always have
every change, and never wait for `apply`.

## Back up and restore

`--link-to` shares unchanged files by hard links, and either backup can be deleted later. A backup covers every cell on
one node's disk. It may be restored on that node, whichever cells have moved since, on a node that shares a cell with it, or on a
spare. If it is damaged, `restore` saves all that is sound and names the rest.

## Damaged and full disks

Every stored row has a checksum, which is checked when it is read and by a background scrub, which covers an
hour of one cell each minute. A damaged file is moved to
`damaged/`, and its contents are fetched again from a peer. `vicinal status` lists the damage until you delete that
folder. Replace a disk on which damage keeps appearing. If a node's log names a damaged plan in its bundle, install a
fresh bundle. Files of another site are set aside whole, as are files of release 0.1 that you copy in after the upgrade.

A node whose disk [is full](../../docs/monitoring.md#causes) refuses writes, and
its peers carry on. It resumes by itself when there is room. If two replicas are full, publishing stops and gateways
keep their reports. If other programs take the very last space, the node still starts and answers from its peers, but
cannot open its own files until you free some. Nothing is deleted unless you set `retention_days` or `window_days`, and a
deleted window is never published again.

## Over the years

No certificate or token expires by date, except a `reader_certificate` of your own. These grow:

| What | By | Limit |
|---|---|---|
| History | See [sizing](../../docs/performance.md#sizing) | `retention_days`, or an [archive](../../docs/archive.md) with `hot_days` |
| Changes | 1.5 KB in each process and a few KB on disk for each, and any sensor list that it replaces | None |
| `alerts/deliveries-DAY.jsonl` | A line for each message to a receiver | You may delete old days |
| The log, on standard error | A line for each change, start or fault | Your service manager's |

After a start, memory rises until the caches of reads are full, which can add about 450 MiB.
[The journal](../../journal/endurance.md) has a live hour and five years of changes.

## A node's files

| In the data folder | Holds |
|---|---|
| `stamp`, `lock`, `timeline`, `probe` | Which site and node own the folder, when the site has run, and a test of the disk |
| `cells/CELL/hot.db` | Reports and votes that are not yet in a published window |
| `cells/CELL/history/N.db` | The results of 360 windows |
| `cells/CELL/stubs.db`, `cells/CELL/summaries/` | Where the archive has each evicted span, and the districts' results of those that late data can still reach |
| `cells/CELL/index.db`, `cells/CELL/estimator.bin` | An index and the learned model. Both are rebuilt if lost |
| `cells/CELL/blank` | Since when a replica has yet to catch up after an empty or restored disk |
| `cells/CELL/reviewed-spans.json` | Which past hours have been checked for corrections of alerts, in this cell and in those that it replaced. The blocks carry that too, and any other hour is checked again |
| `cells/CELL/damaged/`, `cells/CELL/retracted/` | Damaged files, each with a `reason.txt`, and windows published under wrong clocks. You may delete them, the latter once you are sure of the time |
| `cells/CELL/peers` | The newest window that each peer was seen to hold, by which a copied disk is found |
| `erasing/` | Cells that have moved to other nodes, while they are erased |
| `cells/CELL/token` | From the last [clean stop](../../docs/upgrades.md#with-another-node-down) |
| `deleted` | How far retention has deleted |
| `shares` | The archive's folders that the node has seen mounted |
| `unconfirmed`, `written-off` | Marks an empty or restored disk until the node is sure that it lacks no change, and what `--accept-loss` gave up under release 0.4.0.dev1 |
| `outages`, `restored` | What gateways must send again |
| `site/` | Changes and credentials that arrived after the bundle was made |
| `hourly/` | A cache of hours and days, and of [the newest spans by sensor](../../docs/archive.md#sizes-and-times), which you may delete |
| `alerts/` | What was sent to receivers, the last valid `alerts.toml`, and the corrections of dropped districts. Backups keep only those corrections |
| `stoppages.json` | The `dark` alerts of stopped cells. A backup has them too |
| `retracted-alerts-*.msgpack` | The alerts and outages of [retracted](../../docs/clocks.md#retractions) windows, which are needed for a day |
| `webhook-ID.json`, `receipts/` | What each webhook has accepted, and on a restored node what it had accepted at the time of the backup |
