# One empty made-up report made a real alert an exercise

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Twelve real sensors read 300 µg/m³, and CAP said `Exercise`.
- **Cause:** Any report with the mark marked all its gateway's district rows.
- **Fix:** A gateway is marked only if readings were taken from it. A row with any real reading is real, and goes by its
  real sensors alone.
- **Test:** `tests/alerts/test_exercises.py::test_a_district_with_real_readings_goes_by_those_alone`
- **Script:** `empty-made-up-report-makes-real-alert-an-exercise.py`
