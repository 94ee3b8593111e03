# Another instrument's `imperial` converted the temperature

- **Found by:** A model tester, at 1bf76c30. 4dece0a was right.
- **How it showed:** 10 °C beside `"gps": {"units": "imperial"}` was an exact -12.2. From reading the code, the same held for `"display": {"unit": "F"}`, and for an indoor probe's `temp_unit`, which beat the outdoor value's own `unit`. `measurement_system: imperial` was ignored.
- **Cause:** Systems and spelled-out units had separate rules of place. The first took any unlisted object for the sender's settings, and both looked only at the innermost name.
- **Fix:** One rule, `StatedUnits._whose`, for both. The last telling name on the way to a statement makes it the value's, everyone's, another's or unknown. An unknown one refuses, by name, a value that it would change. `_is_system_of` is gone.
- **Cost:** `"user": {"units": "imperial"}` or `"probe": {"unit": "F"}` gets 422 until the field has a `scale` and `offset`, or the object is under `ignore`. 4dece0a passed over both.
- **Not changed:** `"unit": "lux"` beside a temperature and an unlisted field is refused by name. Passing over units that the table lacks would let `AQI` through.
- **Test:** `tests/gateway/test_statements.py`: `test_the_unit_of_another_part_holds_a_temperature_back_until_its_own_is_declared`, and the one after it.
- **Script:** `other-instruments-imperial-is-taken.py`.
- **Then:** A second tester had `lamp`, `thresholds`, `location` and the like refused, which 4dece0a read rightly. Only an object whose name may describe the sensor, such as `probe` or `status`, now casts doubt. `user` is passed over again. `station_units` is still refused, as it may be a screen's or the values'.
- **Undone:** A third tester then had `logger`, `channel` and `analyser` passed over, with wrong values. An unknown object casts doubt again, `user` and `location` too, and the few that are plainly something else are listed.
- **Since:** That list is gone. Any part's Fahrenheit holds a temperature back until its `unit` is [declared](../declared-inputs.md).
