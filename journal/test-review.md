# Review of changed tests

A model that wrote none of the fixes read every change to `tests/` and `verification/` since `f1a5c4b` that removes or
alters a line. Where it could, it ran the old form against the new code. Renames are left out.

## Weaker, and made strict again

| Test | What had been lost |
|---|---|
| `test_a_fresh_feed_streams_new_windows…` | It allowed any number of repeats. It now allows the one revision that the feed may owe |
| `test_http_says_202…` | It ran only with a proved clock. It now runs without one too, but for the reading that is too old |
| `test_a_replaced_replica_fetches…` | It was deleted. It is back, in `tests/node/test_retention.py` |
| `test_an_alert_opens_on_time_after_any_gap` | It took an alert where a warning was due |
| `test_every_node_tells_one_story_or_refuses` | The list could hold an alert that no block had. Only a retired district's withdrawal may |
| `test_a_window_that_is_decided_out_of_turn…` | Its case with a hold was dropped, and fails. The spell is now a correction unless its reports had come, which a test pins |
| `test_two_replicas_that_lack…` | It had come to restart the builder. It runs both ways |
| `test_alerts_keep_their_identity…` | It matched only the start of each key |

The script `raised-lateness-republishes-deleted-windows.py` was replaced by
`test_a_window_that_retention_deleted_is_never_published_again`. With the floor forgotten at a restart, as in 0.2.0, that
test fails, since the report is stored. It is stricter than the script, which allowed a window to come back unchanged.
But it passed when only the voting floor forgot, as did every test of the retention. One now tries a longer retention
that is finite, and fails then.

## Still weaker

| Test | Why |
|---|---|
| `test_every_node_tells_one_story_or_refuses` | It shows no block before one that overtakes it, and lets a provisional opening move. Both are [one open bug](bugs/opening-moves-in-a-race.md), with tests that are expected to fail. It also needs 4 sure reads under faults, not 5. One seed of 40 has 4, and the next has 10 |
| `test_a_new_cells_worker_asks_again…` | It has its recut after 8 windows again, beside 38. With 8 it shows only that the late window is inherited, since endings then wait, within the 30 windows that are promised |
| The map's policy, in `test_routes.py` | The page may reach any HTTPS address, so that it can [move to an added node](bugs/open-map-cannot-move-to-added-nodes.md). Every other directive is now pinned |

## As strict, or changed with the rule that they pin

| Test | Finding |
|---|---|
| The scrub, in `test_upkeep.py` | The same assertion, under two timings. It no longer counts the worker's own scrubs |
| `test_plan_authority.py` | Stricter: three nodes too, and no vote of gateways to hide behind |
| `test_parsers.py` | An Leq out of range now silences its sensor in place of refusing the report, which `test_remap.py` pins |
| The blackout, in `test_clocks.py` | An order to resend must now outlast a restart, and must not change |
| `test_result_file.py`, `test_officer.py` | Stricter |
| The mutant "a node stops when gateways know a newer edit" | It must also remove a second guard to be the same mistake. It is still caught |
| The mutant "a window is voted on before it closes" | It has a story of its own, and the others must be caught in 400 schedules, not 3,000 |
| `test_what_waited_at_the_broker…` | It had waited up to 25 s for a live message to count. It allows 15 messages, a tenth of a second apart, where 0.2.0 allowed one |
| The fixture `_no_room` | It turns off the room for unseen events, in tests of other terms. `test_widths_with_the_room_do_not_run_away` bounds what that had hidden |
| A crash in a long window; sensors that send every five minutes | Moved to `test_intake.py` and `test_fleets.py`, with the same limits |
| `data_lost` after three silent windows; a real alert after an exercise | The old tests pinned bugs |
| A leap's readings, in `test_proof.py` | The old test had readings count twice. A property test now forbids that |
| `test_it_leaves_a_paused_and_a_dead_replica…` | It waits for reports that are on their way, and owes every window in which its sensors sent |
| Alerts that another replaces, in `test_forks.py` and `test_status.py` | They are now listed as withdrawn, where they vanished. The open alert must still not change |
| Late data after a recut, in `test_worker.py` | It now goes through the real handover, and still demands exactly one correction |
| A claimed warning, in `test_delivery.py`; the clock in `test_apply.py` | Only the key's form and the fake clock changed |

The replay's scorer and verdict were only moved and renamed.

## A second reading, for 0.3.2

Another model, which wrote no fix, read the changes that had had no second reader, and those made for 0.3.2.

| Change | Finding |
|---|---|
| The history check, in `3f99372` | As strict as 0.2.0's in every check, and stricter in most. It times no resumption if the majority is lost again within its 30 s. A spell in missed windows may still wait for a third node, which is more than the promise allows, and is a known issue |
| The history check, in `c42724e` | **Weaker, and restored.** Once an alert had been seen as provisional, every later contradiction counted as the known issue, which three tests excuse. 0.2.0 compared settled alerts among themselves. Restoring that showed two settled alerts with one opening, in schedule 26 |
| The two live tests that excuse it | They skipped their last assertions when they did. They no longer do |
| `test_saver.py` | Stricter: the same rates and limit, and no early acknowledgement. It fails if a stalled disk goes unnoticed |
| The failed disk, in `test_inputs.py` | Stricter. It fails if messages are acknowledged unsaved, and if the gateway asks the broker for no more room |
| The fixture `quick_disk` | It hides no sync that those tests had checked. Leaving the sync out fails `test_intake.py` |
| The model in `test_freshness.py` | As strict. Its old form passes too |
| An added sensor's messages, in `test_terms.py` | **Weaker, and restored.** It sets the time for which they are held to zero, so the file passed with none and with no end. `test_strangers.py` fails with either |
| `test_a_step_fits_at_most_one_kind…` | **Restored.** Exactly six steps, unless time cuts them short |
| CSV that breaks off, in `test_whole_answers.py` | Stricter: a 503 in place of a reset, and HTTP/1.1 too |
| The fuzzing of a gateway's files; `test_stalls.py`; `test_scheduling.py`; `test_proof.py`; `test_exactly_once.py` | Stricter: expected failures now pass, in wider forms. The hour's version moved from `test_rollup.py` to the clock simulation |
| Late data after a recut, in `test_worker.py` | Stricter: two expected failures now pass, and it still demands exactly one correction |
| A stalled broker, in `test_freshness.py` | Its bound was eased by a second. The gateway was then mended, and the bound is back |
| Two clock episodes that were added for this release | **Narrowed.** Gateways lead by 55 or 80 s, not 70 or 200, and a leap's power cut lasts 5 s, not 200 too. The cases of 200 s are now expected failures, and a mutant went with its rule. A period's version may fall once its versions are used up, which is another |
| The mutant "a plan that a leap dated keeps its first window" | **Removed,** though its rule stays. `test_scheduling.py` asserts that rule's result |
| Restored nodes, in `test_plan_authority.py` | Replaced with their mechanism by `test_edit_check.py`. Not compared, nor are changes after `42a773e` |
| The clock mutants | Four name the episode that catches them. Each must still be caught |

## A third reading, for 0.3.3

A model that wrote no fix read the changes that had had no second reader.

| Change | Finding |
|---|---|
| The history check, in `95d208f` | Stricter. All that it failed before still fails, and only a moved opening of the same rule and district counts as the known issue |
| The clock simulation, in `4d2d1c9` | **Weaker.** One retraction past the product's own limit excused every period. The suite's schedules pass without that excuse |
| The two narrowed clock episodes | The limits are where the known issues put them. A leap of 90 s is retracted after a lead of 88 s, and not of 100. One with a power cut is retracted after 45 s, in half the seeds after 60 s, and in none after 100 |
| The clock mutants | Each is caught in a schedule that passes without it |
| Two tests in `test_witnesses.py` | **Weaker, and restored.** They left out confidences. One passes at all three, and the other fails at 0.8, which is now an expected failure |
| `test_shared_gap.py` | **Restored.** Its case with no step had stopped checking that the bounds hold. The file fails without the allowance for steps, without its districts, and without gateways that heard in full |
| Late data after a recut, in `test_worker.py` | It fails if the heir follows no span or only recent ones, forgets its file, skips the records between, or ignores what was left unreviewed |
| `Receipt.unwritten` | Its tests fail if the node always or never says so, and if the gateway always or never believes it |
| The history check, in `efde6ab` | Sound. It excuses only the held gateways, only while held, and only in the wait for an acknowledgement. Its test fails without it. The run that prompted it does not show that its reports would have come within 60 s: they had waited 40 s when the hold began |
| Other timings and limits, from `a3f2484` to `1200057` | None was eased. `test_stalls.py` passes at 10 to 12 s, and still expects the failure at 13 |

## Tests that a slow machine could fail

| Test | Cause | Change |
|---|---|---|
| `test_it_leaves_a_crowded_node…` timed out once | On fewer than eight cores it ran at the lowest priority, as tests that only compute do. Beside two busy loops on one core its two cases took 24 and 58 s, and 9 to 12 s together at the usual priority. The timeout itself did not come back, nor with a slow node or stalls of the loop | The gateway's tests on the real clock are scheduled as live tests are |
| A test of edits timed out once. Its name was not kept | With five at once on two cores, `test_in_several_cells…` did. Its three cells fell 14 windows behind, and late reports wait for live windows. Started again on free cores, the nodes published them all | It runs alone on a small machine, as does the test of a blackout's 30 s |
| Sensors that are added or moved, in `test_edits.py` and `test_recuts.py` | They began to send when `apply` returned. Delayed past the change, the first test waited 90 s for readings that were never sent | Missed readings are sent late. With the same delay it passes |
| A gateway that falls silent at a recut | The test's own thread had to wake within a second | The window is set beforehand |
| `test_damage_that_the_worker_meets…` timed out once | If the model's checkpoint was saved before the kill, the new worker never read the damaged window. Waiting for the checkpoint made it fail | It waits for the checkpoint, and deletes it. It passed ten times of ten |
| `test_gateways_that_all_reconnect…` failed once, on two cores that other work shared | Its backlog has about 65 s, and takes 33 s of two cores. Two busy loops made that 66 s, whatever their priority: Linux shares the cores among sessions first, and each node has its own. So tests that only compute did not give way | With under four cores nothing runs beside it. In a suite on two cores it took 27 s, against 61 before. Its limits are the same |
| A calibration's date | It lay 8 s ahead, before `apply` had started | 20 s |

Tests that allow no refused read, or hold nodes to a deadline, still fail on saturated cores. They are marked `loaded`.
