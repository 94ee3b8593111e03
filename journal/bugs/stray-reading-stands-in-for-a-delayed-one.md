# A stray reading can stand in for a delayed one

- **Found by:** A model, while it tested the fix for faster sensors.
- **How it showed:** In simulated streams with 4% of readings delayed past the close, a few windows in a hundred were
  exact without one. That took an extra reading in the same period, a rate within a tenth of the period's, or jitter
  across the boundary where the window is one period.
- **Cause:** The stamps that have come are just those of a sensor that missed nothing, and an exact result never
  changes. The delayed reading is dropped when it comes.
- **Fix:** None; it is open. Only a sensor that numbers its readings, or an exact result that may be revised, could
  settle it.
- **Tried first:** Calling any gap of 1.7 periods a hole left whole windows partial for good, after one late stamp.
- **Test:** `tests/gateway/test_completeness.py::test_an_extra_reading_does_not_stand_in_for_a_delayed_one`, an expected
  failure.
