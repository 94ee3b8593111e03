# A renewed broker password never reached running hubs

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** Both stayed "not authorized", and neither was safe to stop.
- **Cause:** The password was read once, by gateways too.
- **Fix:** Both read `password_file` for each connection, and keep the old password if the file is unusable.
- **Test:** `tests/gateway/test_both_clients.py::test_a_renewed_password_needs_no_restart`.
- **Script:** `renewed-broker-password-never-reaches-running-hubs.py`
