# A retired kind's hours could not be amended

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** A void of them, and the undo of an earlier one, got 400.
- **Cause:** The kinds came from the device's last result.
- **Fix:** They come from the lists of the amendment's hours. An undo needs no kind.
- **Test:** `tests/desk/test_guards.py`
