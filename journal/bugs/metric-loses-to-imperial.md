# `metric` counted for nothing beside an `imperial`

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** 35 with `units: metric` was an exact 1.67 °C, since the wind's object said `imperial`. A stored reading's own `imperial` lost to its message's `C`.
- **Cause:** `metric` was dropped as saying nothing, and a system of units had its own rule for which value it spoke of.
- **Fix:** Both systems are placed by the rule for any unit. They only rank after a unit that is spelled out as near.
- **Cost:** `imperial` in an unknown object with numbers of its own now gets the temperature refused, where it was converted.
- **Test:** `tests/gateway/test_statements.py`: `test_fahrenheit_is_heeded_however_a_message_says_it`, and the two after it.
- **Script:** `json-metric-loses-to-imperial.py`.
