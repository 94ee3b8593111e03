# Late readings from before a device came to the hubs were not named

- **Found by:** A model tester.
- **How it showed:** 3 of 3 did not count, and the site was healthy.
- **Cause:** A device that any list has got neither a notice nor a loss.
- **Fix:** They are refused by name. A device that sends live readings just before its listing begins gets only a notice.
- **Test:** `tests/hub/test_inputs.py`: `test_late_readings_from_before_a_device_came…`.
