# Relative SenML times kept a wrong clock's error

- **Found by:** A model tester.
- **How it showed:** A pack with `t` from -23 to 0 came just after the clock had stepped back 60 s. Four windows were
  exact with later readings.
- **Cause:** A stamp from before the wrong clock began was taken for a right clock's.
- **Fix:** A sheet notes that a row is dated by arrival. Such a row is moved by the measured error, or withheld.
- **Cost:** None.
- **Test:** `tests/gateway/test_edits.py::test_readings_that_a_slow_clock_dated_by_their_arrival_get_their_true_time`.
- **Script:** `relative-senml-times-keep-a-wrong-clocks-error.py`.
