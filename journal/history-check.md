# Checking histories of real processes

The central tier's protocol is our own. A model and a simulation share their author's assumptions, and see
neither the read service, the gateways nor SQLite. This check was written from the promises and the docs. Its
author did not read `replication`, `central`, `publisher`, `api` or `storage`, but did read the gateway. The last
round was run by a second checker, who wrote neither the system nor the judge, and read code to explain failures.
A third, who did not write the system either, added several cells, changes of nodes and restores. A fourth, who wrote
neither, repeated the check at full load after the last fixes. A fifth and a sixth, who did not write the system,
repeated it at `d58bbf1` and `baa81d7`. All of them, like the system's authors, were language models.

## What is promised

| Promise | Stated in | Checked |
|---|---|---|
| Every window of every sensor is published within 15 s, as exact, partial or unknown | README, guarantees | Yes, on every node that no fault touched. Districts are timed; sensors are in the same block, and are read next |
| Bounds hold the truth at their confidence | README | Yes, at 0.95, over all of a run's estimated averages |
| An acknowledged report is never lost, while at most one disk is | guarantees | Yes. `fsync` itself needs a real power loss |
| Success means that a majority has it, so two full disks acknowledge nothing | api, guarantees | Yes |
| Late data replaces estimates under a higher version, in hours too | guarantees, results | Yes |
| A version rises exactly when `observed` does, and exact never changes | results | Yes |
| One version has one value. Versions and "newest" never go back, on any node | guarantees, api | Yes |
| Exact equals the truth to about seven digits. Nothing counts twice | results | Yes, for `avg`, `sum` and `leq` |
| A node without a majority answers 503. A 404 is confirmed too | api | Yes |
| Missed windows are filled in, and publishing resumes within 30 s | guarantees | Yes |
| A killed or paused node costs at most 2 s (a target) | | Measured |
| One wrong clock changes nothing. A gateway's files nothing under the wrong time | guarantees, gateway | Yes |
| Damage is found and repaired. A full disk resumes by itself | storage | Yes, by the results |
| The feed delivers every revision at least once, and resumes on any node | api | Yes, for districts |
| An alert keeps its id whichever node publishes | alerts | Yes |
| Every due alert and warning reaches its receivers within 15 s, or 30 s after a majority returns. No all-clear is out of date | alerts | Yes, at a webhook and a stand-in Alertmanager, for rules of one window and of three. Not CAP, or districts with a suspect noise sensor |
| An alert opens only after its hold, and clears once its district is under | alerts | Yes. The all-clear is owed 15 s after 30 s of windows that are under at 99% |
| Once data has settled, alerts and corrections agree with the final results | alerts | Yes, in runs of two minutes or more |
| Broken sensors raise a notice and never a hazard, through any failover, and in late data | alerts, results | Yes, for three PM2.5 sensors that read 8,000 too high. Subtler faults are left to `benchmarks/screening` |
| With one node slow, at most 0.1% of live sensors are estimated | guarantees | Yes, and over each whole run too |
| After a stall of every node, each later window meets 15 s | guarantees | Yes. `vicinal bench --fault stall` times the recovery |
| A storm of connections does not delay publishing or alerts | api | Yes, on the stormed node too. Not its goodput |
| Wrong clocks delete no history, and publish no future | guarantees | Yes, with a retention of 36 days and leaps of up to a year |
| An edit works with one node down, and survives a blackout. Each block is read under its own list | changes | For sensors that are retired, brought back and moved. Not mutes, gains, new kinds or rules |
| The first version of a revised result is kept | results | For districts |
| A page lists every alert of its time, and `next` leads to the rest | alerts | Yes. Corrections only apart from the judge, at `baa81d7`: none of 9,909 vanished |
| Only a plan that the CA signed is taken | changes | No: no fault forges one. Left to `tests/central` |
| A gateway delivers every intact report after a crash | gateway | After a kill. Not after a torn write |
| An alert has one id, one opening and one end, even if it is provisional | alerts | Yes, in every read. The webhook gets each step under one key |
| An hour's backlog drains in 5 minutes, and catch-up holds nobody up | | `benchmarks/recovery/` |
| Publishing goes on through a change of plan. No window is published under two, and open alerts keep their ids | changes | Yes, by what readers get: with `--recuts` |
| Every node answers for the whole city, whether it was added, retired or holds none of the cell | api, changes | Yes |
| A change is refused while a replica is down, and is finished or undone if one dies halfway | changes | Yes. A command that dies is left to `tests/central` |
| A node on an old disk or an old bundle fetches the plan. One that lost its disk can start on an empty one | changes, deploy | Yes, for bundles from before nodes were added. Rotated certificates are left to `tests/central` |
| With one replica down, a clock that is ahead holds nothing back if the peer kept running | guarantees | Yes. Not when both restarted, where publishing may wait |
| A backup of a running node holds all that it had stored. Restoring one node, from a peer's too, is always safe | deploy | Yes. That a backup is complete is checked only of killed nodes, since peers fill in the rest |
| No answer takes its plan from the node's own clock | guarantees | For results, alerts and the feed. Status only as far as recovery needs it |
| Late reports for older windows are held, up to 60,000, while two replicas cannot vouch for them | guarantees | Not the limit |
| Added or retired gateways, deletion by retention, credentials that change under load, exports, the map | deploy, changes | No |

## Design

**No search for a linearization.** Versions name the order, so "never goes back" is a running maximum over reads
sorted by time, and "one value" a comparison of sorted neighbours. Both are exact and run in NumPy.

**Readers bypass the proxies.** A reader that reaches every node is on both sides of any partition, and one clock
orders all reads. The recorder then needs nothing from the fault injector, and runs unchanged on separate machines.

**Acknowledgements come from the gateways' spools,** since the links are TLS and the proxies cannot read them.

**The nodes start with a learned model.** Otherwise every estimate is unknown, and two proposals for one version
could not differ.

**A fault that did not bite is not counted.** The slow disk counts the commits that it delayed.

## Does it catch anything?

- 39 spoilt histories must each break their own promise and no other. Seven more do so for cells that publish apart.
- On real processes, with a `--node-command` that wipes the disk at each start, four blackouts gave 10,632
  violations of eight promises.
- One alert was taken out of one answer of a real record, 40 times over. The check of pages caught 39, and the check
  before it none. An alert is owed only once an earlier read has shown it.

Two changes to the check were reviewed by the second checker, and both stand.

- **A report may wait 60 s with no fault.** This only adds a way to fail. It is lenient: time under any fault is
  excused, even one that leaves a majority, and the late gateways are exempt.
- **The next fault waits for publishing to resume.** The run that failed had lost its majority again 4.6 s after
  regaining it, before a new window could be published, so the test was wrong. The wait gives up at 45 s, so a resumption over 30 s
  still fails. No fault now lands between a majority's return and its first window, which is untested.

## What it found

**Gateways went silent for up to 290 s.** A connection that closed before its TLS handshake was kept as reusable.
Ten of 24 gateways sent nothing for 245 s with every node healthy. The first runs *passed*: the windows were on
time as estimates, and the reports came in the end. It showed only when we looked into a 5 s wait. The check now
limits how long a report may wait, and the gateway was fixed.

**Alerts went back after a stall.** The machine's disk stalled for over two minutes, under all three nodes of seven
runs. They all missed deadlines, which is outside the guarantees. But in three of them, windows that were committed
late and out of order reopened closed alerts, or gave one id two opening times. No planned fault had slowed more
than one disk, so `slow-disks` was added, though seven of those did not bring the bug back. One of those runs also showed acknowledged reports as missing. They were
stored but not yet published when the last reads gave up, and were all there when its nodes were started again.

**The 2 s target was missed because of the grace, not the failover.** Failover added about 0.4 s. But a window in
which one gateway newly fell silent waited for the whole grace: 2.1 s at its floor, and 3 to 5 s for minutes after
a partition had delayed some reports. The worst waits were 4.6 s for a kill, 4.3 s for a pause, and 3.9 s with no
fault at all. After the grace was tied to the missing gateways' own usual delay, small cities gave 2.1, 1.6 and 2.0 s.

**The change feed could starve a reader.** Its cursor moved only when nothing was left to send. After a two-hour
backlog, a reader that resumed every 1 to 6 s began again from the oldest revision some 25 times, and never got two
windows' last versions.

**A slow clock brought back an old plan's alerts.** Changes of plan were on the list as unchecked, so we ran the
faults while moving a sensor every 45 s. Results stayed right. But a node whose clock was set to before the current
plan chose the plan by that clock, and served its last alerts as fresh: closed ones open again, and `as_of` minutes
back. Three runs of three failed, with 612 violations, every one on that node during a `node-clock` fault. The plan
is now chosen by confirmed windows.

**A backup lost the node's credentials.** It kept the plans that a node had learned, but not the list of valid tokens
and certificates. After nodes were added, restoring the first three put them back on their bundles' list. They and the
new nodes then refused each other for good. All three runs that came to that step failed. Restoring one node at a time
hides it, as a peer sends the list again. Mended in `6a14304`.

**An old bundle can shut a node out.** Credentials spread only over links that they authorise. That suggested two
cases with a single lost disk, which we tried on real nodes at `ec9986f`, outside the recorder. With both peers'
certificates rotated, the emptied node had not caught up after 30 s, and its status named no problem. And the first
node of a trial that had grown from one to three took itself to be alone. It served two windows under the old plan, as
unknown, before the gateways stopped it. With the change that became `045aa49`, both rejoined, and no such window was
published.

**A damaged plan was never repaired.** One wrong byte in the sensor list of a plan that a node had learned made its read
process and workers fail at every start, 150 times in 6 minutes. Only the plan's header was checked on opening. The other
nodes carried on. No earlier run could show it, since their nodes shared the operator's plans. Mended in `bfe6c06`.

**Alerts changed their story when a plan began without a majority.** One run in 19 at `d6349df` failed: seed 519, with 200
gateways and 13 plans. Its 3,795 violations were reads of four alerts. No result was wrong.

- All disks were slow from a plan's first window. Two alerts that opened in the old cell's last window were served as
  withdrawn for up to 10 s, and then one was open again. Readers took a new cell's first block to have dropped them,
  though it had yet to inherit anything.
- A blackout began 9 s before three cells became four. Two alerts cleared in the old cell, and again 15 s later in the
  new one. A cell that is cut from several took a window of one to stand for all of them.

Both were mended in `63b28d3`, and did not come back. But the seed failed again. One read showed six closed alerts as
open, on a node that had just restarted, with another replica down and a plan 7 s old. The cause was not established. The seed has passed
since [each district has one chain](alerts-state.md).

**A gateway whose clock leaps ahead seems to delete what it had delivered.** Three runs at `63b28d3` broke "nothing counts
twice": results had more readings than the spools showed as sent. None differed from the truth. Each had set a tenth of
the gateways 1 or 40 days ahead, as had only one of the other 31 runs. The violations began at the first windows, and
came to 3,200 to 4,000 for each window before that fault, or in one run before the hour's new spool file. A spool that is tidied by such a
clock does delete its acknowledged files, which should stay for 6 hours, and the judge takes what was sent from them. We
released the machines without keeping the spools, so this is inferred, and those runs stand as failed. The gateway's chores asked
whether the clock had been vouched for, but not whether it had leapt since. Spool files now age by the monotonic clock.
At `baa81d7` all three seeds set those gateways a day ahead, and passed.

**Eight cells on one 8-core machine missed the deadline.** In seed 540, after a retirement cut 800 gateways into eight
cells, nodes were late seven times. The three waits that the report lists were 19 to 22 s. The machine was at times out of cores.
Since [workers start in turn](changing-plans.md#what-a-recut-costs), the seed makes the same cut and passes.

**A blackout during a change of plan stops publishing until all three are back.** In seed 560 at `baa81d7`, all nodes
were killed just as `vicinal apply` had sealed the cell. Two were started 12 s later. From the plan's first window they
answered "waits for a change of plan to be decided". The check starts the third after 45 s, and publishing resumed 5 s
later, with the change undone. No answer was wrong.

A restarted registrar votes only once it has heard both others (`Succession._vote`), since it may have forgotten a vote
that decided the change. So two cannot lift the seal. The page on changes listed this limit, but the guarantees promised
30 s without it, and no earlier run had struck that moment. It is not mended. The run stands as failed, and was not repeated.

**The check could not start where ephemeral ports begin at 16,384.** Nodes were given ports up to 32,767, and a gateway's
outgoing connection took one first in 11 runs of 19. No fault had struck, so those seeds were started again, with the
ports held below 16,384 and nothing else changed. Mended in `e9bab52`.

**A backlog slows live windows.** 800 gateways first drained an hour in 256 s, and live windows waited up to 6.7 s,
against 3.6 s before and after. That was at a load average over 100. A second run, on later code and a machine that was
still short of cores, took 115 s and waited 2.8 s against 2.1 s.

**Filling a gap was slow, and not because of the busy machine.** After an hour down, 800-gateway nodes had filled 163
of 362 windows in 6.5 minutes. A first attempt to repeat it, with no gateway running, took 26 s. With gateways
reporting, it was 263 of 360 in about 160 s. A profile put 90% of each worker in the estimator. Once later data had been
heard, a missed window no longer looked long silent, so the whole city was solved only to be published as unknown. With
that mended it takes 32 s.

## Every run

Down to the separate machines, on one shared 32-core machine, whose load average ran from 20 to over 100. After them,
each run had an 8-core machine and its disk to itself, for 15 minutes.

| When | Runs | Faults | Outcome |
|---|---|---|---|
| Before the gateway fix, and before the check for it | 6 | 136 | 4 passed, 1 failed, 1 inconclusive |
| With it | 8 | 363 | Passed |
| During the disk stall | 7 | 118 | Failed |
| With the new grace, on a RAM disk: six of those seeds again, and one more | 7 | 295 | Passed |
| `slow-disks` alone | 2 | 7 | 1 passed, 1 failed through the last mistake below |
| With that mended: the failed seed again, and two more | 3 | 40 | Passed |
| `ff2c0b8`, with the feed and the alerts mended: seeds 101 and 102 at 800 gateways, and 111 at 24 | 3 | 105 | Passed. Worst wait 4.9 s |
| With changes of plan, at `ff2c0b8` and `d3876d0` | 3 | 96 | Failed, on alerts alone |
| `33e0f39`: fresh seeds, two at 800 gateways | 5 | 367 | Passed |
| `33e0f39`: what had broken the alerts. `slow-disks` on seed 34, and the JetStream race's `witness` faults on two old seeds and two fresh | 5 | 7 | Passed |
| With changes of plan and that fix, at `2e2cacd`: the three failed runs again, and a fresh seed | 4 | 167 | Passed |
| With changes of plan at 800 gateways, at `db51ad5`: clocks, kills, pauses and empty disks | 1 | 10 | Passed |
| With every replica's seal and the kept time, run by their author: seeds 301 and 302 at 800 gateways, and 303 at 16 through 4 changes of plan (3 more were refused while a node was down) | 3 | 90 | Passed |
| `growing.py` at `ec9986f`: seed 401 on five cells, 403 with restores and fast clocks alone, and 406 and 407 with changing nodes but no `restore-all` | 4 | 123 | Passed |
| The same with changing nodes and `restore-all`: seeds 402, 404 and 405 | 3 | 44 | Failed there, on the backup's credentials. 402 had 49 violations; the others were stopped unjudged |
| `99697d5`: seed 408 without `restore-all`, and 409 by `changing.py` | 2 | 62 | Passed |
| With the backup mended, at `7770c63`: 402 and 404 again. 402 ended before its `restore-all` | 2 | 71 | Passed |
| 405 again. It got through its `restore-all` | 1 | 26 | Failed on the damaged plan, with 144 violations, all on that node |
| `7a1da7e` with the rejoining of `045aa49`: seeds 410 and 411 | 2 | 46 | Passed |
| `bfe6c06`: seed 412, with `damage` narrowed to the learned plans for that one run. It struck them seven times | 1 | 9 | Passed |
| 405 once more, with the plans mended | 1 | 49 | Passed |
| Separate machines with real power loss and partitions, at `c4b4a6e`, run by the system's author | 1 | 6 | Passed |
| `d6349df`: seeds 502, 505, 506, 508, 509, 511, 512, 514 and 516 to 518 | 11 | 0 | Did not start, for a port in use |
| `d6349df` at 800 gateways: seeds 501 to 513 | 13 | 563 | Passed |
| The same by `growing.py`, 514 and 516 with changing nodes and 515 on four cells, and 517 by `changing.py` | 4 | 169 | Passed |
| `d6349df`, `growing.py` at 200 gateways and 5 s: seed 518 | 1 | 63 | Passed. Worst wait 10.3 s, on a machine that was at times out of cores |
| The same, seed 519 | 1 | 75 | Failed, on alerts alone |
| `63b28d3` at 800 gateways: seeds 532 to 536, 538 and 539, and 541 and 542 by `growing.py` | 9 | 393 | Passed |
| The same: 531 and 537, and 540 by `growing.py` | 3 | 123 | Failed, with 356,982 rows above what the spools showed. 540 also missed the deadline |
| `63b28d3`, `growing.py` at 200 gateways: 543 and 544, mostly with no majority across changes | 2 | 77 | Passed |
| The same, seed 519 again | 1 | 76 | Failed, on one read of alerts |
| `d58bbf1`: 531, 537, 540 and 519 again. As the fifth checker reported them; the records were lost | 4 | 205 | Passed, with 40, 46, 42 and 77 faults, and worst waits of 5.0, 5.2, 5.3 and 3.9 s |
| With the check of pages, before `a91cdd6`, on the shared machine for 6 minutes with 3 s windows: 901 by `growing.py` at 120 gateways, and 902 at 40 | 2 | 91 | Passed |
| Trials of the commands below, there too, at 16 gateways: 531, 540, 559 and 560 at `a91cdd6`, and 551 at `baa81d7` | 5 | 30 | Passed |
| `baa81d7`, as below | 14 | 654 | 13 passed. 560 failed, on the time to resume |

The runs at `baa81d7` took `--minutes 15`, and `--gateways 800 --window 10` unless stated. The options of 519 and 540 had not
been written down, and were taken from the accounts above. Seed 540 again cut five cells into eight.

| Seeds | Command | Faults | Worst wait, s | Outcome |
|---|---|---|---|---|
| 531, 537 | `vicinal chaos` | 42, 45 | 5.3, 3.0 | Passed |
| 551 to 555 | `vicinal chaos` | 42, 43, 47, 45, 44 | 4.7, 5.8, 3.4, 3.4, 4.1 | Passed |
| 540, 556 to 558 | `growing.py` | 48, 43, 44, 47 | 5.1, 5.3, 5.1, 5.2 | Passed |
| 559 | `growing.py --nodes 4 --cells 4 --no-changes` | 45 | 2.9 | Passed |
| 560 | `changing.py`, which made 11 plans | 39 | 12.8 | Failed, with one violation |
| 519 | `growing.py --gateways 200 --window 5` | 80 | 2.6 | Passed |

The two full rounds before it:

| Commit | Gateways | Seeds | Faults | Runs failed | Worst wait: no fault | Kill | Pause | Any fault |
|---|---|---|---|---|---|---|---|---|
| `d6349df` | 800 | 501 to 517 | 732 | 0 of 17 | 5.3 s | 4.0 s | 5.9 s | 6.9 s |
| `d6349df` | 200, with 5 s windows | 518, 519 | 138 | 1 of 2 | 2.6 s | 2.4 s | 2.5 s | 10.3 s |
| `63b28d3` | 800 | 531 to 542 | 516 | **3 of 12** | 5.4 s | 5.5 s | 5.4 s | 12.6 s |
| `63b28d3` | 200, with 5 s windows | 519, 543, 544 | 153 | **1 of 3** | 1.5 s | 2.4 s | 2.4 s | 3.7 s |

## Alerts, edits and overload

The check was extended by someone who wrote none of the node, gateway or alert code. It had to decide three things.

**What is due** comes from the rows, and not from the verdicts that the nodes serve. Each rule averages one window, so one
row gives a verdict. A row whose bound is within half its own width of the threshold makes nothing due. Asking the nodes
for their verdicts would have been simpler, but could not catch an alert that was never opened.

**Who reported on time** is noted inside each gateway's process, as it posts. The spool's receipt cannot tell a slow
gateway from a slow node, and a busy machine would have failed runs for the former.

**Edits retire and bring back a few thermometers**, which shifts every later row. Moving a sensor by a metre, as the
earlier check did, shifts none, and would have passed the worst fault below.

| Runs | Gateways | Faults | Failed | What they found |
|---|---|---|---|---|
| 6, seeds 117 to 122 | 100 | 166 | 6 | After an edit, reads used the first list, and gave another sensor's exact value. History clipped a bound by another kind's range. There were no warnings yet |
| 6, seeds 217 to 222 | 100 | 150 | 6 | One bad spell kept a gateway's hedge at 1.2 to 3 s for a minute, so a paused node then hid up to 1,400 of 4,300 sensors. `windows/latest` gave 404 when a cell had a gap |
| 6, seeds 317 to 322 | 100 | 140 | 3 | A warning quoted a proposal that had lost its vote, under an id that had ended |
| 4, seeds 439 to 442 | 800 | 77 | 2 | The same hedge |
| 6, seeds 517 to 522 | 100 | 161 | 5 | A backlog that arrived while its gateway's clock was 3 s fast was moved by 3 s, and published as exact |
| 1, on nine machines | 800 | 10 | 1 | Windows decided out of turn after a stall completed a hold, and the alert never opened. One node took 21 s to reach another cell after a partition |
| 20, seeds 639 to 642 and 656 to 671 | 800 | 539 | 8 | See below |
| 12, seeds 825 to 836, seven with chosen faults | 800 | 201 | 5 | A node that had just restarted published without reports that were already acknowledged. The slow hedge hid 10,350 sensors from nodes that saw no sick peer. Three runs had late alerts around a gap |
| 12, seeds 521, 642, 662 and 928 to 936 | 800 | 247 | 1 | No wrong value in about 60 jumps of gateways' clocks. The hedge again |
| 12, after the hedge and the restart were fixed | 800 | 173 | 2 | No needless estimates. In seed 835, a window took 27 s when 700 gateways' clocks jumped. In 834, an end was dated back across a gap |

Of the eight that failed among twenty, two were the checker's own errors, as were some findings of a third. Seed 662 had the moved backlog. In
642, gateways that were 3 s slow had their reports accepted, probably since a round trip of over 1 s hides that error. In 641
and 657, a hold's first window could not be filled in, and its alert came after 16.7 and 18.9 s. In 664 and 671, the
first window after a node's return estimated up to 3,619 live sensors. A later run of seed 521 had no wrong value, but a
backlog took 132 s, since each refusal put its gateway off for 45 to 55 s.

The last round was at `86dd51c`: 22 runs of 11 minutes at 800 gateways, with 584 faults. Ten seeds had failed before
(641, 642, 657, 662, 664, 671, 832, 834, 835, 936), and twelve were new (9135, 9136, 9183 to 9192). Six failed.

| Seeds | What broke | Cause |
|---|---|---|
| 834, 9185, 9187 | A provisional alert vanished, or a warning or alert came after 22 to 25 s | Once a gap is filled, an end is dated back to before steps that were told under the same id. In the two late cases that we read, the receiver still had an earlier warning or alert standing |
| 9183 | A window took 19.1 s when most gateways' clocks went to 1970 | Not found. 700 gateways then work at once, on the nodes' cores. Seeds 642 and 835 passed with waits of 14.1 s |
| 9191 | 32,775 sensors were estimated, though their reports were acknowledged 0.5 s after the close | The publishing node had restarted on an old disk 4 s before the close. The earlier fix did not cover this |
| 832 | Eight reads gave 500 | `FileDamaged` could not be unpickled from a read worker. Fixed afterwards, with a unit test only |

The run on nine machines was repeated with the same faults, and passed. Its worst wait was 5.7 s, and its slowest alert
12.0 s. Waits were about 5 s under every fault, which misses the targets of 1 to 2 s.

The checker was wrong, and was changed, in these ways:

- It read the time of an acknowledgement from the spool, which a resend after a restore overwrites.
- It wanted an alert to name the window in which its hold ended, even if an earlier one was filled in afterwards. Such an
  alert must now only arrive in time.
- It called a gateway prompt that had been silent until the close.
- It let no day's share heard fall, although an added sensor raises what the day awaits.
- It took all cells to change their list in the same window.
- It took added nodes to be cut off by proxies that they do not have.
- It wanted a provisional opening to name the first window that was over. It must now only arrive in time.

One check was eased. An alert whose hold includes a window that was missed without a majority is due 15 s after that
window is readable, or after every node is back if that is sooner. Its warning stays due at once. Under the first rule,
seeds 641, 657, 828 and 829 failed, with alerts after 15 to 23 s. A second reader reviewed these changes. That led to
the limit on this one, and to failing a history that claims gaps outside a fault. The cap itself was not reviewed.

It cannot time windows during a partition between cells, since its readers ask for the whole city. Alerts are timed.

## Making the check strict again

A new checker, who again wrote no product code, compared the checks with the promises' own words.

| Check | Before | Now |
|---|---|---|
| An alert whose hold includes a missed window | Due 15 s after that window, or after the nodes had recovered | Due like any other |
| The first window after a majority returns | Nothing was due | Due 30 s after the return |
| A spell that lay wholly in missed windows | Nothing was due | An opening or a correction is due 30 s after the return. If a node stays away, it is 15 s after the window is readable, and at most 30 s after that node is back |
| A provisional alert | Could reuse an id, move its opening, and name a later window | No exemption. An opening whose hold had a gap may name a later window, but not come later |
| The share heard of an hour or day | Could fall by any amount, at any time, in an edited district | Only in a period in which sensors were added, and by no more than their share |
| A stormed node | Excused | Held to 15 s |

All-clears, early openings, Alertmanager, averages, corrections, broken sensors and the coverage of bounds were not checked
at all. On the old alert code the first of these found an alert that stood for over 110 s in a quiet district.

**Cost.** With a process for each of 800 gateways, they took 8 core-seconds a window, and 30 while they retried. On a busy
machine the nodes then got a tenth of the time that they asked for, and a window took 19.6 s with no fault. No real
gateway can take a node's cores. The same gateways now run 50 to a process, for 3.5 to 4 core-seconds. A run on three
nodes fits 4 cores, where it had 8. Five nodes with eight cells saturate 4, and get 6. Judging takes about 15 core-seconds
for three minutes. Seed 9183's 19 s had the same cause: each forked gateway's first imputation cost 80 ms, all at once.

Three of the new checks were wrong at first, and were changed after they failed:

- All-clears were owed by the 95% bound, and the rule is 99%. With one gateway silent, noise's 99% bound can lie several
  decibels higher. Four of four runs failed on this.
- The share heard could fall only within 45 s of an edit. A period awaits the mean size of its list, which goes on rising,
  so it fell by two parts in a million two minutes later.
- The record of alerts took the first opening that arrived, when a second message had given an earlier one.

## Tests that were replaced

A change of plan came to need every replica, so the tests that made one with a node down were wrong. The third checker
compared them with their replacements.

| Test | Finding |
|---|---|
| Nodes that missed or forgot a change | Weaker. The new one gave a node a seal, and passed with the gateways' guard removed. It now runs without the seal too, which fails with the guard removed |
| An abandoned change | Its second half had lost the dead node, which is back |
| A registrar that dies | As strict. It now also checks what the command says while the node is down |
| The simulated storm | Weaker. Its 60 seeds no longer held one that fails when seals are not taken over: only 285 and 324 of the first 400 do. It now has 40 more, and passes on 1,000 |
| One node down, and seals from two boots | As strict |
| The wind sharpens estimates | Not wrong. It failed at `7e21acd` and passed unchanged after later fixes. Its replacement skips the estimator, and fits on data that include the hole. Both are kept |

The first of these had failed once and hung once, and its author blamed the shell. That holds. When a job's shell exits
while one of its processes is paused, this machine sends that process SIGHUP and SIGCONT, as a paused `sleep` shows. We
made the shell exit during the test's pause. The paused node died of signal 1, with the same gateway warnings as in the
failed run. Under `nohup` it woke early, and the test waited out its 90 s. Under `setsid` it passed 12 times of 12.

The fourth checker read every change to `tests/` from `6a14304` to `63b28d3`. No fault test was loosened, and the judge
did not change. Two limits on the estimator were: a bound's width went from 8 to 10 and then 11 times the RMS error,
and the clusters' share of a district's variance, measured another way, from 0.95 to 0.9.

The fifth reported no safety fault and no weakened fault test up to `d58bbf1`, that data stored by `ecf6052` opens, and that
a rolling upgrade works. The sixth read on to `baa81d7`, outside the estimator, and found none either. The test of mending
fails if the signature is not checked, and if a refusal keeps the next peer from being asked. Two limits on the estimator
were eased: a rise at a hole's rim must widen the upper bound 2.5 times, down from 3, and a single dark gateway may get
3% of a fire's peak as room, where it got none.

## Our own mistakes

- A proxy delivered held bytes on a reset that should have lost them. Its test found that.
- Runs that start together can pick the same UDP ports. One ran for five minutes with no gateways. The judge
  refused its record, and a run now stops at once.
- Two 800-gateway cities at once overloaded the machine, and both were stopped unjudged.
- The backlog test was pinned to two cores that a whole test suite then took too. It failed: two hours for 8 gateways
  drained in 219 s, past its limit, and most reads of history timed out meanwhile. Its history was clean. Run once
  more on two other cores, it drained in 20 s and passed.
- A fault could begin before any window had closed since a majority returned, and its length then counted as time
  to resume. The next fault now waits for a new window.
- Vanished alerts were looked for only in an answer that held the whole list, and readers ask for 50. The fifth checker
  reported that this applied to 0 of 14,709 reads, and that none of 1,989 alerts vanished when checked apart. So runs before
  `a91cdd6` say little about it. Each page now owes the alerts of its own time, which at `baa81d7` applied to 44,463 of 44,505 reads.

## Release 0.3.0

At 2abadfb, 18 runs at 800 gateways injected 514 faults. Seeds 832, 834, 835, 9183 and 9191, which had failed before, passed. Five failed:

| Seed | Failure |
|---|---|
| 9185, 4010 | 3,389 and 1,883 live sensors estimated in one window, with one node's link slow |
| 4003, 4010 | Alerts for missed windows came a few seconds past their limit |
| 9187 | A provisional opening moved by 20 s, and warnings came up to 29 s after their close |
| 4006 | One gateway's late reports took 134 s after a leap of the clocks |

For 9185 the guess was that the link was too full for heartbeats, so that the peer no longer counted as slow. A slow link is now
remembered for 20 s. The first seven minutes of that seed then passed once, on another machine. The campaign was not repeated.

## Release 0.3.1

Another checker, who wrote none of the fixes, read every change to the check since 0.2.0, and undid what was still eased.

| Check | In 0.3.0 | Now |
|---|---|---|
| A step of an alert | Could be told twice, under two keys | Once |
| A provisional opening | Could move in the schedules' test | Never. It is a promise of its own, since it is [still broken](bugs/opening-moves-in-a-race.md) |
| A missed window in a hold | Could be presumed over | Breaks the hold if it was under |
| A warning after a gap | Could name a later window | Names its own |
| The next fault | Waited for publishing to resume | Does not. The 30 s begin again only if it takes the majority again |
| A report's 60 s | Any fault was excused, and late gateways always | Only the loss of its own gateway's majority or link. A window's later reports count too |

Two allowances stay, as the promises have them. An opening whose hold had a missed window may name a later window,
though it must come in time: its builder may not have had that window's reports. A spell that lay in missed windows may
be told by a correction, and waits for a third node that is away.

The gateway's clock property has reboots. It excuses the stamps of a wrong clock that neither a node nor a jump had shown
before a reboot. Of 300 plots, one needed that, and none misdated or lost anything else.

Each run below had `--gateways 120 --minutes 8` and four cores, mostly shared with a second run and with tests.

| Seed | Commit | Options | Faults | Verdict |
|---|---|---|---|---|
| 9187 | `d22ccaa` | `--cells 3` | 18 | Passed, also when judged again by the strict check |
| 4003 | `3f99372` | `--cells 2` | 23 | Passed |
| 4010 | `3f99372` | `--nodes 4 --cells 4` | 19 | Failed on slow disks: [a hold counted across three windows that were under](bugs/hold-counts-across-unknown-windows.md), and two warnings were each told twice. Both are fixed |
| 9185 | `3f99372` | `--recuts` | 22 | Passed |
| 834 | `784096d` | `--cells 3` | 21 | Failed: 605 live sensors were estimated when a node went deaf soon after a stall. By the code, the stall's slow answers had put off their gateways' hedge, which is fixed |
| 832 | `ef7ca2d` | `--cells 2 --recuts` | 6 | Failed on saturated cores: with five nodes and eight cells, reads were refused as overloaded, and a window took 147 s to be read |
| 835 | `ef7ca2d` | | 15 | Failed on the same cores: two corrections came 0.5 s late. After a leap the webhook also got an hour of messages again, which is fixed |
| 9183 | `c2ef829` | `--cells 2` | 17 | Passed |
| 9191 | `c2ef829` | `--cells 2 --recuts` | 19 | Passed |
| 4006 | `a362573` | `--cells 2` | 14 | Failed by the check's own error, and passed when judged again |
| 832 | `a362573` | `--cells 2 --recuts` | 5 | Failed on saturated cores, as before: waits of up to 26 s, 41 s to resume, and late alerts |
| 832 | `c18089a` | `--cells 2 --recuts`, with no second run | 19 | Passed |
| 835 | `c3b1265` | | 18 | Passed |
| 834 | `c3b1265` | `--cells 3` | 22 | Passed |
| 4010 | `6711c66` | `--nodes 4 --cells 4`, with no second run | 22 | Passed |

None lost a report, sent a version back or gave a wrong exact value. Five nodes need more cores than half of four: their
read processes run at a low priority, and starve first. In 17 cases a fault struck before publishing had resumed.
The three live tests that use the check each passed ten times of ten at `85e057c`, four at a time on four cores.

Seed 4006 blamed the broken sensors for a true alert, which had cleared eight minutes before they broke. Only what ends
after that counts now. A second reader checked this change.

## Release 0.3.2

A new checker, who wrote none of the fixes, [read the check again](test-review.md#a-second-reading-for-032), and restored one
comparison. The first three runs were judged without it. Each run had `--gateways 800`, ten minutes of faults, and eight
cores to itself, on a machine whose disk and other cores were in use. Fixes landed between runs. No run was repeated or left out.

| Seed | Commit | Options | Faults | Worst wait | Slowest alert | Verdict |
|---|---|---|---|---|---|---|
| 832 | `d6311c0` | `--cells 2 --recuts` | 24 | 6.2 s | 12.7 s | Passed |
| 834 | `aa8bb3f` | `--cells 3` | 27 | 4.1 s | 8.9 s | Passed |
| 835 | `e612b13` | | 23 | 4.0 s | 5.6 s | Passed |
| 9183 | `8ac617a` | `--cells 2` | 26 | 4.6 s | 6.1 s | Passed |
| 9185 | `bd65d01` | `--recuts` | 28 | 5.8 s | 9.9 s | Failed: after slow disks, [a spell in missed windows](bugs/alert-in-missed-window-is-late.md) was told 79 s after the majority's return |
| 9187 | `9e55fac` | `--cells 3` | 23 | 5.2 s | 8.8 s | Failed: the same, after 76 s. Also, an alert opened in a missed window although the window before it was under |
| 9191 | `712331e` | `--cells 2 --recuts` | 27 | 5.4 s | 9.2 s | Passed |
| 4003 | `389a1d1` | `--cells 2` | 29 | 3.7 s | 5.6 s | Failed: after a blackout, missed windows' alerts were late five times. In the three that we read it was 69 s after the return. An edit began just as the windows were filled in |
| 4010 | `eebcca1` | `--nodes 4 --cells 4` | 29 | 6.2 s | 7.5 s | Failed: after a blackout, an alert's hold counted across a missed window that was under |
| 4006 | `42a773e` | `--cells 2` | 25 | 5.0 s | 8.0 s | Failed: after slow disks, a spell in missed windows was told 85 s after the majority's return |

That is 261 faults of 46 kinds, out of 46. 425 windows were held to their deadline, and 175 had no majority. In 14 cases a
fault struck before publishing had resumed. The whole test suite ran on other cores during seeds 9191 and 4003.
The aim of 300 faults was not reached.

## Release 0.3.3

Each run had `--gateways 800`, ten minutes of faults and eight cores to itself, on a machine whose disk and other cores were
in use. Fixes landed between runs, and those for alerts are in the last seven. The machine was shut down after the first five,
so a run that had begun by then has no record.

| Seed | Commit | Options | Faults | Worst wait | Slowest alert | Verdict |
|---|---|---|---|---|---|---|
| 4006 | `1200057` | `--cells 2` | 25 | 7.0 s | 10.2 s | Failed by [the check's own error](bugs/chaos-blames-nodes-for-its-own-hold.md), and passed when judged again |
| 4010 | `e74683a` | `--nodes 4 --cells 4` | 29 | 6.2 s | 8.2 s | Passed |
| 832 | `cd54305` | `--cells 2 --recuts` | 23 | 6.2 s | 11.4 s | Passed |
| 834 | `9eee35f` | `--cells 3` | 27 | 5.0 s | 9.1 s | Passed |
| 835 | `a1c5cf0` | | 22 | 4.6 s | 6.9 s | Passed |
| 9187 | `1048609` | `--cells 3` | 24 | 4.9 s | 9.5 s | Passed |
| 4003 | `5a9bb99` | `--cells 2` | 25 | 7.5 s | 12.6 s | Passed |
| 9185 | `5a9bb99` | `--recuts` | 25 | 9.0 s | 37.0 s | Failed after `restore-all`: [repeats held up warnings](bugs/restored-nodes-repeat-an-hour-of-messages.md), [missed windows' alerts were late](bugs/alert-in-missed-window-is-late.md), and [a resolved alert fired again](bugs/returning-node-fires-a-resolved-alert-again.md) |
| 4010 | `ad072e6` | `--nodes 4 --cells 4` | 28 | 6.3 s | 7.6 s | Passed |
| 9183 | `6353e15` | `--cells 2` | 26 | 5.1 s | 7.0 s | Passed |
| 9191 | `6353e15` | `--cells 2 --recuts` | 26 | 5.1 s | 12.8 s | Passed |
| 4006 | `6353e15` | `--cells 2` | 26 | 5.4 s | 6.7 s | Passed |

That is 306 faults. The check's nodes run in folders that hold the site's key, so it does not exercise
[the wait of restored nodes](bugs/one-stale-gateway-releases-restored-nodes.md).

A model tester also checked its own record of clients' requests, on three nodes and twelve gateways at `1048609`. Five runs
had 103 faults and 43 changes. None of 33,305 acknowledged reports was lost, and no exact value was wrong. Two runs, which
shared their cores with other sites, had late windows. Both seeds passed on cores of their own at `9c9ec10`.

At `9c9ec10`, sites of 0.1.0, 0.2.0 and 0.3.2 were upgraded under load with their old gateways, and their backups restored.
Nothing was lost.

## After 0.3.3

Every run of `vicinal chaos --gateways 800 --minutes 10` with all kinds of fault, each on six to nine cores of a busy machine. Smaller and
narrower runs, some of which failed, are in [checks/](checks).

| Seed | Commit | Options | Faults | Worst wait | Slowest alert | Verdict |
|---|---|---|---|---|---|---|
| 12701 | `dc80c0e` | | 26 | 6.7 s | 7.5 s | Passed |
| 12702 | `8168924` | `--cells 3` | 22 | 5.2 s | 9.2 s | Failed after `restore-all`. Two ended alerts were restated as open, which `deb30a8` fixes. Six violations were the stand-in for Alertmanager's, fixed in `b0f5e78`. Not run again |
| 12703 | `b0f5e78` | `--nodes 4 --cells 3 --recuts` | 31 | 7.5 s | 9.7 s | Passed |
| 12704 | `c25f1c3` | `--cells 3` | 23 | 5.0 s | 29.6 s | Failed: [a warning that a filled gap split was late](bugs/warning-split-by-a-filled-gap-is-late.md). The check was wrong |
| 12705 | `c25f1c3` | | 25 | 6.6 s | 7.2 s | Failed: [`apply` succeeded before an edit was decided, and a spell got no correction](bugs/chaos-seed-12705.md). The first is fixed, and in the second the check was wrong |
| 12801 | `463f9b2` | | 27 | 5.7 s | 7.1 s | Failed: [a real noise was taken for a bad update](bugs/loud-spot-taken-for-a-bad-update.md), and got no alert. The screen is fixed. Not run again |
| 12802 | `463f9b2` | `--cells 3` | 25 | 5.2 s | 8.7 s | Passed |
| 12803 | `d56b5bc` | | 25 | 5.4 s | 7.3 s | Passed |
| 12804 | `d56b5bc` | `--cells 3` | 24 | 6.8 s | 8.5 s | Passed |

That is 228 faults. No run lost an acknowledged report, sent a version back or missed a window's deadline.

## Longer runs, beside the national features

Each ran for 20 to 24 minutes at 800 gateways, on six cores of a machine that was otherwise full.

| Seed | Commit | Options | Faults | Worst wait | Verdict |
|---|---|---|---|---|---|
| 13001 | `9208892` | | 55 | 6.7 s | Passed |
| 13002 | `49435e0` | `--nodes 4 --cells 3 --recuts` | 45 | 13.3 s | Failed: A, B, C, D |
| 13003 | `6af98c6` | `--cells 3 --mixed` | 41 | 11.4 s | Failed: B, E, F |
| 13004 | `52d3d36` | | 54 | 4.9 s | Passed |
| 13005 | `ac184e7` | `--cells 3 --mixed` | 53 | 11.3 s | Failed: G |
| 13006 | `1bb27f2` | `--cells 3` | 55 | 4.9 s | Failed: H |

That is 303 faults. No run lost an acknowledged report, sent a result's version back or gave a wrong exact value. No seed was run again.

| | What happened | State |
|---|---|---|
| A | A twin's ending was paged by a time that the answer did not give | It now has `issued`, and the check goes by that |
| B | A loud microphone got only a warning, as the one beside it had not been heard | The check counted the unheard one, and was corrected |
| C | Three retired nodes took 15.4 to 16.1 s to serve a window, with seven nodes on the six cores | Nothing changed |
| D | A new cell's first block lacked the old one's last, and warned on the wider bound | The stated limit at a recut |
| E | An ended alert's opening came under a second key after a restore | [Fixed](alert-versions.md#receipts-in-backups) |
| F | One late report took 64 s, and one all-clear was 1.2 s late. The run before was being judged on the same cores | Nothing changed |
| G | The correction for a hazard that lay wholly in a blackout came 8.6 s late | A known issue |
| H | A restored node was cut off 30 s later, and openings that had been told were restated under new keys | Open, as an expected failure. Making it wait for a peer broke two tests in which a lone sender must speak |

The other checks of that day:

| Check | Commit | Result |
|---|---|---|
| Scripts of earlier bugs | `c0b8f16`, `dd2ea38` | 233 of 244, one after a first run in which its site did not start. The other 11 are those that did not pass before |
| Older cases | `dd2ea38` | 21 of 21, two after a first run with a wrong path |
| Spin, and 2,000 fresh schedules of the protocol's simulations | `a65f1a6` | No violation |
| `make demo` on two cores; the README's block from a wheel and a git URL | `62cbe6d` | Passed |
| `make test` on two cores | `5660299` | Failed, in over an hour. The six failures of its first 85% pass at `6a9a8db`, where it was not run whole on two cores |
| 80 fresh schedules of the whole simulation, with 718 faults | `6a9a8db` | 79 passed. In seed 182621806, `apply` refused to add nodes, since the site named an archive before it had finished its upgrade |

## The final checks

Each ran for 20 or 21 minutes at 800 gateways, on five cores of its own. The two commits have the same source.

| Seed | Commit | Options | Faults | Worst wait | Verdict |
|---|---|---|---|---|---|
| 14001 | `dca63f0` | | 57 | 5.2 s | Failed: I |
| 14002 | `dca63f0` | | 56 | 8.6 s | Passed |
| 14003 | `dca63f0` | `--cells 3` | 53 | 5.5 s | Failed: J |
| 14004 | `1e7b983` | | 54 | 6.6 s | Passed |
| 14005 | `1e7b983` | | 52 | 6.1 s | Passed |
| 13006 | `1e7b983` | `--cells 3` | 48 | 8.6 s | Passed, after the fix of H |

That is 320 faults. No run lost an acknowledged report, sent a result's version back or gave a wrong exact value.

| | What happened | State |
|---|---|---|
| I | One window of noise, 0.74 dB over its threshold, got a warning but no correction to `over`. The check allowed 0.64 dB for the loudest microphone, and the nodes seem to have allowed more | Not confirmed, and nothing changed |
| J | Three all-clears came 1 s late. A node was killed 0.9 s after the close that issued them, so they probably waited for a peer's turn | A known issue |

| Other check | Commit | Result |
|---|---|---|
| [From outside](checks/from-outside.md): 27 faults, and upgrades from three releases | `dca63f0` | Nothing lost, and the backups restore. That from 0.2.0 failed on an all-clear that was late before its upgrade began |
| The campaign, on seeds from 4100000 | `0f25749` | 330 of 330, and 326 for each kind and scope. NumPy twice warned of an invalid value in a product of counts, which was not traced |
| Spin, and 2,000 fresh schedules of the protocol's simulations | `dca63f0` | No violation |
| Scripts of earlier bugs, 14 at a time, mostly on three cores | `dca63f0` | 225 of 244. Eleven of the rest did not pass before |
| The other eight, again on idle cores | `dca63f0` | Passed |
| Older cases | `dca63f0` | 21 of 21 |
| `make demo` on two cores; the README's block from a wheel and a git URL | `1e7b983` | Passed |
| `make test` on two cores | `0f25749`, `dca63f0` | **Not passed whole.** The first was stopped at 46%, with two failures, which pass in the second. One of its live tests failed, which `1e7b983` fixes |

Two of those eight scripts had given findings, and not only missed a deadline. In one, a stopped gateway's spool lacked 7,218 of 60,000 accepted readings.
A stopping gateway files for 45 s and leaves the rest in its log, which that script does not read, but that they were there was not checked.
In the other, one of 2,038 messages told of an opening that the list did not have. It was not traced, and fits the expected failure of schedule 1102.

Only one change to the source came after these checks: `a4168c7` withdraws no alert that the same checkpoint raises again.

## Seeds 14001 and 14003 again

Each ran for 20 minutes at 800 gateways, on five cores of its own on a busy machine. Neither old fault showed, but both runs failed.

| Seed | Commit | Faults | What broke |
|---|---|---|---|
| 14001 | `0e1ad8da` | 54 | One alert for a missed window came 2 s late. The record is lost, but the next run failed alike |
| 14003, `--cells 3` | `466705ab` | 50 | 746 answers had more readings than the record says were sent. The first is of the window in which all clocks jumped back. No exact value differed from the truth. In that first, [the check was wrong](bugs/history-check-refuses-added-parts.md) |

They were then run in the same way again:

| Seed | Commit | Faults | Worst wait | Verdict |
|---|---|---|---|---|
| 14001 | `1a80009a` | 53 | 7.3 s | **Failed:** one alert for a missed window came 2.3 s late. [Traced and fixed](bugs/spell-across-a-gap-is-told-late.md) |
| 14003, `--cells 3` | `1a80009a` | 51 | 9.5 s | Passed, by both the old check and the mended one. So it did not meet the case that failed before |
| 14001 | `dda43131` with `b58f8ec2` | 54 | 6.5 s | Passed, with that fix |

That is 158 faults, on no fresh seed. Seed 13005 was not run again. Its correction had come 8.6 s late, so it is the first to try.

## Mixed fleets again, and fresh seeds

Each ran for 20 minutes at 800 gateways, on six cores of a busy machine. Tests and profiles ran on the same cores at the lowest priority.

| Seed | Commit | Options | Faults | Worst wait | Verdict |
|---|---|---|---|---|---|
| 13005 | `e757fde8` | `--cells 3 --mixed`, on five cores | 38 | 12.4 s | **Failed.** [The trace](checks/seed-13005.md) |
| 13005 | `6b1589bf` | `--cells 3 --mixed` | 39 | 12.9 s | **Failed,** in the same jump of the clocks |
| 13003 | `8f1306f0` | `--cells 3 --mixed` | 35 | 9.0 s | **Failed:** K, L |
| 15001 | `4e8e16f3` | | 55 | 5.9 s | **Failed:** M, N |
| 15002 | `2c344b3a` | On four cores | 49 | 12.8 s | **Failed:** O, P, Q |
| 13005 | `8063e6c7` | `--cells 3 --mixed` | 35 | 11.8 s | Passed, with the fixes from its trace |
| 16001 | `a241b6b3` | On five cores | 53 | 7.9 s | Passed |

That is 304 faults, of which 88 were in runs that passed. No run lost an acknowledged report, sent a result's version back or gave a wrong exact value. K to N, P and Q have no expected failure of their own.

| | What happened | State |
|---|---|---|
| K | A warning came after 32 s, while its receiver held an alert of the same rule | [Traced](bugs/warning-is-late-behind-an-ending-in-a-missed-window.md). Nothing changed |
| L | One all-clear came 1.5 s late, at both receivers. An ending is told once the next window is published, and the check leaves that window 5 s. It took 6.2 s, as the third node had just returned and the cores were 1% idle | Open. Nothing changed |
| M | Four alerts for one missed window came 9.3 s late. A stall had missed it, and its backlog kept coming, so it waited the full 12 s. A blackout began 0.8 s after that. It could then be filled in only once the third node was back, and was the last of five. Its corrections came 20.5 s after that node's return, but the check counts from the return of the first two, as the blackout had not missed that window | Open. Nothing changed |
| N | In two districts, a rule with a hold of three windows got a warning but no alert. The first two windows were missed, and the third closed 1.8 s after the gateways were back. Gateways keep their backlog around a close, so most reports of the first window came only as the third was published. By the next close the districts were no longer over. A correction told both spells 25 s after the return, but the check wants an alert for a live window | Open. The live window would have to wait for the backlog. Nothing changed |
| O | A noise that was exactly over its threshold got only a warning | [Fixed](bugs/returning-gateway-is-taken-for-a-bad-update.md) |
| P | Eight alerts for missed windows were late, those listed by up to 5.3 s. After a blackout, the last of those windows was filled in at about the next close. That close's block took 8 s, and lists them as unreviewed, so their corrections came with the one after | Open. It fits [the time limit on a block's review](bugs/live-window-waits-for-corrections.md), but that is an inference |
| Q | Two nodes served one window after 15.2 and 15.4 s, while most gateways' clocks were a day ahead. The third served it in 13 s. Up to half of all reads failed in those seconds | Open. It looks like [13005](checks/seed-13005.md), but the cores were not sampled |

## Three failed seeds, after the fixes of level 4

Each ran for 20 minutes at 800 gateways, on four cores. Other work kept the machine's 32 cores saturated.

| Seed | Commit | Options | Faults | Worst wait | Verdict |
|---|---|---|---|---|---|
| 15002 | `d426e03f` | | 51 | 11.3 s | **Failed.** Three alerts for missed windows came 4.7 to 6.2 s late |
| 15001 | `b46cce6f` | | 54 | 15.7 s | **Failed.** One window and five messages were under a second late, while most gateways' clocks were 40 days behind. Three alerts for a missed window were 0.3 s late |
| 13003 | `43ab8b7b` | `--cells 3 --mixed` | 27 | 17.2 s on one node | **Failed.** Six late reads of windows, five late all-clears, and two alerts for missed windows, 1.6 and 32 s late. 0.2% of the sensors that reported on time were first estimated |

None lost a report, gave a wrong exact value, sent a version back or missed an alert. The delays are not traced.
Faults begin when the one before has healed, so a run does not repeat an earlier one's timing: that N did not show proves little. [Its fix](bugs/spell-in-missed-windows-gets-no-alert.md) has its own trials.

Seed 13003 ran again at `fd458e0a`, on six cores as it first had, with 42 faults. It **failed** too: one all-clear was late at both receivers, and one alert for a missed window came 1.6 s late. Nothing was lost.

## Seed 15001 once more, and what its delays are made of

It ran at `c27dbd8c` on four cores, which other tests shared, with 47 faults. It **failed**, and lost nothing. The record of reads and reports shows three things.

| What was late | What the record shows | State |
|---|---|---|
| One node's read of one window, after 15.3 s, with most gateways' clocks 40 days behind | Once the clocks were right, the median read on all nodes took 4.6 s, against 0.02 s before. It fits [seed 13005](checks/seed-13005.md), where some 700 gateways filed their readings again on the nodes' cores | The cores were not sampled. Gateways in the field have their own |
| An alert for a missed window, by 0.7 s, after `fast-clock-one-down` | The third node had caught up 3 s after its start, and the two missed windows were read 16 and 21 s after it. Their correction rode on the next close, 23 s after the start, whose block took 7 s | Open. It is the cause of [simulation seed 401171](bugs/missed-hazard-waits-for-the-next-long-window.md) with shorter windows |
| Alerts and all-clears after `blackout-in-edit`, by up to 11 s | Three other sites were being tested on the same cores for exactly those 50 s. The median read took 2 to 4 s | It shows nothing |

So a correction takes the catch-up, the fill, up to one window, and that window's wait. With 40,000 sensors on a core for each node, that is about the whole 30 s.
Only a correction between closes would take out the last two. Seeds 13003 and 15002 were not run again.

## The old seeds again, on shared cores

Other tests kept all their cores busy, so their timing shows little. None lost a report, gave a wrong value or sent a version back.
Since 27a7f405 odd seeds edit by rows, and points are now read too. So later runs of 13003, 13005 and 15001 are not the workload that failed. The 15001 below is older than both.

| Seed | Code | Verdict |
|---|---|---|
| 13003 | Before [early corrections](early-corrections.md) | **It did not start:** a node was not ready in 120 s. It was not run again |
| 15001 | The same | **Failed,** with 39 faults. Two windows took up to 16.9 s, 64 live messages were late, and four for missed windows by up to 3.7 s. Windows beside those took 6 to 14 s |
| 15002 | With those, and most of [narrow links](narrow-links.md) | **Failed,** with 25 faults. Windows took 2 to 20 s between faults and up to 28 s in them, so 23 were late, with 566 messages and 17 reports, and the last recovery never counted. A lone node's refusals took 3 to 8 s. One hazard had no correction when the record ended, and the last block still listed its window as unreviewed |
| Simulation 401171 | Final | **Fails as before,** since its outage is at level 2. At level 4 it passes |
| Simulation 402118 | Final | Passes, with other faults than it first drew |

In 15002 the slowest minutes began with `slow-links`, so a link that stayed called narrow was suspected. No refusal had a narrow link's deadline, and in another run on the same cores that finding ended within 15 s of the fault.
No early correction was seen in 15002's record. Simulations 930001 to 930003, with outages beside restores, recuts and clocks, pass.

## Seed 15001: three ended alerts were opened again

A run with 47 faults **failed** "an alert keeps its identity and never goes back" three times, besides twelve delays that are not traced here.

An opening has two keys. A node whose receipts begin after an open alert did, with a gap between, sends it as restated, under `ID.opened.restored.WINDOW`. Once the alert has ended, every node words it as `ID.opened`.
Only receipts link the two. These three alerts were first told as restated, so the webhook had never seen the plain key.
Later n1 started on an empty disk, some 6 s before `lose-two`, which killed n2 and evidently paused n1. Just after that fault, the last hour's ended alerts were sent again, with no peer's receipts.
The other 136 repeats in those 20 s had known keys. A receiver that goes by keys alone was left with three open alerts.
That n1 sent them, as its question to n3 timed out across the pause, is an inference: n3's backup held the receipts, n2 was not yet up, and a later fault took n1's log of deliveries.

| Option | Verdict |
|---|---|
| While no peer answers, hold the warning or opening of such an ended alert for 30 s, as a restated one is held | **Taken.** It delays only what had ended before the node's receipts began |
| Repeat it under the restated key | No. Most openings were told under the plain key, and those would then be new |
| Send both keys when restating | No. A webhook that had seen neither would page twice |
| Send no opening of an alert that ended before the receipts began | No. A webhook that was down would never hear of it |

This narrows the fault and does not end it. It remains if peers are silent for longer, or if those that answer lack the receipt too.
`tests/alerts/test_returns.py` shows 20 s of silence, which failed before, and 60 s as a strict expected failure. The seed was not run again.

### Failing closed

The wait was then replaced. It guessed after 30 s, and did nothing if a peer answered without the receipt.

| Option | Verdict |
|---|---|
| Keys from the replicated story alone | No. The story has the gap, but not which of the two keys a webhook got |
| After a restated opening, use up the plain key with a harmless message | No. It is a new event for every released receiver |
| Hold the opening and its ending until every replica answers | No. One dead node would hold back an all-clear |
| Send the opening of an ended alert from before a gap only if some node's receipts go back to it | **Taken** |

Otherwise the ending goes alone. It has the whole record, so the earlier fear that a webhook would never hear of the alert was wrong. Only a new webhook, or one whose receipts are all lost or out of reach, gets less than before.
A node that hears no peer sends neither, without limit, and lets later alerts pass them. And no opening follows an ending that is known to be accepted.
A first version kept the 30 s where a new hazard waited behind them, and its test showed the wrong opening again.

One case is left, with the same inputs as an opening that is owed. A node has older receipts but missed the whole alert, a peer answers, and all that have the opening's receipt are out of reach or wiped.
That takes two nodes away or wiped, after a restatement which itself took two without receipts. The test runs both cases.

At 0fb37206, `chaos --gateways 24 --window 5 --minutes 5 --seed 16601` with `empty-disk`, `lose-two`, `restore-all` and `blackout` passed 17 faults. Seed 15001 was not run again.
