# A scheduled move handed over the right to mute at once

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** With two sensors to swap districts tomorrow, north's group could mute only the one in south.
- **Cause:** Mutes were judged by the newest list, though they apply at once.
- **Fix:** They go by the list in force. A sensor that it lacks goes by the first scheduled list that has it.
- **Test:** `tests/desk/test_guards.py`
