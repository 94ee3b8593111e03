# Check of the promises on a real site under faults

By a model tester who wrote none of the code under test. The run was of commit 1281cbd. The fix below, db8c9d4, came after it.

## The run

Three nodes and eight gateways, one of them on 0.3.3 (c7dd648), shared three cores for 30 minutes of load (14:19:00 to 14:49:13 UTC). 0.3.3 had made the site. 362 sensors of one kind
each sent a reading a second by HTTP, and sent it again until it was answered. The senders, readers and checker were the tester's own,
and import nothing of the product. The checker caught a lost reading and a lowered version that were planted in a copy of the record.

- **Sent as well:** 2,766 repeats of packs, 415 readings delayed by up to a minute, 300 extra readings and 117 conflicts (each twice),
  and a backlog of 79 minutes for 12 sensors. Some readings were never sent.
- **Faults,** one at a time: 43. Nodes were killed 6 times, stopped 7, paused 7, and started on an empty disk twice. Gateways were killed 9 times
  (twice with the outage's readings lost), stopped twice and paused 5 times. Five times a sender held its readings for 40 or 60 s.
- **Edits:** `apply` added two sensors at minute 26 of the hour, one on the old gateway, and retired two at minute 32.
- **Read from every node:** each window at its close, the newest results, history by window and hour, and the feed. A fourth feed
  moved between nodes. At the end each node gave every window. That made 26,190 answers, 6,783 events and 3.9 million rows.

| Promise of the brief or the guarantees | Result |
|---|---|
| Every window of every sensor is readable within 15 s | Held. 181 of 181, after 0.2 s at the median and 1.5 s at worst. No running node was late, or answered 503 |
| Results are exact, partial or unknown, with a bound | Held in every row |
| Bounds hold 95%, minus 2 points | Held: 3,923 of 3,941 for sensors, all 2,583 wholly silent ones among them, and 978 of 979 for districts. The field was calm |
| Too few neighbours give unknown | 138 sensor results were `no_neighbours`, all while the old gateway was silent. Whether more should have been was not judged |
| Nothing confirmed is lost, and late data replaces estimates | Held. All 70,446 results whose readings were all sent ended exact, at their average. No other lacked a confirmed reading |
| A further reading revises an exact result, or is refused by name | Held. All 300 extra readings counted, and 206 exact sensor results got a new exact value. All 117 conflicts got 422, twice, and ended partial |
| Nothing counts twice | Held. Each of 136,124 exact versions was the average of distinct readings, and no repeat raised a version |
| One version has one value. No version or newest window goes back | Held across nodes, reads and feeds |
| No answer leaves out rows. Missed windows are filled in | Held. The three nodes gave the same 653 windows, and each feed had every last version |
| A period's sum adds the windows that have its row, and its version is theirs plus 2^40 | Held in 26 exact and 24 partial rows of hours. The district with both edits summed 905,129.26, as sent. 34 were unknown, with under three quarters of an hour, so the added and retired sensors' own sums were not seen |
| An edit is in force from the window that `apply` prints | Held. Rows began and ended there, and all 80 readings outside got 422 |
| Publishing resumes within 30 s of a majority's return | Not tried: a majority always ran. A returning node was ready within 4.1 s |
| Warnings and alerts come within 15 s | Not tried |

The checker's first draft raised two alarms that the rule on revisions explains, and it was changed for both before the final pass. A window with nine ticks and
an extra reading is exact until the tenth tick revises it. Three rows stayed so, as that tick never came. And a conflict raises the version of a result
that is already partial, with no new value.

Live sensors were first estimated only when their gateway was killed or paused just before the close, and twice, for a sensor that
extra readings in two windows running made seem fast. `status` was unhealthy throughout, and named the conflicts. No process logged a traceback.

Not tried: alerts, partitions, wrong clocks, two faults at once, full disks, MQTT, datagrams, several cells, and 40,000 sensors.
The old gateway got no extra readings or conflicts, since it is known to drop them.

## Restamped copies

A copy has the value of a reading, and a stamp within 0.1 s of it. These stories ran on a gateway with a virtual clock.

| The copy | c7dd648 | 1281cbd | db8c9d4 |
|---|---|---|---|
| Falls in the free period after its original, after a restart (3 stories) | Twice | Twice | Once |
| Falls in the window before its original's, after a restart | Twice | Once | Once |
| Falls in a neighbouring window, and its original has left the disk (3 stories) | Twice | Twice | Refused by name |
| Is of a sensor that sends over twice a period | Twice | Twice | **Twice** |

The gateway looked in the period before only if it had heard, since its start, a reading at a period's end. It now looks at
that period. A complete window's record also names the rows that read in its last 0.1 s, which 0.3.3's records roughly did.
Refusing every first reading after an emptied window was rejected: sensors that stamp whole seconds would lose one at each upgrade.
Seven test cases fail without the fix, and a real gateway that was upgraded from 0.3.3 did as the table says. A window of 50 single
datagrams a second on whole seconds takes 15.7 ms, for 14. A late reading in a window's last 0.1 s is refused if the next window has left the disk.

**Still open,** and now in the manual: the last row, since a fast sensor may truly read one value twice in 0.1 s. A copy across the
boundary at which a gateway's list changes was mended later, in 048a9c3e.

## Second reading of 217ba4c and dc80c0e

- `Rig.await_worker` only waits for a worker to start. Both tests keep their assertions, so they are as strict. No test of them now bounds that start below 120 s.
- The judges excuse a version that has no more readings if only its flag changed. Only late data can do that, but `score` asked for none,
  where c7dd648 refused any revision of an exact result. It now does, unless `--partial` is given. Two cases fail without that. Nobody else has read this change.
- `chaos` still has that gap, and lets such a version change an estimate's bound. Both judges excuse an idle version of a flagged district,
  `score` only beside late data. There they are **less strict** than c7dd648's, by more than the new rule needs. Values, counts and the order of versions are judged as before.

## The documents

README, changelog and guarantees were compared with the earlier promises and the code at db8c9d4. Their owner was told of these, and has since corrected most:

- "Every further reading revises its result, or is refused by name" needs an upgraded gateway. It also fails on a gateway's new disk: of ten readings,
  the four that came after it were accepted and never counted, with no notice.
- "Nothing counts twice" has the two exceptions above. The author of the alerts notes that a sent ending can still be undone, which no page says.
- "A test shows each" limit: none was found for the unannounced bridge.
- The README's 330 runs, interval scores and 306 faults were measured on earlier releases, and it does not say so.
- Bounds are not promised for a step that the rim does not show, an event that only lowers readings, or a district between slow readings. The plan had asked for the first and last.
- The changelog does not say that repeats of old complete windows now get 422, or that `observed` can fall.

No other promise was dropped unasked. `docs/results.md` said that late data never overturns a flag, and is corrected.
