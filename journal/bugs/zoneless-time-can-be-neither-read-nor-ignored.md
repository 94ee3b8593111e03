# A `time` with no zone could be neither read nor ignored

- **Found by:** A model tester.
- **How it showed:** Every default message of rtl_433 got 422, or was lost over MQTT, whatever the settings.
- **Cause:** No setting gave a zone, and `ignore` did not reach the default `time`, `history` and fields.
- **Fix:** `time_zone`, and `ignore` applies to every default name. Over MQTT the message waits for either.
- **Test:** `tests/gateway/test_declared.py`: `test_ignore_also_applies_to_the_default_names`, and those on a change of the clocks.
- **Script:** `zoneless-field-called-time-cannot-be-ignored.py`.
