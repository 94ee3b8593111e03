# With ordinary radio loss, a district's Leq was too low

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With a fifth of the readings lost among passing vehicles, 95% bounds held 60% of the time, and
  every miss was too low.
- **Cause:** A gap was filled with the energy of the expected level, which is below the expected energy. A district's
  bound shrinks with its size, and that bias does not.
- **Fix:** A gap gets a weighted average of the energies around it, which has no bias if losses are random. A sensor's
  error is at least what the roughness of its heard energies implies, so the events that a district heard stand for
  those that it missed. The district's curve is about a tenth wider. Over 12 seeds each of five patterns of loss, 95%
  bounds held 95.6% to 99.1% of the time. In `benchmarks/gateway/imputation.py` the interval score of a district's Leq
  rose from about 0.6 to 0.82, and a sensor's by a tenth.
- **Tried first:** Unbiased energies alone held 83% to 92%. Roughness from adjacent readings only missed the lone loud
  reading between two gaps, and held 92% at 40% loss. A far wider curve mended less than that did, at a score of 1.03.
- **Test:** `tests/publisher/test_missed_readings.py::test_lost_readings_do_not_bias_a_districts_leq`.
- **Script:** `lost-readings-bias-district-leq.py`
