# A step in a gap that a gateway's sensors all shared exceeded their bounds

- **Found by:** A model, following a tester's lead, on 0.3.0.
- **How it showed:** Gateways lost the last 6 s of just those windows in which PM2.5 stepped by 25 µg/m³. No bound held.
- **Cause:** A gateway imputes from its own sensors, and none of them saw the step.
- **Fix:** `publisher.steps` compares its move with that of the other gateways of its district and of its cell. If they
  stepped, its errors are raised to cover the difference.
- **Found again:** By a model tester, on the first fix. Where three gateways in four lost the step, the others' average hid
  it (`step-lost-by-most-gateways-breaks-bounds.py`). Those that heard a sensor in full are now also taken on their own.
- **Outside the fault model:** A step at that gateway alone, or in seconds that all gateways lost. The window's reports are then the same
  bytes as without the step, and so is any bound, which would have to reach the kind's range in every shared gap.
- **Test:**
  `tests/replay/test_shared_gap.py::test_bounds_hold_through_a_step_in_a_gap_that_all_of_a_gateways_sensors_share`,
  `tests/replay/test_shared_gap.py::test_a_step_that_no_sensor_anywhere_heard_is_outside_the_bounds_which_are_those_of_a_calm_window` and
  `tests/replay/test_shared_gap.py::test_one_gateway_that_hears_a_step_is_enough_for_all_that_miss_it`.
- **Closed:** A late report was compared with no others. A block now keeps its window's steps for it:
  `tests/replay/test_shared_gap.py::test_bounds_hold_through_such_a_step_in_a_report_that_comes_late`.
