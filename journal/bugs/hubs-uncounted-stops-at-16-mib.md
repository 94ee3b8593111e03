# A hub's `uncounted.csv` stopped at 16 MiB

- **Found by:** A model tester.
- **How it showed:** `status` said that 440,000 readings were in the file, which had 351,355. The rest were deleted.
- **Cause:** Hubs used the gateways' writer, and released what it had refused.
- **Fix:** `hub/exports.py` has no limit, and readings are released only once it has synced them.
- **Test:** `tests/hub/test_holding.py`: `test_uncounted_csv_has_no_limit…`.
- **Cost:** The file grows until the operator moves it. A repeat is left out only within its last 4 MiB.
