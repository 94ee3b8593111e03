# One device counted many times toward the day's limit

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** Three devices of 100 were muted, muted for longer and retired. The last requests got `needs_operator`.
- **Cause:** Offers and changes kept counts, which were added up.
- **Fix:** They keep the ids, and the limit is on their union.
- **Test:** `tests/desk/test_guards.py`
