# A fire among silent sensors broke the promise about bounds

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** In a town of one kind, 95% bounds held 56%.
- **Cause:** The candidate plumes ride the wind, so a quiet rim ruled out a source that stays put.
- **Fix:** `plume.room` gives every bound in a hole the room that keeps the run's coverage through one source of twice
  the kind's `source`. A stronger one remains open, and must: a calm hole and one with a fire that no live sensor hears
  give the estimator the same input, so the same bound. If that bound is short of the kind's range, some such fire
  exceeds it for as much of the run as it likes. For the same reason no warning can tell the two apart. Unknown would
  keep the promise only by being said in every outage.
- **Attempts that failed:** Scaling the plumes' hazard needed a factor of 20. A flat floor cost four to six times the
  districts' interval score. One figure for how well a source can hide either missed fires in small holes or cost five
  times, so it now follows the rim's alarm.
- **Found again:** By a model, on 0.3.0, which left the room out where sensors stand further apart than a source is wide.
  With one sensor in each 300 m block, a fire held 51%. The room now reaches as far as the plumes do, to a spacing of
  1 km. It about doubles the widths there.
- **Test:** `tests/estimator/test_room.py::test_bounds_hold_through_a_source_in_a_sparse_network`,
  `tests/estimator/test_room.py::test_bounds_hold_through_a_source_among_the_silent_sensors`,
  `tests/estimator/test_room.py::test_bounds_hold_through_a_source_of_a_kind_that_names_none`,
  `tests/estimator/test_room.py::test_bounds_hold_through_a_source_among_sensors_that_stand_far_apart` and
  `tests/estimator/test_room.py::test_bounds_hold_through_a_source_that_falls_between_slow_sensors_readings`.
- **Script:** `fire-in-outage-breaks-coverage.py`
- **Closed:** Every kind, spacing and pace now has room: see [the journal](../estimator-room.md). A stronger source is outside the fault model, as
  `tests/estimator/test_room.py::test_a_source_is_covered_up_to_the_strength_that_its_kind_states_and_no_further` shows.
