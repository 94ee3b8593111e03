# An exercise that ended raised a real alert

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The first real reading opened a severe public alert, at the exercise's level.
- **Cause:** Only the last reading decided whether a verdict was real. The average and the hold still had made-up
  windows.
- **Fix:** Real and made-up windows share neither an average nor a hold. A silent row keeps the nature of its last
  readings, and an estimate that may rest on made-up readings is not used for a real verdict.
- **Test:** `tests/alerts/test_exercises.py::test_an_exercise_that_ends_raises_nothing_real`, and the rest of that file
- **Script:** `exercise-ends-in-real-alert.py`
