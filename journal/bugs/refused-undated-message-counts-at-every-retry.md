# An undated message that got 503 counted at every retry

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** One reading, sent until it was confirmed, was in four windows.
- **Cause:** It was filed before it was logged, so that a full disk would not stop live readings.
- **Fix:** A message that is dated by its arrival is filed only once it is on disk.
- **Test:** `tests/gateway/test_inputs.py::test_an_undated_message_that_gets_503_does_not_count`.
- **Script:** `refused-undated-message-counts-at-every-retry.py`
