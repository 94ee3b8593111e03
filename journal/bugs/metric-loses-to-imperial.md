# `metric` counted for nothing beside an `imperial`

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** 35 with `units: metric` was an exact 1.67 °C, since the wind's object said `imperial`. A stored reading's own `imperial` lost to its message's `C`.
- **Cause:** `metric` was dropped as saying nothing.
- **Fix:** Both systems are statements, and the nearer one counts. Placing them by the rule for any unit was tried first: a second tester showed that a setting then beat a unit that was spelled out.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py`: `test_fahrenheit_is_heeded_however_a_message_says_it`, and the two after it.
- **Script:** `json-metric-loses-to-imperial.py`.
- **Then:** A third tester had `deviceUnitSystem` ignored. It casts doubt again, like any unit of an unknown subject.
- **And then:** See [another-parts-unit-converts-the-temperature](another-parts-unit-converts-the-temperature.md).
