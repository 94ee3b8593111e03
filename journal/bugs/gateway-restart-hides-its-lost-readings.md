# A gateway's restart hid its lost readings

- **Found by:** A model tester.
- **How it showed:** `status` was healthy 18 s after a reading had been refused.
- **Cause:** Losses were only in memory.
- **Fix:** They are kept in `DATA/losses`, with when a node heard of each.
- **Cost:** A small write with each batch while losses go on.
- **Test:** `tests/gateway/test_edits.py::test_a_loss_outlasts_a_restart_for_the_rest_of_its_hour`.
- **Script:** `gateway-restart-hides-its-lost-readings.py`.
