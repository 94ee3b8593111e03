# An earlier mute of a new device overrode a later one

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** A mute of 500 hours stayed in force after it had been shortened to one.
- **Cause:** A mute stayed deferred while any waiting row named its sensor, and a later mute passed it.
- **Fix:** The clerk defers all of a sensor's mutes together, and only until its next edit of rows.
- **Test:** `tests/desk/test_guards.py`
