# Correcting a position by under a metre freed every suspect

- **Found by:** A model tester, on the unreleased 0.3.0.
- **How it showed:** After an `apply` of the same list with fewer decimals, a broken sensor opened an alert.
- **Cause:** The screen's memory was keyed by the exact position.
- **Fix:** It is keyed by id and kind, and kept unless the sensor has moved over 10 m.
- **Test:** `tests/screening/test_memory.py::test_a_suspect_stays_one_unless_it_is_moved_over_ten_metres`
- **Script:** `corrected-position-frees-suspects.py`
