# Devices at the top of their range counted as stalled

- **Found by:** A model tester, before the fault was released.
- **How it showed:** In thick smoke, 200 calibrated devices all sent 500. No alert opened, and each district got `data_lost`. 0.4.0.dev3 opened all four.
- **Cause:** A stall was told from a ceiling by its unlike values, but calibrations give each device its own ceiling.
- **Fix:** It is no stall if most stopped at their own highest readings, over a rule's threshold.
- **Cost:** A feed that freezes while such a hazard is still rising is left to the older checks for stuck sensors.
- **Test:** `test_calibrated_devices_at_the_top_of_their_range_open_an_alert`.
