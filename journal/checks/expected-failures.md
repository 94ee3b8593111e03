# Known issues, limits and expected failures, each with its test

A model went through them at 2d4e224f. Tests are in `tests/`, and `…` stands for part of a name.

## Lines that were listed as losses or wrong answers

Most on hubs and on bounds are left out. A limit's test has a harmless twin with the same inputs. The twins marked *new* are by this model, which read the others.
A second model read and ran those of the first table, and accepted all but one: Mosquitto counts all its clients' drops under `$SYS`, so without marks the inputs are equal only if that is forbidden too.
That count cannot say whose they were. So every queue of 10 or more that no mark checked now gets the notice, where it took 100.

| Line | Kind | Test |
|---|---|---|
| `hours` lacks the hour of a lost recut | Mended | `archive/test_lost_changes.py::…hour_of_a_lost_recut…` |
| An old list, from another folder | Mended | `admin/test_staleness.py` |
| An overflow that drops the oldest messages | Mended | `gateway/test_queues.py::…dropped_its_oldest_messages…` |
| An overflow where clients are named by their user | Mended | `gateway/test_queues.py::…by_their_user` |
| A bridge that is 1.1 to 1.5 times as fast as its devices | Mended | `gateway/test_inputs.py::…only_a_little_faster…` |
| `temperature_age`, `"age": {"minutes": 30}`, dBC under `time_weighted_unit` | Mended. They were called limits, but are known words | `gateway/test_hints.py` |
| An unknown word states a unit or a time | Limit, *new*. The two are one message. The line was untrue of `envelope.timestamp`, which waits unless it is under a minute old | `gateway/test_hints.py::…no_known_sign…` |
| An old list, in the folder that made the edits | Limit, *new*. The files are equal | `admin/test_staleness.py::…is_the_wish_to_take_that_back` |
| An overflow with no marks | Limit, *new*. The packets are equal, on Mosquitto | `gateway/test_queues.py::…without_marks_an_overflow…` |
| An overflow of only what came before the will | Limit, *new*. The packets are equal, on RabbitMQ | `gateway/test_queues.py::…before_the_will…` |
| A bridge that is no faster than its devices, or was not seen to go | Limits, *new*. The times are equal, in a model of the link. Under a tenth faster, the twin is a few more devices, and has no test of its own | `gateway/test_inputs.py::…kept_no_queue`, `…devices_that_slow_down` |
| SQL gives retracted results | Limit | `archive/test_retractions.py::…same_input_as_with_none` |
| An older folder gives up an archived change | Limit, below level 4. The refusal at level 4 had no test, and now has one with a stand-in for the floor | `archive/test_lost_changes.py::…like_one_that_lost_none`, `…wait_for_a_floor…` |
| A gateway's fault opens an alert; a hazard follows the wiring | Limits | `alerts/test_updates.py::…the_same_reports_as…` |
| An alert's newest step is out of reach | Limit | `alerts/test_gaps.py`, `test_recut_gaps.py::…the_same_blocks_as…` |
| Frozen sensors | Limits | `screening/test_frozen.py::…the_same_reports_as…` |
| A second `dark` opening | Limit. Both cases run, and are equal by construction | `alerts/test_stoppages.py::…ends_as_replaced…` |
| A `restated` opening comes again | Limit. Both cases run, and [a second model](fourth-reading.md#lines-that-became-limits) accepts it | `alerts/test_returns.py::…same_inputs_as_one_that_is_owed` |
| An undated message passes for a steady sensor's next | Limit. Only the harmless case runs | `hub/test_agreement.py::…is_a_steady_sensors_next` |
| `observed` falls for a sensor that proves fast | Limit. Both cases run | `hub/test_summary.py::…that_jitter_had_filled` |
| `over` for 30 s after a hazard | Limit | `alerts/test_evaluator.py::…as_one_that_goes_on` |
| All disks are lost; a rule or mute is missed | Limits | `node/test_twin_starts.py` |
| A running mean counts | Limit | `partners/test_readings.py::…fast_sender`, `…looks_final…` |
| Below level 4, the final mean gets 422 | Refusal, and the result is partial | `partners/test_readings.py::test_below_level_4…` |
| A gateway goes back to 0.4.0.dev1; nodes of 0.4.0.dev2 give up a change | Bugs of released code, under their own heading. The manual allows a gateway only one step back | None |

## The limits in the guarantees

Each row has a test of its case. Where the twin is "the same run", the test's input is also the harmless case's, and no second run is compared with it.

| Case | Test | Twin |
|---|---|---|
| A gateway is cut off while its nodes are replaced | `admin/test_stragglers.py` | The same run: a dead gateway |
| An old cell is cut off at a recut | `alerts/test_recut_gaps.py` | Compared |
| One replica down and one restarted; a power cut in a recut | [Two tests](one-down-one-restarted.md) | The same run, which is the harmless one |
| Two replicas lose their disks | `replication/test_recovery.py::…only_with_two_disks…` | None. It is outside the fault model |
| A gateway crashes, or a queue overflows | `gateway/test_queues.py` | Compared, for queues |
| Two disks each have a reading | `gateway/test_revision.py::…keeps_its_larger_part…` | The same run |
| Both holders of an ending are gone | `alerts/test_gaps.py` | Compared |
| An unannounced bridge | `gateway/test_inputs.py::…unannounced_bridge…` | The same run |
| A jump while a gateway is stopped | `gateway/test_leaps.py::…looks_like_a_backlog` | The same run |
| Every machine starts with one wrong time | `replication/test_clock.py::…hear_the_same…` | Compared |
| A restamped copy | `gateway/test_revision.py::…its_next_reading` | The same run |
| Four gateways fail alike; a small fault | `alerts/test_fleets.py::…taken_for_the_air` | Compared, *new*; the same run |
| A fire among silent sensors | `alerts/test_fleets.py::…outage_with_no_fire` | Compared |
| Four kinds of unseen event | `estimator/test_limits.py` | Compared |
| Two nodes that were given up meet | `replication/test_rebuild_simulation.py` | The same run |
| Two nodes miss a revocation | `node/test_revocation.py::…admit_its_holder…` | The same run |

## Expected failures

`grep -rn xfail tests` lists them. Wrong answers and losses are in bold.

| Test, in `tests/` | Class | What happens |
|---|---|---|
| `hub/test_twins.py::test_a_restamped_copy_across_a_close_counts_once_though_it_is_posted_to_a_twin_that_is_cut_off` | **Wrong answer** | The reading counts in two windows |
| `hub/test_twins.py::test_a_burst_at_a_twin_that_is_cut_off_lowers_no_results_periods`, with four periods | **Wrong answer** | A revision has two periods, where the version before had three |
| `hub/test_summary.py::test_on_a_pole_gateway_too_such_a_reading_lowers_no_count` | **Wrong answer** | A third reading lowers two periods to one |
| `hub/test_inputs.py::test_a_message_that_awaits_an_edit_outlives_both_disks_in_turn_or_a_hub_is_unsafe_to_stop`, with no ticks | **Loss** | The value of a new device or kind never counts |
| `hub/test_broker.py::test_a_stall_that_ends_within_a_second_of_a_close_dates_no_message_in_the_earlier_window` | **Wrong answer** | A message counts up to 1 s early, in the window before its own |
| `hub/test_agreement.py::test_no_hub_names_a_reordered_message_that_has_counted` | **A false alarm** | `uncounted.csv` lists a reading that counted, which counts twice if it is sent again |
| `formats/test_release_points.py::test_a_points_first_view_keeps_its_bound` | A changed answer | In a window of ec1130d2's, the upper end is 99.6 µg/m³, where that release gives 73.2. The mean is the same |
| `alerts/test_evaluator.py::test_a_rule_with_a_long_average_has_a_verdict_as_soon_as_a_node_has_started` | Delay | The verdict is `undecided` for up to three windows |
| `alerts/test_recut_gaps.py::test_a_new_cell_can_end_alerts_though_that_window_never_comes` | Delay | An all-clear waits for 30 windows |
| `alerts/test_returns.py::test_an_ended_alert_that_awaits_silent_peers_is_told_before_a_later_one` | Order, and a regression of 063cb3be | The ended alert waits for its receipts, and the new hazard does not. Its all-clear then waits until it is true |
| `alerts/test_returns.py::test_a_node_whose_peers_are_dead_posts_an_open_alert_again_for_an_alertmanager_that_restarts` | Delay | The repeat waits for a majority, and the watchdog has stopped. The next test is its twin |
| `alerts/test_growth.py::test_it_grows_no_more_after_so_long` | Cost | Memory grows for two days |
| `archive/test_keeping.py::test_the_last_span_before_a_recut_expires_like_any_other` | Cost | One span outlives `window_days` |
| `estimator/test_steps.py::test_a_half_dark_district_is_surely_over_after_the_town_steps_two_degrees_past_a_threshold` | Cost | The bound is wide and holds. The district gets a warning, and no alert while its gateways are dead |
| `estimator/test_steps.py::test_one_sensor_that_drifts_high_leaves_far_places_clear` | Cost | Places' bounds are wide, so they get no all-clear until a mute |
| `gateway/test_clock.py::test_a_right_clock_gets_its_reports_through_a_link_that_is_always_slow` | Refusal | Reports are kept until `vicinal release` |
| `gateway/test_proof.py::test_a_right_clock_keeps_sending_while_the_nodes_drift` | Refusal | The same |
| `gateway/test_revision.py::test_a_repeat_is_not_refused_once_its_window_has_left_the_disk` | Refusal | The repeat gets 422, and its first copy still counts |
| `node/test_starved.py::test_the_first_window_of_a_recut_is_read_in_time_on_a_starved_core` | Delay | A read can miss 15 s. It is the only one that is not strict |
| `replication/test_clock_waits.py::test_after_a_shutdown_one_clock_that_is_behind_does_not_make_the_nodes_wait_for_a_gateway` | Delay | Publishing waits for a gateway |
| `replication/test_clock_waits.py::test_after_a_shutdown_right_clocks_do_not_wait_for_a_gateway` | Delay | The same |
| `replication/test_clock_waits.py::test_a_period_that_holds_the_start_of_a_leap_is_readable_whenever_its_windows_are` | Refusal | An hour or day gets 503 for about 15 s |
| `replication/test_recovery.py::test_with_one_replica_down_gateways_that_are_ahead_do_not_hold_back_a_restart` | Delay | A restart waits |
| `replication/test_stalls.py::test_a_window_keeps_its_deadline_after_a_stall_in_which_a_gateway_died` | Delay | After a stall of 13 s a window misses its 15 s |
| `replication/test_stalls.py::test_a_backlog_that_takes_20_seconds_to_come_is_in_the_first_blocks` | Delay | Missed windows are first estimated, and exact in a later version |
| `site/test_soundness.py::test_a_change_is_made_after_a_node_of_the_last_release_has_voted_for_an_unusable_one` | Refusal | Later changes are refused with an error. It needs a signed change that `apply` never makes |

The two in `test_steps.py` come nearest to a wrong answer, since an alert or an all-clear may never come. What is published there is true.

## Runs

| Check | Commit | Result |
|---|---|---|
| The outside scripts of these bugs, and their controls | 2d4e224f | 12 of 12, and 12 of 12 |
| `gateway/test_queues.py` and `test_retained.py`, on Mosquitto and RabbitMQ | 2d4e224f, and with the lower threshold of the notice | Six runs, and then ten. Each passed, with one test skipped |
| `web/test_known.py`, in a browser | 2d4e224f | 13 of 13 |
