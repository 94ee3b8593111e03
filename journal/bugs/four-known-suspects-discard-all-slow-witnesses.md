# Four broken quick sensors open alerts in a slow town

- **Found by:** A model tester, during the work on 0.3.2.
- **How it showed:** With 188 sensors that send every 10 minutes, four quick ones broke in turn, and smoke opened in
  every district. 0.3.1 opens none.
- **Cause:** The rule that drops stale witnesses once the fresh sensors have moved counts suspects too.
- **Fix:** **Open.** No fix has landed, and it has no test yet.
- **Script:** `four-known-suspects-discard-all-slow-witnesses.py`
