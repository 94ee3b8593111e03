# Retiring a gateway's last sensor of a kind crashed it at every start

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** `apply` removed the only `co2` sensor. The gateway ended with `KeyError: 8`, and again at each
  start.
- **Cause:** Its file kept the site's kinds only if the new list needed them, but still held the list before.
- **Fix:** The file holds the whole table whenever the site has changed it. A list whose kinds an old file lacks is
  ignored until the nodes send it.
- **Test:** `tests/gateway/test_terms.py::test_a_gateway_runs_after_its_last_sensor_of_a_kind_is_retired`.
- **Scripts:** `retiring-last-sensor-of-a-kind-kills-gateway.py`, `retiring-last-sensor-of-a-kind-crashes-gateway.py`
