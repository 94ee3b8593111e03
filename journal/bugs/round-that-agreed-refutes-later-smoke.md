# A round that agreed with a sensor refuted its later smoke

- **Found by:** A model tester, during the work on 0.3.3. 0.3.2 does not do it.
- **How it showed:** A puff made three of five quick sensors suspect. The slow ones sent while that wore off, and agreed
  with them. Smoke then covered the town, and the verdict was `under` until their next round.
- **Cause:** A witness refuted a sensor if it had been heard since the suspicion began, and not since the sensor last left it.
- **Fix:** The screen remembers when a sound reading last took strikes off, and only later witnesses refute.
- **Cost:** A broken sensor that gives one sound reading counts as newly broken until the next round. So two that flicker
  beside two others [are believed](quick-sensors-that-break-together-look-like-smoke.md), as on 0.3.2.
- **Still open:** If the puff lasts through a round that misses it, smoke that follows at once reads `under` until the next,
  as a second model tester showed. 0.3.2 believes it. Its readings are those of the expected failure
  `test_smoke_is_believed_at_four_quick_sensors_of_which_some_are_broken`, with three.
- **Test:** `tests/alerts/test_slow_towns.py::test_a_round_that_agreed_with_a_suspect_does_not_refute_the_smoke_that_follows`
- **Closed** ([how](../alerts-disagreement.md))**:** What was still open is now undecided, with a notice.
