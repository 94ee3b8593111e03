# Hubs that were retired together went on answering 202

- **Found by:** A model tester.
- **How it showed:** 20 s later, 4 of 4 posts got 202, and none counted.
- **Cause:** Each took the other for a twin that would deliver.
- **Fix:** A hub tells its twins when the nodes refuse it.
- **Test:** `tests/hub/test_live.py`: `test_running_hubs_take_up_new_credentials…`.
