# A passing read error lost half of a window

- **Found by:** A model tester.
- **How it showed:** A window's late rest got 202 and never counted.
- **Cause:** An unreadable report passed for a missing one, so the rest began a blank sheet.
- **Fix:** The message stays in the log, and is filed once the disk reads again.
- **Cost:** None.
- **Test:** `tests/gateway/test_disk_faults.py`, which fails each disk call in turn.
- **Script:** `passing-read-error-loses-half-a-window.py`.
