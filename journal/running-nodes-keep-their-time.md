# Running nodes keep their time

## The problem

Up to 0.3.3 the nodes followed a jump that the gateways shared, and [mended it afterwards](clocks.md). Each guess about
whether a step was a leap, its correction or a wrong step had a case in which it was wrong, and each fix added a witness.
Seven bugs stayed open, with wrong dates, hidden windows or a version that fell. Retractions spread by heartbeats, which
was a second consensus protocol with no model.

## The decision

A running node has a clock that cannot jump, so it goes by that. Any jump waits for the clocks to return or for the
operator, whose word is an entry in the chain. [The manual](../docs/clocks.md) has the rule.

| Change | What it gained by itself |
|---|---|
| `_may_step` takes no shared jump | Closes six of the seven bugs: nothing is acknowledged under the wrong time, so nothing needs retracting |
| `status` names the gap that can hold the error | The seventh, a leap that comes with a boot. Gaps of 2 s are now kept, where 60 s were, so short leaps are named too |
| The entry in the chain | Publishing resumes 4 s after the command on three real nodes, where it took ten minutes. Terms, `settled` and `cells_apart` are gone |
| Deleting the retractor and restoration | The node's files on time went from 1,270 lines to 856, and the command adds 360 |

## Options

| Option | Result |
|---|---|
| Tell a pause from a leap by `gained_s` alone, as first planned | Not built. It is zero after a gateway's restart, so gateways that reboot in a leap pass for steady. It is also nonzero after one receipt from paused nodes, so a real pause would pass only by a race. `Batch.steady` says it directly. For old gateways the node judges the first batch that moves, and keeps that verdict |
| Only steps forward need no operator | A lone node whose clock drifts 5 s ahead and is set would stop all readings, though one wrong clock is in the fault model. Steady gateways therefore also allow a step back of up to a minute |
| No rule for a suspension | A laptop that sleeps with its gateways would need the command at each waking. The kernel counts that time, so it is no guess |
| Keep the offset across a restart in one boot | Not built. It would guard against restarting all nodes in a leap, but needs a file and a second kind of start. That case is named and retracted as a boot is |
| Start again for every entry | With one node down, history would be degraded until it returns. A step alone is taken in the running process |
| Retract the named period by default | After a step forward, that period may be a year of right results. The operator must give its start |
| Put earlier releases' retractions into the chain | Only the operator can sign. They still pass between peers, as a set that no longer grows. One that no majority had is dropped at the upgrade |

## Wrong guesses

- The named period first began where the leap's dates could. The simulation failed in 16 of 60 schedules: the nodes fill
  the gap before a leap with unknown windows, and those lie in the real future. It now begins no later than the present.
- Eight more lost right reports: a backlog that is delivered under a slow time lands in the period that is then retracted.
  So gateways must send such reports again, and the simulation's now do.
- Removing `apply`'s check on a doubted correction left nodes that start in the past able to date a change. They now cannot.

## Under load

Three cores of a busy machine ran the nodes, the gateways and the readers.

| Run of `vicinal chaos`, with faults of clocks | Result |
|---|---|
| 16 gateways, seed 71, 8 faults | Passed. Worst wait in a jump: 3.4 s |
| 800 gateways, seed 3354, 5 faults | Failed. Two windows and nine warnings were late in `clocks-jump`, by up to 12 s. Two closes during `clocks-leap` lacked a correction of their alert |
| The same seed with `clocks-jump` alone, sampling the processes | Failed, at 15.2 s. For about 14 s after each step, the gateways and sensors took 2.5 of the 3 cores, and the nodes waited for them |
| The same with the gateways kept to one core, to test that cause | Worst wait 5.0 s, but it failed otherwise. The starved gateways were over a minute late, and 850 exact results became partial after a step of -25 s |

[The check](checks/clocks.md) found the causes of all three.

## What is left

- All machines that start with one wrong time publish by it until their clocks are set. So do nodes that are all restarted
  during a leap.
- No command undoes a retraction. The files are kept.
- Gateways before 0.3.2 cannot tell of a jump, and those of 0.3.2 and 0.3.3 forget it if they restart within 30 s.
- The kernel's flag is tested only through a stand-in, since no test may set the machine's clock.

## Tests that pinned the dropped rule

| Was | Is now |
|---|---|
| `test_clock.py`: `a_leap_that_the_gateways_share_is_followed…`, `a_leap_is_undone_at_once…`, `a_step_back_over_what_may_have_been_a_shutdown…`, `a_restart_undoes_a_leap_at_once…` | `a_jump_that_the_gateways_share_is_never_followed`, `the_operator_can_accept_any_jump_once` |
| `a_correction_reaches_back_to_the_start_of_its_leap`, `a_retraction_reaches_back_for_gateways…` | The first, on the named period, seven hours included; the mutant "an error begins with the nodes' start" |
| `a_step_back_of_another_length…`, `nodes_that_restart_out_of_a_short_leap_at_boot_still_retract_it` | `a_step_back_that_fits_into_no_gap_names_no_period`, `…wait_for_the_operator` |
| `a_later_term_drops…`, `a_timeline_of_format_1` and `2_is_read` | `test_timekeeper.py::test_an_earlier_timeline_is_read…`, `only_a_retraction_of_an_earlier_release_comes_from_a_peer` |
| `a_paused_machine_confirms_nothing…`, `a_node_that_no_gateway_calls_confirms…`, `the_wait_for_a_retraction_is_no_shutdown…` | `a_paused_machine_takes_the_time_of_its_only_peer…`. Nodes confirm no retraction |
| `a_node_that_hears_no_gateway_lets_those_of_its_peer_break_the_tie` | The same, but the peer must have taken the step |
| `many_leaps_do_not_count…`, `no_leap_of_any_clocks_makes_more_time_pass…` | The same, with steps that are pauses, or are accepted |
| `test_clock_simulation.py`: those on restoring, and `taking_every_long_gap…` | `a_passing_error_retracts_nothing`, `no_window_is_hidden_when_the_clocks_return_during_a_reboot` |
| `a_retraction_that_reached_no_majority_is_dropped` | `Episodes.late_entry` |
| `the_windows_of_a_leap_are_retracted…`, `a_leap_too_long…`, `all_that_gateways_dated_is_retracted…` | `gateways_that_lead_the_nodes…misdate_nothing`. `check_kept` requires the true time, the present's windows and the complaint in every jump, and `passes_unaided` that no misdated report is ever taken |
| `a_short_leap_that_came_with_a_longer_power_cut_is_retracted` | `…is_named`, and then retracted by the command's own code |
| `a_period_keeps_its_version_however_often…` | Two: nine leaps retract nothing, and nine boots end in a refusal with no version fallen |
| `test_clock_waits.py`: the two minutes, and the period at a retraction's start | The same, with the command after a boot, and for a leap of running nodes |
| 13 mutants | 12, all caught. Four are the same |
| `test_timekeeper.py` and `test_marks.py` on the uptime, the note of a long leap, and the first node's own correction | `a_retraction_in_the_chain…`, `status_names_the_period…`. The file of uptime is ignored |
| `test_disk.py`: three on `reinstate` | None. That code is gone |
| `test_apply.py::test_a_plan_is_passed_unasked_only_if…` | `test_clocks.py::test_nodes_that_start_in_the_sites_past_date_no_change` |
| The fault `clocks-leap` | Unchanged, as its gateways never leap. `clocks-jump` is new: all clocks jump, no node is excused, and each must say so |
| The scripts `leap-loses-acknowledged-readings`, `change-in-a-leap-blocks-all-changes`, `late-retraction-erases-acknowledged-reports` and `latest-sticks-to-retracted-window` | They need a leap to be followed, and now end as inconclusive. `clocks-jump` and `Episodes.late_entry` replace the first and third. `test_a_site_that_published_the_future…` in `tests/node/test_clocks.py` replaces the other two |
