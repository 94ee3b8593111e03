# A late spell in a renamed district is never corrected

- **Found by:** A model tester, during the work on 0.3.2.
- **How it showed:** After an edit or a recut that renamed it, late data brought no correction.
- **Cause:** Not traced.
- **Fix:** **Open.** No fix has landed, and it has no test yet.
- **Script:** `late-spell-in-a-renamed-district-is-never-corrected.py`
