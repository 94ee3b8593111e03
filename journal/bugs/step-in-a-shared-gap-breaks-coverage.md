# A step in a gap that a gateway's sensors all share exceeds their bounds (open)

- **Found by:** A model, following a tester's lead, on 0.3.0.
- **How it showed:** Gateways lost the last 6 s of just those windows in which PM2.5 stepped by 25 µg/m³. No bound held.
  With 20% of readings lost at random, runs with such a step held 99%.
- **Cause:** A gateway imputes from its own sensors, and none of them saw the step.
- **Why it stays:** A step near that gateway alone leaves no trace until the next window, so a bound that covers it must
  be as wide in every shared gap. The centre could widen it when other gateways step too, which leaves that case. It
  spoils one window of one gateway, and so a run only if nearly all its gaps fall on steps.
- **Test:**
  `tests/replay/test_shared_gap.py::test_bounds_hold_through_a_step_in_a_gap_that_all_of_a_gateways_sensors_share`, an
  expected failure.
