# Limits of alerts, and their twins

Each case was an expected failure. One test now builds the case and its harmless twin from different causes, and compares the bytes that the nodes get. Others hold the case to what is promised.
A model wrote these, and [another checked them](alerts-second-reading.md). The numbers are those of the review of ec1130d2. Files are in `tests/alerts/`, but for 13.

| | The case, and its twin | Equal inputs | What is promised |
|---|---|---|---|
| 4 | A hazard ends amid a backlog; it goes on | `test_evaluator.py::test_a_hazard_that_ended_amid_a_backlog_gives_the_same_blocks_as_one_that_goes_on` | The next test: `over` lasts 30 s at most, and a correction takes it back. The twin gets none |
| 12 | One remote gateway breaks, or two of six; smoke covers that area | `test_updates.py::test_a_few_gateways_that_break_alike_send_the_same_reports_as_smoke_that_must_open_an_alert` | The next two: a mute ends `over`, and the alert clears once they are mended. A remote one is `undecided` once a second gateway leaps |
| 13 | All in a hazard freeze at their floor; it ends, and their air falls below that | `screening/test_frozen.py::test_sensors_that_freeze_at_their_floor_send_the_same_reports_as_the_end_of_their_hazard` | The next: they are suspect if a live neighbour is still in the hazard |
| 16 | A front follows the wiring; an update takes that course | `test_updates.py::test_a_front_that_follows_the_wiring_sends_the_same_reports_as_an_update_that_must_open_nothing` | The next: a warning, never `under`, and an alert once it reaches the other gateways |
| 20 | Every copy of a step is out of reach; an outage had no such step | `test_gaps.py::test_a_step_that_is_out_of_reach_leaves_the_same_blocks_as_an_outage_without_one`, which is older | The test before it: `incomplete` until the step is listed again |
| 20 | An old cell stays cut off at a recut; it is dead | `test_recut_gaps.py::test_an_old_cell_that_stays_cut_off_leaves_the_same_blocks_as_a_dead_one_whose_alert_must_end` | The next: `incomplete` and `unconfirmed` meanwhile, and then one ending is listed |

## What a checker should weigh

- **In 12 and 13 the case itself gets no mark.** The tests show what ends it, or what it takes to be caught.
- For 13, two stronger claims were tried first, and both failed: that the frozen sensors turn suspect once the rest of the town is in the hazard, or after 20 minutes in which the rest read less.
  A row of gateways upwind, or sensors with a higher floor than the rest, would send those readings too. No test shows that.
- 13 also covers a `below` alert that such sensors open. Its twin, fog, was added at the second reading.
- 4 and 20 compare hand-written blocks, and not gateways' reports. In 4 the late windows are in no block yet, so the two are equal by construction.
- In the second row of 20, a webhook can get two endings. Only readers are tested.

[expected-failures.md](expected-failures.md) lists the expected failures that stay.
