# Sensors that took turns gave all estimates a false swing

- **Found by:** A model, in made-up towns, on 0.3.1.
- **How it showed:** 300 thermometers each sent in one window of six. Their levels differed by 1 °C, and were steady to
  0.05 °C. With no outage at all, 95% bounds held 68%, and fell further as the model settled.
- **Cause:** Sensors of different turns are never heard together. The first round ties their levels with an error, which
  then looks like a swing of the whole town in every round, and so is never corrected. Hold-outs hide sensors of the
  present turn, whose past has the same error, so they show nothing.
- **Fix:** `variance.rounds` gives all targets a shared error, as large as the town's course has lately zigzagged, but no
  larger than chance can make it. Bounds in such a town are 1.2 to 4 times as wide. The mean still has the swing.
- **Test:** `tests/estimator/test_doubts.py::test_bounds_hold_when_sensors_with_levels_of_their_own_take_turns`.
