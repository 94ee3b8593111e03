# A muted sensor that fell silent got a narrow bound that its exact result missed

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Bounds in the `read` view held 7.7% of the time.
- **Cause:** Muting drops a sensor's history, and the estimate of a sound sensor in its place was published as what it
  read.
- **Fix:** It is unknown, like a silent suspect, and stays so if its mute ends before it is heard.
- **Test:**
  `tests/node/test_publishers.py::test_a_muted_sensor_that_falls_silent_is_unknown_also_when_its_mute_has_ended`.
- **Script:** `muted-sensors-get-false-bounds.py`
