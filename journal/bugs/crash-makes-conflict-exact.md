# After a crash, a window with two values under one stamp was exact

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A sensor's long window was exact although it had a conflict.
- **Cause:** Restoring the draft left out which sensors were in doubt.
- **Fix:** The log holds both messages, so the conflict comes about again.
- **Test:** `tests/gateway/test_intake.py::test_two_values_under_one_stamp_are_still_not_exact_after_a_crash`.
- **Script:** `crash-makes-conflict-exact.py`
