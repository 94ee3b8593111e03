# `vicinal air --days 30` corrected nothing

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** Every hour was `learning`, though the site had eight months.
- **Cause:** The correction began on the first day that was written.
- **Fix:** It first learns from the days before, as `publish` does.
- **Cost:** On a site it reads up to 179 more days.
- **Test:** `tests/quality/test_air.py::test_an_hour_has_one_value_whatever_period_is_asked_for`.
- **Script:** `air-for-the-last-month-corrects-nothing.py`
