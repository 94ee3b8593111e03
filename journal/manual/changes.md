# Details behind docs/changes.md

These passages give the mechanisms, rare cases and measurements that [the page](../../docs/changes.md) leaves out.

## Changing a running site

A change is in force once `apply` exits 0, from the window that it prints. Once a write quorum has it, one lost disk cannot hide it from
[a starting node](../../docs/maintenance.md#starting), and until then `status` warns. Nodes refuse a change that they could not use, even if it is signed.

A **recut** makes a new **plan** of cells. It happens when you change the cell size, move a sensor to
another cell, change a list in which one id has sensors in two cells, or grow a cell by a fifth. `--recut` asks for one,
and does nothing if the last change was the same recut. A recut needs every node that holds a cell, and applies 60 s ahead.
`--in-seconds` changes either delay. Changes apply in the order in which you make them, so one that is scheduled far
ahead holds up all later ones, though not mutes. One that [wrong clocks](../../docs/clocks.md) dated holds up none.

## Hubs

`vicinal apply site --add-hub HOST:PORT` adds a hub, also to a site that has none, and `--retire-hub NAME` shuts one out for good. Retire a running hub only once its `/safe-to-stop` passes.
Then renew every hub's bundle, and restart them one by one. Hubs learn of edits from the nodes.

## Sensors and gateways

- **Add** a sensor by adding its row. Its gateway learns of it from the nodes. A new gateway needs its
  [bundle](../../docs/deploy.md#install).
- **Move** one by changing its position, gateway or district. It keeps its history. Until you revoke its former gateway's token, that gateway's readings of it count in windows that the new one has not heard whole, and can widen the bounds of the rest.
  If a move renames or empties a district
  that a rule names, change the rule in `alerts.toml` too, or `apply` refuses the list.
- **Calibrate** one with the columns `gain`, `offset` and, optionally, `calibrated_from`. New windows then publish
  `gain × reading + offset`. Decibels take only an offset. A heading that may mean something else, such as `Gain` or
  `since`, is refused: write `calibration_gain`, or rename it. `vicinal export --raw` gives the values as they were read.
  A date in the past rewrites no published window, and `apply` says so. Until a new date
  comes, the calibration in force goes on. One that has not begun is dropped with its row. A calibrated
  sensor's range moves with it.
- **Swap** a sensor's device by giving the date in the column `swapped_at`. Estimates then forget the old device's level,
  and the sensor is unknown while silent until the new one has been heard.

## Rules and settings

`apply` takes the rules from `alerts.toml` and the [shared settings](../../docs/deploy.md#settings) from `site.toml`. Until the
first `apply`, nodes use those files as they were at the first start. A node whose files differ takes up what most
registrars have. If no two agree, they publish nothing until you run `apply`. `vicinal status` tells you of either, and
of an edit to a node's files that has had no effect. Gateways learn ranges and `lateness_days` from the nodes; those of
0.2.0 and earlier need a new bundle for `lateness_days`.

A scheduled change keeps less history only from its date, and more at once. A shorter `retention_days` or `window_days`
needs an `apply` that changes no sensors or nodes.

## Several copies of the folder

`apply` changes only the rules and settings that you have edited in this copy since its last `apply`. It names those that another
copy has changed, and leaves them. If both have changed the same one, it refuses.

It also refuses a list of sensors, places or boundaries that would undo or overwrite another copy's change. Make your edit in
the list from `vicinal sensors`, or in the other copy's file. A copy can take back what it has itself applied. To take back other edits of sensors,
let `vicinal sensors` write a file that does not exist yet, and edit that.

## Registrars

The **registrars** are the nodes that decide each change. They are the first cell's three replicas, unless the site has
spares, or zones that allow six. Then there are up to six, with at most two in a zone. The nodes choose them anew as nodes
come and go, and `vicinal apply --dry-run` names them.

## If something fails

- If a node is lost just as an edit is made, `apply` fails and names it. Start or replace that node, and run `apply`
  again. Until then it keeps failing, and nodes that lack the edit may publish without it.
- A window keeps the sensors and calibrations that it was first published under. If an edit is held up, `apply` prints
  the first window that is sure to have it. An added sensor's readings for earlier ones are refused, so its gateway
  keeps them, and `status` names the sensor for ten minutes.
- A node that was down fetches the change from its peers, and `apply` brings it to any that it can reach.
  If every node has lost it, as after a restore, `apply` sends it from your folder, so use the newest copy.
- `apply` refuses a folder that lacks a change which only gateways still know of. `mute` refuses it only while the nodes
  are waiting for that change. If there was no such change, revoke the gateway that it names. If no copy has it,
  `vicinal apply site --accept-loss` writes it off, and gateways go back to the sensors and nodes that the site has,
  including those that return later. Then make that change again. If the write-off needs a node that is down, the command names it and gives up nothing. A gateway that knows none of those nodes needs a new bundle, with its `plan.json` deleted.
- What gateways confirmed under a lost list counts for the sensors that they have without it. The others' readings go to each gateway's
  [`uncounted.csv`](../../docs/gateway.md#the-spool), where a window's mean stands for any that have left its disk.

## What an edit stores

An edit never stops publishing, and from level 4 stores only the rows that it changes, up to 2,000 or 5% of the list.
