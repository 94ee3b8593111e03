# A postponed calibration still began at its old date

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Exact results had a gain from a date that was in no list any more.
- **Cause:** `apply` kept every earlier correction that was dated before the new one.
- **Fix:** It keeps only those that have begun.
- **Test:** `tests/admin/test_changes.py::test_a_correction_that_has_not_begun_goes_with_its_date`.
- **Script:** `postponed-calibration-applies-at-old-date.py`
