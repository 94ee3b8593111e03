# A front that entered a silent edge broke the promise about bounds

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Bounds held 71% under a step of 5 °C.
- **Cause:** Nothing had seen the front, and bounds had room only above.
- **Fix:** Sensors outside the hull of the live ones have room on both sides, until the outage has lasted so long that
  one front cannot spoil it.
- **Test:** `tests/estimator/test_room.py::test_bounds_hold_through_a_front_that_enters_a_silent_edge`.
- **Script:** `front-at-dark-edge-breaks-coverage.py`
