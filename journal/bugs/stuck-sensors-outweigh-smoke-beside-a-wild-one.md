# Two stuck sensors and a wild one hid smoke at five sound ones

- **Found by:** A model tester, during the work on 0.3.3. 0.3.2 does not do it.
- **How it showed:** Of eight quick sensors, one read 3,000 and two were stuck. Smoke over the town read `under`.
- **Cause:** Three quarters had to move twice over: of all the quick sensors, and of those that nothing had refuted.
- **Fix:** The second count is gone. The faults that it was meant for are still caught by the count of gateways.
- **Not tried:** Leaving stuck sensors out of the count, since that made
  [broken ones a majority](four-known-suspects-discard-all-slow-witnesses.md). So without the wild one, five of seven are too few.
- **Test:** `tests/alerts/test_slow_towns.py::test_smoke_is_believed_at_five_quick_sensors_beside_two_stuck_ones_and_a_wild_one`
