# Stale readings outvote smoke over half a town

- **Found by:** A model tester, during the work on 0.3.2.
- **How it showed:** Four quick sensors read 160, were made suspect by half-hourly ones, and the verdict was `under` for
  25 minutes.
- **Cause:** Stale witnesses are dropped only once three quarters of the whole cell's fresh readings have moved.
- **Fix:** None at first. The quick sensors get a `suspect` notice, and are freed when the slow ones send.
- **An attempt that failed:** `5dad1e7` judged a group on four gateways without the stale readings that differ, if two of
  each member's three nearest fresh neighbours had moved with it. Sensors in the hazard were then suspect for 0 to 8% of
  the time, against 50 to 77%. But a model tester found three new faults, so it was undone:
  - Smoke over the whole town read `under` if the quick sensors stood in clusters.
  - One broken sensor in a mild haze was excused by its neighbours' rise, and opened a false alert.
  - Four broken ones were believed for good if the slow sensors sent at different times.
- **Test:** In `tests/alerts/test_slow_towns.py`, the expected failures
  `test_old_readings_do_not_outvote_a_hazard_over_half_the_town` and
  `test_the_first_sensors_that_smoke_reaches_are_freed_before_the_slow_ones_send`. Those three faults have tests there too.
- **Closed** ([how](../alerts-disagreement.md))**:** The suspects count by their share of the readings, so the verdict is
  undecided and a notice is sent. Both tests now assert that.
