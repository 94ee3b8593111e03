# A store that was put back had a request applied twice

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** A move that waited at the time of the backup was made again, over the operator's later one.
- **Cause:** Only the store said that an entry had been decided.
- **Fix:** The clerk keeps [a copy](../desk-store.md) of its offers, decisions and changes in its folder.
- **Cost:** A small file more for each request and each edit.
- **Test:** `tests/desk/test_guards.py`
