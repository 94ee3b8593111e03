# Turning `simulated` off made the trial's exercises real

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** CAP messages went from `Exercise` to `Actual`, and a new webhook was paged.
- **Cause:** The site's present setting was applied to every record as it was read.
- **Fix:** A trial's windows and alerts are stored as made up. Records of earlier releases go by the setting of their
  own window.
- **Test:**
  `tests/alerts/test_exercises.py::test_the_alerts_of_a_simulated_site_are_stored_as_exercises_and_end_with_the_trial`
- **Script:** `end-of-trial-makes-exercises-real.py`
