# The ledger under faults, and the upgrade to level 4

By a model tester who wrote none of the code under test. [promises.md](promises.md) lists the promises, and says which check covers each.
Both rigs are in `verification/ledger`, and drive any checkout that `make install` has prepared. They need root, `nft`, `curl`, `mosquitto` and `minio`.

```sh
python -m verification.ledger.failures CHECKOUT DIR --seed 1       # about 13 minutes
python -m verification.ledger.upgrade OLD CHECKOUT DIR --seed 1    # about 10 minutes; OLD is of ec1130d2
python -m verification.ledger.judge DIR/record.jsonl.gz            # judges a record again
```

## The rigs

**The site.** Three nodes and twelve gateways run on their own bundles, with two hubs, Mosquitto, and an archive in MinIO that evicts at once. Windows
last 6 s. 108 sensors on gateways and 400 devices on hubs read every 2 s, by HTTP and MQTT. Two fifths of the devices send no time, and their posts have keys.
Senders repeat 5% of their messages and hold back 3% for up to 40 s. Every 18 s, a period from hours ago comes too. Each reading has a value of its own, so a mean
tells which were counted. Every node has a reader that waits for each window, and one that browses history, windows and the newest results. A subscriber moves between nodes.

**`failures`** runs four lanes of faults side by side for seven minutes.

| Lane | Faults, of 1 to 24 s |
|---|---|
| Nodes | Killed, stopped, paused, cut from peers or from all, back on an empty, old or restored disk, a full disk, two killed or paused, all killed |
| Hubs | Killed, stopped, paused, back on an empty or old disk, cut from the twin, the broker or the nodes |
| Gateways | Killed, stopped, paused, cut off, back on an empty or old disk |
| Datagrams | Blocked, rejected, a third lost, answers lost, large ones lost |

Meanwhile the operator adds, moves, calibrates and retires sensors, by rows and by whole lists, moves them between gateways and hubs, recuts, and retracts. An audit then reads
every window from every node, and SQL. Last, all nodes are backed up, miss an edit, lose their disks and are restored, and a second audit follows.

**`upgrade`** makes the site with ec1130d2, edits and recuts it, and backs it up. Under edits and lost datagrams, nodes and some gateways are upgraded, one of each goes back, and the upgrade is finished.
Five gateways stay old. The site gains hubs, and meets 80 s of faults. One node is restored from the old backup, and an audit follows. Then all gateways and hubs stop, and
all nodes are restored twice: from new backups, and from the old ones. Each must give back all that readers had seen before it.

**What the judge excuses.** Deadlines are not checked from a fault of two nodes, a retraction or a restore until all nodes are safe to stop again, so the 30 s after a majority's return are not checked. Two gateways may
lose their disks, and what they had confirmed before that need not count, though no revision may lose a reading. An undated message may count in any window in which it was on its way, once. If over 13 readings
may be in one result, its mean is not judged. Hours, places, corrections and outages are not read. Disks of nodes are in memory, so nothing tests a sync. Datagrams are not repeated or reordered,
since this machine's kernel has no `netem`. `tests/chaos/test_ledger_judge.py` shows that the judge names 13 spoiled records.

## Runs

They shared five cores, two or three at a time. The rigs were written during the first ones, and every change that followed a failure is named.

| Rig, seed | Commit | Result |
|---|---|---|
| Both, 1 | 92e2bdfe | **Stopped:** the kernel lacks `netem`, so that fault was taken out |
| `failures`, 1, four minutes | 92e2bdfe | **Failed.** Keyed posts counted twice while the hubs were cut apart, a known issue that ffae1e4b mended. The judge was wrong twice (changes 1 and 2) |
| `upgrade`, 1 | 92e2bdfe | **Stopped:** senders retried stopped gateways until the rig starved its own readers. They now stop too |
| `failures`, 2 | f24c2f3c | **Failed,** by the same double count, in 23 versions. With changes 1 and 2, all else held |
| `upgrade`, 1 | 6476f906 | **Stopped:** `apply` rightly refused a whole list that took back an edit by row. The rig now gives `--overrule` |
| `upgrade`, 1 | 71cf2454 | **Failed,** by the rig (change 3). All else held, both restores included |
| `failures`, 3 | d3de42da | **Failed,** by the rig (changes 4 and 5). All else held |
| `upgrade`, 2 | 9ec00e8b | **Stopped:** the rig could not fill a disk in one step while the node wrote, and its reader asked for a history that ended before it began |

## Changes to the checks after a failure

1. The feed and SQL had to have each result's newest version. The manual says that the raise after a restore is no revision, so an earlier version with the same value now passes.
2. `observed` was taken for a count. Where retries put more readings in a window than it has periods, it is not, and the mean must now fit a set that has every confirmed reading.
3. Senders repeated undated posts that had been refused. Such a repeat rightly counts at its own arrival. Only confirmed posts are now repeated.
4. With nine possible readings, a wrong set could fit a mean by chance. The tolerance went from 2e-6 to 3e-7, and a reading counts twice only if every fitting set of two windows has it.
5. A listed sensor's reading could never get 422. A gateway that was down during an edit refuses it by name until it hears the nodes, which the guarantees allow. Dated readings are now sent again for 55 s, and must be taken. An undated one may stay refused.
