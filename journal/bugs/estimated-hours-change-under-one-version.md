# Two sorts of old estimated hour change under their version at the upgrade from 0.2.0

- **Found by:** A model tester, on the fixes for small values and for grown districts.
- **How it showed:** An estimated hour whose values are all under 0.001 gains digits. One in which a district grew while
  over a quarter of its windows were unknown becomes unknown. Both keep their versions.
- **Cause:** A period is worked out when it is read, and its version is the sum of its windows' versions.
- **Why it stays:** One late report can make either an ordinary hour, whose version is promised to be the sum, now one
  higher. Had its version been raised, that number would have two values in a running site, or would fall. Raising it by
  the kind's range was tried, and differed between nodes. Restoring the old values would bring back wrong answers, and
  change what 0.3.0 has served under those same versions. Nothing changes between 0.3.0 and 0.3.1.
- **Tests:** Two expected failures in `tests/results/test_rollup.py`:
  `test_an_estimated_hour_of_small_numbers_keeps_its_old_bits_or_else_has_a_higher_version` and
  `test_an_hour_that_a_grown_district_once_made_known_stays_so_or_else_has_a_higher_version`.
- **Closed** by the rules in [periods.md](../periods.md). Its tests pass, or went with their rule.
