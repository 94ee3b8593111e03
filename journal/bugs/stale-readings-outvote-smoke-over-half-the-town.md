# Stale readings outvoted smoke over half a town

- **Found by:** A model tester, during the work on 0.3.2.
- **How it showed:** Four quick sensors read 160, were made suspect by half-hourly ones, and the verdict was `under` for
  25 minutes.
- **Cause:** Stale witnesses were dropped only once three quarters of the whole cell's fresh readings had moved.
- **Fix:** A group on four gateways is judged without the stale readings that differ, if two of each member's three
  nearest peers have moved with it, on average. With 12 to 96 quick sensors of 192 and the rest sending together, those in
  the hazard were suspect for 0 to 8% of the time, against 50 to 77% on 0.3.2.
- **Tried:** Asking for three quarters of the peers left small groups suspect up to twice as long. Counting rises and falls
  together toward the whole cell's three quarters made sound sensors suspect beside lasting smoke.
- **Cost:** See `quick-sensors-that-break-together-look-like-smoke.md`.
- **Test:** In `tests/alerts/test_slow_towns.py`, `test_old_readings_do_not_outvote_a_hazard_over_half_the_town` and
  `test_the_first_sensors_that_smoke_reaches_are_freed_before_the_slow_ones_send`
