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
since this machine's kernel has no `netem`. `tests/chaos/test_ledger_judge.py` shows that the judge names what spoiled records break.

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
| `failures`, 4 | 9ec00e8b | **Failed,** by the same two faults of the rig. Beside three other runs and the test suite, its senders also fell 85 s behind. 23 of 50 windows then reached its readers late, and bounds held 84% of a truth that was not sent in time |
| `upgrade`, 2 | 6f6ecc8d | **Failed: one version had two values** after the second restore, in 6,636 rows, and 83 went back. See find 3 |
| `failures`, 4 | 5d3b6e4b | Passed, with 83 faults and 21 edits, also under the judge's stricter checks |
| `upgrade`, 2 | 8c85b0e4 | Passed. `apply` refused once for want of the floor, so the run met the fix |

## The final runs

Both were of be1baf42 with fresh seeds, side by side, **and both failed.** The machine was not idle: other checks shared their cores, and the load on its 32 was 75 to 145.

| | `failures`, 7401 | `upgrade`, 7402 |
|---|---|---|
| Faults, edits | 85, 17 | 34, 16 |
| Wait: median, worst | 1.0 s, 5.5 s | 0.6 s, 4.5 s |
| Bounds held | 9,928 of 9,967 | 2,965 of 2,970 |
| Live sensors that were first estimated | 0 of 26,253 | 0 of 8,924 |
| **Results that lacked a confirmed reading at the audit** | **36 of 324,471** | **207 of 27,318,** of which 141 should have been exact |
| **Results that SQL lacked, or had in an older version** | **1,538 of 9,499** | **60 of 1,215** |
| Every other check | Held | Held, both restores included |

Every case that was looked at is late data for hours ago, which the archive evicts, and is a delay. In `failures`, a reading that was confirmed at 10:21:00 counted at 10:25:04, two minutes after the last fault, and the second audit
lacked none. In `upgrade`, the two that were followed counted after about three minutes. The audit allows a minute after the last fault. The guarantees give late data no deadline, but the archive's page says "at once".
The archiver brings such hours back at the lowest priority, so crowded cores were the first guess. To test that, both seeds were started again with the whole rig's priority raised.
**`upgrade` failed again:** SQL had caught up, but 33 results lacked a reading. The one that was followed came while a replica was being restored, and counted 110 s later. **`failures` failed again too:** every reading counted, but SQL was behind in 329 of 9,756 results. Each slow reading that was followed came while a replica was restored or full.

Later runs of both seeds traced the delays to [the archiver's queue](../archive-delays.md), and not to those faults.

## Finds

1. **A new site on bundles stopped when its first caller was a hub,** and waited for `vicinal apply`. Nodes took the hub's schedule for a sign that the site had run before. Mended by 2608e8ac.
2. **A keyed post counted twice** if two nodes restarted in turn while the hubs were cut apart. Mended by 2608e8ac. It still does if those nodes lose their disks, which is a known issue.
3. **`apply` exited 0 after a restore without the edit that raises versions,** if a replica had yet to start or the nodes took over 20 s. A second loss then used those versions again. It now fails until the folder has
   that edit, or says so if it has made a change. The tester wrote this fix (681d897c, 2a05e1b0). The author of the floors read the first commit, and the second closes the two gaps that they named, with no test of its own.
4. A hub that restarts out of the nodes' reach answers 422 for a new device that its twin takes. That breaks no promise, and is not mended.

## Tried by hand, once each, and sound

- **Edits by row** (5d3b6e4b): 47 random edits from two folders, with several kinds to an id, labels, gains, periods, mutes, recuts and wiped nodes. The lists of both folders, an old copy and every node, and 140 exported windows, agreed with a model.
- **`publish`** (710f1f41, 5d3b6e4b): its Parquet agreed with the API's hours after late data, edits, the hour of two recuts, a retraction and a restore of all nodes, and with a folder written afresh. S3, the page and a kill were not tried.
- **The desk** (9ec00e8b): 65 requests each took effect once, while the clerk was killed 38 times, the desk 16 and nodes 10, and the store was paused 13 times. Amendments, forms and a real provider were not tried.
- **Datagrams** (710f1f41): nodes bound to all addresses of IPv4 and of IPv6 took them, and 34,000 malformed ones on each site cost no window.

Twelve gateways do not reach the code that only large sites use, so these rigs say nothing of a national failover.

## Changes to the checks after a failure

1. The feed and SQL had to have each result's newest version. The manual says that the raise after a restore is no revision, so an earlier version with the same value now passes.
2. `observed` was taken for a count. Where retries put more readings in a window than it has periods, it is not, and the mean must now fit a set that has every confirmed reading.
3. Senders repeated undated posts that had been refused. Such a repeat rightly counts at its own arrival. Only confirmed posts are now repeated.
4. With nine possible readings, a wrong set could fit a mean by chance. The tolerance went from 2e-6 to 3e-7, and a reading counts twice only if every fitting set of two windows has it.
5. A listed sensor's reading could never get 422. A gateway that was down during an edit refuses it by name until it hears the nodes, which the guarantees allow. Dated readings are now sent again for 55 s, and must be taken. An undated one may stay refused.

A second reader accepted all five, and named five holes, which 90c5fd85 closed before the final runs. A record that is judged again can no longer pass with nothing checked, nor one with over 2% of its results unjudged.
A hub's partial mean must fit its readings, an older version passes only after a raise of 1,000,000, and tests show a post that counts twice or never.
