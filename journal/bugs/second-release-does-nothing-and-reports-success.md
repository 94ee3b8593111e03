# A second `release` within a minute did nothing

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It reported the first one's success, while six reports stayed withheld.
- **Cause:** Nodes kept one order for each gateway for a minute, finished or not.
- **Fix:** Each command names its order, and a new name replaces the old.
- **Test:** `tests/node/test_release_orders.py`.
- **Script:** `second-release-does-nothing-and-reports-success.py`
