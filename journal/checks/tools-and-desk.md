# The tools and the desk, clause by clause

A model tester who wrote none of this code checked what the commands for devices and the desk were to do. The mends are that tester's, and have no second reader.

## Found and mended

| Find | Mend | Commit |
|---|---|---|
| `vicinal air` wrote and counted a site's unfinished hour: 12,000 rows of `no_reading`, or after 45 minutes values of part of an hour | Whole hours only | 16f0fd0a |
| Against nodes of 0.4.0.dev2, `publish` and the desk said only "there is no GET /v1/cells/p1-c1/days" | They name the release, and `vicinal upgrade` | 48892212 |
| There, `devices` said that 0 sensors were unheard, though no capture was known | It counts those too | c124dab7 |
| Every sensor of a silent gateway was listed as a silent device, by the command, the map and the desk | `gateway_id` and `gateway_last_heard`. The map and the desk list them apart | c124dab7 |

## The desk

All these passed at eb7ce89c, and none was skipped. They are in `tests/desk`, unless a path is given.

| Clause | Test |
|---|---|
| With no `ca.key`, curl adds, moves and retires. Chromium signs on through oauth2-proxy and mutes, and the log names the user | `web/test_desk.py`: `a_user_signs_on_and_mutes…` |
| Killed at each write and wiped, every 202 takes effect once | `a_desk_that_is_killed_at_any_write…`, `a_request_takes_effect_once…`, `an_edit_that_the_nodes_finish…`. Those kills are exceptions at the store's writes. The browser's test kills a real desk, once |
| A forged header, an expired token, another origin | `nothing_but_the_providers_valid_token…` |
| Another district | `each_row_and_mute_gets_its_answer…`, `amendments_keep_to_their_authors_districts…` |
| A revoked desk | `a_revoked_desk_takes_nothing`, `a_revoked_desk_a_forged_entry…` |
| All readers agree with pandas | `validated/test_readers.py`: `all_readers_agree_with_pandas…`, and [live](#live-at-12000-devices) |

The last had compared with plain Python. It also left out the open data's CSV and GeoJSON, the desk's days and most of its sensors, SQL's first day, and a report of the recut's day,
and no void reached the retracted hours. It now has all of those, with the same tolerances, and publishes the retracted hours again.
`make install` puts pandas in `.venv/pandas`, where only that test's child process looks.

| Trap | Test | It failed when |
|---|---|---|
| The clerk signs a half-edited `alerts.toml` | New: `rules_and_settings_that_the_operator_has_yet_to_apply…`. The earlier one had only a file that does not parse | Rows took the folder's settings |
| The clerk releases restored nodes | `after_a_restore_of_every_node…`, which now also surveys three times, and asks the nodes | The survey called `catch_up` |
| One bad row fails the others | `admin/test_batches.py`: `each_row_changes_only_what_it_gives…` | Not tried |
| A new role in `credentials.json` | New: `a_desk_adds_no_role…` | The bundle issued one |
| A new edition rebuilds compacted days | New: `archive/test_days.py`: `days_of_hours_that_the_last_release_compacted…` | The edition was 3 |
| Voids go by row | The test against pandas, whose edit and recut move the rows | Not tried. It failed when a `replace` outranked a void |
| A silent gateway is taken for dead devices | New: `quality/test_devices.py`: `a_silent_gateway_is_told…`. The desk's and the map's tests had pinned the fault | The gateway was ignored |
| Retention misses the daily files | `validated/test_readers.py`: `no_reader_gets_hours_that_lack…`; `opendata/test_publish.py`: `the_files_follow…` | Not tried |
| Open data has names or labels | The test against pandas; `only_listed_labels_are_public` | Not tried |
| No column of what was heard means "not known" | New: `quality/test_devices.py`: `hours_from_a_node_that_sends_no_share_heard…` | The summary left it out |

## Live at 12,000 devices

At 2aa65bc0: three nodes, two hubs, a desk and a clerk on four busy cores. The site had 24,008 sensors in three cells, 60 s windows, 163 loaded minutes and then about 30 live ones.
The commands were the manual's. Every process's clock was set 39 minutes ahead, so that the recut's hour would end in time. The desk took tokens straight from a stand-in provider.

| Step | What the tools did |
|---|---|
| Edits | `apply --changes` took four rows and refused three, each with its cause, in 2.1 s. The list from before was then refused, and a fresh one changed nothing. `spots` gave 3,793 places and 19 rules, which `apply` took |
| A recut, by a row, at 12:48 | The desk's rows and mute were applied behind it. Two voids and a rescale crossed it |
| Late data for 12:43 to 12:54 | 23,834 of that hour's results became exact |
| All nodes killed, and restored from 12:50 | The desk went on serving, and its request waited with the reason until `apply`, which also sent a lost edit. The hubs filled the gap, and every exact hour came back equal |
| A retraction from 12:46, and more late data | A `publish` just after it waited, and took 39 s. Rows and the desk's request were applied |

After each of the last four steps, `publish` rewrote the day. Its 72,619 rows equalled the API's hours as read by pandas and by DuckDB, from Parquet and from CSV. So did GDAL's 24,009 features,
and `frictionless validate` passed. `export --validated`, SQL, the desk's open data and its API equalled pandas' amendment of the API's hours. `report --validated` was not run here.
`sensors`, `devices`, `air` and `spots` ran after the recut, the restore and the retraction. `devices` counted 26 unheard sensors, as many as never sent.

**One comparison failed at first.** About 100 s after the last late data, 327 validated rows were still the earlier estimates. The desk rests five times as long as its last round took, up to ten minutes.
It caught up after three minutes, and all then agreed.

In Chromium, the page loaded 770 kB in under a second. It answered a tap in another origin's sandboxed frame at 375 by 667 pixels, with no sideways scroll. That was an emulated phone.

**A month.** That site was too young for drift or a correction. So a second one, at c124dab7's tools, had 12,000 devices, 8 stations, hourly windows and 34 loaded days, with no faults.
`devices` flagged the 120 with a step of 30%, and no other, in 14 s. `air` took 9 s, and its 368,187 values had an RMSE of 1.5 against 10.7 as read, with every truth in its bound. The air was made up, and easy.
`publish` wrote 35 days in 35 s, with the same values.

## Across the upgrade

0.4.0.dev2 made a site of 24 sensors, and its three gateways ran throughout. Rows added, moved, calibrated and retired sensors at level 3, and again at level 4. Gains were also edited after each node's upgrade.
All 531 readings that got 202 were exact, under the gain of their time. `sensors`, `devices`, `air`, `spots` and the desk's devices worked against old nodes, which took the desk's credential. A mute and a void that came as the first node stopped were applied.
`publish` and the validated files need new nodes. The old release's `report` read the upgraded site.

## Spots again

46c1af0b changed the rule for places after [the first trial](../spots-and-open-data.md). These are fresh seeds, from 7000, at 2aa65bc0.

| Network | Smoke: alert, warning, none | Broken: alert, warning, none | Elsewhere: alert, warning, none | `undecided` before |
|---|---|---|---|---|
| 3,000 devices, 300 s | 6, 73, 1 | 0, 24, 56 | 1, 88, 68,490 | 3% |
| 3,000 devices, 60 s | 0, 15, 1 | 0, 6, 10 | 0, 55, 13,759 | 4% |
| The same, 64 more seeds, run because of that miss | 1, 63, 0 | 0, 22, 42 | 0, 208, 54,557 | |
| 300 devices, 60 s | 6, 26, 0 | 0, 12, 20 | 0, 6, 1,304 | 7% |
| 12,000 devices, 300 s, two of each | 0, 32, 0 | 0, 5, 27 | 4, 168, 59,906 | 3% |
| 30 gateways, 10 s | 0, 8, 0 | 0, 0, 8 | 0, 20, 1,125 | 0% |
| 3,000 devices in more haze, eight of each | 52, 11, 1 | 0, 43, 21 | 60, 394, 6,114 | 27% |

Smoke was told in 229 of the first 232, and 293 of all 296. The target is 95%, and the first trial had 232 of 232. No broken sensor opened an alert.

## Names

Every documented name, option and column of these commands is in the product. `sensors` writes the newest list, even one that applies only from a later window, as `apply --sensors` needs.

## Failed runs, and what is open

- The desk's test of silent devices failed once, when a read of hours took over 60 s. Its four cores also ran three other tests, the live site and the trial of spots. The cause was not traced. It then passed 15 times of 15.
  The two changed tests of the clerk passed ten times of ten, on busy cores.
- A first start of the live site failed, because libfaketime broke Python's sleep. Four of the new tests first failed by their own mistakes.
- After 2,000 edits, a bundle still takes [2.3 times as long](../edits-by-row.md#measurements), where the target is 2, and an empty node 85 s. Neither was worked on.
