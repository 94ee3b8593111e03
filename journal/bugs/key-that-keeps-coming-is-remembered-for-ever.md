# A key that kept coming was remembered for ever

- **Found by:** A model's review of the design.
- **How it showed:** One body and key, posted three times six hours apart, got 202 each time and counted once.
- **Cause:** Each use renewed the key, on hubs and on nodes.
- **Fix:** A key expires 15.5 minutes after the time that it was given. Of two claims that are further apart, the later stands.
- **Test:** `tests/hub/test_values.py`: `test_a_key_that_keeps_coming_expires_a_quarter_of_an_hour_after_its_first_use`.
