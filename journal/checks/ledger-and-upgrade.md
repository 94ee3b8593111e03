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

