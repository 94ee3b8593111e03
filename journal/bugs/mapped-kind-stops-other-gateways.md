# A mapped kind stopped the gateways that do not measure it

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With `carbon = "co2"` in the site's `inputs.toml`, a gateway with no such sensor exited with code
  2.
- **Cause:** `fields` was checked against a table of kinds that had been cut down to the gateway's own.
- **Fix:** The file holds the whole table. It stays in format 1 where a gateway of 0.1.0 can serve it.
- **Test:** `tests/gateway/test_terms.py::test_fields_may_name_a_kind_that_only_other_gateways_have`.
- **Script:** `mapped-kind-stops-other-gateways.py`
