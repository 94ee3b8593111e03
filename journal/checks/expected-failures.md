# The expected failures that are left

A model tester listed them with `grep -rn xfail tests`, and read each. None is a loss or a wrong answer. [One that was added later is](last-fixes-and-limits.md#expected-failures).
One was: nodes that all boot ten minutes fast run by that time. It now has a twin, a shutdown of ten minutes, in `tests/replication/test_clock.py`.

| Test, in `tests/` | Class | What happens |
|---|---|---|
| `alerts/test_corrections.py::test_a_hazard_in_a_missed_minute_is_told_within_30_s` | Delay | A correction waits for the next block |
| `alerts/test_evaluator.py::test_a_rule_with_a_long_average_has_a_verdict_as_soon_as_a_node_has_started` | Delay | The verdict is `undecided` for up to three windows |
| `alerts/test_recut_gaps.py::test_a_new_cell_can_end_alerts_though_that_window_never_comes` | Delay | An all-clear waits for 30 windows |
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

The two in `test_steps.py` come nearest to a wrong answer, since an alert or an all-clear may never come. What is published there is true, and the README lists both.
