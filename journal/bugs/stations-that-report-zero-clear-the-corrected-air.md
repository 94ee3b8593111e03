# Stations that all reported zero cleared the corrected air

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** Air of 46 µg/m³ was given as 0.7, and at most 2.3.
- **Cause:** A station was doubted only against other stations, and their common error was applied however large it was.
- **Fix:** Where the stations are further from the fit than it has been known to err, the bound holds both. If they are threefold
  from it, or read zero, the value is the fit's and the hour teaches nothing.
- **Cost:** If a whole fleet's gain truly changes more than threefold, it gets `no_reference` from the 14th day until the old fit
  has faded.
- **Test:** `tests/quality/test_air.py::test_stations_that_fail_together_leave_the_bounds_true_and_teach_nothing`.
- **Script:** `stations-that-report-zero-clear-the-corrected-air.py`
