# Sound sensors that fell to 0 were taken for dead

- **Found by:** A model tester.
- **How it showed:** When smoke left, those whose clean air reads 0 held every alert open. Thermometers that cooled to 0 °C
  hid a frost. No release had it.
- **Cause:** The check for dropouts compared a sensor only with the network's median.
- **Fix:** None has dropped out whose nearest sound neighbours fell with it, to about its value.
- **Cost:** None.
- **Test:** `tests/alerts/test_all_clears.py::test_sensors_whose_clean_air_is_zero_let_an_alert_clear`.
- **Script:** `clean-air-at-zero-never-clears.py`.
- **Then:** A model tester let the clean air cross the town as a front, so most neighbours fell in other windows. One is now enough,
  whenever it falls. The alert then clears, though in the test some sensors [stayed suspect](sensors-stay-suspect-behind-a-front.md).
