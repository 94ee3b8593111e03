# A waiting row made the operator's mutes fail

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** With one node silent, three of eight `vicinal mute` exited 2 with "in use by another process".
- **Cause:** The clerk held the folder's lock while it waited for that node, and a command waited only 2 s for the lock.
- **Fix:** The clerk finds out which nodes answer before it takes the lock. Commands wait up to two minutes for it.
- **Test:** `tests/desk/test_guards.py`
