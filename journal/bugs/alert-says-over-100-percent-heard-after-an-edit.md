# After a district's size changes, alerts say that over 100% of readings were heard

- **Found by:** A model tester.
- **How it showed:** In `alert-says-over-100-percent-heard-after-an-edit.py`, which passed at 3e6476cb.
- **Cause:** Past windows' readings were divided by the district's present size.
- **Fix:** A window goes by the size that its district had (8961c8ad).
- **Test:** `tests/alerts/test_evaluator.py::test_a_past_window_goes_by_the_size_that_its_district_had`.
