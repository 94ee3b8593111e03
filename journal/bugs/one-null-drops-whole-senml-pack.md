# One `null` dropped a whole SenML pack

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A failed sensor's `null` cost 15 of 15 sound readings.
- **Cause:** Types were checked outside the handling of each record.
- **Fix:** A bad label spoils its record, and a bad base the records that it applies to.
- **Test:** `tests/gateway/test_payloads.py::test_a_bad_record_is_counted_and_named`,
  `tests/gateway/test_payloads.py::test_a_bad_base_spoils_the_records_that_it_applies_to`.
- **Script:** `one-null-drops-whole-senml-pack.py`
