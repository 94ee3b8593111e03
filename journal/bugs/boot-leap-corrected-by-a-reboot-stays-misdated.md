# A leap that another reboot corrected stayed misdated

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** All booted 90 s ahead, and later rebooted with the right time. 73 windows stayed exact and
  misdated. `status` also spoke of a shutdown that had never been.
- **Cause:** The saved timeline ended up to 40 s too soon, so the step seemed under a minute. A longer one was measured
  at the end of the ten minutes' wait, against a timeline that had stood still, and that wait then counted as a
  shutdown.
- **Fix:** A start adds what was published since the timeline was saved. The step is measured from the start of the
  wait, and a shutdown from the retraction.
- **Test:**
  `tests/replication/test_clock_simulation.py::test_all_that_a_leap_dated_is_retracted_however_it_began_and_ended`, and
  `test_a_start_adds_what_was_published_since_the_timeline_was_saved` in `tests/node/test_timekeeper.py`.
- **Script:** `boot-leap-corrected-by-a-reboot-stays-misdated.py`
