# Check: a gateway guesses no time

By a model tester who did not write the change. It covers [the decision](../gateway-guesses-no-time.md), at `29b3a9e`, and
took about 35 minutes. Clocks were faked inside each process.

## On real nodes

| Story | Result |
|---|---|
| A site of 0.3.3 is upgraded, with one gateway left behind. The others are restarted, killed and rebooted, and then all lose power | Healthy after each step, with no command. All 21 windows of each MQTT sensor are exact and right |
| Two reboots offline without `stamped_by`, one clock right and one 150 s slow. One node stays down | Nothing misdated. Both list their periods, and a plain release sends the right clock's first |
| All boot 600 s ahead and are corrected. `time accept --retract-from`, then `release --shift measured` | All 23 windows of each gateway are exact and right, and the site is healthy |
| A full spool with MQTT, and a crash while it is full | All 20 windows are exact and right |
| Undated MQTT messages, with a pause, a restart and a reboot | See the first two findings |
| `vicinal chaos --gateways 24 --minutes 3 --seed 43`, with `gateway-clocks` and `clocks-jump` | 8 faults, no violation |

## Found and fixed

| Finding | Test in `tests/gateway/` |
|---|---|
| A pause of 6 s dropped 12 acknowledged, undated readings, which came in one millisecond | `test_withheld.py::…in_the_same_instant_as_another` |
| Any restart withheld the undated messages that it had queued, even within one window | `test_inputs.py::…queued_during_a_restart…` |
| After a boot with a fast clock, 39 live readings were dropped as conflicts with its withheld ones | `test_proof.py::…kept_apart…` |
| The late rest of a window did not join its first part in a spool of 0.1.0 | `test_withheld.py::…joins_the_part…` |
| On a shared topic, a sensor that had moved raised a notice for ever | `test_terms.py::…has_left…` |
| `vicinal release` took one gateway at a time. It now has `--all` | `test_orders.py::test_one_command…` |

`tests/node/test_release_orders.py` and the sample of 0.1.0 in `tests/formats` failed, as neither had followed the change.

## Scripts

- `gateway/`: 34 of 36 at first, and 36 of 36 after the fixes. `moved-sensor-raises-notice-on-shared-topic` was a regression.
  `mqtt-backlog-delays-other-sensors` missed one deadline on saturated cores, and then passed both alone and in the second run.
- `argued/`: 12 of 16. `trial-spool-feeds-real-site` did not start, as the tester had given the old release the new source.
  Run rightly, it passes. The other three need running nodes to follow a leap, and end as inconclusive.

| Script that pins a dropped rule | Replaced by |
|---|---|
| `second-release-does-nothing-and-reports-success` wants a plain release of a clock that was measured 5 s wrong, which 5.5 forbids | It passes with `--shift 0`. `tests/node/test_release_orders.py` gives two orders in a row, in both forms |
| `leap-loses-acknowledged-readings` | `test_leaps.py::test_the_readings_of_a_jump…`, and the chaos fault `clocks-jump` |
| `late-retraction-erases-acknowledged-reports` | `Episodes.late_entry` in `verification/simulation/clocks.py` |
| `change-in-a-leap-blocks-all-changes` | No test. It passed when altered in two ways: with the leap not followed, and with a boot in the leap and `time accept` |

## Tests read

`test_leaps.py`, `test_withheld.py`, and the changes to `test_proof.py`, `test_clock.py`, `test_core.py`, `test_freshness.py`,
`test_spool.py`, `tests/formats` and the chaos gateways. `test_windows_that_a_leap_has_filed…` excused a minute after a restart
without asking where its readings were. It now does, which showed the third finding. The two expected failures cost only time.

## Left open

- Undated messages that wait through a reboot, a crash or a window's end make the site unhealthy until they are discarded.
- Undated messages of one sensor that waited, and have one value, count once.
- After two reboots offline without `stamped_by`, up to 20 s of a right clock's readings need `--shift 0`.
- While a clock is stepped back, a sensor's backlog and its live readings can have the same stamps. The second is refused with
  a notice, and now kept in `uncounted.csv`. The tester of the nodes' clocks saw that for 25 readings, at 4 of 800 gateways.
