# Stations that all reported zero cleared the corrected air

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** Air of 46 µg/m³ was given as 0.7, and at most 2.3.
- **Cause:** A station was doubted only against other stations, and their common error was applied however large it was.
- **Fix:** Where the stations read zero or are tenfold from the fit, the value is the fit's, the bound holds both, and the hour teaches
  nothing. A station that repeats one value for three hours is left out.
- **What lost:** A threshold of threefold raised the RMSE on Antwerp's OPC-N3 from 3.50 to 3.79, since fog puts those sensors that far off.
  Holding both whenever the stations were past the fit's 2% quantiles raised its interval score from 14.6 to 15.7.
- **What is left:** Stations that are all wrong by a smaller factor, and still move, are believed.
- **Test:** `tests/quality/test_air.py::test_stations_that_fail_together_leave_the_bounds_true_and_teach_nothing`.
- **Script:** `stations-that-report-zero-clear-the-corrected-air.py`
