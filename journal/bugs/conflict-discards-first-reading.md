# With window = period, two values under one stamp discarded both

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The sensor read 200 and 201, and was published as 20.6, with a tight bound.
- **Cause:** To keep a sensor from being exact, the gateway blanked its last period, which here was its only one.
- **Fix:** All its readings stay in the mean, which gets an error. Report format 3 lists a sensor that has a full count
  and is part-filled all the same, and a result is exact only if it has no error.
- **Test:** `tests/gateway/test_completeness.py::test_of_two_values_under_one_stamp_the_first_stands_and_is_not_exact`
  and `tests/publisher/test_short.py`.
- **Script:** `conflict-discards-first-reading.py`
