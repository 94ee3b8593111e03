# A restart, a backlog or a recut brought an old calibration back into estimates

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Silent sensors were estimated at their old calibration for the rest of the outage, and bounds held
  0 to 67%.
- **Cause:** A sensor's past was dropped once, when the worker saw the change. Older blocks and snapshots brought it
  back.
- **Fix:** The history and its snapshot record the gain and offset that they are in. A change converts the past, and a
  block in an older calibration is no evidence of those sensors. Until the sensor is heard, its bound also allows for a
  new device.
- **Test:** `tests/node/test_publishers.py::test_estimates_follow_a_calibration`.
- **Scripts:** `restart-undoes-calibration-in-estimates.py`, `backlog-undoes-calibration-in-estimates.py`,
  `recut-ignores-calibration-in-estimates.py`, `calibration-with-recut-leaves-estimates-uncalibrated.py`
