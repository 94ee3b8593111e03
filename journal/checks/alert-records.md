# Check of versioned alerts and their delivery

A model tester who did not write the change tried `dc80c0e` for half an hour, on a busy machine, and fixed what it found.
Those fixes, and its changes to the history check, have had no second reader. [The decisions](../alert-versions.md) have the reasons.

## Found

| Finding | Now |
|---|---|
| After all nodes were restored, an alert that began after the backup stayed open at the webhook for ever, and in Alertmanager for a day | The event `restored`, and a read of Alertmanager |
| With no checkpoint since a start or a gap, a warning that was sent with its opening had the higher version | Fixed |
| On hourly windows every ending came an hour late. That broke no stated deadline, and `replay --alerts` agreed with the receivers, but it added an hour to every alert | Endings wait only on windows of up to a minute |
| `test_a_new_cell_that_has_yet_to_inherit…` seemed flaky. It expected a twin to be closed at once, and began at the wall clock's window, which gave a twin in four of six phases | It runs on all six, and follows the twin to its end. Nine files that begin so passed on four phases |
| The history check allowed any number of restatements after the first restore, a twin of another district, and a twin that never closed | Each is a violation |

Each new test of a fix failed without it.

## Real nodes

Three nodes, with a webhook and a real Alertmanager.

| Story | Outcome |
|---|---|
| Upgrade from 0.3.3 with one open and one cleared alert, and old gateways | The same id, nothing told twice, and healthy |
| A first start in a hazard in three districts | One id each, and no withdrawal |
| A node is paused for about 15 s, and another for 70 s, while an alert clears | Nothing fired again |
| Alertmanager restarts with the first node down, and with the third | Refreshed in 1.0 and 1.3 s |
| All nodes are restored from an older backup during alerts | As above. After the fix, one `restored` for each district, and none after a later blackout |
| 90 s windows, after the fix | `cleared` came 0.1 s after its close |
| Old readings in a new site, on 10 s and on hourly windows | Never the newest, and nothing opened. On 10 s windows two corrections came. Hourly corrections were not waited for |
| A webhook behind `http_proxy`; a password or a token over `http://` | Delivered; refused, with the remedy and without the secret |

`vicinal chaos` ran with 16 gateways, 5 s windows and seed 4301, on restores, blackouts and pauses. Its 23 faults gave 42
violations, all of them empty messages: the check's receiver had recorded the new read of Alertmanager as a post. The receiver now answers
that read. There was time to repeat only the first 4 faults, which passed. The live tests of the upgrade, of alerts and of a
short chaos run passed, as did simulation seeds 100 to 119.

## Scripts

Of the 15 in `history/` and the 3 on webhooks, 16 passed on `dc80c0e`. `blackout-in-recut-stops-publishing` and
`restart-with-one-down-hides-history` failed with a 503, as they do on 0.3.3. None pins a dropped rule.

## Read

The checkers `alerts.py`, `messages.py`, `pages.py` and `times.py`, and `test_returns.py`, `test_schedules.py` and
`test_first_window.py`. The other restated tests were run, and not read. The three tests of alerts that are still xfail are about
lateness.

## Open

- On 120 s windows, 3 of 40 harsh schedules lose an alert from the list at a recut. With held endings, the same three and two
  more failed. Windows of 30 to 60 s also need only one window for a checkpoint, and were not tried.
- Nodes that all start on empty disks end no earlier alert at their receivers.
- The check does not demand that versions rise across a webhook's messages.
