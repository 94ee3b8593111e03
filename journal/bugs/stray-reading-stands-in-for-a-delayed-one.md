# A stray reading can stand in for a delayed one

- **Found by:** A model, while it tested the fix for faster sensors.
- **How it showed:** A window was exact without a reading that had been delayed past its close, and that reading was
  dropped when it came. It took an extra reading, a rate within a tenth of the period's, or jitter across the boundary
  where the window is one period.
- **Cause:** The stamps that had come passed for those of a sensor that missed nothing, and an exact result never changes.
  Until 0.3.2 the stray could be anywhere in the window. The test for a hole skipped sensors that tick within 0.4 periods
  of a boundary, and saw no hole at a window's ends.
- **Fix, in part:** A reading is a stray, and fills no period, if the sensor has a steady beat and every tick that the
  reading could be is there. Uneven sensors are judged as before.
- **A regression in 0.3.2:** A model tester found it, with an extra reading 7 s before a delayed one. The rule took the beat from
  one stamp, so a jitter of 0.1 periods hid it, and it missed a stray within 0.15 periods of a tick or outside the first
  and last. The beat is now the stamps' mean phase, and each tick takes one stamp. On the gateway's core, with six rhythms
  at six phases:

  | | Holes tested at the ends | 0.3.2 | Now |
  |---|---|---|---|
  | Exact and wrong, of 900 windows with a stray and a delayed reading | 259 | 393 | 229 |
  | Left partial, of 2,772 windows, with neither | 93 | 76 | 83 |
  | The same, with a stray in every third | 351 | 339 | 363 |
  | The same, with a delayed reading there too | 158 | 129 | 173 |

- **Cost:** The last three rows. The rise is mostly in windows with one of their own ticks stamped across a boundary, for
  which a stray used to stand in.
- **A fault of that fix:** A model tester showed that one tick stamped 1.2 periods late left its window partial for good.
  Letting every stamp reach that far made a stray 1.2 periods from a delayed reading stand in for it, as the same tester
  showed. So a stamp reaches further only if the next tick came as late. The table is from before that change. In the
  tester's own 14,520 mixed windows, 929 were exact and wrong on 0.3.2, 820 before it and 821 after it.
  `test_two_ticks_that_come_together_after_a_stall_are_no_strays` shows it.
- **Still open:** A stray beside the delayed reading, one that is itself delayed, one of an uneven sensor, and the other two
  cases.
- **Why no fix is complete:** Until the delayed reading comes, the gateway has heard just what a sensor sends that lost
  nothing. A rule must treat the two alike, and a delay may be as long as `lateness_days`. So it either calls that window
  exact too soon, or leaves a sound sensor partial for 35 days. Only numbered readings could tell them apart.
- **Attempts that failed:** Calling any gap of 1.7 periods a hole left windows partial for good, after one late stamp. So did
  running the test for holes on every sensor and at the ends, as a model tester showed with
  `jittery-sensor-that-loses-nothing-stays-partial.py`. A beat as loose
  as 0.3 periods left more uneven sensors partial, and a second test for a hole at the ends gained under 1%. Then
  [three rules](../../experiments/holding) held a complete window back for a minute. Each cell is the share of 1,000
  windows that were exact and wrong, and then the share whose first version was partial.

  | One sensor at 1 Hz | 0.3.1 | No hold (0.3.2) | If off its beat | If lately delayed | Always |
  |---|---|---|---|---|---|
  | Steady | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 100% |
  | Jitter of 150 ms | 0, 0 | 0, 0 | 0, 64% | 0, 0 | 0, 100% |
  | Dated by arrival, 2% held up for 0.4 s | 0, 0 | 0, 0 | 0, 18% | 0, 0 | 0, 100% |
  | 4% delayed up to 50 s | 0, 32% | 0, 32% | 0, 32% | 0, 100% | 0, 100% |
  | The same, with 2% strays | 4.0%, 32% | 2.2%, 34% | 0.8%, 44% | 0.2%, 99% | 0.2%, 100% |
  | The same, delayed up to 10 minutes | 4.1%, 32% | 2.5%, 34% | 2.4%, 45% | 2.4%, 98% | 2.4%, 100% |

  Each helps only with delays shorter than its hold, and each estimates live sensors whose readings are all in, which the
  guarantees rule out. The first would keep a district of jittery sensors from ever being exact on time. The second would
  do that for ten minutes after every backlog. To hold only sensors that have lost a reading this way, the gateway would
  have to tell such a reading from a repeat, and so keep complete windows' stamps: ten times the spool.
- **Test:** `tests/gateway/test_completeness.py::test_a_stray_reading_does_not_stand_in_for_one_that_is_delayed_elsewhere`,
  `test_a_stray_reading_does_not_stand_in_for_a_windows_last` and
  `test_a_stray_reading_anywhere_in_the_beat_does_not_stand_in_at_the_windows_far_end`. The open case is
  `test_an_extra_reading_does_not_stand_in_for_a_delayed_one`, an expected failure.
- **Closed:** An exact result is now [revised](../revising-exact-results.md) when the delayed reading comes, and the
  tests for strays are deleted. The open case passes.
