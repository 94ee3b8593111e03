# Beside an estimated calibrated sensor, other bounds passed the kind's range

- **Found by:** The developers, who are models. It was a known issue with an expected failure.
- **How it showed:** One silent thermometer had an offset of 20 °C, and the others' bounds then reached 90 °C, where none can read over 70.
- **Cause:** A block stored one pair of limits for each channel, so widening it for one row widened it for all.
- **Fix:** At level 3 the table also has the kind's own pair, and the runs of rows that the wider one is for. Windows, districts, periods and SQL all read it through `results.limits`.
  Clipping the curves needs no new format, but bounds are interpolated between confidences, so it would have made some too narrow in fog.
- **Cost:** Eight bytes for each run of such rows, in blocks of format 6. Calibrated sensors that can pass the range still share the widest of their limits.
- **Test:** `tests/publisher/test_views.py::test_a_calibrated_sensors_bound_does_not_let_the_others_pass_the_range`.
