# The reports of a gateway that a lost change had added stayed refused

- **Found by:** A model tester, reading a fix.
- **How it showed:** The gateway was added again after `--accept-loss`. Its ten confirmed readings neither counted nor were
  in `uncounted.csv`.
- **Cause:** Its roster was the present one again, so its refused reports were passed over.
- **Fix:** After a fork, the readings of refused reports from before the gateway was added are kept by name, and the reports
  go.
- **Cost:** None.
- **Test:** `tests/gateway/test_lost_change.py::test_a_gateway_that_only_the_lost_change_had_keeps_its_readings_by_name`.
- **Script:** `lost-gateways-readings-stay-refused.py`.
