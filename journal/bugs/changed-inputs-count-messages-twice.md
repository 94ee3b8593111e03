# Changing `inputs.toml` counted messages twice

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** A message of 110 was exact at 60.5 after a change of `scale`, and a declared `time` put 12 of 30 in two windows.
- **Cause:** Between the two restarts each hub read every message by its own settings.
- **Fix:** Twins share which settings are in force, and change at one tick. See [undated messages](../undated-messages.md).
- **Cost:** A changed meaning applies only once both hubs have it. Until then, the first parses each message twice.
- **Test:** `tests/hub/test_undated.py::test_each_message_counts_once_while_hubs_are_restarted_with_new_settings`.
- **Script:** `changed-inputs-count-messages-twice.py`
