# A sensor named `a/pm25` took the readings of sensor `a`

- **Found by:** A model tester, by reading the code of unreleased 0.3.0.
- **How it showed:** By MQTT or HTTP, the readings of `a` were filed under the other.
- **Cause:** Parsed readings are passed on as `ID/KIND`, and an id won over that.
- **Fix:** Such a name is marked, and looked up only as an id and a kind.
- **Test:** `tests/gateway/test_payloads.py::test_an_id_that_reads_like_anothers_id_and_kind_takes_only_its_own`.
