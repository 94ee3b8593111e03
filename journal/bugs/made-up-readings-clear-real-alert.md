# Made-up readings cleared a real alert

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** CAP gave an `Actual` all-clear, when the last real reading was 200 µg/m³.
- **Cause:** An alert took any verdict of its rule.
- **Fix:** To a real alert, warning or darkness, made-up readings are missing ones. They are never shown as its value,
  and give `clear: true` only on a simulated site.
- **Test:** `tests/alerts/test_exercises.py::test_made_up_readings_clear_no_real_alert_and_end_no_real_darkness`
- **Script:** `made-up-readings-clear-real-alert.py`
