# The promises and the upgrades, checked from outside

By a model tester who did not write the code, with `verification/blackbox`. Of `vicinal chaos` it uses only the proxies and the MinIO wrapper.

Every reading is a known function of its gateway and window. Some gateways are real processes. The others are played over HTTP, and forget
each report once it is acknowledged, so that nothing can mend a loss. They bring an hour's backlog, and a few send late and twice. One gateway
loses readings, and 7.5% are dead for a minute in every three. Every node is read, a subscriber resumes across nodes, and a webhook listens.
All of it is recorded, and checked afterwards. `tests/chaos/test_blackbox.py` shows that spoiled records fail.

## The final runs

All were at dca63f04, once each, with the stricter checker. The upgrades follow the changelog's steps, but install no systemd unit or Prometheus
rules, and upgrade only one gateway.

| Run | Result |
|---|---|
| Faults, seed 4, 80 gateways, an archive, six cores | Passed, with 27 faults, 1,673,982 rows and 22,635 acknowledged reports. The longest wait with a majority was 3.7 s, and coverage 98.9% |
| 0.3.3, three cores | Passed |
| 0.2.0, three cores | **Failed:** one of five all-clears was missing, a minute before the upgrade. Every other check passed |
| 0.1.0, three cores | Passed |

No upgrade lost a report, and each one's backups gave back all 49,104 results.

In the failure, all nodes still ran 0.2.0, which kept an alert `clearing` through eight calm windows. Its manual says that all-clears wait up to 30 windows
after missed ones, which 0.3.0 changed. That is the likely cause, since the alert's warning was dated in the backlog's hour. After the upgrade, the
warning was sent, the opening came again under the new form of key, and the alert cleared 20 s later.

A one-off script held the record of faults to promises that `checks.py` leaves out:

| Promise | Result |
|---|---|
| Bounds hold for sums, in other views, and at 80% | At least 97.9% at 95%, and 94.1% of 357 averages at 80% |
| `first` is version 1; all nodes agree in the end | 8,397 and 5,688 results |
| An unknown result and a 503 give their reasons | 793,416 versions and 2,095 refusals |
| The newest window is not stale | 9,449 reads with a majority |
| An unharmed node answers while there is a majority | All but one of 21,915 reads. That one was under way when the script stopped MinIO at its end |
| A history leaves out no row | 26 of 6,463 had holes, none at a window that had been read before. Twenty lacked missed windows that were not yet filled in. Six were of the backlog's hour, from the time when its substation was out |
| Warnings and openings come in time, and in order | 100, of which 30 followed a lost majority |
| Corrections are true; each alert ends; no all-clear while a district is unavailable | 24, 87 and 58 |
| Every spell is told | 75 of 76. In the other, the alert of the spell before was still open |
| An outage names silent gateways | All 19, counting those that held reports back, and 11 gateways that the script cut off by accident |
| An outage's message comes once, unless a node dies just after sending it | **Not as worded.** Seven came again under their keys: three after a kill, and four after a pause of two nodes |

Those 11 gateways had learned their cells' heirs from one node's receipts, at the addresses of that node's proxies. Cutting it off also cut them off for 40 s.
All their readings counted in the end.

## The promises

**At 1bb27f2d no check failed.** The run had 160 gateways, 8,000 sensors and 160 places in 12 cells, on six nodes and three spares in three zones,
all on nine cores. The past hour was evicted to MinIO. In 15 minutes, 34 faults struck a node, a zone, two replicas or all nodes. They
were killed, stopped, paused, cut off, wiped, restored and replaced, once at a recut. The site healed after each.

| Promise | Source | Checked |
|---|---|---|
| Every window of every sensor is readable within 15 s | Brief | 59 windows with a majority. The longest wait was 6.6 s |
| Each result is exact, partial with a bound, or unknown | Brief | 1,790,693 versions |
| Bounds hold the requested share, minus 2 points | Brief | 99.8% of 40,266 estimates, at 95% |
| No acknowledged report is lost | Brief | 11,936 reports whole, and 46,620 of the backlog by one sensor each |
| Late data replaces estimates under a higher version | Brief | Those, and 2,784 other windows of gateways. 41,318 results were revised |
| Nothing counts twice; an exact result is the truth | Brief | 1,634,232 exact results, and 660 exact hours |
| No version goes back, and each has one value | Brief, guarantees | 3,129,358 rows of windows, hours, places and views |
| The newest window never goes back | Guarantees | 169,224 rows |
| A node answers, or refuses with 503; it leaves out no row | Guarantees | 39,673 reads; 104 whole windows |
| Publishing resumes within 30 s of a majority's return | Guarantees | 33 windows. This is stricter: it times every missed window, from the processes' start |
| The feed brings every result's last version, on any node | API | 6,624 results of districts |
| An alert comes within 15 s, and ends when its hazard has | Guarantees | 63 spells and 21 calms that were exact at once |
| No alert or all-clear is false; a key names one message | Alerts | 207 and 638 messages |
| An alert's version has one value, and goes back only if `unconfirmed` | Guarantees | 44,540 records. Of 246 unconfirmed ones, all were in `unavailable` districts, and 18 were out of date |
| No alert that was told vanishes from the list | Alerts | 102 alerts on each node. A slip had skipped this check, so all four records of this commit were judged again |
| An outage's start and end are told | Outages | One outage, since the others overlapped a lost majority or the end |

The manual also promises things that this run does not check: behaviour under wrong clocks, damaged or full disks, power cuts, a failing store,
faulty sensors and unseen events; `unknown` for too few neighbours; warnings, corrections, CAP and Alertmanager; the bounds of places and hours;
credentials; and the size of 800 gateways. Faults did not overlap, and gateways were never cut off from the nodes' own ports.

## The upgrades

Each old release made and ran a site of four nodes, four cells and 24 gateways, with TLS. The changelog's steps then took it through
`vicinal upgrade --finish`, with its gateways still old. An old gateway and an upgraded one then delivered reports from before the upgrade. One node was
restored from the old backup, and at last all were, with no gateway running. The same checks apply.

**At 1bb27f2d, 0.1.0, 0.2.0 and 0.3.3 all passed.** Each had over 316,000 rows and 2,300 acknowledged reports, and its backups gave back all 49,104 results that had been read.

## The stricter checker

Since [4f56df72](changed-tests.md#three-weak-checks), a run passes only if each promise in `checks.py` had a case. Spells at a run's ends are judged too, and
faults go on until one outage has had a majority throughout. Three promises have new checks: late data raises an estimate's version, a partial answer
names what it leaves out, and a version has one likely range, within its bound. An alert that is due while there is no majority is still not timed.

| Run | Commit | Result |
|---|---|---|
| The record of 34 faults above, judged again | 1bb27f2d | Nothing broke, in 69 spells and 1,031 partial answers. It is incomplete, since it asked for no likely range |
| 0.3.3, 16 gateways, three cores | 0f257494 | The old checker passed it without judging any alert's end. The new one judges four, and passes the same record |
| Faults, seed 3, 36 gateways, an archive, three cores | 28480916 | Passed, with 12 faults. The longest wait was 3.9 s, and coverage 99.3% |

## Earlier runs

All were on three cores.

| Run | Commit | Result |
|---|---|---|
| 0.3.3 | 9208892d | **Failed:** missed windows took 39 s. Three sites shared the cores, and the source was not compiled |
| 0.1.0 | 9208892d | **Stopped:** the script asked for a route that 0.1.0 lacks |
| 0.1.0, 0.2.0 | b8e01009 | **Failed** by the checker, which missed an alert that cleared within its deadline. The same records pass once that is mended |
| 0.3.3 | 0abfcf81 | Passed, compiled and on less busy cores |
| 0.1.0 | 5a131a9c | **Failed:** windows took up to 62 s, and two alerts were late, beside three other sites. Nothing was lost |
| Faults, seed 1, 48 gateways | 9cf2e3df | **Failed:** while a cell had no majority, cleared alerts were listed as open, or under lower versions, 33 times. Nodes now keep those records recent and mark them. **The promise and the check were then narrowed** to leave out marked ones |
| Faults, seed 2, 120 gateways | ae4f7b1a | **Failed:** 18 more of those; a false "data may be lost" after a wipe and two replacements; and no recovery from a blackout. The last was the proxies, which starved among the clients' threads: in a repeat they took over 8 s, and 0.3 s in their own process |
| The same | 273f90bb | **Failed:** after a blackout, missed windows took 40 s, though the first new one took 28 s. Nine nodes were starting on three cores. The false loss came again, and 35aea95e fixed it |
| The same, its first seven faults | 2861581b | Passed, but did not reach the second replacement. A direct repeat of that story at d58005fb reported no loss |

Deadlines after a restart of all nodes were thus missed on crowded cores, and met on nine. The product was not changed for that.

## Features, tried by the manual

On several cells, mostly with a node down.

| What | Commit | Result |
|---|---|---|
| Places' alerts, points and outages' messages, through a replacement, lost zones and two recuts | b8e01009 | An outage that ended at a recut was dated 40 s late. Fixed by its author, with a test |
| A backlog into evicted hours, a replacement, an old backup and a `rebuild` | 2e7d7f9c | No result's version went back. The rebuild lost six reports that only the lost nodes had, as the manual allows. Subscribers are not sent the raised versions of unchanged windows |
| A stopped cell's `dark`; clean restarts with a node dead | b51db4e5 | As documented: the gap's two windows waited for the third node. The lower versions of alerts showed here too |
| Outages and alerts of an evicted hour | 1bb27f2d | The same on every node as before, also on an emptied one with a peer dead |
| `vicinal report` | f619ee63 | 1,080 figures equal pandas's, and their ranges hold the truth. It overwrote a user's `sensors.csv`. Fixed, and tried again |
| Heat plans | f619ee63, 9cf2e3df | Right, and bad rules got clear messages |
| Partners' sensors | 9cf2e3df, 01fe8945 | Values were right. Bundles had other gateways' sources, `role=reference` was ignored, and a new gateway raised false notices. Fixed by their author |
| Points on 12 cells | 5a131a9c | Equal to places, with the first replica paused or dead too |
| 688 sound and unsound reports, from eight gateways at once | dd2ea387 | The same outcomes and rows as at 2e7d7f9c, before ingest worked on arrays |

`vicinal load` took 0.24 s a window for 90 sensors in three cells, at c8814c50. A year of ten-minute windows would take 3.5 hours.
