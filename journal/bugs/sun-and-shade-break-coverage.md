# Sun and shade on single thermometers broke the promise

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** On a calm day, 95% bounds held 91 to 93%.
- **Cause:** Lone steps are cut from the evidence, so neither the fit nor the hold-outs saw them.
- **Fix:** What is cut from the history is put back into the variance: a sensor's own lasting cut, and the 98th
  percentile of the live sensors'.
- **Test:** `tests/estimator/test_doubts.py::test_bounds_allow_for_the_lone_steps_that_live_sensors_take`.
- **Script:** `sun-and-shade-break-coverage.py`
