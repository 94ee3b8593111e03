# A broker that took the connection and never answered raised no notice

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a minute, neither `status` nor the log named it.
- **Cause:** A lost connection was told only if it had been accepted.
- **Fix:** It is told either way.
- **Test:** `tests/gateway/test_inputs.py::test_a_broker_that_takes_the_connection_and_hangs_up_is_named`.
- **Script:** `lost-broker-raises-no-notice.py`
