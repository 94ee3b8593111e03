# One version of an hour could differ between processors

- **Found by:** A model, reading the code of 0.2.0.
- **How it showed:** It was never seen. Rounding made it rare, but not impossible.
- **Cause:** NumPy's powers and logarithms differ between processors in their last bits.
- **Fix:** Hours use series of additions, multiplications and divisions. The samples of each release pin the constants.
- **Test:** `tests/results/test_rollup.py::test_an_hour_has_the_same_bits_whatever_the_processor_makes_of_logarithms`.
