# The desk took an empty mount point for an empty log

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** Requests got 202 and were lost once the share was mounted. Voided hours were published again.
- **Cause:** Nothing marked a store as the site's.
- **Fix:** [A mark](../desk-store.md) is checked at each listing, each write and each object that is missing.
- **Cost:** One or two more reads of the store for each of those.
- **Test:** `tests/desk/test_store.py`
