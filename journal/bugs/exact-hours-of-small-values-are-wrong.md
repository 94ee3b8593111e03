# Exact hours of small values were wrong

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A dose rate in Sv/h was 13% off, and a level of −83 dBm was −300.
- **Cause:** Sums lay on one absolute grid of 2^-26, and results on one of 2^-24.
- **Fix:** Sums of small values get as many finer limbs as they need. An exact period uses them if it would be off by a
  millionth, under a version that is one higher, and otherwise keeps its bits. An estimated one uses them if all its
  values are under 0.001. That keeps its version, since late data could make a raised one fall.
- **Test:** `tests/results/test_rollup.py::test_an_hour_of_small_numbers_keeps_its_digits_in_any_grouping`.
- **Script:** `exact-hours-of-small-values-are-wrong.py`
