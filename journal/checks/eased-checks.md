# Checks that had been eased

By 4dece0a, a number of checks had been loosened after they failed. A model that wrote none of them undid each, and looked at what then
failed. That found three bugs and no lost reading. Seeds are the [whole simulation's](../whole-simulation.md), with the shape and faults chosen
by hand. Live runs shared three busy cores with other work.

## Undone

| What had been eased | Runs | Verdict |
|---|---|---|
| E4. Two tests of metrics waited for a worker (fd7bf819) | Both pass with no wait, and the first also if no worker ever answers | The metrics use no worker, so the waits hid nothing. `test_metrics_do_not_wait_for_a_worker` guards that |
| E6. Up to twelve microphones atop a cliff excused a missing alert (b68f66f8) | The screen alone, on the noise of 12 chaos cities of 800 gateways. In 30,000 district windows it left more room than the check allows once with the excuse, and three times without. After the fix, in none of those three, nor in 12 fresh cities | [A bug](../bugs/short-loud-street-only-warns.md). The excuse is gone |
| E8. Alert schedules 3129 and 3191 got disks | With disks that stay empty until the faults end, 3191 failed, and now passes | [A bug](../bugs/recut-forgets-a-gap.md) |
| E9. On long windows, builders had all that their cell could confirm | The twelve pinned seeds run both ways. Without that help, 2 of the fresh seeds 62000 to 62099 failed | 62081 was [a bug](../bugs/twin-of-an-ended-alert-is-withdrawn.md). So was [62051](../bugs/new-cell-ends-an-alert-again.md). With that help, 360 fresh schedules on 10, 30 and 120 s windows showed [two](../bugs/ended-alert-is-listed-as-open-too.md) [bugs](../bugs/recut-forgets-a-gap.md). After the fixes, 510 more passed |
| E14. A restore excused every later `restored`; openings were not compared with open alerts across pages; the last listing had a second try | Seeds 9101 to 9106, with restores and long outages. Four pass. 9104 stopped in its fault, which cannot run on the oldest release | All three are undone, each with a forged history. 9106 showed [a bug](../bugs/restore-forgets-stopped-cells-alerts.md) by an older check, and now passes |
| An `incomplete` answer could lack an alert for good (0c14323e) | The same runs | The alert must come back, and no final listing may be `incomplete` |
| A test no longer had a hand-over during an heir's start (24038b5e) | It passes, once the former replica refuses as a real one does | Both cases run |
| E11. No fault of the store under a mixed fleet (51b1271c) | All five store faults: seed 1 passed and 2 failed. With the fault mended, 2 and 3 pass | The fault compared one kind of a device with both its kinds. It now names both. It leaves out an hour of means, which late ones revise, and which the checker holds to what was confirmed |
| E11. No mean of exactly one window (fe212713) | Windows of 60 s, seeds 1 to 3, pass | The partner now posts the window's true mean, so the ordinary checks of truth and double counting apply |
| E11. The archive came only after an upgrade (57d109e1) | From 4dece0a's own code, seed 1 failed, as the simulated store did not serve that release. It passes now that it does. Seed 2, from level 2 on today's code, passes | From level 2 the archive is in force throughout. Level 1 has no archive, so there it still comes afterwards |
| E15. Chaos did not run the default for stamps | [Undone earlier](judges.md#the-default-for-stamps-again). Seeds 5 and 6, seven clock faults each, pass with 30% and 17% of the readings undelivered | Those are withheld, not lost. With no late sensors, and `release --shift measured` at the end, all 74,880 and 75,840 count and every exact result is true. Only the 60 s for delivery is missed. Chaos itself still does not count withheld readings, and old seeds still deal other faults |
| E20. A test waited until an order to resend was saved (34c1701b) | Ten of ten pass with no wait | [A bug](../bugs/unsaved-resend-order-is-lost.md) |
| E21. Kills took a node's children too (37eabeb9) | Both cases of a new test failed, and pass ten times of ten | [A bug](../bugs/child-outlives-its-killed-node.md) |
| E22. After a proposer died, windows could be in any cell (1e7b9839) | Ten of ten pass with the old check | [A bug](../bugs/refusal-hides-an-interrupted-change.md). 19acb448 is kept: the old test could send its change to a dead node, which `apply` never does |
| E25. Any of three seeds could catch a rebuild's mutant (d830b91c) | Each seed catches both | All three now must |

## Kept, since the old check was wrong

| What had been eased | Runs | Why |
|---|---|---|
| E7. A loud microphone counts as alone until its loud neighbour's report is posted (5e4b9e14) | `tests/alerts/test_fleets.py::test_a_second_microphone_that_is_heard_late_bears_out_the_first` | Until then the nodes have just what one broken microphone sends, which must open nothing. Once the report is in, the alert opens with the next window. Final verdicts go by the last read, so they have no such excuse |
| E5. A successor may be late while the receiver holds its predecessor | Seeds 9101 to 9106 without the excuse, with five faults of the kind in seed 12704. None needed it, so it hid nothing there | In that record [no node could have known](../bugs/alerts-that-nodes-cannot-know.md) of the ending |
| E10. A mixed fleet's hour may lose some `observed`, and late humidity excuses a revision | Seeds 1 and 2, three edits each, with means from before the history. Both pass with the excuses, and with either taken out | An hour that gains a window from before a retirement awaits more readings, and a new humidity is a new reading. Each excuse is sized by its cause. **These runs met neither case,** and an edited district's hours are not held to the truth, though its windows are |
| E12. Reports around a clean stop may wait for the third replica | Seeds 1 and 2, five such stops. Without the excuse, 2 fails on a report that took 69 s | The guarantees make just those windows wait. Their reports were in at most 39 s after the third's return, and have 60 |
| E13. On long windows, publishing may resume with the next close | Seed 1, four losses of the majority. Twice the next close was 54 and 58 s away | No new window can come sooner. It was read 2 s after its close, and the last missed one within 3.7 s of the nodes' return |
| E18. The bench gives the first window 15 s, and does not time the lead-in | Read only | The old rule asked for 1.5 s, which nothing promises. Chaos times publishing after each restart |
| E25. A live block may have 25 bytes for each silent gateway | Read only | It holds a record that is new. Filled-in blocks keep the old limits |

## Kept, though looser

The old forms measure the machine, or race, and so would fail CI by chance.

| What had been eased | In its old form | What guards it now |
|---|---|---|
| E3. CI runs the tests with deadlines first, with six cores each (14f31965) | [Two runs on shared cores](races.md#deadlines-beside-all-other-tests). The first showed a bug, and in the second a read timed out | The same tests and limits. Reads on saturated cores are a known issue |
| E19. Healing accepts a node that says it is overloaded | The 11 tests of healing, rebuilds and lone nodes pass once with `healthy` | Chaos keeps its deadlines through `replace` |
| E20. Two tests of edits wait for exact windows | Pass once | Chaos allows 0.1% of prompt sensors to be estimated, through edits too |
| E20. A rebuild's test first waits for the archive (ddc56009) | Read only | That sets up the case of the fix that it came with |
| E23. Fixed examples and dates | The 16 property tests pass on three fresh seeds. On three other dates, 83 tests of alerts and outages pass, but for one whose rule names the fixed date's hour | Nothing draws fresh examples in CI |
| E24. The bench's stall has 36 windows | Passes once with 16 | The same checks, on more windows. Late reports no longer race the first estimates |
| E25. A killed `load` may take any time. A gateway may need 55 MB | Read only | No speed of `load` is promised, and the manual gives the gateway's size |
| E16. The simulation of alerts is gone | Not run: it had stand-ins for the worker and the reads | The same checkers on real code, but **in CI on far fewer alerts.** Its four seeds each owed over 20 due alerts. The schedule that replaces them has 16, and 10 corrections |

## Scripts that passed only on a second try (E17)

The record names only the two that gave findings, so the other six were not run again.

- **7,218 accepted readings were not in a stopped gateway's spool.** They wait in its log. A gateway confirmed 60,000, was killed and started,
  and then stopped while it ran 2% of the time. Its spool lacked 40,602, and none after the next start.
  `tests/gateway/test_inputs.py::test_a_confirmed_backlog_that_a_stop_has_no_time_to_file_is_filed_after_the_next_start` guards that. The script itself passes on busy cores.
- **An alert was told and not listed.** Its script passed twice on a busy core, with 3,058 and 3,034 messages. That is a race, so it proves little.
  The likely cause, that of schedule 1102, [has been fixed](../bugs/void-ending-hides-a-later-alert.md).

## Scripts that reach no verdict

Each sets up its bug by a rule that has since been dropped. These tests pass, and fail once the fix is taken out by hand.

| Script | Test | Taken out |
|---|---|---|
| `change-in-a-leap-blocks-all-changes` | `tests/admin/test_scheduling.py::test_an_edit_made_in_a_leap_holds_up_none_after_the_correction` | `made_in_a_leap` |
| `late-retraction-erases-acknowledged-reports` | `Episodes.late_entry` in `tests/replication/test_clock_simulation.py` | Three standing mutants, such as "reports are taken just before a retraction" |
| `leap-loses-acknowledged-readings` | `tests/gateway/test_leaps.py::test_the_readings_of_a_jump_get_their_true_time_once_the_clock_returns` | `place_withheld` |
| `latest-sticks-to-retracted-window` | `tests/client/test_whole_answers.py::test_latest_leaves_a_window_that_has_been_retracted` | Asking whether the held window stands |
| `export-omits-new-sensors` | `…::test_an_export_takes_no_list_of_sensors_from_a_node_that_is_cut_off` | The check of `confirmed` |
| `client-gives-up-on-cut-off-node` | `…::test_a_refusal_stands_only_if_no_other_node_answers` | Trying the other nodes |
| `second-release-does-nothing-and-reports-success` | Both in `tests/node/test_release_orders.py` | Comparing the orders' names |
| `raised-lateness-republishes-deleted-windows` | `tests/node/test_retention.py::test_the_floor_outlasts_a_longer_retention_a_restart_and_a_lost_disk` | Reading the saved floor |

The last had stopped guarding its bug. Its changes were undated, like those of 0.2.0, so the fallback for that release stood in for the saved floor.
It now dates them. `test_a_window_that_retention_deleted_is_never_published_again` fails only once both are taken out.
