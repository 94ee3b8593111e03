# One mean in six counted as a fully measured hour

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** With 24 of a day's 144 ten-minute means, a report gave a capture of 100%.
- **Cause:** A mean already counts in every period that it covers, and its share was scaled by its stated period again.
- **Fix:** Only samples are scaled, in `capture.shares`.
- **Cost:** None.
- **Test:** `tests/report/test_agreement.py::test_measured_hours_are_those_of_the_readings_by_the_list_of_their_time`
- **Script:** `one-mean-in-six-counts-as-full-capture.py`
