# A later reading revises an exact result

## The problem

Until 0.3.3 an exact result never changed. So a gateway had to decide at a window's close whether more would come, and
it cannot know. It guessed from each sensor's beat, and dropped what proved it wrong. Six bugs had this one cause:

| Bug | What happened |
|---|---|
| [A stray stands in](bugs/stray-reading-stands-in-for-a-delayed-one.md) | Exact without a delayed reading |
| A new reading for a window whose sensors were all complete | Confirmed, called a repeat and dropped. The mean stayed 20, for a true 30 |
| [A second value for one stamp](bugs/http-answers-202-for-dropped-readings.md) | After the close it left the result exact |
| [A fast sensor with no rhythm](bugs/exact-omits-faster-sensors-reading.md) | Exact without a reading that was overtaken |
| [The late rest of a window](bugs/late-rest-of-window-never-counts.md) | Confirmed, though only the larger part counted |
| [An overturned flag](bugs/screening-misses-faults.md) | The row kept its `suspect` |

Now a result is the average of every reading that has come, and a reading that cannot be counted is refused by name.
Models did all the work and testing here.

## Which report is the later

A report had only the periods that each sensor covered, which stops rising at a full window. Format 4 adds `extra`, so
that the count plus `extra` is all that the gateway has heard: readings, one for a conflict, and one for each reading
that it handed back (below). The higher sum wins, and at a tie the more complete report. The tie matters: a fast sensor's
window turns exact when the *next* window's first reading comes, with nothing new of its own.

`extra` is left out where it is all zero, so a calm report is still of format 2, byte for byte, and an old gateway's
reports need no special case. A block stores it in the same way. A calm block of 2,000 sensors went from 9,288 to 9,289
bytes. A serial number for each report was not used: a gateway that loses its disk would start again, and beat a fuller report
or lose to an emptier one for good.

## Where a complete window's readings go

One gateway of 50 sensors that read every second, in bytes a window, over an hour on a virtual clock:

| Readings | 0.3.3 | Reports now | Readings now |
|---|---|---|---|
| Noise in all bits of a float32 | 502 | 471 | 1,670 |
| In tenths | 502 | 471 | 1,088 |
| In tenths, each stamped with 30 ms of jitter | 502 | 471 | 1,808 |
| With one dead sensor, so that no window is complete | 4,556 | 2,118 | 0 |

| Option | A calm day, in MB | Why, or why not |
|---|---|---|
| 0.3.3 | 4.3 | |
| Plain, with each report | 39 | The shelf would hold six days |
| Deflated, with each report (from the table) | 13 to 20 | The shelf would hold 13 to 20 days of the 35 that may be late |
| **Deflated, in files of their own, for six hours** | 7 to 9 on the disk, and 4.1 more each day; 13 to 20 written | Chosen |
| Only in memory (not built) | 4.1 | After a crash, the log's and the broker's repeats could not be told from new readings |
| Stamps and a hash of each value (not built) | About 9 to 17 | It misses some conflicts, and the imputer needs the values |

The aim was three times the old figure. The disk's use meets it, at 1.6 to 2 times. **The bytes written miss it,** at 3.1
to 4.5 times: 500 noisy floats do not fit the 1,035 bytes that are left, and a crash must not lose them. Each window also
syncs a second file. Filing and closing a window took 1.5 to 1.7 ms, against 1.2 ms, in single runs on a busy machine.

Planes of bytes and steps between stamps are what make deflate work. That alone halved the spool of a gateway with one
dead sensor. The files go by how long this process has left them untouched, as the spool's do, so neither a wrong clock
nor a long stop ages them. None goes while they take under 4 MiB, so slow sensors, whose pollers often send a day again,
keep months.

After that time a reading for a complete sensor cannot be told from a repeat. It is refused, and kept in `uncounted.csv`.
It is not among the withheld reports, since `vicinal release` could never make it count.

## A deleted spool file

A gateway that has deleted a file no longer knows whether a late reading is the rest of a window or its first. To refuse
all would lose the whole backlog of a sensor that was offline, which counted before. So the file is renamed, and rewritten
as a bit for each sensor and window. A rename needs no room on a full disk, and a trace that cannot be read refuses all.

The script for a full disk then failed: the present hour's file had made room, and took a window of a minute ago with it.
So up to 1 MiB of the newest incomplete windows of such a file stay in memory.

## Early ticks

A tick that is stamped just before a boundary may be the next window's first. That move relied on the old rule twice.
It reached further once the window was final, which now reads "it has ended with a reading in every period". And when the
next window's own tick came after all, the moved reading was dropped. Now it is handed back to its own window.

- The first try handed back only for a reading in the first half of the period. One of 30 random stories, with a sensor
  at 0.6 of its period, left a stray in the wrong window. The limit is now 0.7, where an early second tick may begin.
  Of 880 windows with strays and delays, none was then exact and wrong.
- One of those 880 stayed partial. Its neighbour's late reading came when it had left memory, so nothing looked at it
  again. Sheets now store which rows were short, and are read back for that.
- Since a wrong move can be undone, a window with a stray may now pass its early tick on. That closed
  [a bug](bugs/extra-reading-leaves-complete-windows-partial.md) that every looser rule had made worse.
- The tests for strays and beats are deleted. That alone closed [another](bugs/stall-leaves-a-complete-window-partial.md).

## Flags

A row's `suspect` now follows the screen's verdict in each revision, under a new version. That replaced the code which
summed districts by one verdict while their rows showed another. A later report also replaces its gateway's flag.

## What else relied on the old rule

- **Reads with one node down and another restarted** served old exact rows unconfirmed. They are deleted, and with them
  two ways to answer 200 with rows missing. Such a history gets 503 with `readable_from`, which the map uses. Only
  the cells in the range have a say. The cost is that [old exact rows wait too](bugs/restart-with-one-down-hides-history.md).
- **Caches, named blocks, the feed, hours, corrections, the export and the client** go by serials or versions, and needed
  no change. Reports are a set keyed by their content, so none is taken for a repeat.
- **A wrong clock.** An exact window used to shield itself from misdated readings, by accident. It no longer does, so a
  sensor whose own clock steps back revises the windows that it stamps.

## Tests that pinned the old rule

| Old | New |
|---|---|
| `score`: `exact_stays` | `revised_for_cause`, for every status: more readings, or the same value with another flag. `tests/replay/test_scorer.py` has four faults for it |
| `chaos`: `STAYS_EXACT` | `REVISED_FOR_CAUSE`, with the same three faults and `moves_a_mean_with_a_flag` |
| `chaos`: a history that says it has gaps, with no fault in force | A history that is refused as unconfirmed, with no fault in force. Every 200 must cover its whole range |
| `Street` and `Pole` in `tests/gateway` kept the first exact or fullest report | They keep the latest, as the nodes do. The stray tests so check the last value, and no longer the first |
| `test_an_extra_reading_that_comes_late_is_not_averaged_into_the_next_window` | The same, and it must be in its own window |
| `test_late_readings_give_a_fuller_report_and_repeats_give_none`, `test_a_complete_window_under_an_outdated_list_still_takes_an_added_sensor` | Their "repeats" had other values. They now send true repeats, and then conflicts |
| `test_over_a_leap_that_the_nodes_share_no_reading_counts_twice` | The same, with a mean of two readings taken apart |
| `test_only_the_first_hours_after_a_reboot_keep_the_readings_of_complete_windows` | Looks at the record, and not at its size |
| `test_backlogs_in_any_order_end_with_the_verdicts_of_data_that_came_on_time` | A row changes exactly when its flag is overturned, and flags must equal the verdicts |
| `test_history_has_the_new_windows_and_the_old_rows_that_are_final`, `test_nothing_old_is_served_unless_a_replica_has_caught_up` | `test_history_is_whole_or_refused_with_the_time_from_which_it_can_be` |
| `test_a_named_window_is_served_only_if_it_is_final` | `test_no_old_window_is_served_since_the_node_that_is_down_may_hold_a_later_version` |
| `test_the_exact_history_of_a_sensor_that_a_recut_dropped_is_served_after_a_restart` | `test_the_history_of_a_sensor_that_a_recut_dropped_is_refused_after_a_restart_and_not_empty` |
| `test_with_one_node_down_and_another_restarted_the_feed_and_final_rows_are_served` | `..._the_feed_is_served_and_older_history_is_refused` |
| `test_a_resting_cell_is_woken_to_find_its_floor`, `test_history_that_is_made_as_arrow_equals_what_is_made_as_json[True]`, `test_it_stays_live_with_one_node_down_and_another_just_restarted` | The same, on the windows that can be confirmed |
| The script `exact-rows-refused-after-recut-and-restart.py` wants old exact rows | The test of a dropped sensor's history above |
| The scripts `rolling-restart-with-one-down-empties-history.py` and `ended-cell-hides-a-healthy-cells-history.py` want 200 | The first test of history above, and `test_a_degraded_cell_that_has_ended_refuses_only_the_ranges_that_reach_into_it` |
