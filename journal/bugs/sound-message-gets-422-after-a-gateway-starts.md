# A sound message got 422 after each start of its gateway

- **Found by:** A model tester.
- **How it showed:** A device that sends two kinds in turns, each beside `fan_rpm`, got 422 after a restart, and the
  site was unhealthy.
- **Cause:** Which names are harmless was known only in memory.
- **Fix:** Each input keeps them in `DATA/fields-*`. Waiting until the kind is overdue was set aside: a mistyped path
  would get 202 meanwhile. So a new device's very first such message is still named, until its other kind comes.
- **Cost:** One small file for each input.
- **Test:** `tests/gateway/test_statements.py::test_harmless_names_are_known_after_a_restart`.
- **Script:** `sound-message-gets-422-after-a-gateway-starts.py`.
