# An alert is a versioned record, and its end must be settled

## The problem

Windows are decided one by one and in any order, so [no rule gives an opening one value](alerts-state.md#what-cannot-be-had)
within 15 s. Release 0.3.3 promised it all the same. It could also list a cleared alert as open again, withdraw a twin in
the middle of a hazard, and lose or repeat messages after a restore. Models found these, and made and tested the changes.

## Versions

Every node must work out the same version from whichever blocks it has, and a builder may lack any of them.

| Option | Why not, or why |
|---|---|
| A counter of changes | Two builders that lack each other's blocks give two values one number. Not built |
| A function of the record alone | It needs an order on values, but an opening can move either way. Not built |
| The newest window | An earlier block that lands later changes the record under that number. Not built |
| **32 times the checkpoint's window, plus each later block's distance from it** | Built. It rises with every block that joins the chain, and a chain has at most 30 |

At first a checkpoint kept the version of an unchanged alert, which was [a bug](bugs/latest-changes-under-one-version.md).
Ended records begin at 10¹², since an ending from a gap may be older than the open record that it overtakes. The
price is large numbers.

A builder still repeats the opening of its own undecided block, so that a stall tells one time. If that block then loses
its vote, the next checkpoint moves the opening to the first window that was published as over.

## Endings

`tests/alerts/test_schedules.py` lets any builder lack any block, which is far harsher than a real cell. Release 0.3.3
failed 10 of its seeds 40 to 159.

| Step | Seeds that failed | Cause of those |
|---|---|---|
| Versions, and an ending waits for a later *checkpoint* | 23 of 160 | Mostly my own: a reader that could not read the checkpoint found the ending through a later block, and another reader then held it back |
| It waits for any later block that has built on it | 4 of those 23 | The next three rows |
| A successor that a block names is listed at once | 3 | It had been hidden after a reader had seen it |
| Of two twins, the first in order of windows stands | 2 | The earlier opening had won, so a later block could bring back the loser |
| A reader with a part of the chain lists no id that it only inferred | 0, and then seed 33 | The whole chain gave another id. The district is `unavailable` meanwhile |
| A twin is listed as open, with `replaced_by`, until a checkpoint closes it | 0 of 160 | A reader had closed the one that the next checkpoint kept |

The last four rows were not each run on all the seeds. Calling a twin's district unconfirmed was
[tried before](bugs/opening-moves-in-a-race.md), and left districts so after the faults had ended.

The wait costs one window for each ending, so it applies only to [windows of up to a minute](#long-windows). It is evidence and not a proof: builders that
lack both the ending and the block after it can still go on with the alert. A read confirms that two nodes hold those blocks,
so that takes a build that began before both and is decided after them, or two copies out of reach.

If the district is over again before an ending is settled, the list shows the old alert as going on, and the webhook gets the
new one at once. Endings in blocks of earlier formats are not held, since they have been told.

### Long windows

On hourly windows the wait made every all-clear and withdrawal an hour late, and added an hour to each warning, in
`replay --alerts` too. It also bought less: there one window was enough for a checkpoint, so two builders in a row could undo an
ending. On windows of over a minute, endings are now shown at once, and a checkpoint needs the two windows before it. That takes
three builders in a row, and costs a window only after a gap.

| Schedules on 120 s windows, seeds 0 to 39 | Failed |
|---|---|
| The ending waits | 9, 11, 20, 32, 38 |
| The checkpoint waits (built) | 20, 32, 38 |

In those three, an alert that a block after a gap had raised leaves the list at a recut, whose first checkpoint needs only one
of the old cell's windows. Asking for more was not built: a recut in a site's first hours would then
[hold up all-clears for 30 windows](bugs/district-added-after-a-recut-holds-up-all-clears.md).

## Delivery

| Fault | Change |
|---|---|
| A paused node fired a resolved alert again | Alertmanager gets an old block, and a webhook an ending from one, only if a peer says that it has nothing later. A peer with no receivers answers with its newest window. There is no fallback after silence |
| After a restore, an open alert's key was dropped as a repeat | An opening from before both the receipts and a gap is sent under a key that names the gap. Peers are still asked about the plain key, so one empty disk restates nothing |
| After a restore, news waited behind repeats | What had ended before the receipts began has a lane of its own, and at most 16 connections |
| New nodes went back only an hour | Each asks the others once how far back they owe the webhook, and saves the answer |

A webhook's openings need no peer's word. Their keys make a repeat harmless, and holding them could only make them late.

The tests also showed that a dispatcher could not always be stopped: `asyncio.wait_for` swallows a cancellation that comes
together with a wake-up.

No restored node knows of an alert that began after the backup. So a webhook is told each district's open ids, and
Alertmanager is asked what is firing. Withdrawing the ids that might have been used, or resolving every possible set of labels,
would have been guesses, and were not built. Nodes that all start on empty disks do neither, since they look like a new site.

An earlier step's message took the version that a checkpoint would have given it. With no checkpoint since, that was above the
next step's, so a receiver that keeps the highest kept the warning and not the alert. It now goes by the blocks up to that step.

## Checks

- `python -m tests.alerts.simulation --seeds 100` passed. Before the change, 5 of about 290 seeds failed. Four of those were a
  late alert in the district whose reports come late, which also came once in an earlier run of 60 seeds on the new code. It
  did not recur on its seed, and its cause was not found.
- `vicinal chaos` with 40 gateways, 5 s windows and seed 77 passed 15 faults: restores of all nodes, blackouts, slow disks,
  pauses and empty disks. Its slowest alert took 9.7 s.
- On real nodes, the first review of a renamed district stopped all three, by reading the clock outside its event loop. The
  unit test's clock now has that limit too.

## Tests that pinned a dropped rule

| Was | Is |
|---|---|
| `Promise.PROVISIONAL`: an alert keeps the id and opening that it had while provisional | One version has one value, in a webhook's messages too, and in reads versions never fall, for warnings too. Records with no version keep the old rule for settled openings |
| The check: an opening has one id, ever | In each answer, unless one names the other in `replaced_by`. An ended record still never changes |
| The check: one open alert for a rule and district | Besides twins, each of which must name one that is open for its rule and district, and be closed in the end |
| The check: a step is never sent under two keys | Unless it is `restated`, a `restore-all` came since it was last sent, and its alert has not ended |
| The check: the opening that was sent covers the spell | Or that of the highest version that was sent |
| `test_checker.py`: `moves_a_provisional_opening` | `moves_an_opening_under_one_version`, `lowers_an_alerts_version`, `tells_two_openings_under_one_version`, `lists_twins`, `restates_an_opening_with_no_restore` |
| `pytest.xfail` in `tests/chaos/test_runs.py` and `tests/live/test_upgrade.py` | Gone. Both need a pass |
| `test_a_provisional_alert_keeps_its_opening` | `test_a_provisional_opening_moves_only_under_a_higher_version` |
| `test_an_opening_that_lost_its_vote_is_never_told` | `test_an_opening_that_lost_its_vote_is_provisional_and_is_revised_under_a_higher_version` |
| `test_a_sites_first_builders_of_adjacent_windows_always_give_an_alert_one_id` | `test_twins_from_a_sites_first_builders_are_merged_and_neither_is_withdrawn` |
| `test_a_late_spell_is_corrected_after_its_district_has_been_renamed` | `tests/alerts/test_departed.py` |
| `test_an_alert_that_gives_way_to_one_from_the_gap_is_in_doubt_and_then_withdrawn`, `test_an_alert_that_another_replaces_is_withdrawn_only_where_it_was_told` | `…_and_then_replaced`, `…_is_closed_only_where_it_was_told` |
| `test_a_block_that_an_outage_cut_short_ends_and_dates_back_nothing` | The same, but its twin may be listed as open with `replaced_by` |
| `test_a_spell_after_an_ending_that_its_builder_lacked_is_a_new_alert_at_once`, `test_an_all_clear_that_a_stall_held_up_is_not_undone_by_a_builder_that_lacked_it`, `test_an_old_cells_block_that_is_decided_late_makes_a_new_edition` | The same names. Each asserts that the ending is held, and the first two that it then stands |
| Tests in `test_delivery.py`, `test_api.py` and `test_status.py` that wait for an ending | Each publishes one more window |

## Receipts in backups

An opening that is first told under a restated key was told again after the next restore of all nodes, under its plain key, though its alert had
ended. Three runs of the history check found that. I first took it for the price of two restores, but a webhook's first start is enough for the
first half. Sending the plain key beside each restated one would page twice after every restore. So a backup now has the webhooks' receipts, and
a restored node repeats none of those messages, except to restate an alert that is open.

## Silent peers

In seed 13006 a restored node was cut off 8 s after a start, before its turn to ask for receipts. It took silence for a lack of them, and
restated 20 openings. Waiting for an answer without limit would lose the message wherever blocks flow but questions time out. So a restatement
waits 30 s for any peer. On 10 s windows a node that is cut off has fallen silent by then, as its block is too old. On windows of over 15 s it can
still restate. An alert whose end this node has itself told is reopened without the wait.
