# A SenML reading that equals its base value got 202 and was lost

- **Found by:** A model tester.
- **How it showed:** A record that left out `v` where it would be 0 gave no reading and no problem.
- **Cause:** Only records with `v` were read, and the others were named only in a pack with no reading.
- **Fix:** Under a `bv`, a record with no value has the base value (RFC 8428, 4.5.4). One with nothing but bases may be
  a heading, so it is named unless another record gives that sensor and time.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py::test_a_senml_record_with_no_value_has_its_base_value`.
- **Script:** `senml-reading-equal-to-its-base-value-is-confirmed-and-lost.py`.
