# A range in `no_proxy` was ignored

- **Found by:** A model tester.
- **How it showed:** Alerts for a receiver inside that range went to the proxy, and never arrived.
- **Cause:** Python's `proxy_bypass` knows no ranges.
- **Fix:** A receiver's IP address is also compared with each range.
- **Cost:** None.
- **Test:** `tests/alerts/test_delivery.py::test_a_proxy_is_used_as_the_environment_says`.
- **Script:** `no-proxy-range-is-ignored-and-alerts-never-arrive.py`.
