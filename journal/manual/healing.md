# Details behind docs/healing.md

These passages give the mechanisms, rare cases and measurements that [the page](../../docs/healing.md) leaves out.

## Spares, and adding or retiring nodes

A cell's replica can **move** to another node while the cell goes on publishing. The new node, its **heir**, votes on new
windows within seconds, and copies the history between windows. Nothing restarts, and gateways learn the new addresses from
their receipts.

## Automatic replacement

A **spare** runs and answers reads, but holds no cells. When a node has been silent, or [unable to write](../../docs/monitoring.md#causes), for `--replace-after` seconds, 300 by
default and 10 at the least, a spare of its [zone](../../docs/deploy.md#zones) takes over all its cells. That needs no command, and no
`ca.key`. Three nodes and one spare are the smallest site that heals. With zones, keep a spare in each.
A spare that cannot write is passed over, and one with a slow or nearly full disk comes last. If the heir fails too, another takes over.

Neither counts while it strikes all the nodes of a zone, or over a third of those that hold cells. That is more
likely a fault of the network, the power or shared storage.

A replaced node that returns, on any disk, becomes a spare. It erases its copy of a cell only once three other nodes have
all of it. If it will not return, retire it: `vicinal status` is unhealthy while any node is down.

If the heir or a survivor restarts, the copy goes on from where it was. If a survivor dies while a running node gives up its
replica, that node stands in for it: the cell goes on publishing, and its history is readable once it is copied.

| Copying history | Speed | Script in `benchmarks/recovery/` |
|---|---|---|
| Between idle nodes on one quiet machine | 89 to 99 MB/s | Three runs of `copy_speed.py --windows 25000` |
| Under load, with all on four shared cores | About 45 MB/s. Live windows waited at most 1.8 s | `catch_up.py --replace --gateways 80 --days 4 --minutes 2`, once with `--kill heir` and once with `--kill survivor` |

## Adding and retiring

A retired node may be running or dead. Its cells go to the added nodes, or else to a spare of its zone, or else to the
others. `apply` follows the moves for 45 s, and the nodes finish longer ones by themselves. Keep a retired node running until
`vicinal status` no longer lists it, and then [revoke](../../docs/deploy.md#credentials) its credentials.

A gateway learns of new nodes from its old ones. If it is out of touch while they are all retired, `apply` names it. Renew
its bundle. Run the command again before you switch off the last of them, to see whether any has been missed since.

## Watching it

`vicinal status` counts the cells with under three replicas that are running and caught up, and shows how far each heir has
got. `--json` gives that count as `under_replicated`, and `GET /v1/cells` lists each cell's present `replicas`. The shipped
[Prometheus rules](../../docs/monitoring.md#prometheus) warn when a cell has lacked a replica for ten minutes.

## Two replicas lost for good

`--dry-run` says what that would do. It leaves a site in two zones only to start a cell that has stopped. Spares of their zones take the lost nodes' places. Give `--add-node`, with a new address, for each that has none, and then
install and start it. The cell publishes again once both heirs run. If the lost nodes took the
[registrars'](../../docs/changes.md#registrars) quorum with them, every other node must answer the command.

- **The raise alone is no revision.** The feed sends a window again, and the archive rewrites it, only where something changes. So a
  subscriber or an SQL query may have version 1 of a result that a read gives as 1,000,001, with the same value. A window whose revision
  was lost is sent again.

## Limits

- **If another replica restarted after the node died,** the dead node may hold the only copy of something. Its heir then
  takes new windows, but older ones stay unreadable, as `status` says. After a [clean stop](../../docs/upgrades.md#with-another-node-down), only
  those of the restart's gap do. Start the dead node again. If its disk is gone and the other two
  kept theirs, `vicinal apply site --lost n1` goes on without it, and loses nothing. With only three registrars,
  every other node must answer that command.
- **On four nodes,** a replaced one stays a [registrar](../../docs/changes.md#registrars) for an hour, or until you retire it or ask whether another is
  [safe to stop](../../docs/upgrades.md). Meanwhile a change, or a node's start, needs three of the four. After that
  [the quorums of three](../../docs/changes.md#registrars) apply, and if one of those dies before a spare runs again, you must retire it yourself.

## The speed of a copy

History is copied at about 45 MB/s under load on four shared cores (`benchmarks/recovery/catch_up.py --replace --gateways 80 --days 4 --minutes 2`).
