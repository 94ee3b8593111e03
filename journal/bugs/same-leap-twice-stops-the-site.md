# A second leap was taken for the return of right clocks

- **Found by:** A model tester, on the first fix of retraction.
- **How it showed:** A restart had corrected the first leap. The second restored its windows over real ones, and its own
  correction waited ten minutes.
- **Cause:** A correction by a restart counted as one of a leap that nobody had seen.
- **Fix:** It counts as seen if the leap was, so the same jump again must stand for ten minutes before anything is
  restored.
- **Test:**
  `tests/replication/test_clock.py::test_a_restart_undoes_a_leap_at_once_only_if_the_time_before_it_had_stood_for_longer`.
- **Script:** `same-leap-twice-stops-the-site.py`
