# The map called devices heard that were not yet due

- **Found by:** A model tester.
- **How it showed:** With both hubs dead, districts of slow devices showed "15% heard" to "35% heard".
- **Cause:** The map put the share that is not overdue in place of `observed`, under the same word.
- **Fix:** "Heard" is always `observed`. Districts with slow devices also say how many are overdue, and are still ranked by that.
- **Cost:** None.
- **Test:** `tests/web/test_devices.py::test_devices_that_are_not_yet_due_do_not_count_as_heard`.
