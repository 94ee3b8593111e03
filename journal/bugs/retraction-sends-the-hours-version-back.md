# A retraction sent its hour's version back

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** After two shared leaps in one hour, each corrected, its version fell from 91174 to 39071. After one
  leap it fell only until the next window was published.
- **Cause:** An hour's version is the sum of its windows' versions, and retracted windows are absent until they are
  published again.
- **Fix:** A retraction voids serials up to twice the sum of those that it takes back, so one window that is
  published again makes up for them all. No replica confirms a sum over the first or last retracted window until it has
  that window again. A restoration now raises a window to what it voids, and no longer by that, which doubled serials.
- **Cost:** After a correction, reads of such an hour or day get 503 until that window is published: a window's length,
  or the time to fill in a long leap's past.
- **Attempts that failed:** Waiting only for the first window. In 20 of 120 schedules of the simulation, a period then
  fell that held the last one and later windows. And making that sum the retraction's own serial: nodes that retracted
  at the same moment then named it differently, and a restoration missed the real windows in 2 of 72 schedules.
- **What is left:** While the version is that sum, each retraction of windows that were retracted before must multiply
  their versions by their number, and versions have 32 bits. So it stops doing so at 2^30: at the fourth leap
  of an hour into the same windows, or the sixth of 90 s.
- **Test:** `tests/replication/test_clock_simulation.py::test_a_period_keeps_its_version_when_some_of_its_windows_are_retracted`,
  and an expected failure beside it for nine leaps. Every schedule of clocks now reads periods.
- **Expected failure:** For the cost,
  `tests/replication/test_clock_waits.py::test_a_period_that_holds_the_start_of_a_retraction_is_readable_whenever_its_windows_are`.
- **Script:** `retraction-sends-the-hours-version-back.py`
- **Closed:** Leaps retract nothing, and the operator's retraction is refused if its versions would overflow. The 503
  remains after the operator's. See [the rule](../running-nodes-keep-their-time.md).
- **The 503, looked at again:** Open. Until the window is back, the period has a new value, and a sum of versions that is lower than one already served. Counting each absent window at
  its voided serial would mend that. But day files, the archive and SQL each sum versions from blocks alone, and would then give one value two versions, or two values one.
  The expected failure is now the second case of `tests/replication/test_clock_waits.py::test_a_period_that_holds_the_start_of_a_leap_is_readable_whenever_its_windows_are`.
- **The 503 is now short:** [Those windows are filled in first](long-retraction-refuses-its-first-hour-for-long.md).
