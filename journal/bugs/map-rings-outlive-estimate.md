# Rings outlived an estimate, and the replaced estimate's band was missing

- **Found by:** A model tester, in Chromium, on 0.2.0.
- **How it showed:** The rings stayed when a sensor turned exact. The band showed only in a tab that had seen the
  estimate.
- **Cause:** The neighbours were never cleared, and the page relied on its own memory.
- **Fix:** They are cleared, and the page reads `view=first` for revised windows.
- **Test:** `tests/web/test_truthfulness.py::test_a_tooltip_and_the_rings_of_an_estimate_follow_the_newest_window`,
  `tests/web/test_truthfulness.py::test_the_chart_has_the_estimate_that_was_replaced_before_the_page_opened`.
