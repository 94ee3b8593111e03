# Tests that were changed after they failed

The checker is a model that did not write them. It also read the commit "Build no checkpoint without a block that readers may have seen".

| Test | Verdict |
|---|---|
| `tests/outages/test_live.py` | As strict. A silence counts only after 40 s, and the old test could revive a gateway sooner. The assertions are the same. The checker let its three waits for a read go on after a refusal, which had no second reader |
| The size limits in `test_codec.py` | Looser for live blocks, by the record of outages alone. Filled-in blocks keep both old limits, at 1,134 of 1,500 and 24,449 of 25,000 bytes. Live ones take 23 bytes more for each silent gateway, and may take 25 |
| The long windows of `test_schedules.py` | **It was weaker.** It gives a builder all that its cell can confirm, which real ones did not always have (below), and still lack if a block is confirmed while they gather reports. The five old seeds run without that help again too, and pass |
| The mutant "a node stops when gateways know a newer edit" | Stricter. The mutant is unchanged, and has a story of its own in place of a lucky seed. Seeds 99, 199 and 299 each catch it, as two nodes that do not publish, and pass without it |
| `test_a_retired_node_hands_its_history_over` | **It was weaker.** At level 2 a hand-over waits where it was refused, but no test was left of level 1's refusal without an heir. `tests/site/test_healing.py` now has one. The live test now also forbids advice to switch the node off before its heir runs |
| `test_a_node_that_started_with_other_rules…` | As strict. The same checks, in another order |

## Faults in `Proposer.learn_before`

Both were shown on simulated replicas, and have a test. The fixes had no second reader.

- **An emptied peer could hide a block.** It answers while it catches up, so the first answer could be that there was nothing to fetch.
  Unless all three replicas are trusted with the lacking windows, every prompt peer is now asked. If the only copy is out of reach, the window goes on without it.
- **A first replica that was fetching still claimed the window.** With 25 blocks to fetch at 1 s each, and a gateway just fallen silent, its peers
  waited until their last turn. It now gives up its claim after 0.9 s. The worst wait fell from 13.0 to 4.2 s, and with builds of 1 s from 14.0 to 6.0 s.

The rest was only read. Retracted serials are not asked for, and each page shortens the list, so the loop ends. Both requests exist at level 1.
A peer refuses an evicted block, and the replica that lacks it then leaves the window to the others. Both peers send each page, which doubles the traffic.

Leaving out a doubtful district's endings delays a webhook's message, but neither loses nor repeats it: the records are read again at each
block, and a receipt outlives its message by a day. Alertmanager may meanwhile be told only "This has ended", and gets the full text later under the same labels.

## Still open

Of the fresh seeds 1000 to 1129 on 120 s windows, 1001 failed. Just after a recut, while several blocks are unconfirmed,
a reader infers a provisional alert from a trigger and an earlier ending. One of those blocks had opened it under another id. Once that is confirmed,
the first id leaves the list without an ending. The district's alert stays open under the second, so there is no false all-clear.
It has since been made to fail closed: while a block is missing, such a district is `unavailable`, and its alert goes to receivers but is not listed.

## `ChangingTier.is_whole`

The live tests of healing wait for this in place of `healthy`. Another model than its author compared the two. It has every condition, with
`under_replicated` for catching up, and excuses only a node's report that it is overloaded or slow. Those tests are not about speed.

## Later readings

Each is by a model tester who did not write the change.

| Commit | Change | Verdict |
|---|---|---|
| e31d7bd2 | A cliff excuses at most twelve microphones, and a late successor has 5 s after its predecessor's ending | Stricter than its parent: each edit only narrows an excuse, and three cases fail without it. Against c7dd648, a lone microphone needs 11.6 dB in place of 8. Two excuses remain that c7dd648 lacked: up to twelve microphones atop a cliff of 23.2 dB, and a successor while the receiver still holds its predecessor |
| ad3c1baf | The alerts' schedules gain `cut_off_for` | The existing tests are unchanged, since the default gives the old condition. Seeds 3129 and 3191 still break the checker, and a test pins that as a limit. Their ids leave the list with no ending, which a later `withdrawn` could prevent, so the reader would call it a known issue |
| cc93ec45 | Yates's correction in `stands_out` | No test changed. With 12 gateways, a replica that is no suspect yet no longer stands out when all four of its own are missing |
| 0ec1c91b | A node that has just started sends after its peers | It only adds a test |
| c8814c50 | Those two seeds become a strict expected failure | As strict, with the checker unchanged |
| d830b91c | The rebuild's simulation also forbids a read that goes back | Stricter. Its mutants may now be caught by any of three seeds, where one had to |
| d5b94335 | A mixed fleet in chaos | As strict. Without `--mixed` there is no evidence, mean or humidity, so every new mask is empty, and the same liars are chosen. With it, a run is in doubt unless it saw an exact hour from means |
| fe1e22ba | A token outlasts the third replica's move | The rule changed on purpose. The test still demands that the holder's move ends it |
| 5c0fd5d4, b0396e6d, 24425e70 | Faults follow the present replicas; a renamed hook; one more case | As strict |
| d2ab6930 | On long windows, publishing has until the next window's deadline to resume | The same for windows of up to 15 s. Longer ones could not meet the old rule, which timed the first new window. Nothing times a long window that closed during the fault, which was reported |
| c10f3166 | `second_restarts` excuses late reports after a clean stop | **Wider than the guarantees,** which excuse only the windows from the stop until 5 s after the start. Reported |
| 66fe5a77 | Both of those are mended | Only the windows around a clean stop are excused, and the last missed long window is timed |
| bdd71b54 | Reads ask the peers for a stopped cell's `dark` | No test was loosened. On nine real nodes with two down, `dark` opened and cleared once for a reader that changed nodes ten times a second |
| ae4f7b1a | A twin is owed by the page of its `issued` | As strict: each alert is still owed by exactly one page, and a cleared one by the same as before |
| 2305d4c1, e092ab14, 3a9d1baa | A heat plan in chaos; more cases | As strict. They only add checks |
| 9ad1b433 | With `--mixed`, a period that gains windows from before a retirement may lose the retired sensors' share of `observed` | The old rule was wrong, since no reading was lost. **The new one is looser than it need be:** it excuses each version of such a period, whether or not it gained windows. Reported |
| 5e4b9e14 | A loud microphone counts only once its report had been posted | It excuses more in one case and less in the other, both by what the nodes could know. **It lost the line that leaves out evidence,** so a partner's microphone could excuse an alert. The reader put that back, with a test |
| 017df334 | Backups keep the webhooks' receipts | Stricter: an expected failure now passes, once its story copies the receipts as a backup does |
| 51b1271c | The whole simulation strikes no store under a mixed fleet | No check changed, but that pair is no longer tried |
| c56c703a | The simulation of alerts is deleted | The same checkers judge the whole simulation. But the old test demanded over 20 alerts and 3 corrections of each seed, and the new ones demanded none. One now demands over 3 of each |
| c0b8f162 | Late humidity is a cause to revise a corrected reading. The excuse of 9ad1b433 now goes by the windows gained | As strict. The excuse needs two sent reports that differ so, and covers only that sensor and its district |
| ddc56009 | The live test of a rebuild first waits for the archive | As strict. The assertions are the same |
| b45ae804 | The test of a killed load waits for as long as the load runs | As strict about results. The wait only chooses when to kill, no speed is promised, and a hang still meets the suite's timeout |
| c56c703a | `second-restarts` begins only with time left to judge it | No check changed |
| fe212713 | A mixed fleet's means span at least two windows | The same for windows of up to 30 s. On longer ones the workload now avoids a case that the checker misjudged, so no fault test has a mean of exactly one window |
| e33de830 | `restore` goes by the present replicas | As strict. No check changed |
| 5660299c | The filter of evidence microphones is put back | It had a second reading, by another model. That reader also found the three weak checks below |
| 2a49e5ad | The bench's test of a stall runs 36 windows in place of 16 | As strict. The late gateway's silence now outlasts the stall at both ends |
| 20a1dcb5 | The bench's readers give the first measured window its 15 s, and do not time the lead-in | The old rule demanded more than is promised. **The new one excused an empty history throughout any stall.** In 94d713a0 the reader made a stall owe what was due before it, with a test |
| 37eabeb9 | The nodes' live tests kill a node's children with it, and wait for every district's alert | The assertions are the same. **But no test was left that kills a node alone,** as `kill -9` does. In 690f7797 the reader restored one, which also demands that the children end |
| 358922ab, 2b1b0968 | Alerts' tests have a fixed date; three property tests have fixed examples and no deadline | No check changed. Each run now tries the same cases |
| 57d109e1 | The simulation applies its archive only after an upgrade | No check changed, and that `apply` must succeed |
| 14f31965, 1c2fe915, 0da70747, 15b19651 | Another core is starved; one more case; new names | As strict |
| 3ebe6a03 | The alerts' live test kills the node that sent most | Stricter. It first waits for the receipts, since a message may come twice if its sender dies sooner |
| 4f56df72 | The outside checks of deadlines and of the verdict | Stricter. An alert that was open at any moment before its deadline used to pass. More spells and outages are judged |
| 94d713a0, 690f7797 | A stall owes what was due before it; nodes are killed without their children | Stricter than their parents |
| 292d2de3, f9252da7, 097c3d5e | Restatements, urgent reviews, and `dark` at level 1 | Stricter: new tests, and an expected failure now passes. One test shortens the new wait of 30 s, with the same assertions |
| cd5fd334 | Schedules 3129 and 3191 get disks | As strict, with the checker unchanged. 3129 must now pass, and 3191 stays a strict expected failure. Neither runs without a disk any more |
| c547ecd8 | Two tests of reads first wait for every worker | The assertions are the same. They no longer meet a peer whose first worker is starting, which can still cost a history read a 503 |
| dca63f04 | The test of rolls has a lead-in of 50 s in place of 12, and runs a minute longer | As strict about both rolls. **Weaker about a cold start:** readers begin after the lead-in, so the first history reads of over 8 s on two cores are avoided, and not fixed. Reported |
| 1e7b9839 | After a proposer dies, the test waits for the windows in any cell | As strict. Both survivors still owe every window while it is down, and the last check holds each stored window to its plan |

## Three weak checks

A model tester tightened these in 3ebe6a03 and 4f56df72.

| Check | It passed | Now |
|---|---|---|
| `tests/alerts/test_live.py` | When the node that it killed had sent nothing | It kills the node whose log has the most openings, once all three have the receipts. It passed ten times of ten on busy cores |
| The outside check of an alert's deadline | An alert that was withdrawn or replaced in the middle of a spell | One must be open at the deadline, unless it cleared after the spell |
| The outside check's verdict | A promise that had no case | Such a run is `INCOMPLETE`, and exits 1 |

## Since 4dece0a

A model read every change that others made to existing tests, checkers and simulations from 4dece0a to 01d98250. Those not listed only follow a
name or a signature, add a case, or take out an excuse or an expected failure. The reader's [own changes](eased-checks.md) had no second reader.

| Commit | Change | Verdict |
|---|---|---|
| 0c14323e | An open alert may be missing from a district that the answer calls `incomplete`. Schedule 3191 loses its expected failure | **Weaker.** It passes by that excuse, and nothing checks when or for how long an answer may say so. Reported |
| 24038b5e | The test of a hand-over first publishes four windows in place of one | **Weaker.** The old form fails in its stand-in, which forbids a request to a former replica. The new one no longer tries a hand-over during a start. Reported |
| 46e13a5d | Two expected failures now assert the opposite: old results get 503, and fences stay, while a third node is down | They pin limits that the guarantees state. **Nothing was fixed** |
| 56f8e2c9, 109485dd and others | Limits on widths rise, for one dark gateway's PM2.5 from 1.8 to 330. Five tests allow room for a source | **Looser about sharpness,** as the price of bounds that hold. Most keep their old limit on the likely range. Reported |
| 809b0548 | The story `stay` swaps seed 18003 for another | That seed still passes, and the reader put it back |
| ae2d40cf | The live upgrade starts from level 2 | The simulation runs both levels, but no live test of a roll starts from level 1 any more |
| 355826c1 | A version may rise from unknown to estimated with no new reading | The rule changed on purpose. At first it excused any unknown result, and now only an `overloaded` one. The way back is still refused |
| eafe4cc3 | A test of the start read expects `apply` to fail on its move | As strict about the confirmation that it is for. Its nodes run no replicas |
| 01d98250 | A test of a retraction no longer demands that only one span is left in the store | It still demands that SQL has no retracted result, and now also under a stale progress file. It has since been made strict again: only one generation may be unmarked, and every retracted object must be gone once its span is archived anew |
| | Chaos runs the default stamps, and excuses no gateway in `clocks-jump`. The roll has its short lead-in again. Reads wait for no worker. A revocation holds at once | Stricter |
| | A rebuilt cell must serve the archive's revision; `load` must fill an evicted hour; both withdrawals are told; a partial day may be over its limit | As strict, by new rules |
| | Chaos compares and resends reports without their parts, where the level lacks them | As strict about results. Two reports that differ only in parts share their first times |

Another model, which wrote none of them, later read the diffs below. It ran none of these tests.

| Commit | Change | Verdict |
|---|---|---|
| 338798c2, 806425eb, bd2e6cb1 | Every seed must catch a mutant; each window has one plan; a kill spares the children | Stricter |
| 2c0540d0 | The tests of retention date their changes | As strict. The test of 0.2.0 keeps undated ones |
| d4b3f9b1 | Upgrades from level 2 run with an archive | More is tried, and no check changed. Some seeds now draw other faults |
| a9638861 | Store faults under a mixed fleet, and means of one window | Stricter. The fault's own comparison leaves out an hour of means |
| fc585ed3 | An overload run needs cases of the common promises only | As strict for the other sorts of run |
| b2fbc3fe | An order to resend must outlast the loss of its file | Stricter in its faults. Its check was looser, even where the file was kept. There the orders must now be equal again |
| 3ab14f2d | A rebuilt cell serves the archive's revision; the eviction's simulation takes up the archive | As strict, by the new rule |
| d9bfaaed | The simulation takes a real lock on a folder | No check changed. A simulated death would not free that lock |

These three were changed by the model that made each fix. Another read them, and finds each as strict.

| Test | Change | Why |
|---|---|---|
| `test_a_reading_that_cannot_count_stays_in_the_log_until_it_is_kept_by_name` | The window's readings leave the disk before the late one comes | That one did count, so the test demanded that a counted reading be called uncounted |
| `test_one_stores_outage_is_told_and_holds_up_no_late_data` | A new span is uploaded without the mirror, in place of a two-day-old one | SQL lost the old one again on the mirror alone. Another test now demands that it waits |
| `test_recordings_that_share_a_span_give_its_hours_though_it_expired_between_them` | Gaps must be filled, to the same bits as by one load. A revision of an expired window must be refused | It demanded that a gap be refused |

That reader also read these changes by others, up to 1cdb7d7c.

| Tests | Change | Verdict |
|---|---|---|
| The checkers of alerts | An alert that an `incomplete` answer lacks must come back, and the last answers must be whole. A restore excuses only what was told before it. No cliff excuses a missing alert | Stricter |
| `test_interrupted.py`, `starting.py` | An edit is called off unless another registrar has restarted. Gateways sign their word | As strict, by new rules. The old refusal is still demanded after a restart |
| `test_reads.py` | It waits for the refusal's wording, and for `status` | Any answer still fails it. A refusal for another reason may now come first |
| `tests/alerts/test_live.py` | A read may get 503 for a few seconds | Stricter: a 503 had passed for an empty list |
| `test_forks.py`, `test_delivery.py` | A version rises with each window; both withdrawals are awaited | As strict |
| `test_stalls.py`, `test_recovery.py`, `test_reassignment.py` | More cases, and fewer expected failures of old ones | Stricter |
| `test_schedules.py` | Schedules 3129 and 3191 also run with disks that are empty until the faults end | Stricter than with disks. They may say `incomplete` meanwhile |
| The whole simulation | `fork` fails, so children start as programs | No check changed. Only live tests run the forked children |

Another model, which wrote none of it, read 8d227f17.

| Change | Verdict |
|---|---|
| Only an `overloaded` result may get its estimate later | Stricter in chaos and in `score`. A file with no `reason` keeps the old excuse, and so did [every Parquet file](../bugs/score-ignores-the-reason-in-parquet.md) until the reader mended that |
| Saved orders to resend must be equal after a kill | Stricter. It first waits for the save, and the case without the file covers a kill before that |
| `score` must reject a falling `observed`, where an expected failure wanted it allowed | Right. The manual promises that check, and a recording's conflicts count as missing, so no site that was fed one has a second value. No code changed. Results from both sides of a retraction would still be rejected |

## Tests run without their fixes

A model took fixes out by hand, one part at a time, and ran each one's test.

- **61e006e4, c2988268 and 10fe166f:** 17 of 24 removals failed a test. Five more do now: two calls that act on a lost change, the check that a
  new store lacks nothing, and two steps that merge a gap's tallies. The other two left the results the same, since other code does the job there:
  cutting a load at each gap, and deleting a void generation that is also superseded.
- **Earlier fixes of the archive:** 18 of 19 removals failed a test. The test of a killed load never demanded that its span stay, and now does.
  The tests of `kept.json`, renewed keys, ownership, mount points, former stores, a longer lateness and retracted loads were not tried.

## A further reading, up to fc615e54

A model that wrote none of these read their diffs.

| Tests | Change | Verdict |
|---|---|---|
| `test_relayed.py` | A former gateway that heard more leaves room in the bound, and versions had only to be at most 2 | The room is a new rule. **The versions' check was looser,** since a revision could have kept its version. They must now be exact again, and are |
| `test_disk.py` | A full disk is named at the first write, since opening a file no longer fails | As strict. An expected failure now passes, and a harder case takes its place |
| `test_retained.py` | `is_drained` and one `queued_for` follow the record's form | No check changed |
| `test_stoppages.py`, `test_worker.py`, `outages/test_delivery.py` | More cases | The old ones are as they were |
| `ports.py` | A worker claims its share of ports | No check changed |
| The API's rig | It asks again while a node "cannot read its history yet" | Only that refusal, which comes from the rig's own late start of a worker. Every other answer is judged at once |
| `archive/test_live.py`, `test_rebuild.py` | They begin once five blocks are published, in place of one of a given age | It sets the scene, and no check changed |
| `blackbox/checks.py` | An overload run needs no case of an upgrade | As strict for the other sorts of run |
| `test_starved.py` | Eight busy programs again, as at 4dece0a, and the expected failure is not strict | Right, as it depends on timing. The bug is still open |
| `checkers/truth.py` (14585a07) | A window's disjoint parts add up, where only the fullest counted | The old check was wrong for parts. The new one is stricter, as acknowledged parts must count. Forged histories with a reading too many or too few fail |
| `blackbox/checks.py`, later | An `incomplete` district's alerts may be `unconfirmed` too. It followed a failed run | The manual's rule had changed before. As strict about versions, which only `unavailable` excuses |
| `test_config_repair.py`, `test_reassignment.py`, `test_keeping.py` | Expected failures become tests that pass | The first now asks real nodes. The last keeps its expected failure for the case that is left |
| `test_disk.py`, a killed replica | `connect` fails, in place of a limit on files' size | Looser, as SQLite's own failure is now imitated. The limit would also stop the copy in memory |
| Two tests of metrics | They wait for no worker | Stricter. That undoes E4 |
| `test_edits.py`, a blackout (e757fde8) | The second node keeps its vote. It followed a failure | The old set-up put back two disks, which no blackout does, and nodes must then stop (D19). The checks are the same |

## `test_blackbox.py`, since 4dece0a

A model that did not write them read the 19 lines of f0d0e14a, with the change to the check that they test. They add four cases, and change no old one.

- **Verdict:** Right, and as strict as before about versions. The mark `unconfirmed` is now allowed in an `incomplete` district, as [the manual](../../docs/alerts.md) says,
  but excuses a lower version only in an `unavailable` one. That is stricter than the manual.
- **With the check weakened:** A case fails if the mark excuses a lower version anywhere, and another if the mark is allowed anywhere.
  None failed if `unavailable` excused an alert with no mark. The reader added a test for that, which fails then.

## With the fixes up to c211ee89

Read by a model that wrote none of these changes.

| Test | Change | Verdict |
|---|---|---|
| `screening/test_frozen.py` | The CO2 cases at 450 and at 100, which had been eased after failing, are back | Stricter. Freezing at a plausible floor is a new expected failure, beside a case that passes on the same readings |
| `alerts/test_retracted.py` | An alert's version must rise with each block, where `unconfirmed` had excused a fall | Stricter about versions. That the mark goes again is checked in one of its three cases, which is the old one |
| `test_returns.py`, `test_recut_gaps.py` | Shared set-up and more cases | The old checks are the same |
| `gateway/pole.py` | A power cut also loses unsynced LoRaWAN frames | Stricter |
| `estimator/test_room.py` | Five limits on districts' widths rose by 37 to 70% | **Looser.** They pin the cost of a fix, room for the whole stated source, and the old widths did not hold it. The test of that now has twelve cases, but leaves out the Leq |
| `estimator/conftest.py` | The fixture that takes out room also takes out the new room | As strict: it shows that the room is what holds the truth |
| `checkers/times.py` (4ca455a1, c533f258) | On long windows, a second loss of the majority ends the wait for a new window, and a close within 5 s of a restart with a replica down counts as missed. Both followed failed schedules | The old check was wrong: in the first no window closed, and the second is the guarantees' rule. The last missed window is still timed. On windows of 10 s the limit stays 30 s |
| `checkers/deliveries.py`, proposed after seed 13003 | The allowance for a late successor would also apply where no ending was told | Refused, as a wider excuse |
| `chaos/history.py` (ff27b130) | The record keeps acknowledged reports that a power cut took from the spool. It followed a failed schedule | The old record was wrong. Stricter, as those reports must now count |
| `changes/deaths.py` (4e8e16f3) | History must be whole on three replicas before the dead node returns, on six nodes with no spare too. Only commands that `status` names are run | Stricter |
| `archive/test_records.py`, `test_keeping.py` | The first imitates 4dece0a more closely. The second retires its districts before the recut, since a recut now keeps them for late data | No check changed |

## Two later changes

Read by a model that wrote neither.

| Test | Change | Verdict |
|---|---|---|
| `gateway/test_border.py` (a61783e9) | The inner gateways report before those on the border start. It followed a failure | No check changed, and the partition is there throughout. The old set-up raced with a wait that the manual describes: empty disks whose first gateway has reported before. A new site that starts partitioned can still meet that wait |
| `node/test_publishers.py` (dffdbc1e) | The mean and the likely range get limits, and the lower end may go down to 21. It followed a failure | **Looser** for the lower end, which had to be within 2 of the likely range's top, and is now 2.5 below it. That pins a fix's cost in width. Stricter for the mean and the likely range. The truth must still lie within the bound |
| `test_frozen.py`, `test_departed.py`, `test_retracted.py`, later | An own kind's fall goes by the rules in force, in 24 cases for 3. The check of `unconfirmed` is back for level 2 | Stricter. Two cases of departed districts are new expected failures |
| `partners.md` | It had begun to allow a mean that ends up to a sixtieth later | Undone, as an exception to a promise. It is a known issue, with an expected failure |

Two changes have no second reader. `archive/test_records.py` recuts without keeping the departed districts, as it did before 68f2d6f1, since its builders inherit no alerts.
And the test that running means never fill a gateway's queue now demands that none is filed.
