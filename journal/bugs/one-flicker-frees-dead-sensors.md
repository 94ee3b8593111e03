# One stray reading freed a district of dead sensors

- **Found by:** A model tester, as a way around [a fix](common-zeros-clear-an-alert.md).
- **How it showed:** Twelve sensors failed to 0 in a fire. One later read 6 once, and a minute after that the alert cleared, with the air at 109 µg/m³.
- **Cause:** For that window it vouched for the others, and a sensor that had been vouched for once counted as alive.
- **Fix:** A sensor that has dropped out is no witness until it is sound again. Only a change of its own value shows life, and only where zeros are usual.
- **Cost:** After a repair, sensors that truly read 0 are freed a minute after their neighbours.
- **Test:** `tests/alerts/test_all_clears.py::test_one_stray_reading_frees_no_other_dead_sensor`.
- **Script:** `one-flicker-frees-dead-sensors.py`.
