# The last fixes on real processes, and a verdict on each limit

By a model tester who wrote none of them, from c27dbd8c. Each live case ran once, on three busy cores. Its own fixes and tests, which are named here, have had no second reader.

## Fixes

| Commit | What was tried | Verdict |
|---|---|---|
| 847210cd | About 130 awkward messages and files, given to the parsers. After the fixes below, six on Mosquitto, through a kill and a change of settings | **Two regressions.** Any key with `time` hid a weighting, so dBC beside `realtime_weighting` counted as dBA. One with `humidity` hid mg/m³. And `hours_ago`, `"age": "30 min"` and a SenML age beside `bt` were the present, while one `NA` hid a column of AM and PM. All are mended. On the broker, what waited counted once, in its own window |
| e2792902 | Cells with line breaks of either kind, empty columns, and an EUI in the other case | Holds |
| 5306ea83 | Three restored nodes went on past a lost recut, and archived its span and hour. Then they got the recut | Holds. SQL gave each window and hour once, from either folder. The hour had observed as much as its windows, and 84 exact means were true |
| 09e5d92f | A mute from an older folder, on restored nodes with MinIO, also after a restart | Holds while the store answers. **With the store paused for 20 s, the mute gave up the lost edit:** see below |
| 1c253d1a, 015fa75e | Twenty commands from three copies of a folder, on a live node | **One hole.** A copy of the folder trusted any file at the last export's path, so its dry run would retire five sensors. Mended: the trust now goes by the folder's inode too |
| 10a0491f | Twelve coarse sensors of 36 rested at 50, and later stood at 300, 50 and 450, under a rule of 500 | Holds. Each fall opened the alert within two windows, and each recovery cleared it |
| e29e4217 | Twelve sources on two brokers. Six stops, four of them with one broker hung | Holds. A stop took at most 1.3 s. All 348 windows were exact and true |
| 24a77514 | nginx answered 503 to requests over 32 kB, and then over 8 kB | The first holds. **After the second, Alertmanager had 6 of 400 alerts for good.** [Mended](../bugs/proxy-that-refuses-large-posts-with-503-gets-no-alerts.md): all came within 90 s |
| ce33bffe | 100 fresh `nudge` stories, from seed 27100000, replayed in one process | **Two break the promise.** At 0.95, 27100035 holds 67% and 27100030 holds 91%. In the first, the lower end loses some of the step after 13 minutes. The cause is not traced |
| ba485bf6 | Its property, on 45 fresh towns, with noise too. In one process | Holds |

These are still misread: `temperature_age`, `"age": {"seconds": 600}`, dBC under `time_weighted_unit` in JSON, the title "UK time", and AM or PM beside an hour that comes before its date or has a column of its own.
Each is an unknown word or form, and so falls under the first limit below.

## Lost readings and wrong answers

These are the entries of `docs/known-issues.md`, but for those on bounds. A limit has a harmless twin with the same inputs, in which the system must act as it does. Tests are in `tests/`.

| Entry | Verdict | Twin |
|---|---|---|
| An unknown word states a unit or a time | A limit, until they are declared. No test compares the two, which are one message | `gateway/test_hints.py` has harmless keys that must count |
| SQL gives retracted results | A limit. The folder and both stores are compared to the byte | `archive/test_retractions.py` |
| An older folder gives up an archived change | **It need not be one.** The twin exists, but a refusal would cost it only `apply --accept-loss`. The case costs a confirmed edit, and the newest folder is then refused. A replica that saw a majority lose its disks could refuse until the store answers | `archive/test_lost_changes.py`, by this tester |
| `hours` lacks the hour of a lost recut | **A bug.** The archive shows that the cell went on too long, and nothing builds the hour anew. It takes an eviction before the recut returns, and was not run | None |
| An old list is taken for a wish | In the folder that made the edits, a limit: it is the same file. **Elsewhere it is a choice,** since an export could be demanded for any step back | `admin/test_staleness.py` takes such wishes |
| A gateway's fault opens a false alert; a hazard follows the wiring | Limits. The reports' bytes are equal, from different causes | `alerts/test_updates.py` |
| A place's verdict is `under`, and its bound is not | **A choice, with no test.** The twin is a town with no hot spot, whose places would [never be all clear](../places.md#hot-spots-that-no-sensor-shows). But the system contradicts its own bound | None |
| An alert's newest step is out of reach | A limit. The blocks are equal, and `incomplete` is asserted | `alerts/test_gaps.py`, `test_recut_gaps.py` |
| Frozen sensors | A limit, at the floor and above it. The reports are equal | `screening/test_frozen.py` |
| A second `dark` opening | A limit: the nodes in reach cannot know that the first was told. The inputs are equal by construction | `alerts/test_stoppages.py`, by this tester |
| `over` for 30 s after a hazard | A limit. The blocks are equal, and the correction is asserted | `alerts/test_evaluator.py` |
| All disks are lost; a rule or mute is missed | Limits. Files, calls and times are equal | `node/test_twin_starts.py` |
| A running mean | A limit, with both twins. What is worse below level 4 is not one, and ends with the upgrade | `partners/test_readings.py` |
| A broker's overflow goes unnamed | A limit where marks are forbidden, though no test compares it with a device that sent less. **With marks it is not one:** a mark that is left at the head of the queue would be missed. That is not small, and is not built | None |
| A bridge's slow replay | A limit: the same bytes come at the same times as from live devices. The tests show each side, and compare no packets | `gateway/test_inputs.py` |
| A gateway goes back to 0.4.0.dev1 | **A loss, with no twin,** in released code that cannot be mended | None |

## Expected failures

Twenty tests have one. All but the live one were run, and still fail. [The list](expected-failures.md#expected-failures) classes nineteen rightly, as delays, refusals or costs.
**The twentieth is a wrong answer:** in `estimator/test_source_shapes.py`, a district's bound misses a flat source and a sudden one. Neither case has a twin in a test.

## The bench's stall

c27dbd8c is as strict: the same assertions meet a stall that comes 0.08 s sooner. But it still raced, since `wait_max_s > 20` needs a window that is unpublished 20 ms after its close.
Pausing before the close would have spared the nodes a stall amid their reports. So the test's stall now lasts a window longer, 23 s, and the next window always waits over 20 s.
No assertion changed. The readers' processes still go by 20 s, so they excuse 3 s less. It passed six runs of six, and one more in which the pause came 1 s late.

## Checks that were still eased

E3, E10, E11, E15, E16, E19, E20 and E23 to E25 have their verdicts in [eased-checks.md](eased-checks.md), and the widths in [changed-tests.md](changed-tests.md). These had none.

| Check | Verdict |
|---|---|
| `archive/test_records.py` recuts without keeping departed districts (9e073a41) | Justified, by reading. It restores the case that the test is named for, and its assertions are the same. A recut does that too, once no correction can be owed |
| No running mean is filed (c94e1b53) | Stricter. The old form demanded that one count when there was no room |
| `storage/test_disk.py` imitates SQLite's failure | Looser, but true. Its steps passed on a real tmpfs with no byte free, with and without the `-shm` file |
| No live roll starts from level 1 | Still so. The whole simulation runs that release's own code, but not its processes, and not from Python 3.14 |
| E16, again | Its test demands only over 3 due alerts and corrections, so the 16 could shrink unnoticed |
| E17. Six scripts passed only on a second try | Nobody can name them now. Another tester saw 113 outside scripts pass at ec1130d2, but a race that seldom shows may remain |
