# On a clean day, sensors that failed to 0 still cleared an alert

- **Found by:** A model tester.
- **How it showed:** With the town at 2 µg/m³, 24 sensors leapt from 102 to exactly 0, and gave an all-clear.
- **Cause:** A reading of 0 was believed wherever the network read under 2.5.
- **Fix:** A tenth of the network must read just 0 as well. Sensors that all fail to what the town reads still look like a
  fire that has ended.
- **Cost:** None.
- **Test:** `tests/alerts/test_all_clears.py::test_sensors_that_fail_to_zero_in_a_small_fire_hold_its_alert`.
- **Script:** `zeros-clear-an-alert-on-a-clean-day.py`.
- **Then:** It [still happened](common-zeros-clear-an-alert.md) where zeros are that common.
