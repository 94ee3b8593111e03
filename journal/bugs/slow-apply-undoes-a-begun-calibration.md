# A slow `apply` could undo a calibration that began meanwhile

- **Found by:** A model tester, by reading the fixes for 0.3.1. It was not shown on real nodes.
- **How it showed:** A change that calls off a dated calibration is held up by a stalled node until that date has
  passed.
- **Cause:** `apply` dates the change anew for each registrar, but works it out only once.
- **Fix:** The change is not offered with a date after that of a calibration which it drops. Run again, it keeps that
  one.
- **Test:** `test_a_change_that_is_held_up_until_such_a_correction_has_begun_is_not_made`
