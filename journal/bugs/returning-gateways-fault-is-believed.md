# A returning gateway's fault was believed

- **Found by:** A model tester, on b7c9748f. The last release was right.
- **How it showed:** A gateway was unheard while the town warmed by 17 °C, and returned 4.5 °C too high. A false heat alert opened.
- **Cause:** It counted as having joined its neighbours within a quarter of its leap, which spans its whole absence.
- **Fix:** It must also be within the kind's margin of them, on either side. One of three live runs of the commit before b7c9748f opened the alert too, for no known cause.
- **Cost:** None measured. No further tester has tried this.
- **Test:** `tests/alerts/test_updates.py::test_one_that_returns_far_above_them_is_in_doubt_however_far_they_rose`
