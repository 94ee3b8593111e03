# Check of revised exact results and of periods

By a model tester who did not write the change. It covers [revising exact results](../revising-exact-results.md) and
[periods](../periods.md). The commit tried was 7c4f01d, and dc80c0e for the fixes below.

## What was found

| Finding | Now |
|---|---|
| **A repeat counted twice.** An early tick had gone to the next window, and that window's readings had left the disk, by age or at the upgrade. The repeat then joined its own window. 9 of 160 random stories | Refused by name. 0 of the 320 stories with exact repeats only |
| **A restamped copy counted twice** after a restart, if it lay just past a boundary and its original just before | The window before is read back for it |
| An old gateway that was killed for its upgrade replayed its log into windows that kept no readings, as a sender's retry did. The site was unhealthy for an hour | Still 422, a notice and `uncounted.csv`, but healthy. The price: a truly new reading for such a window is healthy too |
| **The judges** let any exact result rise by two or more versions for nothing. `score` let one version have two flags | A sensor's flag must match the number of steps. A flag that came and went unseen needs late readings in that window |
| `vicinal status` said "Silent gateways: 0" when no node had been able to look | It says that they are not known. The JSON has `silence_unknown` |
| `test_metrics_and_status_answer_without_a_majority` failed under load | See below |

Each of the first five has a test. The gateway's four cases were seen to fail without their fix.

**The flaky test** asked for the status while the node's worker was still starting. That takes 0.9 s of a core, the
status waits 5 s, and on a small machine such tests run at the lowest priority. The status then has null for the silent
gateways, as its schema says. Beside eight busy processes of that priority the old test failed. It now waits for the worker
first, with the same assertions, and passed there. Beside three of normal priority both failed, on about 0.5% of a core.
`test_status_shows_nodes_silent_gateways_backlog_and_coverage` had the same race.

## On real nodes

Three runs, of about eight minutes in all. Each began on c7dd648 and upgraded the nodes.

- Twice: an HTTP gateway and an MQTT gateway were sent every reading twice, and a third stayed on c7dd648. The two were
  upgraded by SIGTERM in one run and SIGKILL in the other, and restarted again. Exact rows were revised around kills, with
  one node down, and with a second restarted. All 528 sensor rows ended as the mean of what was sent, and the feed had
  each last version. The pointer, named blocks and the map's frames took new names. The node that had been down never served its
  older version. With one down and one restarted, old reads got 503.
- Once: an exact hour was revised twice, and sent older reports again. The hour, rolling hour, NowCast and exports followed on all
  nodes, also after all were killed. The upgrade added 2^40 and kept the values. An unfinished sum became the sum so far.
- `import` refused five files of packed dates, and took `%s`.

The map was checked by its routes, and not in a browser. No disk was filled and no power was cut.

## Scripts

24 of 30 passed: `reader/`, and the two of `operations/` below. The other six pin dropped rules.

| Script | Result | Its rule | The test that holds the rest |
|---|---|---|---|
| `exact-rows-refused-after-recut-and-restart` | Fails | Old exact rows are served unconfirmed | `test_the_history_of_a_sensor_that_a_recut_dropped_is_refused_after_a_restart_and_not_empty` |
| `rolling-restart-with-one-down-empties-history` | Fails: 503, and the sound cell gives 200 | The same | `test_history_is_whole_or_refused_with_the_time_from_which_it_can_be` |
| `ended-cell-hides-a-healthy-cells-history` | Inconclusive: 503 | The same | `test_a_degraded_cell_that_has_ended_refuses_only_the_ranges_that_reach_into_it` |
| `export-omits-new-sensors` | Inconclusive | An edit works with a node away | `test_an_export_takes_no_list_of_sensors_from_a_node_that_is_cut_off` |
| `client-gives-up-on-cut-off-node` | Inconclusive. It passes without its edit of kinds | The same | `test_a_refusal_stands_only_if_no_other_node_answers` |
| `latest-sticks-to-retracted-window` | Inconclusive | Running nodes follow a leap | `test_latest_leaves_a_window_that_has_been_retracted` |

The last three tests are those of 0.3.3. Read as well: the changes to `test_degraded.py`, `test_scorer.py`,
`test_checker.py` and the tests of periods, with `test_revision.py`, `Street` and `Pole`. They are as strict as before, and no
test of these groups is xfail but the one for old history after a restart, which costs only availability.

## Left open

- A restamped copy across a boundary can still count twice if it comes again once its original has left the disk, or before
  its original after a restart. A sensor that is taken for fast has no copies. 12 failures in 80 stories that were made of such copies.
- The judges still excuse an unchanged district that skips a version in a window with late readings, or that is flagged.
- After a crash, the log's replay writes refused readings to `uncounted.csv` again.
