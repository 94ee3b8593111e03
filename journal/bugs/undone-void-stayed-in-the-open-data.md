# A void made during a run of `publish` stayed public after its undo

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** Every later run said "Written now: 0".
- **Cause:** The run read the day's newer file and recorded the older stamp, which the undo brought back.
- **Fix:** A reader that takes a newer file takes its stamp too.
- **Test:** `tests/validated/test_readers.py`
