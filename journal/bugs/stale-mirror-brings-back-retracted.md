# A stale mirror brings retracted results back

- **Found by:** A model tester.
- **How it showed:** Windows were retracted, or loaded, while the mirror was down. With the first store then down, SQL gave
  the earlier state and exited 0.
- **Cause:** By reading: only revisions wait for the mirror.
- **Fix:** **Open,** with no attempt yet. SQL could say that it may be behind when only the mirror answers.
- **Cost:** None.
- **Test:** None yet.
- **Script:** `stale-mirror-brings-back-retracted.py`.
