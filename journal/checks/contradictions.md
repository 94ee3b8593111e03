# Contradictions in the manual

A model listed 34 places where the manual of 0.4.0.dev1 disagreed with itself, and another model judged each. The stronger promise stands unless it
is impossible. Where the product falls short of it, the README has a known issue. Verdicts come from reading the pages, the code, its tests and
this journal. Only those marked "run", and the tests at the end, were run.

## Durability and operation

| No. | Subject | Verdict |
|---|---|---|
| 1 | Old results after a replacement | A spare alone [cannot make them readable](one-down-one-restarted.md). The guarantees now name `apply --lost`, which [does](../bugs/apply-lost-still-waits-for-the-lost-node.md) |
| 2 | Whether readers must upgrade | "Need not" stands. That an older `export` or `sql` failed after `--finish` was [a bug](../bugs/older-readers-fail-after-an-upgrade.md) |
| 3 | Jumps of the clocks | "Never" stands. `_may_step` needs evidence that the kept time is the wrong one, as the page now says. Gateways before 0.3.2 send the same in a leap as in a pause |
| 4 | When to stop a node | [Fixed](../bugs/readyz-on-old-disk-copies-lets-a-rollout-erase-history.md): the chart's probe fails while a peer is down |
| 5 | A broker's overflow | No gateway can keep a QoS 1 message that it never got. The limit now says so |
| 6 | Whether a repeat gets 422 | "No" stands. It does once its window has left the gateway's disk: a known issue |
| 7 | When that 422 begins | The spool's rule is right. The changelog links to it |
| 8 | The start read | Both ways exist, and both pages now name them |
| 9 | Which changes survive a lost disk | "Any" stands. Run on a virtual clock: n3 missed a mute, n1 stopped and n2 lost its disk. Both acted without the mute, n3 until n1 returned. A known issue |
| 10 | Changes with three registrars left | Two copies of an edit cannot outlast one lost disk while the other is down, as 9 shows. The page links to the quorums |
| 11 | Resuming in 30 s | It stands. The wait for a gateway, and a fast boot, are known issues |
| 12 | The wait after a stall | 3.5 s stands. 10 s is a known issue |
| 13 | What the known issues cost | Both claims were false, and are gone. The list now starts with those that give a wrong answer. The noise that only warned is fixed (0c14323e) |
| 14 | Alerts going back | The promise stands. An ended alert that is open again is a known issue |
| 15 | Coverage in any run | No finite bound holds every unseen fire. The README now names that condition with the faults |
| 16 | Emptied nodes | "They wait" stands for nodes on bundles, and [the first bundles](../bugs/emptied-nodes-publish-until-a-gateway-calls.md) are a known issue. Nodes in the operator's folder lack no change to wait for |
| 17 | Loaded history and alerts | It opens none for the past. A daily rule counts those days toward the present, or it would miss a heat wave |
| 18 | Refusals and health | A restart [no longer ends the hour](../bugs/gateway-restart-hides-its-lost-readings.md). The 422s that stay healthy lose no listed sensor's reading |
| 19 | The cache's size | The archive's page is right, by `_series_spans`. The changelog links to it |
| 20 | When QoS 1 is acknowledged | Only once a disk has the readings, the gateway's or the nodes'. One sentence now says both |
| 21 | The Secret's limit | 700,000 bytes. Run: the bundle of 15,000 synthetic sensors and three nodes took 649,854 |
| 22 | A key for datagrams | It is needed unless the operator waives it, as all pages now say |

## Results, alerts and bounds

| No. | Subject | Verdict |
|---|---|---|
| 1 | How long outages are kept | They outlast `window_days`, as `tests/archive/test_records.py` shows. Their page is corrected |
| 2 | Whether late data opens alerts | As 17 above |
| 3 | One value for an alert's version | It stands. That `latest` changed under one was [a bug](../bugs/latest-changes-under-one-version.md) |
| 4 | How much of a fire bounds cover | The stated strength stands, and runs keep their coverage through it. One district's bound may not hold it all (`DISTRICT_SHARE`): a known issue |
| 5 | Who gets no room | Sensors near live ones, and narrow networks, [now have it](../bugs/small-fire-at-one-dead-gateway-breaks-bounds.md). A sparse sensor in a large outage may not: the same known issue |
| 6 | A history with no start | A table of CSV cannot name a gap, and leaving rows out in silence would break a stronger promise. It is refused, as `tests/api/test_gaps.py` shows and the guarantees now say |
| 7 | Whether a history is whole | Missed windows are [now named or refused](../bugs/history-silently-lacks-missed-windows.md). A period that retention cuts can have no row, since [its version would fall](../bugs/sql-sums-an-hour-that-retention-has-cut.md) |
| 8 | Causes of a revision | Both are right. `score` compares with a recording, which has one value for each period. A site that got a second was not fed that recording |
| 9 | `undecided` | Both are right. The map goes by the all-clear's 99%, as the runbook now says |
| 10 | The Toronto example | `warm-nights` now has `days = 2` |
| 11 | Exposure's rows | One window cannot judge a daily rule, or one outside its hours. The page on places now says so |
| 12 | The age of figures | The page on accuracy must say of each figure which code it was measured on |

## The bugs that this found

Each test was seen to fail on its last assertion. The README lists those that are still open.

| Bug | Cause | Test |
|---|---|---|
| A mute or a rule lapses after a lost disk | `apply` confirms it on only a majority | `tests/node/test_start_read.py::test_no_node_acts_without_a_confirmed_mute_after_one_lost_disk` |
| A district's bound misses the stated source | The room is sized for all estimates together | `tests/estimator/test_room.py::test_a_districts_own_bound_holds_the_whole_stated_source`, at 0.8 |
| `score` rejects a fall of `observed` | It knows of no conflict or retraction | `tests/replay/test_scorer.py::test_observed_may_fall_when_a_second_value_makes_an_exact_result_partial` |
| An old repeat gets 422 | The gateway has nothing left to compare it with | `tests/gateway/test_revision.py::test_a_repeat_is_not_refused_once_its_window_has_left_the_disk` |
| An alert's `latest` changes under one version | The version goes by the alert's steps | [Fixed](../bugs/latest-changes-under-one-version.md) |
| An older `export` or `sql` fails after an upgrade | They read stored formats | [Fixed](../bugs/older-readers-fail-after-an-upgrade.md) |
