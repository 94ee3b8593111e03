# A bundle that was renewed within a window split it

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** A gateway that had been cut off got a change of sensors by a new bundle. Its untouched sensors
  stayed partial in that window for good.
- **Cause:** The window had a report under each list, and the nodes keep the fuller.
- **Fix:** A stored window is moved to its own list's rows when it is opened again, so one report holds both halves.
- **Test:** `tests/gateway/test_terms.py::test_a_bundle_that_is_renewed_within_a_window_does_not_split_it`.
- **Scripts:** `renewed-bundle-splits-open-window.py`, `renewed-bundle-splits-a-window.py`
