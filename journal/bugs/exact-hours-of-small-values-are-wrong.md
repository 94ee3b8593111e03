# Exact hours of small values were wrong

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A dose rate in Sv/h was 13% off, and a level of −83 dBm was −300.
- **Cause:** Sums lay on one absolute grid of 2^-26, and results on one of 2^-24.
- **Fix:** Sums of small values get as many finer limbs as they need. A kind with a small range uses them always, under
  a version that is one higher. Any other uses them only if all of a span is under 0.001, so that hours that were right
  keep their bits.
- **Attempts that failed:** On paper, a higher version for just those hours whose value changes. Late data can take an
  hour out of that set, and its version would then fall.
- **Test:** `tests/results/test_rollup.py::test_an_hour_of_small_numbers_keeps_its_digits_in_any_grouping`.
- **Script:** `exact-hours-of-small-values-are-wrong.py`
