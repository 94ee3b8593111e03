# `{gateway}` was replaced only in a broker's topic

- **Found by:** A model tester, by reading the code of 0.2.0. Another showed it on unreleased 0.3.0.
- **How it showed:** In a host or a user name it stayed as written, so the broker could not be reached.
- **Cause:** Only the topic was searched.
- **Fix:** All three are.
- **Test:** `tests/gateway/test_payloads.py::test_a_brokers_address_keeps_its_wildcards`.
- **Script:** `gateway-placeholder-ignored-in-user-name.py`.
