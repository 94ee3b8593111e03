# Two stuck sensors and a wild one hid smoke at five sound ones

- **Found by:** A model tester, during the work on 0.3.3. 0.3.2 does not do it.
- **How it showed:** Of eight quick sensors, one read 3,000 and two were stuck. Smoke over the town read `under`.
- **Cause:** Three quarters had to move twice over: of all the quick sensors, and of those that nothing had refuted.
- **Fix:** The second count now decides only whether refuted sensors count toward the four gateways.
- **An attempt that failed:** Dropping it altogether let two refuted sensors and two new faults, of five, open false alerts, as
  a second model tester showed. `test_known_suspects_lend_no_gateways_to_as_many_new_faults_while_others_stay_sound` has that.
- **Not tried:** Leaving stuck sensors out of the count, since that made
  [broken ones a majority](four-known-suspects-discard-all-slow-witnesses.md). So without the wild one, five of seven are too few.
- **Test:** `tests/alerts/test_slow_towns.py::test_smoke_is_believed_at_five_quick_sensors_beside_two_stuck_ones_and_a_wild_one`
- **Closed** ([how](../alerts-disagreement.md))**:** Where the sound sensors are too few to be believed, they now keep the
  verdict undecided, with a notice.
