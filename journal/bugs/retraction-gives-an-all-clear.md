# A retraction gave an all-clear in a hazard

- **Found by:** A model, while it traced a model tester's record. That had `clear: true` beside districts whose past alerts could not be read, which is right.
- **How it showed:** An alert opened, and its windows were retracted while the smoke lasted. Until the next window, `/v1/alerts` said `clear: true`.
- **Cause:** The newest block that was left was calm, and too recent to be `stale`. Its districts were `incomplete`, which `clear` does not heed.
- **Fix:** Such a block gives no all-clear, to readers or receivers.
- **Cost:** No all-clear until the first window after a retraction.
- **Test:** `tests/alerts/test_retracted.py::test_the_calm_before_the_retracted_windows_is_no_all_clear`.
- **Script:** `retraction-gives-all-clear.py`.
