# A request that got 503 undid a later one at the desk's next start

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** The store failed between an entry and its mark. The entry was applied after a restart, over a later move of the same sensor.
- **Cause:** Only a start, or a repeat of the key, marked such an entry.
- **Fix:** The desk marks it before it takes the next request, and whenever it reads the log. One that turns up after a later request for the same device is refused.
- **Test:** `tests/desk/test_store.py`
