# Sound sensors stayed suspect behind a front of clean air

- **Found by:** A model, in the test of [an earlier fix](clean-air-at-zero-never-clears.md).
- **How it showed:** Sensors whose clean air reads 0 were still suspect 30 windows after the last smoke.
- **Causes:** A neighbour's fall was remembered for two readings, so nobody vouched for the last sensors to fall. And a sensor that had been
  suspect for ten minutes got all its strikes back with any repeat, even of a sound value. 4dece0a has that too.
- **Fix:** A neighbour's peak fades slowly. Only a repeat of an odd value keeps an old suspect so, and 0 is none while sound sensors read it.
- **Then:** Of 260 random towns of sound sensors, 30 had kept a false dropout after the smoke, and one still did. All its sensors leapt to 0 at once,
  and each failed anew whenever it came back from 1. One that has shown life now stays free in clean air, and none is left.
- **Cost:** In air so clean that sound sensors read 0, a long-dead one is believed until its neighbours rise.
- **Test:** `tests/alerts/test_all_clears.py::test_sensors_whose_clean_air_is_zero_let_an_alert_clear`, which now allows no suspect at any speed.
