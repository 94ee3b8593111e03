# Chaos on sites with zones and spares

Every run, on a shared machine. Up to 22, each had three or four cores. The later ones ran three at a time on seven or eight. All but 8, 9 and 21 have `--gateways 24 --window 5 --reads 20 --nodes 6 --cells 2`, three zones and
three spares. "Healing" is `--fault replace --fault zone --fault replaced-returns --fault zone`. Each replacement is followed by a second
fault, which is counted too.

| Run | Commit | Faults and seed | Minutes | Faults | Replacements | Verdict |
|---|---|---|---|---|---|---|
| 1 | Before a00a017a | Healing, 1 | 4.5 | 11 | 4 | **Fail:** the harness |
| 2 | a00a017a | Healing, 1 | 20 | 42 | 14 | **Fail:** two bugs, and overload |
| 3 | Never landed | All, 2 | 6 of 24 | 11 | 3 | Stopped, with no verdict |
| 4 | Before f6285c87 | Only zones paused for 30 s, by a patched fault; 3 | 4 | 5 | 0 | Pass, but slow to recover |
| 5 | f6285c87 | Healing, 1 | 20 | 49 | 16 | **Fail:** six slow reads |
| 6 | 3b28045a | Only `zone`, 1 | 2.5 | 5 | 0 | Pass |
| 7 | 8b444be5 | All, 11 | 15 | 55 | 3 | Pass |
| 8 | f457eb31 | All, 12, on three nodes and one spare, with no zones | 9 | 29 | 3 | Pass |
| 9 | Never landed | 101, on a site that lacked its spares | | 0 | 0 | Stopped, with no verdict |
| 10 | d56b5bcc | Healing, 1 | 20 | 53 | 17 | **Fail:** three refused reads |
| 11 | d56b5bcc | All, 21 | 20 | 75 | 5 | Pass |
| 12 | d56b5bcc | All, 22 | 20 | 73 | 5 | **Fail:** `restore` refused a backup |
| 13 | 9208892d | Healing, 31 | 20 | 48 | 16 | **Fail:** six slow reads |
| 14 | c8814c50 | Healing, 32 | | 0 | 0 | Stopped after 6 s, as it lacked the fix for run 13 |
| 15 | 304d1d30 | Healing, 32 | 22 | 55 | 18 | **Fail:** one slow read |
| 16 | 51777174 | All, 33 | 24 | 75 | 6 | Pass |
| 17 | 5b92711e | Healing, 34 | 21 | 48 | 16 | **Fail:** nine slow reads |
| 18 | 3dda4400 | All, 35 | 4 of 21 | 14 | 1 | **Fail:** stalled after `restore-all`. Stopped before it was judged |
| 19 | 9c95799f | All, 35 | 21 | 66 | 5 | **No verdict:** the harness crashed |
| 20 | 9c95799f | Healing, 36 | 19 | 50 | 16 | Pass |
| 21 | With run 19's fix | `restore` and `replace`, 37, on three nodes and one spare, with 8 gateways | 1.1 | 7 | 0 | Pass |
| 22 | 899ad80a | Restores and replacements, on three cores that tests also used | 5 | 5 | 2 | **Fail:** slow reads and windows, and no 503 |
| 23 | 0f257494 | All, 22 | 20 | 70 | 4 | Pass |
| 24 | 0f257494 | All, 35 | 21 | 65 | 4 | **Fail:** a real noise got only a warning |
| 25 | 0f257494 | Healing, 37 | 20 | 49 | 16 | **Fail:** eleven slow reads |
| 26 | 94d713a0 | All, 38 | 24 | 79 | 5 | **Fail:** eight slow reads |
| 27 | 94d713a0 | All, 39 | 22 | 70 | 4 | **Fail:** one slow read |
| 28 | 94d713a0 | Healing, 40 | 22 | 51 | 17 | **Fail:** one slow read |
| 29 | dca63f04 | All, 35 | 21 | 71 | 5 | Pass |
| 30 | dca63f04 | Healing, 37 | 20 | 57 | 19 | Pass |
| 31 | 1e7b9839 | All, 39 | 22 | 84 | 4 | Pass |
| 32 | 12c91b07 | Healing, 34 | 21 | 41 | 14 | **Fail:** 713 slow reads, 28 late windows, and twice no 503 |
| 33 | 12c91b07 | All, 38 | 24 | 55 | | **Fail:** 207 slow reads, 7 late windows, and 33.6 s to resume |
| 34 | 5a0f8071 | Healing, 37 | 10 of 20 | 13 | | Stopped, with no verdict |
| 35 | 809b0548 | All, 38 | 24 | 73 | | **Fail:** 20 slow reads, and 34.3 and 47.8 s to resume |
| 36 | 809b0548 | Healing, 40 | 22 | 48 | | **Fail:** 40 slow reads, and a window that took 15.3 s |
| 37 | bcb80127 | Healing, 40 | 4 | 6 | 2 | **Fail:** 124 slow reads |
| 38 | Forks alone, under a profiler | Healing, 40 | 4 | 8 | 3 | Stopped before it was judged, with reads of 8 s |
| 39 | Never landed | All, 38 | | 0 | 0 | Stopped while warming up, as a worker could keep too high a priority |
| 40 | 074f40aa, before a rebase | All, 38 | 24 | 79 | 5 | Pass |
| 41 | The same | Healing, 40 | 15 of 22 | 29 | | **Fail:** no node gave its status. Stopped before it was judged |
| 42 | 5aac2f24 | Healing, 40 | 22 | 52 | 17 | **Fail:** one refused read |
| 43 | 5aac2f24 | Healing, 37 | 20 | 51 | 17 | Pass |
| 44 | 5aac2f24 | Healing, 34 | 21 | 53 | 17 | Pass |
| 45 | 5aac2f24 | All, 39 | 22 | 68 | 4 | **Fail:** one node refused old windows, and a window and its alerts took up to 15.2 s |
| 46 | 1a80009a | Healing, 40 | 22 | 56 | 18 | Pass |
| 47 | 72d61e41 | All, 39 | 22 | 75 | 4 | Pass, with no fix for the late window |
| 48 | 8898280d, before a rebase | Both blackouts, 39 | 9 | 12 | | Pass |
| 49 | f0d0e14a, before a rebase | `blackout`, 39, on slowed cores | 6 of 8 | | | Stopped before it was judged, with a window of 16.9 s |
| 50 | f0d0e14a | The same | 4 | 3 | | **Fail:** three windows took up to 19.6 s, and 33.9 s to resume |
| 51 | With that fix | The same | 5 | 4 | | Pass |
| 52 | 1bf76c30, with that fix | All, 39 | 22 | 72 | 4 | **Fail:** a resolved alert fired again for 1.2 s |
| 53 | 9b6d1cf6 | All, 39 | 22 | 68 | 4 | Pass, with that fixed. The worst wait was 7.6 s |

On six nodes and three spares, runs 7, 11, 16, 20 and 23 passed with 325 faults and 34 replacements, against a target of 200 with 20. But they are of five commits, and
most long runs failed, nearly all on slow reads of history. None up to 28 has the fix for run 25, which is 8a68f408. No judged run lost an acknowledged report, or gave
a version two values.

## What they found

**Run 1.** Three gateways were unheard while two nodes were isolated. Each party of a run has proxies of its own, and a receipt had given them
the isolated node's. Gateways now keep their own. A second model checked that this is at least as strict.

**Run 2: reads at a move.** Nodes learn of a move moments apart. In 6 of 14 replacements, a read in that moment was refused, after 0.02 to 3 s. It
now asks again for up to a second. Retrying in the mesh would have covered every call, but a replaced node's vote would then pass under the new epoch.

**Run 2: overload.** Run 3 was started on the same cores by mistake, from a commit with an error, and stopped. Windows in run 2 then took up to 22 s.
A zone that was paused for 30 s meanwhile stayed cut off for up to 160 s, which was longer than load alone explained.

**Run 4** repeated that pause on quiet cores, and recovery took 12 to 19 s, against 3 s after a pause of 10 s. A profile showed the resumed node in
TLS handshakes, with about 500 files open. Each peer had opened a new connection every 0.2 s, a hedge that is meant for dropped packets. It now waits once
a connection has been accepted.

**Run 5** repeated run 2 with both fixes, and other tests beside it at a lower priority. No read was refused at a move, and a zone recovered from a pause
of 30 s in 3 s. Cells had three replicas again 22 to 29 s after a node went, with a delay of 20 s. The worst wait for a window was 3.8 s, and for an alert 4.7 s.

But 6 of 14,329 reads beside lost nodes had no answer in 8 s. All were of history. Five came as a zone was paused or cut off, and such a read waited 10 s for
its replica. It now moves on once that has missed a pulse for 2 s, which a test on a virtual clock shows. Run 6 is too short to confirm it. The sixth came as
a node was killed, in the run's first seconds, and its cause is not known.

**Run 10** repeated run 5 with that fix. No read of history was slow, nothing was lost, and the worst wait was 3.6 s. But three reads of past windows, on three
nodes, were asked 4.1 s after one zone was cut off, and got 503 three seconds later. Late data was revising those windows, so the live peer denied the reads' claims. The replica
then waited 2 s for the cut-off peer before it tried again, and four such waits held up all the cell's reads. It now waits only for a peer that is prompt, and then for 0.25 s.

**Run 12.** Two nodes had become spares, so their backups had no cells, and `restore` took them for another node's. That is fixed in b8e01009.

**Run 13.** Six reads of hours had no answer in 8 s, just after a zone was paused. Such a read first asks each replica whether it has the hours cached. The last to be asked
got a whole minute, as if it were the only hope, and that was the paused one. This fits the record, in which one live replica had been an heir for 14 s, but the record
does not show the refusals. A test on a virtual clock shows the wait, which now ends after 2.5 s.

**Run 15.** One read of history, asked 2 s before a zone was killed, had no answer in 8 s. Run 16 and some tests were on the same cores. Reads of history were slow on a replica
that had just restarted, and its other reads were not, so its read worker was probably still starting. Other nodes now pass over such a replica after 2.5 s.

**Run 17** shared its four cores with run 18, with live tests, and perhaps with other checks. Nine reads of history, in three bursts, had no answer in 8 s. In the two that were
looked at, history was already slow before the fault, and in one on every node. Read workers have the lowest priority, so overload strikes them first. Nothing was changed for this.

**Run 18.** `apply` ran while the restored nodes were still starting, reached too few registrars, and exited 0. The site then waited for it for ever. It now fails unless enough have answered.

**Run 19** repeated run 18, and recovered from that `restore-all` in 23 s. Near its end, the fault `restore` found no backup to choose, since it went by the replicas from before the
replacements. It now asks the nodes.

**Run 22** is listed late, and a run like it, whose code was edited meanwhile, did not pass either. Its cores were so short that windows took 35 s. One of its findings was that
n4 "never answered 503" in 15 s alone with a replaced node. That was no stale answer: the check reports each 200 or 404 from such a node by itself, and reported none.
So n4 gave no answer that counts. It had just been restarted, and the fault begins after 10 s even if it is not yet up. The record is gone, so that it was still starting is
an inference. In the 12 such faults of runs 23 to 25, both nodes answered 503 within 1.7 s, and nothing else.

**Runs 23 and 24** repeated 12 and 19, and got through their restores. In run 24, a real noise lifted all 21 microphones of one gateway, and the screen took
that for [a bad update](../bugs/loud-spot-taken-for-a-bad-update.md). The other sensors that it reached were all on a gateway that the run holds back at times. Healing had no part in it.

**Run 25.** Eleven reads of history had no answer in 8 s, on the three nodes of a zone that had just been started again. Their other reads took at most 3 s. The next run was
warming up on the same cores. A read worker needs 1.6 s of a core for its imports, and had a niceness of 14 from its start, so these took about 50 s. It now has the read process's 9
until they are done. Beside one busy loop on one core, it is ready in 17.5 s where it took 52.8 s (once each). That is still over 8 s, so a node that restarts on overloaded cores can fail this check.
At the node's own priority, it would compete with catching up.

**Runs 26 to 28** began before that fix. In each, a replacement began 2 to 5 s after restarted nodes had recovered, and reads of history on those nodes had no answer in 8 s.
Each node's slow reads ended together, which fits a wait for its read worker. But some of these nodes had already answered one, so the worker's start may not be the whole cause. Workers
also run at a low priority, and three sites shared the cores.

**Runs 29 to 31** repeated 24, 25 and 27 with both fixes, and the same source. Each also had four cores to itself, so they do not tell how much the
workers' priority helped. The worst wait was 5.2 s, and 3.6 s in 27 losses of a zone. Seeds 38 and 40 were not repeated.

**Runs 32 to 36** have [the fixes to a node's start](../bugs/history-hangs-after-a-start.md), and do not prove them. The cores of runs 25 to 28 were not to be had.
Runs 32 to 34 shared four, which were saturated once the third site ran. The first violations that 32 and 33 list are from then, after eight minutes with two sites.
Runs 35 and 36 shared four with a third, small site and other programs: they were 95% busy, and saturated in half of the samples. All that failed was time, and the slow
resumptions followed `restore-all`.

**From run 37 on,** each had two cores to itself, which is no more than runs 17 and 25 to 28 had each. Run 42 had a third until its nodes had started.
Runs 37 and 38 sampled each process's time, and led to [forked children and one priority for all reads](../bugs/history-hangs-after-a-start.md).
There is little to spare. Run 40 took 28.2 s of its 30 to resume after `restore-all`. While several nodes start on the two cores, history on the others can still take over 8 s,
which the check allows until the next fault is 5 s old.

**Run 41** had no slow read for ten minutes. Then the machine's host began to take 30 to 43% of its processor time, and the site did not recover.

**Run 42** found [a refusal at a move](../bugs/read-across-a-move-is-refused.md), which is fixed in 60b5fe55. Its seed passed in run 46.

**Run 45** found that [a damaged old sensor list waits for its turn](../bugs/damaged-old-list-is-mended-late.md) to be mended. Its late window closed 28 s after
a blackout of all nine nodes had ended, and was not traced. No run from 42 on broke the promise on slow reads.

**Runs 47 to 51** traced that window to [a review of corrections in its build](../bugs/live-window-waits-for-corrections.md). In the last three, a busy program took
a quarter of each core, and the nodes logged each step.

**Run 52** had no window later than 7.9 s, but [two stale nodes fired a resolved alert again](../bugs/two-stale-nodes-fire-a-resolved-alert-again.md). That is fixed.

## Dropping a dead registrar

Once, on three real nodes and a spare with six gateways. One node was killed, and replaced. `/safe-to-stop` on another first answered 503, naming the vote on changes, and 200 a second later.
All three were then restarted in turn, one on an empty disk. Each was safe to stop again within 7 s of its start, and the newest window was exact meanwhile. The first node then returned as a spare, and the site was healthy.
