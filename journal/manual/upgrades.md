# Details behind docs/upgrades.md

These passages give the mechanisms, rare cases and measurements that [the page](../../docs/upgrades.md) leaves out.

## Restart a node

200 means that each of the node's cells, and the vote on changes, keeps a caught-up majority without it, even if it
returns on an empty disk. Otherwise the answer is 503, with the reason. The probe reserves nothing, so two nodes can both
answer 200, and stopping both is not safe. A node that has just started answers 503 until it serves again, and a site's only
node always does.

On SIGTERM or SIGINT a node does the following, usually in a second or two and always within 30 s. A second signal stops it
at once, which counts as a crash.

1. It closes the readers' port, and gives the reads in progress 12 s. Subscribers must go to another node.
2. It finishes the window that is being published, and then leaves publishing and its gateways to its peers.
3. It finishes the alerts that it is sending, and tells its peers what the webhooks have accepted.
4. It takes a token from one peer of each cell, by which it can later show that its disk is the one that it stopped with.

## With another node down

`/safe-to-stop` answers 503 on the peers of a node that is down, since their cells would stop publishing. If you restart
one all the same, cleanly and while its other peer keeps running, its token keeps older results readable and open to late
data. You can then restart that peer too.

The windows that close between the stop and 5 s after the start form a **gap**, which lasts until the third replica is back,
or you give it up with [`vicinal apply --lost`](../../docs/healing.md#limits). A read that includes the gap,
such as of its hour or day, gets 503. But a history or `vicinal export` with no start goes around the gap, and names it, as `vicinal status` does. After a crash, or on an old
or empty disk, there is no token, and the gap takes in all older results.

A spare that replaces the dead node meanwhile takes new windows and copies the history, but cannot close the gap. So let a replacement
finish first, if you can.

## Upgrade

A site has a **level**: one set of stored formats and messages between nodes. A release runs at its own level and at
earlier ones, so two releases can share a site. Until you finish an upgrade, the new release writes only what the old one
reads, and refuses the features that need more.

1. Read the [changelog](../../CHANGELOG.md), and install the new release beside your site folder.
2. Run `vicinal upgrade site`. It shows each node's release, and which to stop next.
3. Install the new release on that node, and restart it. Go back to step 2.
4. When you trust the new release, run `vicinal upgrade site --finish`. It needs every node to answer. Like any edit, it applies to new windows only after a change that is scheduled.

Upgrade hubs one at a time, as `vicinal upgrade site` says. Gateways and readers can be upgraded at your own pace. An upgraded gateway can go back to the release before until step 4, if you take any new settings out of
its `inputs.toml`. Once it hears of that step, earlier releases refuse its folder. 0.4.0.dev2 then says that `lock` is a directory, which you must leave in place.

## What a rolling restart costs

`python -m benchmarks.recovery.rolls --minutes 4` upgrades six nodes from the level before, takes one back and forward, rolls them onto empty
disks, and rolls them again. Gateways keep falling silent meanwhile. Three runs with 400 gateways, each on ten cores, had 60 restarts:

| | Result |
|---|---|
| From a node's start until it is safe to stop again | 6.3 s at most |
| Slowest window | 4.9 s. Nine of 72 took over 3 s, and each run's median was 1.6 to 1.7 s |
| Acknowledged reports lost; reads that failed on two nodes; late alerts | None, in 35,000 reads |
| Webhook messages that came twice, under one key | None of 1,145 |

## A rolling restart, measured

In 60 restarts of six nodes with 400 gateways on ten cores (three runs of `python -m benchmarks.recovery.rolls --minutes 4`), no acknowledged
report was lost and no alert was late. The slowest window took 4.9 s, and a node was safe to stop again within 6.3 s of its start.
