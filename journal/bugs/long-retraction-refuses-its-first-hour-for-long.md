# After a long retraction, its first hour and day got 503 until all of it was filled in

- **Found by:** A model, looking for a way around [that 503](retraction-sends-the-hours-version-back.md).
- **How it showed:** In the simulation of clocks, 900 windows were retracted, and each took a second to build. The first came back after 710 s.
- **Cause:** A period at an end of a retraction waits for that one window. Gaps are found from the newest span back, 500 at a time, so the first came last
  unless a gateway sent its report again.
- **Fix:** The windows at the ends are looked for and filled in before other old ones. The first now comes after 13 s, as in a short retraction.
- **Cost:** Such a window can be estimated before a slow gateway has sent it again.
- **What is left:** Those 13 s, in which nodes start again and wait for the gateways. To serve the period meanwhile would send its version back, and to
  skip the wait would estimate live sensors.
- **Test:** `tests/replication/test_clock_waits.py::test_the_periods_at_the_ends_of_a_long_retraction_do_not_wait_for_its_other_windows`. The test before it
  is the expected failure.
