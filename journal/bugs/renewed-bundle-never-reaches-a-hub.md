# A renewed bundle never reached a running hub

- **Found by:** A model tester.
- **How it showed:** Once the overlap of a rotation ended, no reading was published. A dead twin could not be replaced without an unsafe stop, and replaced nodes were lost.
- **Cause:** The hub read its file once.
- **Fix:** It reads it each second, and takes up its token, key, nodes and twins. It names a node that does not answer and for which the others give another address. It does not go there by itself, as its own address may lead through a relay.
- **Test:** `tests/hub/test_live.py`: `test_running_hubs_take_up_new_credentials…`.
