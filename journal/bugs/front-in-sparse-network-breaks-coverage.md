# A front at the silent edge of a sparse network broke the promise about bounds

- **Found by:** A model, on 0.3.0.
- **How it showed:** With thermometers over 250 m apart, bounds held 68 to 87% under a step of 5 °C.
- **Cause:** The room for a front was left out wherever that for a source was, although a front touches every sensor.
- **Fix:** Any network of 500 m or more across has it. Those runs hold 97 to 99%, with bounds two to five times as wide
  while a front could still be on its way.
- **Test:** `tests/estimator/test_room.py::test_bounds_hold_through_a_front_that_enters_a_silent_edge`.
