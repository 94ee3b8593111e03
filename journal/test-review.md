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
| `test_every_node_tells_one_story_or_refuses` | It shows no block before one that overtakes it, and lets a provisional opening move. Both are [one open bug](bugs/opening-moves-in-a-race.md), with tests that are expected to fail. It also needs 4 sure reads under faults, not 5 |
| `test_a_new_cells_worker_asks_again…` | Its recut comes 38 windows into the site's life. With 8, endings wait longer than the test does, though within the 30 windows that are promised |
| The map's policy, in `test_routes.py` | The page may reach any HTTPS address, so that it can [move to an added node](bugs/open-map-cannot-move-to-added-nodes.md). Every other directive is now pinned |
| `test_a_step_fits_at_most_one_kind…` | At least six steps, not exactly six, as steps are now cut by time |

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
