# With long windows, a restart stopped publishing for two windows

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With one node down and 60 s windows, publishing resumed 117 s after the majority's return.
- **Cause:** A restarted replica voted only on windows that began after its boot.
- **Fix:** It votes on those that close over 5 s after its boot, which is all that safety needs.
- **Test:**
  `tests/replication/test_clock.py::test_a_restarted_replica_votes_on_the_first_window_that_it_cannot_have_voted_on`.
- **Script:** `long-window-restart-stops-publishing.py`, `long-window-resumes-late.py`
