# A calibration dated `2025061610` waited for 2034

- **Found by:** A model tester, as a lead, on 0.3.2.
- **How it showed:** The list was accepted, and the calibration did not apply. A recording's outages and phases did the same.
- **Cause:** The number is also a Unix time. Only columns of readings were checked for dates run together.
- **Fix:** These times get the same check, one at a time.
- **Cost:** Under one Unix time in a thousand of these years looks like such a date, and must be written as ISO 8601.
- **Not told apart:** A two-digit year, where the number is also a Unix time from 2001 to 2033, such as `1606251000`.
- **Test:** `tests/recording/test_sensors.py::test_gains_and_offsets_are_dated` and
  `tests/recording/test_periods.py::test_an_outage_whose_dates_are_run_together_is_refused`.
- **Closed** for two-digit years too: see [reading-files.md](../reading-files.md).
