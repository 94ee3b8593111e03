# Among slow devices, a place's alert never ended

- **Found by:** A model tester.
- **How it showed:** Devices sent once in five windows. Ten places' alerts were still open 39 windows after their district's had cleared.
- **Cause:** A place took its nearest sensor's room for a source between two readings, which at 0.99 is over the threshold.
- **Fix:** A place's verdict, like a district's, has that room only once the sensor is overdue.
- **Test:** `test_a_places_alert_ends_among_slow_devices`.
