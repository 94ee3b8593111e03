# Stale readings outvote smoke over half a town

- **Found by:** A model tester, during the work on 0.3.2.
- **How it showed:** Four quick sensors read 160, were made suspect by half-hourly ones, and the verdict was `under` for
  25 minutes.
- **Cause:** Stale witnesses are dropped only once three quarters of the whole cell's fresh readings have moved.
- **Fix:** **Open.** No fix has landed, and it has no test yet.
- **Script:** `stale-readings-outvote-smoke-over-half-the-town.py`
