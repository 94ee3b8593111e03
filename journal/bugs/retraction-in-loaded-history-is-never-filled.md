# A retraction in loaded history took its whole span out of SQL for good

- **Found by:** A model tester.
- **How it showed:** The API had the other 339 windows, and SQL none.
- **Cause:** A span is summed and uploaded only once the retraction's ends are published again, and nothing from before the
  site began was ever filled in.
- **Fix:** Retracted windows there are filled in like any others.
- **Cost:** None.
- **Test:**
  `tests/archive/test_progress.py::test_retracted_windows_of_loaded_history_are_filled_in_so_that_their_span_can_be_archived`.
- **Script:** `retraction-in-loaded-span-drops-it-from-sql.py`.
